#include "monitor/commit/generation_log.h"

#include "base/random.h"
#include "monitor/monitor_fixture.h"

namespace kobalt {
namespace {

using GenerationLogTest = MonitorFixture;

TEST_F(GenerationLogTest, BringsTablesOfAnyRevisionToTheLeadersState) {
  constexpr int kPageSize = 16;
  GenerationLog log(state, kPageSize);
  std::vector<GenerationTable> tables(8);
  Random random(1);
  std::size_t logged_update_count = 0;
  for (int step = 0; step < 1000; ++step) {
    commit_edit([&](ChangeDraft& draft) {
      proto::VolumeRecord volume;
      if (state.get_last_volume_id() < 20) {
        volume.set_volume_id(draft.allocate_volume_id());
        volume.set_name(std::to_string(volume.volume_id()));
      } else {
        volume = state.get_volumes().at(1 + random.generate_below(20));
      }
      volume.set_generation(volume.generation() + 1);
      volume.set_revision(draft.allocate_revision());
      draft.put_volume(volume);
    });
    if (random.generate_bool(0.5)) {
      continue;
    }
    GenerationTable& table = random.choose_element(tables);
    while (table.get_revision() < state.get_generation_revision()) {
      proto::HeartbeatReply reply;
      ASSERT_TRUE(reply.ParseFromString(log.encode_update(0, table.get_revision())));
      const proto::ServerUpdate& received = reply.update();
      // Only an update from the log can have more entries than one from the table.
      const auto exact = state.build_server_update(0, table.get_revision()).generations();
      logged_update_count += received.generations().entries_size() > exact.entries_size() ? 1 : 0;
      ASSERT_LE(received.generations().entries_size(), kPageSize);
      ASSERT_TRUE(table.apply_update(received.generations()));
    }
    ASSERT_EQ(table.build_update(0, 100).SerializeAsString(),
              state.build_server_update(0, 0).generations().SerializeAsString());
  }
  EXPECT_GT(logged_update_count, 0);
}

}  // namespace
}  // namespace kobalt
