#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/types.h"
#include "monitor/state/monitor_state.pb.h"

namespace kobalt {

/// Upper bounds on when the leases of rule R8 expire. They are not stored: a new leader assumes
/// that every lease that the records allow was renewed just before it took over.
class LeaseTable {
 public:
  /// `takeover_time` is not before this leader's claim of the log was committed.
  LeaseTable(Duration lease_duration, TimePoint takeover_time);

  [[nodiscard]] Duration get_lease_duration() const { return lease_duration_; }

  /// The following take the volume's record from before the operation.
  void renew_lease(const proto::VolumeRecord& volume, TimePoint now);
  void release_lease(const proto::VolumeRecord& volume);
  /// Counts the holder's lease among the earlier ones from now on, because a new holder attaches.
  void fence_lease(const proto::VolumeRecord& volume, TimePoint now);
  /// Returns how long the holder must wait for every earlier lease to expire.
  Duration get_lease_wait(const proto::VolumeRecord& volume, TimePoint now);
  /// Returns whether the holder has let the time of a whole lease pass without a renewal.
  bool is_holder_silent(const proto::VolumeRecord& volume, TimePoint now);
  /// Returns whether a lease that was not released has expired after `start` and until `end`.
  [[nodiscard]] bool has_expiry_between(TimePoint start, TimePoint end) const;

  void erase_volume(VolumeId volume_id) { expiries_.erase(volume_id); }

 private:
  struct Expiries {
    TimePoint holder = TimePoint::min();
    TimePoint fenced = TimePoint::min();
    /// The time for the holder's first renewal.
    TimePoint startup = TimePoint::min();
  };

  Expiries& get_expiries(const proto::VolumeRecord& volume);
  [[nodiscard]] TimePoint compute_expiry(TimePoint renewal_time) const;

  Duration lease_duration_;
  TimePoint takeover_time_;
  absl::flat_hash_map<VolumeId, Expiries> expiries_;
};

}  // namespace kobalt
