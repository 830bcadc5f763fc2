#pragma once

#include <cstdint>
#include <optional>

#include "base/types.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// Estimates the progress of rebuilds and moves by bytes. The monitors know only the mean size of a
/// partition, and more work can arrive, so each copied byte completes its share of what is expected
/// to remain. The result never decreases until all work has ended. There is no
/// estimate of the time while the work makes no progress.
class ProgressEstimator {
 public:
  struct Sample {
    Duration time{};
    /// See PartitionSurvey.
    std::uint32_t busy_count = 0;
    std::uint64_t mean_replica_bytes = 0;
    /// Since the previous sample.
    std::uint64_t copied_bytes = 0;
  };

  ProgressEstimator() = default;
  /// Continues the progress that an earlier leader has saved.
  explicit ProgressEstimator(const proto::RebuildProgress& saved)
      : progress_(saved), initial_copied_bytes_(saved.copied_bytes()) {}

  void record_sample(const Sample& sample);

  /// Returns nothing if no partition was busy in the last sample.
  [[nodiscard]] std::optional<proto::RebuildProgress> get_progress() const;

 private:
  proto::RebuildProgress progress_;
  /// For all partitions that have become busy.
  std::uint64_t expected_bytes_ = 0;
  /// Later than the start of the work by the duration of its stalls, which predict nothing.
  Duration start_time_{};
  Duration sample_time_{};
  /// Copied before `start_time_`.
  std::uint64_t initial_copied_bytes_ = 0;
  /// When data was last copied, or the number of busy partitions last changed.
  Duration activity_time_{};
  /// The first estimate since that number last changed is refuted if it has not changed by then.
  std::optional<Duration> estimate_deadline_;
};

}  // namespace kobalt
