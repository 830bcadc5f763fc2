#pragma once

#include <cstddef>

#include "base/types.h"

namespace kobalt {

/// The comparisons that an event requests start within `period`, which begins after `delay`.
struct SpreadWindow {
  Duration delay{};
  Duration period{};
};

/// Gives the comparisons of each epoch a time in proportion to its changed rows. The monitors
/// divide a large change into a quick series of epochs, whose windows therefore follow each other.
class SpreadSchedule {
 public:
  /// The period is at least `min_period`, and the window ends within `max_period`.
  SpreadWindow reserve_window(TimePoint now, std::size_t changed_row_count, Duration min_period,
                              Duration max_period);

 private:
  /// The end of the time that earlier epochs have reserved.
  TimePoint end_time_;
};

}  // namespace kobalt
