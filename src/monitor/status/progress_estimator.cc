#include "monitor/status/progress_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/units.h"

namespace kobalt {
namespace {

constexpr Duration kStallTimeout = std::chrono::seconds(10);
/// Less work shows no rate.
constexpr double kMinDoneFraction = 0.01;
constexpr double kMaxOverrunFactor = 2;
/// Keeps a deadline within the range of Duration.
constexpr double kMaxEstimateSeconds = 1e9;

}  // namespace

void ProgressEstimator::record_sample(const Sample& sample) {
  if (sample.busy_count == 0) {
    *this = {};
    start_time_ = sample_time_ = activity_time_ = sample.time;
    return;
  }
  const Duration previous_time = std::exchange(sample_time_, sample.time);
  const bool has_count_changed = sample.busy_count != progress_.remaining_partitions();
  if (has_count_changed) {
    estimate_deadline_.reset();
  }
  if (has_count_changed || sample.copied_bytes > 0) {
    if (const Duration idle_time = previous_time - activity_time_; idle_time > kStallTimeout) {
      start_time_ += idle_time;
    }
    activity_time_ = sample.time;
  }
  const std::uint32_t added_count =
      sample.busy_count - std::min(sample.busy_count, progress_.remaining_partitions());
  progress_.set_total_partitions(progress_.total_partitions() + added_count);
  progress_.set_remaining_partitions(sample.busy_count);
  progress_.set_copied_bytes(progress_.copied_bytes() + sample.copied_bytes);
  expected_bytes_ += added_count * sample.mean_replica_bytes;

  // Empty partitions finish first, so the others hold more than the mean. A replica that only
  // catches up needs far less than expected.
  const std::uint64_t remaining_bytes =
      std::clamp(expected_bytes_ - std::min(expected_bytes_, progress_.copied_bytes()),
                 sample.busy_count * (sample.mean_replica_bytes + 1),
                 sample.busy_count * (2 * sample.mean_replica_bytes + kChunkBytes));
  const double completed_share = static_cast<double>(sample.copied_bytes) /
                                 static_cast<double>(sample.copied_bytes + remaining_bytes);
  progress_.set_done_fraction(std::lerp(progress_.done_fraction(), 1.0, completed_share));

  const std::uint32_t done_count = progress_.total_partitions() - sample.busy_count;
  double remaining_ratio = 0;
  if (const std::uint64_t timed_bytes = progress_.copied_bytes() - initial_copied_bytes_;
      progress_.done_fraction() >= kMinDoneFraction && timed_bytes > 0) {
    remaining_ratio = static_cast<double>(remaining_bytes) / static_cast<double>(timed_bytes);
  } else if (done_count >= kMinDoneFraction * progress_.total_partitions() &&
             initial_copied_bytes_ == 0) {
    remaining_ratio = static_cast<double>(sample.busy_count) / done_count;
  }
  const double remaining_seconds =
      std::min(std::ceil(remaining_ratio * convert_to_seconds(sample.time - start_time_)),
               kMaxEstimateSeconds);
  if (!estimate_deadline_ && remaining_seconds > 0) {
    estimate_deadline_ = sample.time + kStallTimeout +
                         std::chrono::seconds(std::llround(kMaxOverrunFactor * remaining_seconds));
  }
  // A merge that fails and is repeated copies data without ever finishing.
  const bool is_stalled = sample.time - activity_time_ > kStallTimeout ||
                          sample.time > estimate_deadline_.value_or(sample.time);
  progress_.set_remaining_seconds(is_stalled ? 0 : std::llround(remaining_seconds));
}

std::optional<proto::RebuildProgress> ProgressEstimator::get_progress() const {
  return progress_.remaining_partitions() == 0 ? std::nullopt : std::optional(progress_);
}

}  // namespace kobalt
