// Each test builds a request, runs other commands, and only then delivers the request.

#include "monitor/catalog/attachments.h"
#include "monitor/catalog/catalog.h"
#include "monitor/catalog/sharing.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/commit/state_recovery.h"
#include "monitor/monitor_fixture.h"
#include "monitor/servers/loss_acceptance.h"
#include "monitor/servers/membership_policy.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// More commands than release 0.1.0 keeps tokens of.
constexpr int kManyCommands = 100;

class LateRequestTest : public MonitorFixture {
 protected:
  void SetUp() override { commit_create(); }

  template <typename Request>
  Request make_request(const std::string& name = "data") {
    Request request;
    request.set_name(name);
    request.set_request_token(++last_token);
    request.set_known_sequence(state.get_sequence());
    return request;
  }

  proto::SnapshotRequest make_snapshot_request(const std::string& name = "data@first") {
    return make_request<proto::SnapshotRequest>(name);
  }

  proto::AttachVolumeRequest make_attach_request(const std::string& holder,
                                                 proto::AttachMode mode = proto::ATTACH_FORCE) {
    auto request = make_request<proto::AttachVolumeRequest>();
    request.set_holder(holder);
    request.set_mode(mode);
    request.set_is_shareable(true);
    request.set_known_generation(get_record().generation());
    return request;
  }

  proto::SharingRequest make_sharing_request(const std::string& holder) {
    auto request = make_request<proto::SharingRequest>();
    request.set_holder(holder);
    return request;
  }

  /// Reloads the state first, as a new leader does.
  template <typename Operation, typename... Arguments>
  auto commit_request(Operation operation, Arguments&&... arguments) {
    state = load_state(state.encode_snapshot()).value();
    return commit_edit([&](ChangeDraft& draft) {
      return operation(draft, std::forward<Arguments>(arguments)...);
    });
  }

  void commit_create() {
    proto::CreateVolumeRequest request;
    request.set_name("data");
    request.set_size_bytes(kGiB);
    ASSERT_TRUE(commit_request(create_volume, request));
  }

  Result<proto::AttachVolumeReply> commit_attach(const proto::AttachVolumeRequest& request) {
    return commit_request(attach_volume, leases, request, now);
  }

  void commit_detach() {
    proto::DetachVolumeRequest request;
    request.set_volume_id(get_record().volume_id());
    request.set_generation(get_record().generation());
    request.set_is_clean(true);
    commit_request(detach_volume, leases, request);
  }

  [[nodiscard]] const proto::VolumeRecord& get_record() const {
    return state.get_volumes().at(state.get_volume_ids().at("data"));
  }

  LeaseTable leases{4s, now};
  std::uint64_t last_token = 0;
};

TEST_F(LateRequestTest, AttachDoesNotFenceLaterAttachment) {
  for (const proto::AttachMode mode : {proto::ATTACH_FORCE, proto::ATTACH_RESUME}) {
    const auto late = make_attach_request("first", mode);
    ASSERT_TRUE(commit_attach(make_attach_request("first")));
    EXPECT_EQ(get_error_code(commit_attach(late)), ErrorCode::kConflict);
  }
}

TEST_F(LateRequestTest, DuplicateAttachDoesNotFenceLaterHolder) {
  const auto duplicate = make_attach_request("first");
  ASSERT_TRUE(commit_attach(duplicate));
  for (int count = 0; count < kManyCommands; ++count) {
    ASSERT_TRUE(commit_attach(make_attach_request("second")));
    ASSERT_FALSE(commit_attach(duplicate));
  }
}

TEST_F(LateRequestTest, RunningAttachDoesNotTakeEffectAgainWithNewSequence) {
  auto request = make_attach_request("first");
  ASSERT_TRUE(commit_attach(request));
  ASSERT_TRUE(commit_attach(make_attach_request("second")));
  request.set_known_sequence(state.get_sequence());
  EXPECT_EQ(get_error_code(commit_attach(request)), ErrorCode::kFenced);
}

TEST_F(LateRequestTest, RollbackKeepsWritesOfLaterAttachment) {
  ASSERT_TRUE(commit_request(create_snapshot, make_snapshot_request()));
  const auto before_attach = make_snapshot_request();
  ASSERT_TRUE(commit_attach(make_attach_request("first")));
  const auto before_detach = make_snapshot_request();
  commit_detach();
  EXPECT_EQ(get_error_code(commit_request(roll_back_volume, before_attach)), ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(commit_request(roll_back_volume, before_detach)), ErrorCode::kConflict);
}

TEST_F(LateRequestTest, DeleteKeepsWritesOfLaterAttachment) {
  const auto late = make_request<proto::DeleteVolumeRequest>();
  ASSERT_TRUE(commit_attach(make_attach_request("first")));
  commit_detach();
  EXPECT_EQ(get_error_code(commit_request(delete_volume, leases, late)), ErrorCode::kConflict);
}

TEST_F(LateRequestTest, VolumeWithReusedNameIsUnaffected) {
  const auto deletion = make_request<proto::DeleteVolumeRequest>();
  auto resize = make_request<proto::ChangeSettingsRequest>();
  resize.set_size_bytes(2 * kGiB);
  ASSERT_TRUE(commit_request(delete_volume, leases, make_request<proto::DeleteVolumeRequest>()));
  commit_create();
  EXPECT_EQ(get_error_code(commit_request(change_settings, resize)), ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(commit_request(delete_volume, leases, deletion)), ErrorCode::kConflict);
}

TEST_F(LateRequestTest, SnapshotWithReusedNameIsUnaffected) {
  ASSERT_TRUE(commit_request(create_snapshot, make_snapshot_request()));
  const auto late = make_snapshot_request();
  ASSERT_TRUE(commit_request(delete_snapshot, make_snapshot_request()));
  EXPECT_EQ(get_error_code(commit_request(create_snapshot, late)), ErrorCode::kConflict);
  ASSERT_TRUE(commit_request(create_snapshot, make_snapshot_request()));
  EXPECT_EQ(get_error_code(commit_request(delete_snapshot, late)), ErrorCode::kConflict);
}

TEST_F(LateRequestTest, RunningCommandTakesEffectOnceAfterManyOthers) {
  auto request = make_snapshot_request();
  ASSERT_TRUE(commit_request(create_snapshot, request));
  ASSERT_TRUE(commit_request(delete_snapshot, make_snapshot_request()));
  for (int count = 0; count < kManyCommands; ++count) {
    ASSERT_TRUE(commit_request(change_settings, make_request<proto::ChangeSettingsRequest>()));
  }
  request.set_known_sequence(state.get_sequence());
  EXPECT_EQ(commit_request(create_snapshot, request).value().snapshot_count(), 0);

  ASSERT_TRUE(commit_request(delete_volume, leases, make_request<proto::DeleteVolumeRequest>()));
  commit_create();
  request.set_known_sequence(state.get_sequence());
  EXPECT_EQ(commit_request(create_snapshot, request).value().snapshot_count(), 0);
}

TEST_F(LateRequestTest, RepeatedCreationDoesNotRestoreDeletedVolume) {
  auto creation = make_request<proto::CreateVolumeRequest>("other");
  creation.set_size_bytes(kGiB);
  ASSERT_TRUE(commit_request(create_volume, creation));
  ASSERT_TRUE(
      commit_request(delete_volume, leases, make_request<proto::DeleteVolumeRequest>("other")));
  EXPECT_EQ(get_error_code(commit_request(create_volume, creation)), ErrorCode::kNotFound);
}

TEST_F(LateRequestTest, CommandThatIsOlderThanTheJournalIsRefused) {
  const auto late = make_snapshot_request();
  commit_edit([&](ChangeDraft& draft) {
    for (std::size_t count = 0; count <= CommandJournal::kCapacity; ++count) {
      draft.add_command(++last_token);
    }
  });
  EXPECT_EQ(get_error_code(commit_request(create_snapshot, late)), ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(commit_request(create_snapshot, make_snapshot_request()));
}

TEST_F(LateRequestTest, IdsDoNotSelectSuccessorsOfTheSameName) {
  const proto::VolumeInfo first = commit_request(create_snapshot, make_snapshot_request()).value();
  ASSERT_TRUE(commit_request(delete_snapshot, make_snapshot_request()));
  EXPECT_GT(commit_request(create_snapshot, make_snapshot_request())->snapshot_id(),
            first.snapshot_id());
  auto rollback = make_snapshot_request();
  rollback.set_snapshot_id(first.snapshot_id());
  EXPECT_EQ(get_error_code(commit_request(roll_back_volume, rollback)), ErrorCode::kNotFound);

  ASSERT_TRUE(commit_request(delete_snapshot, make_snapshot_request()));
  ASSERT_TRUE(commit_request(delete_volume, leases, make_request<proto::DeleteVolumeRequest>()));
  commit_create();
  auto deletion = make_request<proto::DeleteVolumeRequest>();
  deletion.set_volume_id(first.volume_id());
  EXPECT_EQ(get_error_code(commit_request(delete_volume, leases, deletion)), ErrorCode::kNotFound);
}

TEST_F(LateRequestTest, RefusedDeletionOfOriginStaysRefused) {
  ASSERT_TRUE(commit_request(create_snapshot, make_snapshot_request()));
  auto cloning = make_snapshot_request();
  cloning.set_clone_name("clone");
  ASSERT_TRUE(commit_request(clone_snapshot, cloning));
  const auto late = make_snapshot_request();
  ASSERT_FALSE(commit_request(delete_snapshot, late));
  ASSERT_TRUE(
      commit_request(delete_volume, leases, make_request<proto::DeleteVolumeRequest>("clone")));
  EXPECT_EQ(get_error_code(commit_request(delete_snapshot, late)), ErrorCode::kConflict);
}

TEST_F(LateRequestTest, LaterMigrationKeepsItsStandby) {
  ASSERT_TRUE(commit_attach(make_attach_request("first")));
  const auto leave = make_sharing_request("second");
  const auto attach = make_attach_request("third");
  ASSERT_TRUE(commit_request(join_volume, make_sharing_request("second")));
  EXPECT_EQ(get_error_code(commit_request(leave_volume, leave)), ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(commit_attach(attach)), ErrorCode::kConflict);
}

TEST_F(LateRequestTest, HandoverOfMigrationDoesNotSupersedeCommand) {
  ASSERT_TRUE(commit_attach(make_attach_request("first")));
  ASSERT_TRUE(commit_request(join_volume, make_sharing_request("second")));
  const auto request = make_attach_request("third");
  ASSERT_TRUE(commit_attach(make_attach_request("first", proto::ATTACH_HANDOVER)));
  EXPECT_TRUE(commit_attach(request));
}

TEST_F(LateRequestTest, ServerKeepsLaterMembershipAndMaintenance) {
  add_servers(4);
  proto::SetMembershipRequest removal;
  removal.set_server_id(1);
  removal.set_membership(proto::MEMBERSHIP_REMOVING);
  removal.set_known_sequence(state.get_sequence());
  proto::SetMaintenanceRequest maintenance;
  maintenance.add_server_ids(1);
  maintenance.set_known_sequence(state.get_sequence());
  ASSERT_TRUE(commit_request(set_maintenance, maintenance));

  EXPECT_EQ(get_error_code(commit_request(set_maintenance, maintenance)), ErrorCode::kConflict);
  MembershipPolicy policy(tracker, options);
  ChangeDraft draft(state);
  EXPECT_EQ(get_error_code(policy.set_membership(draft, removal)), ErrorCode::kConflict);
}

TEST_F(LateRequestTest, AcceptedLossDoesNotApplyToLaterOutage) {
  add_servers(3);
  const PartitionRow row{.replicas = {1, 2, 3}};
  set_row(row);
  proto::AcceptLossRequest request;
  request.add_given_up_server_ids(1);
  request.add_given_up_server_ids(2);
  const auto commit_loss = [&] {
    return commit_edit([&](ChangeDraft& draft) {
      return LossAcceptance(state, tracker, 1)
          .accept_loss(draft, tracker.get_outage_revision(), request);
    });
  };
  advance_time(5s, {1, 2});
  request.set_outage_token(tracker.get_outage_revision());
  advance_time(5s);
  advance_time(5s, {1, 2});
  EXPECT_EQ(get_error_code(commit_loss()), ErrorCode::kConflict);
  EXPECT_EQ(get_row(), row);

  request.set_outage_token(tracker.get_outage_revision());
  EXPECT_EQ(commit_loss().value().partition_ids_size(), 1);
  EXPECT_EQ(get_error_code(commit_loss()), ErrorCode::kConflict);
}

TEST_F(LateRequestTest, ConfirmedRecoveryDoesNotApplyToLaterOutage) {
  add_servers(3);
  proto::OfferArchiveRequest offer;
  offer.set_server_id(1);
  offer.mutable_known_state()->set_archive_sequence(state.get_sequence());
  offer.set_size_bytes(state.encode_snapshot().size());
  StateRecovery recovery;
  ASSERT_TRUE(recovery.handle_offer(offer).has_next_offset_bytes());
  offer.set_content(state.encode_snapshot());
  recovery.handle_offer(offer);
  proto::RecoverClusterRequest request;
  request.set_accepts_outdated_archive(true);
  request.set_outage_token(recovery.check_request(request, 7).outage_token());
  EXPECT_TRUE(recovery.check_request(request, 7).was_recovered());
  EXPECT_FALSE(recovery.check_request(request, 8).was_recovered());
}

}  // namespace
}  // namespace kobalt
