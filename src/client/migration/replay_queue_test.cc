#include "client/migration/replay_queue.h"

#include <functional>

#include "client/client_fixture.h"

namespace kobalt {
namespace {

using ReplayQueueTest = ClientFixture;
using Kind = ReplayQueue::Kind;

TEST_F(ReplayQueueTest, LaterWritesDoNotStarveADiscard) {
  constexpr int kMaxWriteCount = 1000;
  constexpr int kQueueDepth = 4;
  ASSERT_TRUE(write_pattern(kChunkBytes, kBlockBytes, 'a'));
  Timer step_timer(process.loop);
  ReplayQueue queue([] { return false; },
                    [&] {
                      step_timer.start({}, [&] {
                        queue.start_waiting_operations(*volume, true, volume->get_size_bytes());
                      });
                    });
  bool is_discarded = false;
  int write_count = 0;
  int pending_count = kQueueDepth;
  const std::function<void(std::uint64_t)> write_repeatedly = [&](std::uint64_t offset_bytes) {
    if (is_discarded || ++write_count > kMaxWriteCount) {
      --pending_count;
      return;
    }
    queue.start_operation(*volume,
                          {Kind::kWrite, offset_bytes, kBlockBytes, make_pattern(kBlockBytes, 'b'),
                           Callback<void>([&, offset_bytes](const Result<void>& /*result*/) {
                             write_repeatedly(offset_bytes);
                           })});
  };
  for (std::uint64_t index = 0; index < kQueueDepth; ++index) {
    write_repeatedly(index * kBlockBytes);
  }
  queue.start_operation(
      *volume,
      {Kind::kDiscard, 0, 2 * kChunkBytes, {}, Callback<void>([&](const Result<void>& result) {
         is_discarded = result.has_value();
       })});
  ASSERT_TRUE(scheduler.run_until([&] { return is_discarded && pending_count == 0; }));
  EXPECT_LT(write_count, kMaxWriteCount);
  EXPECT_EQ(read_sectors(kChunkBytes, kSectorBytes), ".");
}

}  // namespace
}  // namespace kobalt
