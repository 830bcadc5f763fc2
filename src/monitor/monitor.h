#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "monitor/log/election.h"
#include "monitor/log/key_value_store.h"
#include "monitor/request_router.h"
#include "monitor/state/monitor_options.h"

namespace kobalt {

/// One monitor process: it takes part in the election and, while it leads, serves the methods of
/// protocol/messages/monitor_methods.h. Destroying it is equivalent to a crash.
class Monitor {
 public:
  /// `store` outlives the monitor.
  Monitor(const RpcContext& context, KeyValueStore& store, MonitorOptions options);
  ~Monitor();

  /// Starts to listen. The store need not be reachable yet.
  Result<void> start_monitor();

  [[nodiscard]] bool is_leader() const { return leader_ != nullptr; }
  /// Returns the last StateSequence that this monitor has as a leader or a follower, or 0.
  [[nodiscard]] std::uint64_t get_known_sequence() const {
    return leader_ ? leader_->get_state().get_sequence() : follower_.get_followed_sequence();
  }
  /// Fails if this monitor leads and the caller's credential is revoked.
  [[nodiscard]] Result<void> check_caller(const Caller& caller) const {
    return leader_ ? leader_->get_authorizer().check_sender(caller, proto::Empty())
                   : Result<void>();
  }
  /// For the services that need the real machine, and so are not a part of the monitor.
  RpcServer& get_rpc_server() { return rpc_server_; }

 private:
  void claim_log(const std::string& head_value);
  /// Writes the first snapshot of a new cluster.
  void initialize_log();
  void start_leading(Result<ReplayedLog> content);
  void step_down(const Error& reason);

  RpcContext context_;
  MonitorOptions options_;
  KeyValueContext store_context_;
  LogFollower follower_;
  Election election_;
  RpcServer rpc_server_;
  /// Null while another monitor leads.
  std::unique_ptr<ChangeLog> log_;
  /// Null until the log has been claimed.
  std::unique_ptr<Leader> leader_;
  RequestRouter router_;
  Timer step_down_timer_;
};

}  // namespace kobalt
