#include "monitor/catalog/command_validation.h"

#include <gmock/gmock.h>

#include "monitor/catalog/catalog_fixture.h"
#include "monitor/catalog/rename.h"
#include "monitor/catalog/snapshot_groups.h"
#include "monitor/catalog/trash.h"
#include "monitor/catalog/volume_deletion.h"

namespace kobalt {
namespace {

using testing::HasSubstr;

class CommandValidationTest : public CatalogFixture {
 protected:
  /// Returns the error of `command`, after checking that it leaves an earlier one of its batch.
  template <typename Command>
  std::string refuse_command(Command command) {
    const auto begin_batch = [&] {
      ChangeDraft draft(state);
      proto::RenameVolumeRequest request;
      request.set_name("base");
      request.set_new_name("renamed");
      request.set_request_token(1);
      request.set_known_sequence(state.get_sequence());
      draft.begin_command();
      EXPECT_TRUE(rename_volume(draft, request) && validate_command(draft, tracker));
      return draft;
    };
    ChangeDraft draft = begin_batch();
    draft.begin_command();
    draft.add_command(2);
    draft.log_action({"volume.test", "renamed"});
    command(draft);
    const Result<void> validity = validate_command(draft, tracker);
    EXPECT_FALSE(draft.has_command(2));
    EXPECT_EQ(draft.find_volume("renamed"), draft.find_volume(kBaseId));
    EXPECT_EQ(encode_change(std::move(draft).build_change()),
              encode_change(begin_batch().build_change()));
    return validity ? "" : validity.error().message;
  }

  static constexpr VolumeId kBaseId = 1;
};

TEST_F(CommandValidationTest, DeletionOfAGroupsMemberIsUndone) {
  ASSERT_TRUE(commit_creation("other"));
  ASSERT_TRUE(commit_attach("other"));
  proto::CreateSnapshotGroupRequest request;
  request.add_names("other@a");
  request.add_names("base@a");
  request.set_known_sequence(state.get_sequence());
  ASSERT_TRUE(
      commit_edit([&](ChangeDraft& draft) { return create_snapshot_group(draft, request); }));
  EXPECT_THAT(refuse_command([](ChangeDraft& draft) { put_tombstone(draft, kBaseId); }),
              HasSubstr("break the snapshot group"));
}

TEST_F(CommandValidationTest, DeletionOfAnOriginIsUndone) {
  ASSERT_TRUE(commit_request(create_snapshot, "base@a"));
  ASSERT_TRUE(commit_request(clone_snapshot, "base@a", "clone"));
  EXPECT_THAT(refuse_command([](ChangeDraft& draft) {
                proto::VolumeRecord volume = *draft.find_volume(kBaseId);
                remove_snapshot(draft, volume, 0);
                draft.put_volume(volume);
              }),
              HasSubstr("delete a snapshot with clones"));
}

TEST_F(CommandValidationTest, SecondVolumeOfANameIsUndone) {
  ASSERT_TRUE(commit_creation("other"));
  EXPECT_THAT(refuse_command([](ChangeDraft& draft) {
                proto::VolumeRecord volume;
                volume.set_volume_id(draft.allocate_volume_id());
                volume.set_name("other");
                draft.put_volume(volume);
              }),
              HasSubstr("duplicate the name"));
}

TEST_F(CommandValidationTest, FullWitnessesTakeDeletionsAndNoFurtherVolume) {
  add_servers(1);
  commit_edit([](ChangeDraft& draft) {
    proto::CommitSets sets;
    sets.add_witness_ids(1);
    draft.set_commit_sets(sets);
  });
  const auto validate_creation = [&](std::uint64_t used_percent) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(1);
    heartbeat.mutable_disks(0)->set_used_bytes(kDiskBytes / 100 * used_percent);
    tracker.record_heartbeat(heartbeat);
    proto::CreateVolumeRequest request;
    request.set_name("other");
    request.set_size_bytes(kGiB);
    ChangeDraft draft(state);
    draft.begin_command();
    return create_volume(draft, request).and_then([&](const auto& /*volume*/) {
      return validate_command(draft, tracker);
    });
  };
  EXPECT_TRUE(validate_creation(97));
  EXPECT_EQ(get_error_code(validate_creation(98)), ErrorCode::kNoSpace);

  ChangeDraft draft(state);
  draft.begin_command();
  put_tombstone(draft, kBaseId);
  EXPECT_TRUE(validate_command(draft, tracker));
}

TEST_F(CommandValidationTest, ExpiredVolumeStaysIfTheDraftHasAdoptedACloneOfIt) {
  ASSERT_TRUE(commit_request(create_snapshot, "base@a"));
  proto::TrashRequest request;
  request.set_name("base");
  request.set_known_sequence(state.get_sequence());
  ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return trash_volume(draft, request, {}); }));
  commit_edit([&](ChangeDraft& draft) {
    proto::VolumeRecord volume = *draft.find_volume(kBaseId);
    volume.mutable_snapshots(0)->mutable_info()->set_clone_count(1);
    draft.put_volume(volume);
    purge_expired_volumes(draft, leases, std::chrono::seconds(1));
  });
  EXPECT_FALSE(state.is_deleted(kBaseId));
}

}  // namespace
}  // namespace kobalt
