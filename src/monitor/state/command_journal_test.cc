#include "monitor/state/command_journal.h"

#include <gtest/gtest.h>

#include "protocol/messages/access_methods.h"

namespace kobalt {
namespace {

TEST(CommandJournalTest, StagesEvictNoCommand) {
  CommandJournal journal;
  for (std::uint64_t token = 1; token <= CommandJournal::kCapacity; ++token) {
    journal.add_command(token | kStageTokenMask, token);
    journal.add_command(token, token);
  }
  proto::StateChange snapshot;
  journal.write_snapshot(snapshot, true);
  CommandJournal restored;
  restored.apply_change(snapshot);
  for (CommandJournal* copy : {&journal, &restored}) {
    EXPECT_TRUE(copy->has_token(1));
    EXPECT_TRUE(copy->has_token(1 | kStageTokenMask));
    copy->add_command(CommandJournal::kCapacity + 1, CommandJournal::kCapacity + 1);
    EXPECT_FALSE(copy->has_token(1));
    EXPECT_FALSE(copy->has_token(1 | kStageTokenMask));
    EXPECT_TRUE(copy->has_token(2 | kStageTokenMask));
    EXPECT_EQ(copy->get_forgotten_sequence(), 1);
  }
}

TEST(CommandJournalTest, StagesAreBounded) {
  CommandJournal journal;
  for (std::uint64_t token = 1; token <= CommandJournal::kMaxTokenCount + 1; ++token) {
    journal.add_command(token | kStageTokenMask, token);
  }
  EXPECT_FALSE(journal.has_token(1 | kStageTokenMask));
  EXPECT_TRUE(journal.has_token(2 | kStageTokenMask));
}

}  // namespace
}  // namespace kobalt
