#include "monitor/commit/state_recovery.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

constexpr std::uint64_t kBlankDiskId = 99;

class StateRecoveryTest : public MonitorFixture {
 protected:
  void SetUp() override {
    add_servers(3);
    set_row({.replicas = {1, 2, 3}});
  }

  static proto::OfferArchiveRequest make_offer(ServerId server_id, std::uint64_t disk_id,
                                               Incarnation incarnation = 1) {
    proto::OfferArchiveRequest offer;
    offer.set_server_id(server_id);
    offer.set_incarnation(incarnation);
    offer.add_disks()->set_disk_id(disk_id);
    offer.mutable_report()->set_server_id(server_id);
    offer.mutable_report()->add_disks()->set_disk_id(disk_id);
    return offer;
  }

  /// Offers the fixture's state as the archive.
  void send_archive(proto::OfferArchiveRequest offer,
                    const proto::CommitHistory& stale_commits = {}) {
    offer.mutable_known_state()->set_archive_sequence(state.get_sequence());
    offer.set_size_bytes(state.encode_snapshot().size());
    if (recovery.handle_offer(offer, stale_commits).has_next_offset_bytes()) {
      offer.set_content(state.encode_snapshot());
      recovery.handle_offer(offer, stale_commits);
    }
  }

  ClusterState recover_state() {
    return load_state(encode_change(recovery.plan_recovery({}, 1).snapshot)).value();
  }

  /// Adds volume 1 with a snapshot of layer 0 and one of the layers 0 and 1.
  void add_volume_with_snapshots() {
    add_volume();
    proto::VolumeRecord volume = state.get_volumes().at(1);
    LayerSet layers(0);
    for (const char* name : {"first", "second"}) {
      proto::SnapshotRecord& snapshot = *volume.add_snapshots();
      snapshot.mutable_info()->set_name(name);
      *snapshot.mutable_layers() = encode_layer_set(layers);
      layers.add_range({0, layers.get_top() + 1});
    }
    *volume.mutable_layers() = encode_layer_set(layers);
    commit_edit([&](ChangeDraft& draft) { draft.put_volume(volume); });
  }

  /// Adds a change of volume 1 that the archive lacks.
  proto::GenerationEntry& add_deletion(proto::OfferArchiveRequest& offer) const {
    proto::GenerationEntry& entry = *offer.add_deletions();
    entry.set_volume_id(1);
    entry.set_revision(state.get_generation_revision() + 1);
    return entry;
  }

  StateRecovery recovery;
};

TEST_F(StateRecoveryTest, ServerWithForeignDiskMustRegisterAgain) {
  recovery.handle_offer(make_offer(1, kBlankDiskId));
  recovery.handle_offer(make_offer(2, kBlankDiskId + 1, 3));
  send_archive(make_offer(3, 3));
  const ClusterState recovered = recover_state();
  EXPECT_GT(recovered.get_map().servers.at(1).incarnation, 1);
  EXPECT_GT(recovered.get_map().servers.at(2).incarnation, 3);
  EXPECT_EQ(recovered.get_servers().at(2).disks_size(), 1);
  EXPECT_EQ(recovered.get_map().servers.at(3).incarnation, 1);
}

TEST_F(StateRecoveryTest, SilentServerMustRegisterAgain) {
  send_archive(make_offer(3, 3));
  EXPECT_GT(recover_state().get_map().servers.at(1).incarnation, 1);
}

TEST_F(StateRecoveryTest, AdoptsLostRegistrationOfKnownServer) {
  proto::OfferArchiveRequest offer = make_offer(1, 1, 2);
  offer.add_disks()->set_disk_id(kBlankDiskId);
  send_archive(offer);
  const ClusterState recovered = recover_state();
  EXPECT_EQ(recovered.get_map().servers.at(1).incarnation, 2);
  EXPECT_EQ(recovered.get_servers().at(1).disks_size(), 2);
}

TEST_F(StateRecoveryTest, ArchiveOfSecondFoundingLosesDespiteHigherSequence) {
  send_archive(make_offer(3, 3));
  add_volume();
  proto::OfferArchiveRequest offer = make_offer(1, kBlankDiskId);
  offer.mutable_known_state()->mutable_commit()->mutable_history_id()->set_founding_id(1);
  send_archive(offer);
  EXPECT_TRUE(recover_state().get_volumes().empty());
}

TEST_F(StateRecoveryTest, ArchiveWithUnconfirmedCommitLosesToHigherSequence) {
  proto::CommitHistory stale_commits;
  stale_commits.add_terms()->set_term_id(7);
  stale_commits.mutable_terms(0)->set_sequence(100);
  proto::OfferArchiveRequest offer = make_offer(3, 3);
  proto::CommitId& commit = *offer.mutable_report()->mutable_disks(0)->mutable_archive_commit();
  commit.set_term_id(8);
  commit.set_sequence(state.get_sequence());
  send_archive(offer, stale_commits);
  add_volume_with_snapshots();
  send_archive(make_offer(1, 1), stale_commits);
  EXPECT_EQ(recover_state().get_volumes().size(), 1U);
}

TEST_F(StateRecoveryTest, SnapshotThatServerHasFoldedStaysDeleted) {
  add_volume_with_snapshots();
  proto::OfferArchiveRequest offer = make_offer(3, 3);
  *add_deletion(offer).mutable_layer_map() = encode_layer_map({1, {{{1, 1}, 0}}});
  send_archive(offer);
  const proto::VolumeRecord volume = recover_state().get_volumes().at(1);
  ASSERT_EQ(volume.snapshots_size(), 1);
  EXPECT_EQ(volume.snapshots(0).info().name(), "second");
}

TEST_F(StateRecoveryTest, VolumeThatServerHasDeletedStaysDeleted) {
  add_volume_with_snapshots();
  proto::OfferArchiveRequest offer = make_offer(3, 3);
  add_deletion(offer).set_is_deleted(true);
  send_archive(offer);
  EXPECT_TRUE(recover_state().is_deleted(1));
}

TEST_F(StateRecoveryTest, IgnoresDeletionInClusterOfWipedEtcd) {
  add_volume_with_snapshots();
  proto::OfferArchiveRequest offer = make_offer(1, kBlankDiskId);
  add_deletion(offer).set_is_deleted(true);
  recovery.handle_offer(offer);
  send_archive(make_offer(3, 3));
  EXPECT_EQ(recover_state().get_volumes().at(1).snapshots_size(), 2);
}

TEST_F(StateRecoveryTest, CloneOfDeletedSnapshotWasFlattened) {
  add_volume_with_snapshots();
  commit_edit([&](ChangeDraft& draft) {
    proto::VolumeRecord parent = *draft.find_volume(1);
    parent.mutable_snapshots(0)->mutable_info()->set_clone_count(1);
    draft.put_volume(parent);
    proto::VolumeRecord clone;
    clone.set_volume_id(draft.allocate_volume_id());
    clone.set_name("clone");
    *clone.mutable_layers() = encode_layer_set(LayerSet(0));
    clone.set_uses_origins(true);
    proto::Origin& origin = *clone.add_origins();
    origin.set_volume_id(1);
    origin.set_name("data@first");
    *origin.mutable_layers() = parent.snapshots(0).layers();
    draft.put_volume(clone);
  });
  proto::OfferArchiveRequest offer = make_offer(3, 3);
  *add_deletion(offer).mutable_layer_map() = encode_layer_map({1, {{{1, 1}, 0}}});
  send_archive(offer);
  const ClusterState recovered = recover_state();
  EXPECT_TRUE(recovered.get_volumes().at(2).origins().empty());
  EXPECT_EQ(recovered.get_volumes().at(1).snapshots_size(), 1);
}

}  // namespace
}  // namespace kobalt
