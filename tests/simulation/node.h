#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/rpc/rpc_context.h"
#include "sim/simulated_process.h"
#include "simulation/message_tap.h"
#include "simulation/parameters.h"

namespace kobalt {

class Node;
class SimulatedDisk;

/// What the nodes of one simulation share.
struct Environment {
  /// Stands for a monitor's applied transaction in `message_observer`.
  static constexpr MethodId kEtcdCommit = 0;

  Scheduler& scheduler;
  Parameters parameters;
  SimulatedNetwork network{scheduler};
  std::vector<std::string> monitor_addresses;
  /// See MessageTap::Observer. It runs inside a process, so it may only schedule a fault.
  std::function<void(Node& node, MethodId method_id, bool is_reply)> message_observer;
  /// Runs for each request that a process receives, and must not affect the run.
  MessageTap::RequestObserver request_observer;
  /// Tells the processes that start from now on who their callers are. May be null.
  std::unique_ptr<Authenticator> authenticator;
};

/// A machine that runs at most one process at a time. Call its functions from outside that process.
class Node {
 public:
  Node(Environment& environment, std::string host);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  /// The subclass calls crash_process in its destructor.
  virtual ~Node() = default;

  [[nodiscard]] const std::string& get_host() const { return host_; }
  [[nodiscard]] std::string get_address() const { return host_ + ":7000"; }
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] bool is_retired() const { return is_retired_; }

  [[nodiscard]] std::uint64_t get_start_count() const { return start_count_; }

  /// Returns the release of the running process, and of the next one.
  [[nodiscard]] ClusterVersion get_release() const { return release_; }
  /// Requires that no process runs.
  void install_release(ClusterVersion release);

  // Each of these has no effect where it does not apply, so that faults can overlap freely.

  void start_process();
  void crash_process();
  /// The machine stays off until start_process.
  void lose_power();
  /// Cuts the power for good.
  void retire_node();
  void set_paused(bool is_paused);
  void advance_clock(Duration step);
  /// Loses that share of the requests with `method_id` that arrive here, in every later process
  /// too.
  void set_loss_probability(MethodId method_id, double probability);
  void clear_loss_probabilities();

  /// Returns when the process was last down, paused or losing requests, or its clock was stepped.
  [[nodiscard]] Duration get_disruption_time() const;
  void record_disruption() { disruption_time_ = environment_.scheduler.get_time(); }

 protected:
  virtual void start_components(const RpcContext& context) = 0;
  virtual void destroy_components() = 0;
  virtual void drop_volatile_caches() {}

  void report_message(MethodId method_id, bool is_reply);
  [[nodiscard]] Environment& get_environment() const { return environment_; }
  /// Requires a running process.
  [[nodiscard]] SimulatedLoop& get_loop() const { return process_->loop; }

 private:
  Environment& environment_;
  std::string host_;
  ClusterVersion release_;
  bool is_retired_ = false;
  std::uint64_t start_count_ = 0;
  Duration disruption_time_{};
  absl::flat_hash_map<MethodId, double> loss_probabilities_;
  std::unique_ptr<SimulatedProcess> process_;
  std::unique_ptr<MessageTap> tap_;
};

}  // namespace kobalt
