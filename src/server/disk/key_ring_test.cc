#include "server/disk/key_ring.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "security/disk_key.h"
#include "sim/simulated_loop.h"
#include "sim/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

struct MemoryKeyStore final : KeyStore {
  Result<KeyListing> read_files() override { return KeyListing{files}; }
  Result<void> write_file(std::uint64_t disk_id, const std::string& content) override {
    files[disk_id] = content;
    return {};
  }

  KeyFiles files;
};

/// Its background work takes `background_delay`.
struct DelayingLoop final : EventLoop {
  explicit DelayingLoop(Scheduler& scheduler) : loop(scheduler) {}

  [[nodiscard]] TimePoint get_time() const override { return loop.get_time(); }
  std::uint64_t generate_random() override { return loop.generate_random(); }
  void defer_task(Task task) override { loop.defer_task(std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override {
    return loop.start_timer(delay, std::move(task));
  }
  void cancel_timer(TimerId timer_id) override { loop.cancel_timer(timer_id); }
  void run_in_background(Task work, Task completion) override {
    loop.schedule_event(background_delay, std::move(work));
    loop.schedule_event(background_delay + 1ms, std::move(completion));
  }

  SimulatedLoop loop;
  Duration background_delay{};
};

// HANG-136.
TEST(KeyRingTest, HungStoreFailsEverySaveAndIsReportedUntilItResponds) {
  Scheduler scheduler(1);
  DelayingLoop loop(scheduler);
  const auto store = std::make_shared<MemoryKeyStore>();
  ServerOptions options;
  options.server_id = 1;
  options.key_store = store;
  KeyRing ring(loop, options);
  const auto save_keys = [&] {
    return run_until_result<void>(scheduler, [&](auto callback) { ring.save_keys(callback); });
  };
  const auto get_reported_error = [&] {
    const proto::KeyHeartbeat heartbeat = ring.build_heartbeat().value_or(proto::KeyHeartbeat());
    proto::KeyOrders orders;
    orders.set_inventory_hash(heartbeat.inventory_hash());
    ring.apply_orders(orders);
    return heartbeat.inventory().error();
  };
  ring.learn_recovery_key(derive_recovery_public_key(Secret{std::byte{1}}));
  ASSERT_TRUE(save_keys());

  loop.background_delay = 1h;
  const std::uint64_t disk_id = ring.create_key("serial");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(get_error_code(save_keys()), ErrorCode::kTimeout);
    EXPECT_THAT(get_reported_error(), testing::HasSubstr("has not responded"));
  }
  EXPECT_FALSE(store->files.contains(disk_id));

  loop.background_delay = {};
  scheduler.run_for(1h);
  EXPECT_TRUE(save_keys());
  EXPECT_EQ(get_reported_error(), "");
  EXPECT_TRUE(extract_disk_key(disk_id, store->files.at(disk_id)));
}

}  // namespace
}  // namespace kobalt
