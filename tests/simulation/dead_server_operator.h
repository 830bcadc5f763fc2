#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "protocol/messages/disk_methods.h"
#include "simulation/simulation.h"

namespace kobalt {

bool has_finding(const proto::ClusterStatus& status, std::string_view kind);

/// Returns whether the status names `subject`, such as "server 3", as awaited (rule R10).
bool is_awaited(const proto::ClusterStatus& status, const std::string& subject);

/// Sends what `kobalt server remove --confirm-data-loss` does, and does not wait.
void give_up_server(Simulation& simulation, const ServerNode& server);

/// While it exists, gives up each destroyed server, failed disk and lost copy that is awaited,
/// and each undecided write. It requires that the WaitJudge knows a cause of the wait.
class DeadServerOperator {
 public:
  explicit DeadServerOperator(Simulation& simulation) : simulation_(simulation) { poll_status(); }
  DeadServerOperator(const DeadServerOperator&) = delete;
  DeadServerOperator& operator=(const DeadServerOperator&) = delete;
  ~DeadServerOperator() { simulation_.scheduler.cancel_event(event_id_); }

 private:
  void poll_status();
  /// Returns whether the members of the server's partitions have a cause to wait for it. A wait
  /// without one is a violation once it has outlasted an outdated status.
  bool check_cause(ServerId server_id);
  void give_up_failed_disks(const proto::ClusterStatus& status);
  /// Adds each such disk again once it is removed, as the replacement of a failed one.
  void add_removed_disks(const proto::ListDisksReply& listing);
  void accept_lost_copies(const proto::ClusterStatus& status);
  void give_up_undecided_writes(const proto::ClusterStatus& status);

  Simulation& simulation_;
  Scheduler::EventId event_id_ = 0;
  /// By server id and path.
  std::map<std::pair<ServerId, std::string>, std::unique_ptr<RpcChannel>> removed_disks_;
  std::vector<std::unique_ptr<RpcChannel>> acceptance_channels_;
  bool was_copy_lost_ = false;
  /// The first and the last time of each server's present wait without a cause.
  std::map<ServerId, std::pair<Duration, Duration>> needless_waits_;
  Lifetime lifetime_;
};

}  // namespace kobalt
