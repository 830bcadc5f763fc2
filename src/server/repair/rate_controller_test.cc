#include "server/repair/rate_controller.h"

#include <gtest/gtest.h>

#include <functional>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr double kMebibyte = 1 << 20;

class RateControllerTest : public testing::Test {
 protected:
  /// Runs one piece of work and ten guest operations per millisecond, of which one per
  /// `tail_interval` takes `get_tail_latency(work_rate)` and the others 200 us. Returns the mean
  /// rate of the work.
  double run_work(Duration duration, const std::function<Duration(double)>& get_tail_latency) {
    double total_bytes = 0;
    for (int index = 0; index < duration / 100us; ++index) {
      now += 100us;
      const double work_rate = std::min(controller.get_bytes_per_second(), max_work_rate);
      if (index % 10 == 0) {
        controller.record_work(now, static_cast<std::size_t>(work_rate / 1000));
        total_bytes += work_rate / 1000;
      }
      controller.record_guest_operation(
          now, index % tail_interval == 0 ? get_tail_latency(work_rate) : 200us, operation_bytes);
    }
    return total_bytes / std::chrono::duration<double>(duration).count();
  }

  double run_work(Duration duration, Duration tail_latency) {
    return run_work(duration, [=](double /*work_rate*/) { return tail_latency; });
  }

  /// The work adds 1 ms per 50 MiB/s.
  static Duration compute_added_latency(double work_rate) {
    return Duration(static_cast<Duration::rep>(1e6 * work_rate / (50 * kMebibyte)));
  }

  TimePoint now;
  int tail_interval = 33;
  std::size_t operation_bytes = kBlockBytes;
  double max_work_rate = RateController::kMaxBytesPerSecond;
  RateController controller;
};

TEST_F(RateControllerTest, FastGuestsLeaveTheMaximumRate) {
  run_work(2s, 2ms);
  EXPECT_GT(run_work(2s, 2ms), 0.9 * RateController::kMaxBytesPerSecondUnderLoad);
}

TEST_F(RateControllerTest, MaximumRateIsHigherUntilGuestOperationsArrive) {
  for (const TimePoint end_time = now + 4s; now < end_time; now += 1ms) {
    controller.record_work(now, static_cast<std::size_t>(controller.get_bytes_per_second() / 1000));
  }
  EXPECT_EQ(controller.get_bytes_per_second(), RateController::kMaxBytesPerSecond);
  run_work(100ms, 1ms);
  EXPECT_EQ(controller.get_bytes_per_second(), RateController::kMaxBytesPerSecondUnderLoad);
}

TEST_F(RateControllerTest, RateSettlesWhereTheP99MeetsTheTarget) {
  const auto get_latency = [](double work_rate) {
    return 500us + compute_added_latency(work_rate);
  };
  run_work(2s, get_latency);
  EXPECT_NEAR(run_work(10s, get_latency), 100 * kMebibyte, 15 * kMebibyte);
}

TEST_F(RateControllerTest, SlowGuestsLowerTheRateToTheFloorWithinHalfASecond) {
  run_work(4s, 1ms);
  run_work(500ms, 20ms);
  EXPECT_LT(controller.get_bytes_per_second(), 2 * RateController::kMinBytesPerSecond);
}

TEST_F(RateControllerTest, RateRecoversIfTheFloorDoesNotHelp) {
  run_work(4s, 1ms);
  run_work(4s, 20ms);
  EXPECT_GT(run_work(4s, 20ms), 0.9 * RateController::kMaxBytesPerSecondUnderLoad);
}

TEST_F(RateControllerTest, FluctuatingLatencyWithAnotherCauseDoesNotHoldTheRateAtTheFloor) {
  const auto get_latency = [this](double /*work_rate*/) {
    constexpr std::array<Duration, 7> kLatencies{4ms, 1200us, 7ms, 4ms, 1500us, 4500us, 8ms};
    return kLatencies.at(now.time_since_epoch() / 50ms % kLatencies.size());
  };
  max_work_rate = kMebibyte;
  run_work(2s, get_latency);
  max_work_rate = RateController::kMaxBytesPerSecond;
  EXPECT_GT(run_work(20s, get_latency), 50 * kMebibyte);
}

TEST_F(RateControllerTest, TargetReturnsWhenTheOtherCauseEnds) {
  run_work(6s, 8ms);
  const auto get_latency = [](double work_rate) {
    return 500us + compute_added_latency(work_rate);
  };
  run_work(4s, get_latency);
  EXPECT_LT(run_work(4s, get_latency), 115 * kMebibyte);
}

TEST_F(RateControllerTest, FloorOfOverloadedServerGrowsWithTheNumberOfDisks) {
  controller = RateController(10);
  run_work(10s, 200ms);
  EXPECT_EQ(controller.get_bytes_per_second(), 40 * kMebibyte);
}

TEST_F(RateControllerTest, FloorOfBusyServerIsAnEighthOfItsGuestThroughput) {
  operation_bytes = 40 << 10;
  run_work(10s, 200ms);
  EXPECT_NEAR(controller.get_bytes_per_second(), 1000.0 * (50 << 10), kMebibyte);
}

TEST_F(RateControllerTest, RateStaysNearWhatTheWorkUses) {
  max_work_rate = 100 * kMebibyte;
  run_work(10s, 1ms);
  EXPECT_GT(controller.get_bytes_per_second(), max_work_rate);
  EXPECT_LT(controller.get_bytes_per_second(), 2 * max_work_rate);
}

TEST_F(RateControllerTest, MeanLimitsTheRateAlthoughTheP99MeetsItsTarget) {
  const auto get_latency = [](double work_rate) {
    return 1ms + compute_added_latency(work_rate) / 8;
  };
  tail_interval = 1;
  max_work_rate = 0;
  run_work(2s, get_latency);
  max_work_rate = RateController::kMaxBytesPerSecond;
  run_work(2s, get_latency);
  EXPECT_NEAR(run_work(10s, get_latency), 160 * kMebibyte, 20 * kMebibyte);
}

TEST_F(RateControllerTest, MeanOfFewConcurrentOperationsDoesNotLimitTheRate) {
  tail_interval = 1;
  run_work(4s, 200us);
  EXPECT_GT(run_work(1s, 700us), 0.9 * RateController::kMaxBytesPerSecondUnderLoad);
}

TEST_F(RateControllerTest, BacklogOfGuestsKeepsTheRateAtTheFloorForASecond) {
  tail_interval = 1;
  run_work(4s, 500us);
  run_work(300ms, 2ms);
  EXPECT_LT(run_work(1s, 2ms), 2 * RateController::kMinBytesPerSecond);
  run_work(8s, 2ms);
  EXPECT_GT(run_work(2s, 2ms), 0.9 * RateController::kMaxBytesPerSecondUnderLoad);
}

TEST_F(RateControllerTest, EpochsRaiseNeitherTheRateNorTheTarget) {
  for (int index = 0; index < 50; ++index) {
    controller.record_epoch(now);
    run_work(40ms, index < 25 ? 200us : 5ms);
    EXPECT_LE(controller.get_bytes_per_second(), RateController::kInitialBytesPerSecond);
  }
  const auto get_latency = [](double work_rate) {
    return 500us + compute_added_latency(work_rate);
  };
  run_work(1s, get_latency);
  EXPECT_LT(run_work(1s, get_latency), 115 * kMebibyte);
}

}  // namespace
}  // namespace kobalt
