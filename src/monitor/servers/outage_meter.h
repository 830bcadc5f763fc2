#pragma once

#include <algorithm>

#include "base/types.h"

namespace kobalt {

/// Sums the recent time for which a server or disk was unusable. Time in service reduces the sum at
/// half the rate, so the sum grows if the outages take more than a third of the time.
class OutageMeter {
 public:
  OutageMeter() = default;
  explicit OutageMeter(Duration total) : total_(total) {}

  /// The sum stays at or below `limit`, so that one long outage is soon forgotten.
  void add_time(Duration elapsed, bool is_outage, Duration limit) {
    total_ = std::clamp(total_ + (is_outage ? elapsed : -elapsed / 2), Duration::zero(), limit);
  }

  [[nodiscard]] Duration get_total() const { return total_; }

 private:
  Duration total_{};
};

}  // namespace kobalt
