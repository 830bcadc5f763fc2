#include "monitor/log/echo_comparison.h"

#include <algorithm>
#include <cmath>

namespace kobalt {
namespace {

/// A process that reconnects to one monitor is missing from its count for fewer periods.
constexpr int kMinAheadCount = 4;
/// In a large cluster the counts are samples, which each monitor reads at different times.
constexpr double kNoiseFraction = 1.0 / 64;

}  // namespace

void EchoComparison::Series::add_sample(double own_count, double leader_count) {
  first_count = sample_count++ == 0 ? own_count : first_count;
  last_count = own_count;
  difference_sum += own_count - leader_count;
}

int EchoComparison::Series::compare_counts() const {
  // A count that changes differs from an older reading, which is at most half a period behind.
  const double margin = (1 + std::abs(last_count - first_count)) / 2 + kNoiseFraction * last_count;
  const double mean_difference = difference_sum / sample_count;
  return (mean_difference > margin ? 1 : 0) - (mean_difference < -margin ? 1 : 0);
}

void EchoComparison::record_counts(EchoCounts own, EchoCounts leader, TimePoint now) {
  if (servers_.sample_count == 0) {
    period_start_time_ = now;
  }
  servers_.add_sample(own.server_count, leader.server_count);
  gateways_.add_sample(own.gateway_count, leader.gateway_count);
  if (now - period_start_time_ >= period_) {
    const auto [worst, best] = std::minmax({servers_.compare_counts(), gateways_.compare_counts()});
    ahead_count_ = worst >= 0 && best > 0 ? ahead_count_ + 1 : 0;
    servers_ = gateways_ = {};
  }
}

bool EchoComparison::is_follower_ahead() const { return ahead_count_ >= kMinAheadCount; }

}  // namespace kobalt
