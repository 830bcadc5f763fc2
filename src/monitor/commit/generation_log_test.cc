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
      ASSERT_TRUE(reply.ParseFromString(
          log.encode_update(0, table.get_revision(), proto::HeartbeatReply::kUpdateFieldNumber)));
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

TEST_F(GenerationLogTest, ServersThatStartDuringChangesSharePagesAndReachTheLeadersState) {
  constexpr int kPageSize = 4;
  constexpr VolumeId kVolumeCount = 50;
  Random random(1);
  const auto change_volume = [&](VolumeId volume_id, bool is_deleted) {
    commit_edit([&](ChangeDraft& draft) {
      proto::VolumeRecord volume;
      volume.set_volume_id(volume_id);
      volume.set_name(std::to_string(volume_id));
      volume.set_revision(draft.allocate_revision());
      volume.set_generation(volume.revision());
      volume.set_is_deleted(is_deleted);
      draft.put_volume(volume);
    });
  };
  for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
    change_volume(volume_id, false);
  }
  GenerationLog log(state, kPageSize);
  const auto encode_update = [&](std::uint64_t known_revision) {
    return log.encode_update(0, known_revision, proto::RegisterServerReply::kUpdateFieldNumber);
  };
  const std::string first_page = encode_update(0);
  change_volume(1, false);
  EXPECT_EQ(encode_update(0), first_page);

  std::vector<GenerationTable> tables(4);
  std::size_t complete_count = 0;
  for (int step = 0; step < 5000; ++step) {
    if (const VolumeId volume_id = 1 + random.generate_below(kVolumeCount);
        !state.is_deleted(volume_id) && random.generate_bool(0.3)) {
      change_volume(volume_id, random.generate_bool(0.02));
    }
    GenerationTable& table = random.choose_element(tables);
    proto::RegisterServerReply reply;
    ASSERT_TRUE(reply.ParseFromString(encode_update(table.get_revision())));
    const proto::GenerationUpdate& received = reply.update().generations();
    ASSERT_TRUE(table.apply_update(received));
    ASSERT_EQ(reply.update().map_update().empty(), received.is_partial());
    if (!received.is_partial()) {
      ASSERT_EQ(std::exchange(table, {}).build_update(0).SerializeAsString(),
                state.build_server_update(0, 0).generations().SerializeAsString());
      ++complete_count;
    }
  }
  EXPECT_GT(complete_count, 50);
  EXPECT_NE(encode_update(0), first_page);
}

}  // namespace
}  // namespace kobalt
