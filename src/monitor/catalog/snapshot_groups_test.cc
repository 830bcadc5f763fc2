#include "monitor/catalog/snapshot_groups.h"

#include <gmock/gmock.h>

#include "monitor/catalog/catalog_fixture.h"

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

}  // namespace
}  // namespace kobalt
