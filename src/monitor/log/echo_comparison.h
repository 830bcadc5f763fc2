#pragma once

#include <cstdint>

#include "base/types.h"

namespace kobalt {

/// How many processes have recently exchanged an echo with one monitor.
struct EchoCounts {
  std::uint32_t server_count = 0;
  std::uint32_t gateway_count = 0;
};

/// Finds out whether a follower lastingly hears more servers or gateways than the leader, and no
/// fewer of the other kind. All monitors get the same echoes, so without a fault the counts differ
/// only because the leader's are older. A mean over a period removes that difference.
class EchoComparison {
 public:
  explicit EchoComparison(Duration period) : period_(period) {}

  void record_counts(EchoCounts own, EchoCounts leader, TimePoint now);
  void reset_samples() { *this = EchoComparison(period_); }
  [[nodiscard]] bool is_follower_ahead() const;

 private:
  /// The samples of one kind of process in the present period.
  struct Series {
    void add_sample(double own_count, double leader_count);
    /// Returns 1 if the own counts are significantly higher, -1 if they are lower, and otherwise 0.
    [[nodiscard]] int compare_counts() const;

    int sample_count = 0;
    double difference_sum = 0;
    double first_count = 0;
    double last_count = 0;
  };

  Duration period_;
  TimePoint period_start_time_;
  Series servers_;
  Series gateways_;
  /// The number of consecutive periods in which the follower was ahead.
  int ahead_count_ = 0;
};

}  // namespace kobalt
