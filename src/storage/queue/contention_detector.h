#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "base/types.h"
#include "storage/queue/device_window.h"

namespace kobalt::storage {

/// Decides whether a device is *contended*, so that serving requests in order of arrival would be
/// unfair. Free of I/O.
///
/// In that order, an *owner* (a volume, or the background) gets time in proportion to its *load*:
/// the recent mean cost of its unfinished requests, running or held. Holding requests therefore
/// does not change the verdict. The device is contended if several owners use it, and
///
/// - a volume with under half of the typical load has arrived behind more than a window of work,
/// - the background is backlogged while over a window of work is unfinished, or
/// - the unfinished work takes so long that deadlines may pass, or
/// - that work has not exceeded the window for long enough to compare loads. Only the start of a
///   burst is held then, which would otherwise delay a quiet volume's next request.
class ContentionDetector {
 public:
  static constexpr VolumeId kBackgroundId = 0;

  void record_arrival(TimePoint now, VolumeId owner_id, IoCost cost, IoCost window_size);
  void record_completion(TimePoint now, VolumeId owner_id, IoCost cost);

  [[nodiscard]] bool is_contended(TimePoint now) const {
    return now < contention_end_time_ || (now < sharing_end_time_ && !is_saturated(now));
  }

  void check_invariants() const;

 private:
  struct Owner {
    IoCost unfinished_cost = 0;
    /// The integral of `unfinished_cost` over nanoseconds up to `update_time`, which decays.
    double load = 0;
    /// The part of this period in which it had a request.
    Duration busy_time{};
    TimePoint update_time;
    /// Until then, the owner keeps the device contended.
    TimePoint protection_end_time = TimePoint::min();

    void advance_time(TimePoint now);
  };

  [[nodiscard]] bool is_below_share(const Owner& owner) const {
    return 2 * owner.load < typical_load_;
  }
  /// Returns whether the unfinished work has exceeded the window again and again for a while.
  [[nodiscard]] bool is_saturated(TimePoint now) const;
  void finish_period(TimePoint now);

  /// Ordered, so that the sums of loads are reproducible.
  absl::btree_map<VolumeId, Owner> owners_;
  IoCost unfinished_cost_ = 0;
  /// The mean of the owners' loads, weighted by load, at the start of the period.
  double typical_load_ = 0;
  TimePoint period_start_time_;
  IoCost period_completed_cost_ = 0;
  /// The first and the last of the recent arrivals that have exceeded the window.
  TimePoint first_excess_time_ = TimePoint::min();
  TimePoint last_excess_time_ = TimePoint::min();
  std::optional<VolumeId> last_owner_id_;
  TimePoint sharing_end_time_ = TimePoint::min();
  TimePoint backlog_end_time_ = TimePoint::min();
  TimePoint contention_end_time_ = TimePoint::min();
};

}  // namespace kobalt::storage
