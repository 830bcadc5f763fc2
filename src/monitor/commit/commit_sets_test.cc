#include "monitor/commit/commit_sets.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"

namespace kobalt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using CommitSetsTest = MonitorFixture;

/// HANG-126.
TEST_F(CommitSetsTest, AbsentDrainedServerVotesOnlyAfterItHasReported) {
  add_servers(2);
  commit_edit([&](ChangeDraft& draft) {
    ServerEntry entry = *draft.find_entry(1);
    entry.weight = 0;
    draft.put_entry(1, entry);
  });
  const auto is_silent = [](ServerId) { return false; };
  proto::CommitSets sets;
  sets.add_absent_ids(1);
  sets.add_absent_ids(2);
  sets = select_commit_sets(state, sets, is_silent);

  set_row({.replicas = {1, 2}});
  sets = select_commit_sets(state, sets, is_silent);
  EXPECT_THAT(sets.voter_ids(), IsEmpty());
  EXPECT_THAT(sets.absent_ids(), ElementsAre(1, 2));

  sets = select_commit_sets(state, sets, [](ServerId server_id) { return server_id == 1; });
  EXPECT_THAT(sets.voter_ids(), ElementsAre(1));
  EXPECT_THAT(sets.absent_ids(), ElementsAre(2));
}

}  // namespace
}  // namespace kobalt
