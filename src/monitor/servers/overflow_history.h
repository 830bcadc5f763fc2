#pragma once

#include <absl/container/btree_map.h>

#include "base/types.h"
#include "placement/space_usage.h"

namespace kobalt {

/// Counts each server's *overflows*: the times that it ran out of space after a plan had given it
/// replicas. Such moves are undone, which frees the space again, so a plan without this history
/// would repeat them without end. Free of I/O.
class OverflowHistory {
 public:
  struct Sample {
    Duration time{};
    SpaceUsage space;
    /// The server's incoming moves are dropped, or it gives up its incomplete copies.
    bool is_overflowing = false;
    /// `space` includes no partial or retained copy.
    bool is_settled = false;
  };

  /// Called when a plan adds a replica to the server.
  void record_receiver(ServerId server_id) { servers_[server_id].has_received = true; }
  void record_sample(ServerId server_id, const Sample& sample);
  /// Called when the servers or their weights change.
  void forget_overflows();

  /// Omits the servers without an overflow. No plan may exceed the limits of the others.
  [[nodiscard]] absl::btree_map<ServerId, int> list_counts() const;
  /// Returns the fraction of the server's room that one plan may fill. It falls to 0.
  [[nodiscard]] double get_room_fraction(ServerId server_id) const;

 private:
  struct Server {
    int overflow_count = 0;
    /// Since its last overflow.
    bool has_received = false;
    std::uint64_t settled_bytes = 0;
    /// `settled_bytes` at its last overflow, and the time of that.
    std::uint64_t baseline_bytes = 0;
    Duration overflow_time{};
  };

  absl::btree_map<ServerId, Server> servers_;
};

}  // namespace kobalt
