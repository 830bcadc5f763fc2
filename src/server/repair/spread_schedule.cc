#include "server/repair/spread_schedule.h"

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace kobalt {
namespace {

constexpr Duration kSpreadPerChangedRow = std::chrono::milliseconds(1);

}  // namespace

SpreadWindow SpreadSchedule::reserve_window(TimePoint now, std::size_t changed_row_count,
                                            Duration min_period, Duration max_period) {
  const Duration reserved =
      std::min(kSpreadPerChangedRow * static_cast<std::int64_t>(changed_row_count), max_period);
  const Duration period = std::max(reserved, min_period);
  const Duration delay = std::clamp(end_time_ - now, Duration(), max_period - period);
  end_time_ = now + delay + reserved;
  return {.delay = delay, .period = period};
}

}  // namespace kobalt
