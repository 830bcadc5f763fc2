#pragma once

#include <chrono>
#include <cstddef>
#include <deque>

#include "io/timer.h"
#include "protocol/rpc/rpc_server.h"
#include "server/cluster_view.h"

namespace kobalt {

/// Receives epochs from the monitors and passes them on to clients and peers.
///
/// Every write that a client sends between an epoch's installation and its own map update is
/// refused and sent again. So clients that call kAwaitEpoch get the epoch before the installation.
class MapService {
 public:
  /// The time from the announcement of an epoch to its installation, unless a request carries it
  /// earlier.
  static constexpr Duration kActivationDelay = std::chrono::milliseconds(2);
  static constexpr Duration kMaxWaitDuration = std::chrono::seconds(3);
  /// Bounds the time and the memory of an announcement.
  static constexpr std::size_t kMaxWaiterCount = 64;

  /// The references outlive this object.
  MapService(EventLoop& loop, ClusterView& view, RpcServer& rpc_server);

  /// Must be called whenever the view has installed an epoch.
  void handle_new_epoch();

 private:
  struct Waiter {
    Epoch known_epoch;
    TimePoint deadline;
    Responder responder;
  };

  void add_waiter(Epoch known_epoch, Responder responder);
  void expire_waiters();
  void schedule_activation(Epoch epoch);
  /// Answers the waiters that lack `epoch` with what `encode_update` returns for their own.
  void announce_epoch(Epoch epoch, absl::FunctionRef<std::string(Epoch)> encode_update);

  EventLoop& loop_;
  ClusterView& view_;
  /// Sorted by deadline.
  std::deque<Waiter> waiters_;
  Timer expiry_timer_;
  Timer activation_timer_;
};

}  // namespace kobalt
