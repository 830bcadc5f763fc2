#include "monitor/partition_survey.h"

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxListedStalledPartitions = 16;

constexpr Duration kRateWindow = std::chrono::seconds(2);
/// By then the empty partitions have finished.
constexpr Duration kMaxBurstDuration = std::chrono::seconds(60);
/// The burst has ended when the recent rate is this many times below the mean.
constexpr double kBurstRateFactor = 10;

}  // namespace

PartitionSurvey survey_partitions(const ClusterMap& map, const ServerTracker& tracker,
                                  const Assignment* assignment) {
  PartitionSurvey survey;
  proto::PartitionCounts& counts = survey.counts;
  counts.set_total(map.rows.size());
  for (PartitionId partition_id = 0; partition_id < map.rows.size(); ++partition_id) {
    const PartitionRow& row = map.rows[partition_id];
    const auto get_state = [&](ServerId server_id) {
      return tracker.get_copy_state(server_id, partition_id);
    };
    const bool is_replicated = tracker.is_fully_replicated(partition_id);
    // A recovering copy serves each chunk as soon as it has merged it, waiting requests first.
    const auto can_serve = [&](ServerId server_id) {
      return get_state(server_id) != CopyState::kDown && get_state(server_id) != CopyState::kFailed;
    };
    if ((!is_replicated || row.is_moving()) && !row.has_quorum(can_serve)) {
      counts.set_stalled(counts.stalled() + 1);
      if (survey.stalled_partitions.size() < kMaxListedStalledPartitions) {
        survey.stalled_partitions.push_back(partition_id);
      }
    } else if (is_replicated) {
      counts.set_healthy(counts.healthy() + 1);
    } else {
      counts.set_degraded(counts.degraded() + 1);
    }
    const bool is_waiting = !row.is_moving() && assignment != nullptr &&
                            have_different_servers(row.replicas, (*assignment)[partition_id]);
    const bool is_filling =
        !is_replicated && std::ranges::any_of(row.replicas, [&](ServerId server_id) {
          return get_state(server_id) != CopyState::kDown &&
                 get_state(server_id) != CopyState::kComplete;
        });
    counts.set_moving(counts.moving() + (row.is_moving() ? 1 : 0));
    counts.set_waiting_to_move(counts.waiting_to_move() + (is_waiting ? 1 : 0));
    survey.busy_count += row.is_moving() || is_waiting || is_filling ? 1 : 0;
  }
  return survey;
}

std::uint32_t count_stalling_partitions(const ClusterMap& map, const ServerTracker& tracker,
                                        const absl::btree_set<ServerId>& server_ids) {
  const auto is_stopping = [&](ServerId server_id) { return server_ids.contains(server_id); };
  std::uint32_t count = 0;
  for (PartitionId partition_id = 0; partition_id < map.rows.size(); ++partition_id) {
    const PartitionRow& row = map.rows[partition_id];
    const auto remains_complete = [&](ServerId server_id) {
      return !is_stopping(server_id) &&
             tracker.get_copy_state(server_id, partition_id) == CopyState::kComplete;
    };
    if (std::ranges::any_of(row.get_members(), is_stopping) && !row.has_quorum(remains_complete)) {
      ++count;
    }
  }
  return count;
}

void ProgressEstimator::record_sample(std::uint32_t busy_count, Duration time) {
  if (busy_count == 0 || busy_count > peak_count_) {
    peak_count_ = window_count_ = busy_count;
    peak_time_ = window_time_ = time;
  } else if (time - window_time_ >= kRateWindow) {
    const auto compute_rate = [&](std::uint32_t start_count, Duration start_time) {
      return (static_cast<double>(start_count) - busy_count) /
             convert_to_seconds(time - start_time);
    };
    if (time - peak_time_ <= kMaxBurstDuration && window_count_ < peak_count_ / 2 &&
        kBurstRateFactor * compute_rate(window_count_, window_time_) <
            compute_rate(peak_count_, peak_time_)) {
      peak_count_ = std::max(window_count_, busy_count);
      peak_time_ = window_time_;
    }
    window_count_ = busy_count;
    window_time_ = time;
  }
  busy_count_ = busy_count;
  sample_time_ = time;
}

std::optional<proto::RebuildProgress> ProgressEstimator::get_progress() const {
  if (busy_count_ == 0) {
    return std::nullopt;
  }
  proto::RebuildProgress progress;
  progress.set_total_partitions(peak_count_);
  progress.set_remaining_partitions(busy_count_);
  if (busy_count_ < peak_count_) {
    const double elapsed_seconds = convert_to_seconds(sample_time_ - peak_time_);
    progress.set_remaining_seconds(
        std::lround(std::ceil(elapsed_seconds * busy_count_ / (peak_count_ - busy_count_))));
  }
  return progress;
}

}  // namespace kobalt
