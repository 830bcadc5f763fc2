#include "monitor/catalog/hidden_origins.h"

#include <gmock/gmock.h>

#include "monitor/catalog/catalog_fixture.h"
#include "monitor/catalog/trash.h"
#include "monitor/catalog/unverified_volumes.h"
#include "monitor/catalog/volume_clones.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/commit/state_recovery.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr VolumeId kBaseId = 1;

Result<proto::VolumeInfo> defer_snapshot_deletion(ChangeDraft& draft,
                                                  const proto::SnapshotRequest& request) {
  proto::SnapshotRequest deferred = request;
  deferred.set_is_deferred(true);
  return delete_snapshot(draft, deferred);
}

class HiddenOriginsTest : public CatalogFixture {
 protected:
  void TearDown() override { check_origin_invariants(state); }

  void commit_snapshot_and_clone(const std::string& snapshot_name, const std::string& clone_name) {
    ASSERT_TRUE(commit_request(create_snapshot, snapshot_name));
    ASSERT_TRUE(commit_request(clone_snapshot, snapshot_name, clone_name));
  }

  Result<proto::VolumeInfo> commit_volume_clone(const std::string& name,
                                                const std::string& clone_name) {
    return commit_request(create_clone, name, clone_name, ++last_token);
  }

  Result<proto::Empty> commit_deletion(const std::string& name, bool is_deferred = false) {
    proto::DeleteVolumeRequest request;
    request.set_name(name);
    request.set_is_deferred(is_deferred);
    request.set_known_sequence(state.get_sequence());
    return commit_edit([&](ChangeDraft& draft) { return delete_volume(draft, leases, request); });
  }

  void commit_detach(const proto::VolumeInfo& volume) {
    proto::DetachVolumeRequest request;
    request.set_volume_id(volume.volume_id());
    request.set_generation(volume.generation());
    request.set_is_clean(true);
    commit_edit([&](ChangeDraft& draft) { detach_volume(draft, leases, request); });
  }

  proto::TrashRequest make_trash_request() {
    proto::TrashRequest request;
    request.set_volume_id(kBaseId);
    request.set_known_sequence(state.get_sequence());
    return request;
  }

  void run_policies() {
    commit_edit([&](ChangeDraft& draft) {
      purge_expired_volumes(draft, leases, 1h);
      release_hidden_origins(draft, leases);
    });
    check_origin_invariants(state);
  }

  proto::VolumeInfo describe_clone(const std::string& name) {
    return describe_volume(ChangeDraft(state), get_record(name));
  }

  ClusterState copy_state() { return load_state(state.encode_snapshot()).value(); }

  /// Replaces `state` as a recovery from `archive` does if a server has saved the present layer
  /// maps.
  void recover_from_archive(const ClusterState& archive) {
    proto::OfferArchiveRequest offer;
    offer.set_server_id(1);
    offer.add_disks()->set_disk_id(1);
    for (const auto& [volume_id, volume] : state.get_volumes()) {
      proto::GenerationEntry& entry = *offer.add_deletions();
      entry.set_volume_id(volume_id);
      entry.set_revision(volume.layer_map().revision());
      *entry.mutable_layer_map() = volume.layer_map();
    }
    offer.mutable_known_state()->set_archive_sequence(archive.get_sequence());
    offer.set_size_bytes(archive.encode_snapshot().size());
    StateRecovery recovery;
    ASSERT_TRUE(recovery.handle_offer(offer).has_next_offset_bytes());
    offer.set_content(archive.encode_snapshot());
    recovery.handle_offer(offer);
    state = load_state(encode_change(recovery.plan_recovery({}, 1).snapshot)).value();
    run_policies();
  }

  void accept_all_volumes() {
    proto::AcceptVolumesRequest request;
    request.set_known_sequence(state.get_sequence());
    ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return accept_volumes(draft, request); }));
    run_policies();
  }

  /// Returns whether the layer maps keep the blocks of every origin of the volume.
  bool are_origins_readable(const std::string& name) {
    return std::ranges::all_of(get_record(name).origins(), [&](const proto::Origin& origin) {
      return decode_layer_map(state.get_volumes().at(origin.volume_id()).layer_map())
          .preserves_reads(decode_layer_set(origin.layers()));
    });
  }

  const proto::VolumeRecord& get_base() { return state.get_volumes().at(kBaseId); }
  const proto::VolumeRecord& get_record(const std::string& name) {
    return state.get_volumes().at(state.get_volume_ids().at(name));
  }

  std::uint64_t last_token = 100;
};

TEST_F(HiddenOriginsTest, NoCommandFindsHiddenSnapshotAndItsNameIsFree) {
  commit_snapshot_and_clone("base@a", "clone");
  EXPECT_EQ(get_error_code(commit_request(delete_snapshot, "base@a")), ErrorCode::kInUse);
  const proto::VolumeInfo base = commit_request(defer_snapshot_deletion, "base@a").value();
  EXPECT_EQ(base.snapshot_count(), 0);
  EXPECT_EQ(base.hidden_snapshot_count(), 1);
  EXPECT_EQ(describe_clone("clone").origins(0).name(), "base@a~1");
  for (const std::string name : {"base@a", "base@a~1"}) {
    for (const auto operation : {defer_snapshot_deletion, roll_back_volume, clone_snapshot}) {
      EXPECT_EQ(get_error_code(commit_request(operation, name, "other")), ErrorCode::kNotFound);
    }
    EXPECT_EQ(get_error_code(commit_attach(name)), ErrorCode::kNotFound);
  }
  EXPECT_TRUE(commit_request(create_snapshot, "base@a"));
}

TEST_F(HiddenOriginsTest, SnapshotIsReleasedOnlyAfterItsLastClone) {
  ASSERT_TRUE(commit_request(create_snapshot, "base@earlier"));
  commit_snapshot_and_clone("base@a", "first");
  ASSERT_TRUE(commit_request(clone_snapshot, "base@a", "second"));
  ASSERT_TRUE(commit_request(defer_snapshot_deletion, "base@a"));
  ASSERT_TRUE(commit_request(roll_back_volume, "base@earlier"));
  const LayerSet layers = decode_layer_set(get_record("first").origins(0).layers());
  ASSERT_TRUE(commit_deletion("first"));
  run_policies();
  EXPECT_TRUE(decode_layer_map(get_base().layer_map()).preserves_reads(layers));
  ASSERT_TRUE(commit_deletion("second"));
  state = load_state(state.encode_snapshot()).value();
  run_policies();
  EXPECT_EQ(get_base().snapshots_size(), 1);
  EXPECT_FALSE(decode_layer_map(get_base().layer_map()).preserves_reads(layers));
}

TEST_F(HiddenOriginsTest, HiddenVolumeKeepsOnlyWhatClonesRead) {
  commit_snapshot_and_clone("base@a", "clone");
  ASSERT_TRUE(commit_request(create_snapshot, "base@b"));
  EXPECT_EQ(get_error_code(commit_deletion("base", true)), ErrorCode::kInUse);
  ASSERT_TRUE(commit_request(delete_snapshot, "base@b"));
  EXPECT_EQ(get_error_code(commit_deletion("base")), ErrorCode::kInUse);
  const LayerSet former_layers = decode_layer_set(get_base().layers());
  ASSERT_TRUE(commit_deletion("base", true));

  const proto::Origin origin = get_record("clone").origins(0);
  EXPECT_EQ(describe_clone("clone").origins(0).name(), "base~1@a~1");
  const LayerMap layer_map = decode_layer_map(get_base().layer_map());
  EXPECT_TRUE(layer_map.preserves_reads(decode_layer_set(origin.layers())));
  EXPECT_FALSE(layer_map.preserves_reads(former_layers));
  EXPECT_THAT(list_trash(state, {}).volumes(), IsEmpty());
  EXPECT_EQ(get_error_code(commit_edit(
                [&](ChangeDraft& draft) { return restore_volume(draft, make_trash_request()); })),
            ErrorCode::kNotFound);
  EXPECT_TRUE(commit_creation("base"));
}

TEST_F(HiddenOriginsTest, ChainOfHiddenVolumesIsReleasedFromItsEnd) {
  ASSERT_TRUE(commit_volume_clone("base", "middle"));
  ASSERT_TRUE(commit_volume_clone("middle", "last"));
  ASSERT_TRUE(commit_deletion("base"));
  ASSERT_TRUE(commit_deletion("middle"));
  run_policies();
  EXPECT_EQ(state.get_volumes().size(), 3);
  EXPECT_EQ(describe_clone("last").origins(1).name(), "base~1@kobalt-clone~1");
  ASSERT_TRUE(commit_deletion("last"));
  run_policies();
  run_policies();
  EXPECT_THAT(state.get_volumes(), IsEmpty());
  EXPECT_TRUE(state.is_deleted(kBaseId));
}

TEST_F(HiddenOriginsTest, PurgeHidesVolumeWithOnlyHiddenSnapshots) {
  ASSERT_TRUE(commit_volume_clone("base", "clone"));
  ASSERT_TRUE(commit_edit(
      [&](ChangeDraft& draft) { return trash_volume(draft, make_trash_request(), 1s); }));
  ASSERT_TRUE(commit_edit(
      [&](ChangeDraft& draft) { return purge_volume(draft, leases, make_trash_request()); }));
  run_policies();
  EXPECT_TRUE(get_base().trash().is_hidden());
}

TEST_F(HiddenOriginsTest, ClonesOfUnchangedVolumeShareOneSnapshot) {
  for (int index = 0; index <= kMaxSnapshotCount; ++index) {
    ASSERT_TRUE(commit_volume_clone("base", fmt::format("clone-{}", index)));
  }
  EXPECT_EQ(get_base().snapshots_size(), 1);
  commit_detach(commit_attach("base").value().volume());
  ASSERT_TRUE(commit_volume_clone("base", "after-attach"));
  EXPECT_EQ(get_base().snapshots_size(), 2);
  ASSERT_TRUE(commit_request(create_snapshot, "base@a"));
  ASSERT_TRUE(commit_request(delete_snapshot, "base@a"));
  ASSERT_TRUE(commit_volume_clone("base", "after-snapshot"));
  EXPECT_EQ(get_base().snapshots_size(), 2);
}

TEST_F(HiddenOriginsTest, CloneOfAttachedVolumeWaitsForItsSnapshot) {
  const proto::VolumeInfo attached = commit_attach("base").value().volume();
  EXPECT_EQ(get_error_code(commit_volume_clone("base", "base")), ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_error_code(commit_volume_clone("base", "a b")), ErrorCode::kInvalidArgument);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(commit_request(create_clone, "base", "clone", 7).value().snapshot_id(), 1);
  }
  EXPECT_FALSE(state.get_volume_ids().contains("clone"));
  commit_detach(attached);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(commit_request(create_clone, "base", "clone", 7).value().name(), "clone");
  }
  ASSERT_EQ(get_base().snapshots_size(), 1);
  EXPECT_TRUE(get_base().snapshots(0).is_hidden());
}

TEST_F(HiddenOriginsTest, SnapshotOfInterruptedCloneDoesNotPreventDeletion) {
  const proto::VolumeInfo attached = commit_attach("base").value().volume();
  ASSERT_TRUE(commit_volume_clone("base", "clone"));
  commit_detach(attached);
  ASSERT_TRUE(commit_deletion("base"));
  EXPECT_TRUE(state.is_deleted(kBaseId));
}

TEST_F(HiddenOriginsTest, UnverifiedOriginIsKeptAndIsAcceptedWithItsClone) {
  ASSERT_TRUE(commit_volume_clone("base", "first"));
  commit_detach(commit_attach("base").value().volume());
  ASSERT_TRUE(commit_volume_clone("base", "second"));
  ASSERT_TRUE(commit_deletion("base"));
  commit_edit([&](ChangeDraft& draft) {
    for (const auto& [volume_id, volume] : state.get_volumes()) {
      mark_unverified(draft, leases, volume);
    }
  });
  ASSERT_TRUE(commit_deletion("first"));
  run_policies();
  EXPECT_EQ(get_base().snapshots_size(), 2);

  proto::AcceptVolumesRequest request;
  request.set_name("second");
  request.set_known_sequence(state.get_sequence());
  ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return accept_volumes(draft, request); }));
  EXPECT_THAT(state.get_catalog_totals().unverified_ids, IsEmpty());
  run_policies();
  EXPECT_EQ(get_base().snapshots_size(), 1);
}

TEST_F(HiddenOriginsTest, RecoveryRepeatsDeletionOfOriginThatIsAttachedInTheArchive) {
  add_servers(3);
  ASSERT_TRUE(commit_volume_clone("base", "clone"));
  const proto::VolumeInfo attached = commit_attach("base").value().volume();
  const ClusterState archive = copy_state();
  commit_detach(attached);
  ASSERT_TRUE(commit_deletion("base"));
  recover_from_archive(archive);
  accept_all_volumes();
  EXPECT_FALSE(state.get_volume_ids().contains("base"));
  EXPECT_TRUE(are_origins_readable("clone"));
  ASSERT_TRUE(commit_deletion("clone"));
  run_policies();
  EXPECT_THAT(state.get_volumes(), IsEmpty());
}

TEST_F(HiddenOriginsTest, RecoveryDoesNotTakeRollbackForDeletion) {
  add_servers(3);
  commit_snapshot_and_clone("base@a", "clone");
  const ClusterState archive = copy_state();
  ASSERT_TRUE(commit_request(roll_back_volume, "base@a"));
  recover_from_archive(archive);
  EXPECT_FALSE(get_base().has_trash());
}

TEST_F(HiddenOriginsTest, RepeatedDeletionKeepsWhatClonesOfLaterArchiveRead) {
  add_servers(3);
  ASSERT_TRUE(commit_volume_clone("base", "middle"));
  const ClusterState archive = copy_state();
  ASSERT_TRUE(commit_volume_clone("middle", "last"));
  const ClusterState later_archive = copy_state();
  ASSERT_TRUE(commit_deletion("base"));
  ASSERT_TRUE(commit_deletion("middle"));
  recover_from_archive(archive);
  EXPECT_THAT(state.get_volume_ids(), IsEmpty());
  for (const auto& [volume_id, volume] : state.get_volumes()) {
    EXPECT_THAT(volume.layer_map().rules(), IsEmpty());
  }
  EXPECT_EQ(count_clones(get_base()), 1);

  commit_edit([&](ChangeDraft& draft) { adopt_volumes(draft, leases, later_archive); });
  accept_all_volumes();
  EXPECT_EQ(state.get_volume_ids().size(), 1);
  EXPECT_EQ(get_record("last").origins_size(), 2);
  EXPECT_TRUE(are_origins_readable("last"));
}

TEST_F(HiddenOriginsTest, NothingIsHiddenBeforeFinalization) {
  commit_snapshot_and_clone("base@a", "clone");
  proto::StateChange snapshot = state.build_snapshot();
  set_stated_version(snapshot, ClusterVersion::kVersion2);
  state = load_state(encode_change(snapshot)).value();
  EXPECT_EQ(get_error_code(commit_request(defer_snapshot_deletion, "base@a")),
            ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_error_code(commit_deletion("base", true)), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_error_code(commit_volume_clone("base", "other")), ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(commit_deletion("clone", true));
}

}  // namespace
}  // namespace kobalt
