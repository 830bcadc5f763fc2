#pragma once

#include <chrono>
#include <cstddef>
#include <functional>

#include "io/timer.h"
#include "placement/cluster_map.h"

namespace kobalt {

/// Returns how many servers have the host label or the IP address of `server_id`, which is one of
/// them. They share its cores. Returns 0 if the map does not have it.
[[nodiscard]] std::size_t count_colocated_servers(const ClusterMap& map, ServerId server_id);

/// Spaces the comparisons of a server by how late its timers fire, which shows how busy its cores
/// are. After a restart or an epoch, every server of a large cluster connects to hundreds of peers.
/// Where they share cores, the handshakes would otherwise time out and be repeated without end.
///
/// The interval grows with the number of colocated servers and the square of the lateness, so the
/// load settles below what the cores can carry. Peers that do not answer have no effect on it. The
/// kernel favours threads that mostly sleep, so the monitors starve first: their delay multiplies
/// it. Monitors that are silent although the cores have idle time are dead or cut off instead.
class ComparisonPacer {
 public:
  /// A machine with up to this many servers is not paced, however busy it is. Their handshakes
  /// take seconds, and guests may be waiting for their recovery.
  static constexpr std::size_t kMaxUnpacedServers = 16;

  /// `resume_handler` runs whenever an interval has ended.
  ComparisonPacer(EventLoop& loop, Duration heartbeat_interval,
                  std::function<bool(TimePoint)> has_spare_cores, Task resume_handler);

  void record_heartbeat_reply();

  [[nodiscard]] bool is_ready() const { return !timer_.is_pending(); }
  /// Starts the interval that follows a comparison. Requires is_ready().
  void record_comparison(std::size_t colocated_server_count, bool needs_handshake);

 private:
  /// Returns how long the heartbeat that follows the last reply has been unanswered.
  [[nodiscard]] Duration get_pending_heartbeat_delay() const;

  EventLoop& loop_;
  Duration heartbeat_interval_;
  std::function<bool(TimePoint)> has_spare_cores_;
  TimePoint heartbeat_reply_time_;
  Duration last_heartbeat_delay_{};
  Task resume_handler_;
  /// A moving average. It starts high, because the other servers may be starting too.
  Duration lateness_ = std::chrono::microseconds(800);
  Timer timer_;
};

}  // namespace kobalt
