#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "base/types.h"

namespace kobalt {

/// Rule R2: decides when a Client fetches the map, and from where. ServerPool sends the requests.
class MapFetchPolicy {
 public:
  struct Poll {
    bool asks_server = false;
    bool asks_monitor = false;
  };

  /// How long servers must have lacked the client's epoch before it returns to theirs.
  static constexpr Duration kMinReturnDelay = std::chrono::milliseconds(30);

  /// A fetch from a refusing server suppresses others for `hedge_delay`.
  explicit MapFetchPolicy(Duration hedge_delay) : hedge_delay_(hedge_delay) {}

  /// Returns whether to fetch from a server that has refused the client's epoch as old. Operations
  /// repeat refused requests, so a silent source is soon replaced by another refusing server.
  bool handle_newer_server(ServerId server_id, Epoch epoch, TimePoint now);

  /// Returns whether to return to the epoch of a server that lacks the client's `epoch`.
  bool handle_older_server(ServerId server_id, Epoch epoch, TimePoint now);
  /// Records that a server has acted on a request of `request_epoch`. The client has `epoch`.
  void handle_acceptance(Epoch request_epoch, Epoch epoch) {
    is_later_epoch_needed_ |= request_epoch >= abandoned_epoch_;
    first_older_server_ = request_epoch == epoch ? 0 : first_older_server_;
  }
  /// Returns whether no server has confirmed `epoch` since handle_older_server returned true.
  [[nodiscard]] bool is_unconfirmed(Epoch epoch) const {
    return first_older_server_ != 0 && epoch == unconfirmed_epoch_;
  }

  /// Records the return from the unconfirmed epoch.
  void abandon_epoch();
  /// For a map of another founding, whose epochs are unrelated to the earlier ones.
  void forget_epochs() {
    unconfirmed_epoch_ = 0;
    abandon_epoch();
  }
  /// Returns whether the client has returned to `epoch`. It then goes forward again only for a
  /// stalled operation or when two servers have moved on, or it would alternate between the epochs.
  [[nodiscard]] bool has_returned_to(Epoch epoch) const { return epoch < abandoned_epoch_; }

  /// For servers that fail without refusing the epoch. Asks at a bounded rate.
  Poll start_poll(TimePoint now);

  [[nodiscard]] bool is_fetch_pending(ServerId server_id) const {
    return pending_sources_.contains(server_id);
  }
  /// Returns false if a fetch from the server is pending.
  bool start_server_fetch(ServerId server_id) { return pending_sources_.insert(server_id).second; }
  void finish_server_fetch(ServerId server_id, bool has_succeeded);
  void finish_monitor_fetch();

 private:
  Duration hedge_delay_;
  absl::flat_hash_set<ServerId> pending_sources_;
  TimePoint exclusive_until_ = TimePoint::min();
  TimePoint next_poll_time_ = TimePoint::min();
  /// Polls since a server last answered a fetch.
  std::uint32_t unanswered_poll_count_ = 0;
  bool is_monitor_fetch_pending_ = false;

  /// The first server that lacked `unconfirmed_epoch_` since the last confirmation, or 0.
  ServerId first_older_server_ = 0;
  Epoch unconfirmed_epoch_ = 0;
  Epoch abandoned_epoch_ = 0;
  /// The first server that has refused the epoch to which the client returned, or 0.
  ServerId first_newer_server_ = 0;
  /// Since the last return, a server has refused the earlier epoch or acted on the abandoned one.
  bool is_later_epoch_needed_ = false;
  TimePoint return_time_;
  Duration return_delay_ = kMinReturnDelay;
};

}  // namespace kobalt
