#include "gateway/nbd/nbd_write_log.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>

namespace kobalt::nbd {
namespace {

constexpr Generation kGeneration = 5;

class WriteLogTest : public ::testing::Test {
 protected:
  WriteLogTest() {
    storage->clear_entries();
    reconnect_device(0);
  }

  void reconnect_device(std::size_t in_flight_count) {
    log = std::make_unique<WriteLog>(*storage, in_flight_count, kGeneration + 1);
  }

  /// The write has one byte, which is also its tag.
  void add_write(std::uint64_t offset_bytes, char value) {
    log->add_write({.action = BlockAction::kWrite,
                    .offset_bytes = offset_bytes,
                    .size_bytes = 1,
                    .source_tag = static_cast<std::uint64_t>(value)},
                   Buffer::copy_from(to_byte_span(std::string(1, value))));
  }

  /// Returns the values of the writes that start, each followed by `!` if it may be repeated.
  std::string start_writes() {
    std::string values;
    while (log->find_ready_request() != nullptr) {
      const WriteLog::Write write = log->take_ready_write();
      log->record_start(kGeneration);
      values +=
          std::string(to_string_view(write.payload.get_span())) + (write.is_repeated ? "!" : "");
    }
    return values;
  }

  void queue_reply(char value) {
    log->record_reply({.source_tag = static_cast<std::uint64_t>(value)}, ++reply_count);
  }

  void send_reply(char value) {
    queue_reply(value);
    log->remove_answered_writes(reply_count);
  }

  std::unique_ptr<WriteLog::Storage> storage = std::make_unique<WriteLog::Storage>();
  std::unique_ptr<WriteLog> log;
  std::uint64_t reply_count = 0;
};

TEST_F(WriteLogTest, DefersOverlappingWriteUntilTheReplyIsSent) {
  add_write(0, 'a');
  add_write(0, 'b');
  add_write(1, 'c');
  EXPECT_EQ(start_writes(), "ac");
  queue_reply('a');
  log->remove_answered_writes(reply_count - 1);
  EXPECT_EQ(start_writes(), "");
  log->remove_answered_writes(reply_count);
  EXPECT_EQ(start_writes(), "b");
  send_reply('b');
  send_reply('c');
  reconnect_device(0);
  EXPECT_FALSE(log->is_recovering());
}

TEST_F(WriteLogTest, RepeatedWritePrecedesNewOneThatArrivesFirst) {
  add_write(0, 'a');
  EXPECT_EQ(start_writes(), "a");
  for (int crash_index = 0; crash_index < 2; ++crash_index) {
    reconnect_device(1);
    EXPECT_EQ(log->get_repeated_generation(), kGeneration);
    add_write(0, 'b');
    EXPECT_EQ(start_writes(), "");
    EXPECT_FALSE(log->has_matched_all_entries());
  }
  add_write(1, 'c');
  add_write(0, 'a');
  EXPECT_EQ(start_writes(), "ca!");
  EXPECT_TRUE(log->has_matched_all_entries());
  EXPECT_EQ(log->get_unanswered_count(), 3U);
  log->end_recovery();
  EXPECT_EQ(start_writes(), "");
  send_reply('a');
  EXPECT_EQ(start_writes(), "b!");
}

TEST_F(WriteLogTest, IdenticalNewWriteReleasesNoDeferredOne) {
  add_write(0, 'a');
  start_writes();
  reconnect_device(1);
  add_write(0, 'a');
  EXPECT_EQ(start_writes(), "a!");
  send_reply('a');
  add_write(0, 'b');
  EXPECT_EQ(start_writes(), "");
}

TEST_F(WriteLogTest, EntryOfAnsweredWriteEndsWithTheRecovery) {
  add_write(0, 'a');
  start_writes();
  queue_reply('a');
  reconnect_device(0);
  add_write(0, 'b');
  log->quiesce_writes();
  add_write(1, 'c');
  EXPECT_EQ(start_writes(), "");
  log->end_recovery();
  EXPECT_EQ(start_writes(), "cb!");
}

TEST_F(WriteLogTest, WriteThatTheGatewayHasNotReadIsNew) {
  reconnect_device(1);
  add_write(0, 'a');
  EXPECT_EQ(start_writes(), "a");
}

TEST_F(WriteLogTest, AnyWriteMayRepeatOneOfAGatewayWithoutALog) {
  storage->is_complete = 0;
  reconnect_device(1);
  EXPECT_EQ(log->get_repeated_generation(), kGeneration + 1);
  add_write(0, 'a');
  log->end_recovery();
  add_write(1, 'b');
  EXPECT_EQ(start_writes(), "a!b");
}

}  // namespace
}  // namespace kobalt::nbd
