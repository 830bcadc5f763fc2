// Times are simulated, on a disk of 250 MB/s that serves its operations in order of arrival.

#include <deque>

#include "disk_store_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimePerBlock = 16us;
constexpr Duration kMeasuredTime = 600ms;

/// Closed-loop load on a volume of two chunks.
struct Job {
  VolumeId volume_id = 0;
  bool is_write = false;
  std::uint16_t block_count = 1;
  int depth = 1;
  Duration think_time{};
  bool is_background = false;
  BlockContent content = BlockContent::kData;

  std::uint64_t completed_blocks = 0;
  Duration max_latency{};
};

class FairnessTest : public DiskStoreTest {
 protected:
  FairnessTest() : DiskStoreTest(4 * kDiskBytes) {}

  const Job& add_job(Job job) {
    job.volume_id = jobs_.size() + 1;
    for (ChunkIndex index = 0; index < 2; ++index) {
      EXPECT_TRUE(write_blocks({job.volume_id, index}, kWholeChunk));
    }
    return jobs_.emplace_back(job);
  }

  void start_jobs() {
    disk.get_conditions() = {
        .minimum_latency = 100us, .maximum_latency = 100us, .time_per_block = kTimePerBlock};
    for (Job& job : jobs_) {
      for (int count = 0; count < job.depth; ++count) {
        submit_request(job);
      }
    }
  }

  /// Returns the share of the disk's time that transferred the jobs' data.
  double measure_jobs(Duration duration = kMeasuredTime) {
    scheduler.run_for(duration / 2);
    for (Job& job : jobs_) {
      job.completed_blocks = 0;
      job.max_latency = {};
    }
    scheduler.run_for(duration);
    double block_count = 0;
    for (const Job& job : jobs_) {
      block_count += job.completed_blocks;
    }
    return block_count * disk.get_conditions().time_per_block / duration;
  }

  SimulatedLoop loop{scheduler};

 private:
  void submit_request(Job& job) {
    Random& random = scheduler.get_random();
    const ChunkKey key{job.volume_id, static_cast<ChunkIndex>(random.generate_below(2))};
    const BlockRange range{
        static_cast<std::uint16_t>(random.generate_below(kBlocksPerChunk / job.block_count) *
                                   job.block_count),
        job.block_count};
    const auto finish_request = [this, &job,
                                 start_time = scheduler.get_time()](const auto& result) {
      EXPECT_TRUE(result);
      job.completed_blocks += job.block_count;
      job.max_latency = std::max(job.max_latency, scheduler.get_time() - start_time);
      loop.start_timer(job.think_time, [this, &job] { submit_request(job); });
    };
    if (job.is_write) {
      get_store().merge_fragment(get_partition_id(key), key,
                                 make_fragment(key, range, ++last_sequence, job.content),
                                 SpacePolicy::kKeepReserve, {job.is_background}, finish_request);
    } else {
      get_store().read_fragment(key, LayerSet(0), range, ReadMode::kWithData, {job.is_background},
                                finish_request);
    }
  }

  std::deque<Job> jobs_;
};

class QuietVolumeTest : public FairnessTest,
                        public testing::WithParamInterface<std::tuple<bool, int>> {};

INSTANTIATE_TEST_SUITE_P(Neighbours, QuietVolumeTest,
                         testing::Combine(testing::Bool(), testing::Values(1, 256)));

TEST_P(QuietVolumeTest, KeepsLatencyWhileNeighboursFillDisk) {
  const auto [is_write, block_count] = GetParam();
  const Job& reader = add_job({.think_time = 5ms});
  const Job& writer = add_job({.is_write = true, .think_time = 5ms});
  for (int count = 0; count < 4; ++count) {
    add_job({.is_write = is_write,
             .block_count = static_cast<std::uint16_t>(block_count),
             .depth = block_count == 1 ? 256 : 4});
  }
  start_jobs();
  // The log and the index take more of the time for single blocks.
  EXPECT_GT(measure_jobs(), is_write && block_count == 1 ? 0.8 : 0.85);
  EXPECT_LT(reader.max_latency / 1us, 2500);
  // A write also waits for the commit before its own.
  EXPECT_LT(writer.max_latency / 1us, 5000);
}

TEST_F(FairnessTest, BusyVolumesGetEqualSharesWhateverTheirSizeAndDepth) {
  const std::array jobs = {&add_job({.is_write = true, .depth = 64}),
                           &add_job({.is_write = true, .block_count = 1024, .depth = 4}),
                           &add_job({.block_count = 16, .depth = 4}),
                           &add_job({.block_count = 256, .depth = 16})};
  start_jobs();
  EXPECT_GT(measure_jobs(2s), 0.85);
  const auto [least, most] = std::ranges::minmax(jobs, {}, &Job::completed_blocks);
  EXPECT_LT(most->completed_blocks, 1.5 * least->completed_blocks);
}

TEST_F(FairnessTest, EqualVolumesAreNotHeldUntilQuietVolumeWaits) {
  const Job& job = add_job({.block_count = 32, .depth = 16});
  for (int count = 0; count < 3; ++count) {
    add_job({.block_count = 32, .depth = 16});
  }
  start_jobs();
  EXPECT_GT(measure_jobs(), 0.95);
  // Only a held read can miss its deadline.
  const auto is_busy_volume_held = [&] {
    return !wait_for_result<ChunkFragment>([&](auto callback) {
      get_store().read_fragment({job.volume_id, 0}, LayerSet(0), {0, 32}, ReadMode::kWithData,
                                {.deadline = get_time() + 1ms}, callback);
    });
  };
  EXPECT_FALSE(is_busy_volume_held());
  EXPECT_TRUE(write_blocks({99, 0}, {0, 1}));
  scheduler.run_for(3s);
  EXPECT_TRUE(is_busy_volume_held());
  scheduler.run_for(3s);
  EXPECT_FALSE(is_busy_volume_held());
}

TEST_F(FairnessTest, BackgroundKeepsItsShareAmongManyVolumes) {
  const Job& repair = add_job({.block_count = 64, .depth = 8, .is_background = true});
  for (int count = 0; count < 12; ++count) {
    add_job({.block_count = 32, .depth = 16});
  }
  start_jobs();
  EXPECT_GT(measure_jobs(), 0.85);
  EXPECT_NEAR(1.0 * repair.completed_blocks * kTimePerBlock / kMeasuredTime, 1.0 / 7, 0.01);

  // The volumes now wait for over a second.
  disk.get_conditions().time_per_block = 20 * kTimePerBlock;
  EXPECT_GT(measure_jobs(20 * kMeasuredTime), 0.85);
  EXPECT_NEAR(1.0 * repair.completed_blocks * kTimePerBlock / kMeasuredTime, 0.3, 0.03);
}

TEST_F(FairnessTest, QuietVolumesLargeWriteOvertakesBusyVolumes) {
  const Job& writer = add_job({.is_write = true, .block_count = 256, .think_time = 200ms});
  for (int count = 0; count < 12; ++count) {
    add_job({.is_write = count % 2 == 0, .block_count = 32, .depth = 16});
  }
  start_jobs();
  measure_jobs();
  EXPECT_GT(writer.completed_blocks, 0);
  EXPECT_LT(writer.max_latency / kTimePerBlock, 3 * writer.block_count);
}

TEST_F(FairnessTest, RepairDoesNotWaitForTurnsOfBackloggedVolume) {
  for (int count = 0; count < 12; ++count) {
    add_job({.block_count = 32, .depth = 4});
  }
  const Job& writer = add_job({.is_write = true, .block_count = 32, .depth = 64});
  const ChunkKey key{writer.volume_id, 0};
  start_jobs();
  const auto measure_milliseconds = [&](auto submit_query) {
    scheduler.run_for(2s);
    const Duration start_time = scheduler.get_time();
    Duration end_time = start_time + 2s;
    submit_query([&](const auto& /*result*/) { end_time = scheduler.get_time(); });
    scheduler.run_for(3s);
    return (end_time - start_time) / 1ms;
  };
  EXPECT_LT(measure_milliseconds([&](auto callback) { get_store().read_layers(key, callback); }),
            200);
  EXPECT_LT(measure_milliseconds([&](auto callback) {
              get_store().read_fragment(key, LayerSet(0), {0, 64}, ReadMode::kWithData,
                                        kBackgroundIo, callback);
            }),
            200);
  EXPECT_LT(measure_milliseconds(
                [&](auto callback) { get_store().list_chunks({get_partition_id(key)}, callback); }),
            300);
  EXPECT_GT(writer.max_latency, 500ms);
}

TEST_F(FairnessTest, DiscardsShareCommitsBesideQuietVolume) {
  const Job& reader = add_job({.think_time = 2ms});
  const Job* discarder = nullptr;
  for (int count = 0; count < 4; ++count) {
    discarder = &add_job({.is_write = true,
                          .block_count = kBlocksPerChunk,
                          .depth = 8,
                          .think_time = 5ms,
                          .content = BlockContent::kZero});
  }
  start_jobs();
  measure_jobs();
  EXPECT_LT(reader.max_latency / 1us, 2500);
  EXPECT_LT(discarder->max_latency / 1us, 2500);
}

TEST_F(FairnessTest, WindowFollowsDiskThatBecomesSlower) {
  for (int count = 0; count < 4; ++count) {
    add_job({.is_write = count % 2 == 0, .block_count = 32, .depth = 32});
  }
  start_jobs();
  EXPECT_GT(measure_jobs(), 0.85);
  disk.get_conditions().time_per_block = 10 * kTimePerBlock;
  EXPECT_GT(measure_jobs(4s), 0.9);
  disk.get_conditions() = {
      .minimum_latency = 3ms, .maximum_latency = 3ms, .time_per_block = kTimePerBlock};
  EXPECT_GT(measure_jobs(2s), 0.85);
}

TEST_F(FairnessTest, RefusesReadWhoseDeadlinePassesInQueue) {
  const Job& job = add_job({.block_count = 256, .depth = 16});
  add_job({.block_count = 256, .depth = 16});
  start_jobs();
  measure_jobs(100ms);
  const auto read_within = [&](Duration timeout) {
    return wait_for_result<ChunkFragment>([&](auto callback) {
      get_store().read_fragment({job.volume_id, 0}, LayerSet(0), {0, 256}, ReadMode::kWithData,
                                {.deadline = get_time() + timeout}, callback);
    });
  };
  EXPECT_EQ(get_error_code(read_within(10ms)), ErrorCode::kTimeout);
  EXPECT_TRUE(read_within(1s));
}

}  // namespace
}  // namespace kobalt
