#include <gmock/gmock.h>

#include "monitor/catalog/unverified_volumes.h"
#include "monitor/catalog/volume_record.h"
#include "monitor/commit/lost_deletions.h"
#include "monitor/commit/outdated_decisions.h"
#include "monitor/commit/state_recovery.h"
#include "monitor/gateways/gateway_authorizer.h"
#include "monitor/monitor_fixture.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

class OutdatedRecoveryTest : public MonitorFixture {
 protected:
  void SetUp() override {
    add_servers(3);
    set_row({.replicas = {1, 2, 3}});
  }

  /// Returns the state from before the call, and replaces it by a recovery from `outdated_log`.
  ClusterState recover_from(const std::string& outdated_log, std::uint64_t random = 1) {
    ClusterState latest = load_state(log_content).value();
    log_content = encode_change(
        plan_quorum_override(load_state(outdated_log).value(), false, random).snapshot);
    state = load_state(log_content).value();
    return latest;
  }

  ServerId reserve_id() {
    return static_cast<ServerId>(commit_edit(reserve_server_id).value().server_id());
  }

  void revoke_except(std::uint64_t serial) {
    proto::GatewayRevocation revocation;
    revocation.set_gateway_name("host");
    revocation.set_exempt_credential_id(compute_gateway_id("host") + serial);
    revocation.set_request_token(serial);
    EXPECT_TRUE(commit_edit([&](ChangeDraft& draft) { return revoke_gateway(draft, revocation); }));
  }

  [[nodiscard]] std::uint64_t get_exempt_serial() const {
    return state.get_revocations().at(compute_gateway_id("host")).exempt_credential_id() &
           kCredentialSerialMask;
  }

  void add_volume_with_layer() {
    add_volume();
    proto::VolumeRecord volume = state.get_volumes().at(1);
    *volume.mutable_layers() = encode_layer_set(LayerSet(0));
    commit_edit([&](ChangeDraft& draft) { draft.put_volume(volume); });
  }

  void add_snapshot(const std::string& name) {
    proto::VolumeRecord volume = state.get_volumes().at(1);
    LayerSet layers = decode_layer_set(volume.layers());
    proto::SnapshotRecord& snapshot = *volume.add_snapshots();
    snapshot.mutable_info()->set_name(name);
    *snapshot.mutable_layers() = encode_layer_set(layers);
    layers.add_range({0, layers.get_top() + 1});
    *volume.mutable_layers() = encode_layer_set(layers);
    commit_edit([&](ChangeDraft& draft) {
      record_command(draft, volume, 0);
      draft.put_volume(volume);
    });
  }

  void accept_all_volumes() {
    proto::AcceptVolumesRequest request;
    request.set_known_sequence(state.get_sequence());
    EXPECT_TRUE(commit_edit([&](ChangeDraft& draft) { return accept_volumes(draft, request); }));
  }

  std::size_t repeat_deletion(const proto::GenerationEntry& entry) {
    LostDeletions deletions;
    deletions.add_entry(entry);
    return commit_edit([&](ChangeDraft& draft) {
      return deletions.repeat_deletions(draft, leases, LostDeletions::Scope::kRecoveredState);
    });
  }

  static proto::GenerationEntry make_layer_map_entry(const LayerMap::Rule& rule) {
    proto::GenerationEntry entry;
    entry.set_volume_id(1);
    *entry.mutable_layer_map() = encode_layer_map({1, {rule}});
    return entry;
  }

  LeaseTable leases{{}, {}};
};

TEST_F(OutdatedRecoveryTest, ServerIdsAreNotIssuedAgain) {
  const std::string outdated_log = log_content;
  absl::btree_set<ServerId> server_ids{reserve_id(), reserve_id()};
  EXPECT_THAT(server_ids, testing::ElementsAre(4, 5));
  for (const std::uint64_t random : {0x1234'5678U, 0x9abc'def0U}) {
    recover_from(outdated_log, random);
    EXPECT_TRUE(server_ids.insert(reserve_id()).second);
    EXPECT_TRUE(server_ids.insert(reserve_id()).second);
  }
}

TEST_F(OutdatedRecoveryTest, AuditIdsAreNotIssuedAgain) {
  const std::string outdated_log = log_content;
  revoke_except(1);
  const std::uint64_t lost_id = recover_from(outdated_log).get_audit_log().get_last_id();
  EXPECT_FALSE(state.get_audit_log().get_entries().contains(lost_id));
  EXPECT_GT(state.get_audit_log().get_last_id(), lost_id);
}

TEST_F(OutdatedRecoveryTest, LaterArchiveReplacesOlderExemption) {
  revoke_except(1);
  const std::string outdated_log = log_content;
  revoke_except(2);
  const ClusterState archive = recover_from(outdated_log);
  commit_edit([&](ChangeDraft& draft) { adopt_decisions(draft, archive); });
  EXPECT_EQ(get_exempt_serial(), 2U);
}

TEST_F(OutdatedRecoveryTest, LaterArchiveKeepsRevocationFromAfterRecovery) {
  const std::string outdated_log = log_content;
  revoke_except(1);
  const ClusterState archive = recover_from(outdated_log);
  revoke_except(2);
  commit_edit([&](ChangeDraft& draft) { adopt_decisions(draft, archive); });
  EXPECT_EQ(get_exempt_serial(), 2U);
}

TEST_F(OutdatedRecoveryTest, NoBackupIsDeletedOnOutdatedOrders) {
  commit_edit([](ChangeDraft& draft) {
    proto::BackupRecord record;
    record.set_key("policy");
    record.mutable_policy()->set_keep_count(3);
    draft.put_backup_record(record);
    record.set_key("job");
    record.mutable_job()->set_kind(proto::BACKUP_JOB_DELETE);
    draft.put_backup_record(record);
  });
  recover_from(log_content);
  EXPECT_EQ(state.get_backup_records().at("policy").policy().keep_count(),
            std::numeric_limits<std::uint32_t>::max());
  EXPECT_EQ(state.get_backup_records().at("job").job().state(), proto::BACKUP_JOB_FAILED);
}

TEST_F(OutdatedRecoveryTest, ConfirmedLossMustBeConfirmedAgain) {
  commit_edit([](ChangeDraft& draft) {
    draft.edit_record(1).set_is_data_loss_confirmed(true);
    draft.edit_record(2).add_disk_directives()->set_is_data_loss_confirmed(true);
  });
  recover_from(log_content);
  EXPECT_FALSE(state.get_servers().at(1).is_data_loss_confirmed());
  EXPECT_FALSE(state.get_servers().at(2).disk_directives(0).is_data_loss_confirmed());
}

TEST_F(OutdatedRecoveryTest, SnapshotGrantsEnd) {
  add_volume_with_layer();
  add_snapshot("first");
  proto::VolumeRecord volume = state.get_volumes().at(1);
  volume.add_grants()->set_snapshot_id(1);
  commit_edit([&](ChangeDraft& draft) { draft.put_volume(volume); });
  ASSERT_EQ(state.get_volumes().at(1).grants_size(), 1);
  recover_from(log_content);
  EXPECT_EQ(state.get_volumes().at(1).grants_size(), 0);
}

TEST_F(OutdatedRecoveryTest, DeletionAlsoAppliesToSnapshotOfLaterArchive) {
  add_volume_with_layer();
  const std::string outdated_log = log_content;
  add_snapshot("first");
  const ClusterState archive = recover_from(outdated_log);
  commit_edit([&](ChangeDraft& draft) { adopt_volumes(draft, leases, archive); });
  ASSERT_EQ(state.get_volumes().at(1).snapshots_size(), 1);
  const proto::GenerationEntry entry = make_layer_map_entry({{1, 1}, 0});
  EXPECT_EQ(repeat_deletion(entry), 1U);
  EXPECT_EQ(state.get_volumes().at(1).snapshots_size(), 0);
  EXPECT_EQ(repeat_deletion(entry), 0U);
}

TEST_F(OutdatedRecoveryTest, LostDeletionsSpareWhatWasWrittenAfterAcceptance) {
  add_volume_with_layer();
  add_snapshot("first");
  recover_from(log_content);
  accept_all_volumes();
  add_snapshot("after");
  // A lost rollback has discarded layer 1, which the later snapshot includes.
  EXPECT_EQ(repeat_deletion(make_layer_map_entry({{1, 1}, std::nullopt})), 0U);
  proto::GenerationEntry tombstone;
  tombstone.set_volume_id(1);
  tombstone.set_is_deleted(true);
  EXPECT_EQ(repeat_deletion(tombstone), 0U);
  EXPECT_EQ(state.get_volumes().at(1).snapshots_size(), 2);
}

TEST_F(OutdatedRecoveryTest, LostDeletionAppliesToVolumeThatIsUnchangedSinceAcceptance) {
  add_volume_with_layer();
  recover_from(log_content);
  accept_all_volumes();
  proto::GenerationEntry tombstone;
  tombstone.set_volume_id(1);
  tombstone.set_is_deleted(true);
  EXPECT_EQ(repeat_deletion(tombstone), 1U);
  EXPECT_TRUE(state.is_deleted(1));
  EXPECT_EQ(repeat_deletion(tombstone), 0U);
}

}  // namespace
}  // namespace kobalt
