#include "client/client_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// For one interval of SpreadPolicy, the home thread owns chunk 0, and a helper chunks 1 and 2.
class HelperThreadTest : public ClientFixture {
 protected:
  static constexpr Duration kMessageDelay = 5ms;

  HelperThreadTest() {
    KOBALT_CHECK(detach_volume());
    volume = wait_for_result<std::unique_ptr<Volume>>([&](auto callback) {
               home.attach_volume("disk", proto::ATTACH_FORCE, callback);
             }).value();
    // The first update of the policy only samples the threads' busy times.
    for (int update_index = 0; update_index < 2; ++update_index) {
      scheduler.run_for(100ms);
      KOBALT_CHECK(read_sectors(0, kBlockBytes));
    }
  }
  ~HelperThreadTest() override { volume.reset(); }

  ClientOptions make_options() {
    return {
        .monitor_addresses = {"monitor"},
        .holder_name = "holder",
        .tuning = {.min_write_stall_delay = 1s, .backpressure_bytes = kBlockBytes},
        .group = &group,
        .thread = {[this](Task task) { process.loop.start_timer(kMessageDelay, std::move(task)); },
                   [] { return Duration::zero(); }}};
  }

  std::vector<AllocationExtent> get_allocation_from(std::uint64_t offset_bytes) {
    return wait_for_result<std::vector<AllocationExtent>>([&](auto callback) {
             volume->get_allocation(offset_bytes, kVolumeBytes - offset_bytes, callback);
           })
        .value();
  }

  ClientGroup group{SpreadMode::kRotating};
  Client home{{process.loop, *process.network, kFakeClusterId}, make_options()};
  Client helper{{process.loop, *process.network, kFakeClusterId}, make_options()};
};

TEST_F(HelperThreadTest, AllocationIncludesDelayedWriteThatReadHasReturned) {
  // Backpressure from this server delays the completion of the helper's second write.
  servers[3]->write_interval = 90ms;
  ASSERT_TRUE(write_pattern(2 * kChunkBytes, kBlockBytes, 'b'));
  volume->write_data(kChunkBytes + kBlockBytes, make_pattern(kBlockBytes, 'a'),
                     [](const Result<void>& /*result*/) { ADD_FAILURE() << "no backpressure"; });
  scheduler.run_for(kMessageDelay / 10);
  // The home thread's sequence reaches the one that the delayed write will get.
  ASSERT_TRUE(write_pattern(0, kBlockBytes, 'c'));
  ASSERT_EQ(get_allocation_from(kChunkBytes).front().size_bytes, kChunkBytes);

  ASSERT_EQ(read_sectors(kChunkBytes + kBlockBytes, kSectorBytes).value(), "a");
  EXPECT_TRUE(get_allocation_from(kChunkBytes + kBlockBytes).front().has_data);
}

}  // namespace
}  // namespace kobalt
