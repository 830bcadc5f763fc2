#pragma once

#include <string>

#include "base/lifetime.h"
#include "simulation/simulation.h"

namespace kobalt {

/// Returns whether the status names `subject`, such as "server 3", as awaited (rule R10).
bool is_awaited(const proto::ClusterStatus& status, const std::string& subject);

/// Sends what `kobalt server remove --confirm-data-loss` does, and does not wait.
void give_up_server(Simulation& simulation, const ServerNode& server);

/// While it exists, gives up each destroyed server that the status names as awaited.
class DeadServerOperator {
 public:
  explicit DeadServerOperator(Simulation& simulation) : simulation_(simulation) { poll_status(); }
  DeadServerOperator(const DeadServerOperator&) = delete;
  DeadServerOperator& operator=(const DeadServerOperator&) = delete;
  ~DeadServerOperator() { simulation_.scheduler.cancel_event(event_id_); }

 private:
  void poll_status();

  Simulation& simulation_;
  Scheduler::EventId event_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace kobalt
