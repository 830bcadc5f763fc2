#pragma once

#include <vector>

#include "gateway/export_dispatcher.h"
#include "gateway/leader_link.h"
#include "io/timer.h"

namespace kobalt {

/// A volume that is detached under a client leaves its saved state for a later session. This
/// periodically removes the states of the volumes that have been deleted since.
class StateSweeper {
 public:
  /// The references outlive this object, and run no callback after it is destroyed.
  StateSweeper(EventLoop& loop, MonitorChannel& monitors, const LeaderLink& leader_link,
               GatewayHost& host, ExportDispatcher& dispatcher, bool is_restricted)
      : loop_(loop),
        monitors_(monitors),
        leader_link_(leader_link),
        host_(host),
        dispatcher_(dispatcher),
        is_restricted_(is_restricted),
        timer_(loop) {}

  /// Requires that the exports of the previous process have been resumed.
  void start_sweep();
  /// Follows a detach, which a deletion often follows in turn.
  void shorten_interval();

 private:
  static constexpr Duration kMinInterval = std::chrono::seconds(2);

  void schedule_sweep();
  void check_next_state();
  void remove_state(const ExportKey& key);

  EventLoop& loop_;
  MonitorChannel& monitors_;
  const LeaderLink& leader_link_;
  GatewayHost& host_;
  ExportDispatcher& dispatcher_;
  bool is_restricted_;
  /// The states that the running sweep has not checked.
  std::vector<proto::LocalExport> states_;
  /// Doubles with each sweep.
  Duration interval_ = kMinInterval;
  TimePoint next_sweep_time_;
  Timer timer_;
};

}  // namespace kobalt
