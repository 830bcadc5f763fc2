#include "monitor/catalog/origins.h"

#include <gmock/gmock.h>

#include "monitor/catalog/catalog_fixture.h"

namespace kobalt {
namespace {

class OriginsTest : public CatalogFixture {
 protected:
  /// Clones base@a and hides it in one batch. Returns the origin's name that a user then sees.
  std::string clone_and_hide_origin() {
    EXPECT_TRUE(commit_request(create_snapshot, "base@a"));
    commit_edit([&](ChangeDraft& draft) {
      proto::SnapshotRequest request;
      request.set_name("base@a");
      request.set_clone_name("clone");
      request.set_is_deferred(true);
      request.set_known_sequence(state.get_sequence());
      EXPECT_TRUE(clone_snapshot(draft, request) && delete_snapshot(draft, request));
    });
    proto::ListVolumesRequest request;
    request.set_start_after("base");
    return list_volumes(state, request).volumes(0).origins(0).name();
  }

  [[nodiscard]] std::string get_stored_name() const {
    return ChangeDraft(state).find_volume("clone")->origins(0).name();
  }
};

TEST_F(OriginsTest, CloneShowsThePresentNameWithoutBeingRewritten) {
  EXPECT_EQ(clone_and_hide_origin(), "base@a~1");
  EXPECT_EQ(get_stored_name(), "base@a");
}

TEST_F(OriginsTest, CloneOfTheSameBatchIsRewrittenForLeadersOfVersion3) {
  state = load_state(encode_change(build_initial_snapshot(1, ClusterVersion::kVersion3))).value();
  ASSERT_TRUE(commit_creation("base"));
  EXPECT_EQ(clone_and_hide_origin(), "base@a~1");
  EXPECT_EQ(get_stored_name(), "base@a~1");
}

}  // namespace
}  // namespace kobalt
