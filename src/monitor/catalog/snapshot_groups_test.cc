#include "monitor/catalog/snapshot_groups.h"

#include <gmock/gmock.h>

#include "monitor/catalog/catalog_fixture.h"
#include "monitor/catalog/unverified_volumes.h"
#include "monitor/catalog/volume_deletion.h"
#include "protocol/messages/backup_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

using testing::IsEmpty;

class SnapshotGroupsTest : public CatalogFixture {
 protected:
  Result<proto::CreateSnapshotGroupReply> commit_group(const std::vector<std::string>& names) {
    proto::CreateSnapshotGroupRequest request;
    request.mutable_names()->Add(names.begin(), names.end());
    request.set_request_token(state.get_sequence());
    request.set_known_sequence(state.get_sequence());
    return commit_edit([&](ChangeDraft& draft) { return create_snapshot_group(draft, request); });
  }
};

TEST_F(SnapshotGroupsTest, RefusalChangesNoVolume) {
  ASSERT_TRUE(commit_creation("other"));
  ASSERT_TRUE(commit_request(create_snapshot, "other@taken"));
  const std::uint64_t sequence = state.get_sequence();
  for (const char* name : {"absent@a", "other@taken", "other@a/b", "other", "base@b"}) {
    EXPECT_FALSE(commit_group({"base@a", name})) << name;
  }
  EXPECT_EQ(state.get_sequence(), sequence);
}

TEST_F(SnapshotGroupsTest, AbortReleasesAnOriginThatIsAMemberToo) {
  ASSERT_TRUE(commit_request(create_snapshot, "base@origin"));
  const VolumeId clone_id =
      commit_request(clone_snapshot, "base@origin", "clone").value().volume_id();
  ASSERT_TRUE(commit_attach("clone"));
  ASSERT_TRUE(commit_group({"clone@a", "base@a"}));
  EXPECT_EQ(get_error_code(commit_request(delete_snapshot, "base@a")), ErrorCode::kUnavailable);

  commit_edit([&](ChangeDraft& draft) {
    proto::VolumeRecord flattened = *draft.find_volume(clone_id);
    flattened.set_uses_origins(false);
    draft.put_volume(flattened);
    abort_snapshot_group(draft, clone_id, "timeout");
  });
  EXPECT_THAT(state.get_open_snapshot_groups(), IsEmpty());
  EXPECT_EQ(commit_request(delete_snapshot, "base@origin").value().snapshot_count(), 0);
}

TEST_F(SnapshotGroupsTest, MemberWithTheSnapshotOfABackupCannotBeDeleted) {
  const std::string snapshot_name =
      fmt::format("{}{:08x}-{:016x}", kBackupSnapshotPrefix, 1, std::uint64_t{1});
  ASSERT_TRUE(commit_creation("other"));
  ASSERT_TRUE(commit_attach("base"));
  ASSERT_TRUE(commit_group({"base@" + snapshot_name, "other@" + snapshot_name}));
  proto::DeleteVolumeRequest request;
  request.set_name("other");
  request.set_known_sequence(state.get_sequence());
  EXPECT_EQ(get_error_code(commit_edit(
                [&](ChangeDraft& draft) { return delete_volume(draft, leases, request); })),
            ErrorCode::kUnavailable);
}

TEST_F(SnapshotGroupsTest, GroupWithoutItsFirstMemberIsAborted) {
  const VolumeId first_id = commit_creation("first").value().volume_id();
  const VolumeId base_id = commit_attach("base").value().volume().volume_id();
  ASSERT_TRUE(commit_group({"first@a", "base@a"}));
  commit_edit(abort_broken_groups);
  EXPECT_TRUE(is_group_intact(ChangeDraft(state), base_id));

  commit_edit([&](ChangeDraft& draft) { put_tombstone(draft, first_id); });
  EXPECT_FALSE(is_attempt_valid(ChangeDraft(state), base_id));
  commit_edit(abort_broken_groups);
  EXPECT_THAT(state.get_catalog_totals().grouped_volume_ids, IsEmpty());
  EXPECT_EQ(commit_request(create_snapshot, "base@a").value().snapshot_count(), 1);
}

TEST_F(SnapshotGroupsTest, UnverifiedVolumeJoinsNoGroup) {
  ASSERT_TRUE(commit_creation("other"));
  commit_edit(
      [&](ChangeDraft& draft) { mark_unverified(draft, leases, *draft.find_volume("other")); });
  EXPECT_EQ(get_error_code(commit_group({"base@a", "other@a"})), ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace kobalt
