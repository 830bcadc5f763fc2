#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/command.h"
#include "config/cluster_config.h"
#include "io/linux_event_loop.h"
#include "io/timer.h"
#include "placement/cluster_map.h"
#include "protocol/gateway_methods.h"
#include "protocol/monitor_channel.h"
#include "protocol/rpc_channel.h"
#include "protocol/volume.pb.h"
#include "security/cluster_runtime.h"

namespace kobalt {

/// Blocking requests to the monitors and gateways of one cluster.
class Session {
 public:
  /// Covers a monitor failover.
  static constexpr Duration kMonitorTimeout = std::chrono::seconds(15);

  /// `config_path` is as for load_cluster_config. Uses the first of `roles` for which this machine
  /// has a credential.
  static Result<std::unique_ptr<Session>> open_session(const std::string& config_path,
                                                       const std::vector<PeerRole>& roles = {
                                                           PeerRole::kAdmin, PeerRole::kClient,
                                                           PeerRole::kServer, PeerRole::kMonitor});

  Session(ClusterConfig config, std::unique_ptr<ClusterRuntime> runtime);

  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }

  [[nodiscard]] LinuxEventLoop& get_loop() const { return runtime_->get_loop(); }
  [[nodiscard]] const RpcContext& get_rpc_context() const { return runtime_->get_context(); }

  /// Returns a request about `name`, with a new `request_token` if its type has that field.
  template <typename Request>
  [[nodiscard]] Request make_request(const std::string& name) const {
    Request request;
    request.set_name(name);
    if constexpr (requires { request.request_token(); }) {
      request.set_request_token(get_loop().generate_random());
    }
    return request;
  }

  /// Waits for up to kMonitorTimeout, and says so on standard error if the reply is late.
  template <typename Request, typename Reply>
  Result<Reply> call_monitor(Method<Request, Reply> method, const Request& request) {
    Timer notice_timer(get_loop());
    notice_timer.start(kNoticeDelay, [this] { print_wait_notice(); });
    return call_monitor(method, request, kMonitorTimeout);
  }

  /// Prints nothing, for callers that show their own progress.
  template <typename Request, typename Reply>
  Result<Reply> call_monitor(Method<Request, Reply> method, const Request& request,
                             Duration timeout) {
    return call_method(monitors_, method, request, timeout).map_error(explain_monitor_error);
  }

  template <typename Request, typename Reply>
  Result<Reply> call_gateway(const std::string& gateway_name, Method<Request, Reply> method,
                             const Request& request, Duration timeout) {
    RpcChannel channel(get_rpc_context(),
                       get_gateway_control_address(config_.runtime_directory, gateway_name));
    return call_method(channel, method, request, timeout);
  }

  Result<ClusterMap> fetch_map();
  Result<proto::VolumeInfo> fetch_volume(const std::string& name);

 private:
  static constexpr Duration kNoticeDelay = std::chrono::seconds(2);

  template <typename Channel, typename Request, typename Reply>
  Result<Reply> call_method(Channel& channel, Method<Request, Reply> method, const Request& request,
                            Duration timeout) {
    return get_loop().wait_for_result<Reply>([&](Callback<Reply> callback) {
      channel.call_method(method, request, timeout, std::move(callback));
    });
  }

  void print_wait_notice() const;
  static Error explain_monitor_error(Error error);

  ClusterConfig config_;
  std::unique_ptr<ClusterRuntime> runtime_;
  MonitorChannel monitors_;
};

/// Returns an action that calls `function(session, global_options, *options...)`.
template <typename Function, typename... Options>
CommandAction make_session_action(Function function, std::shared_ptr<Options>... options) {
  return [function, options...](const GlobalOptions& global) {
    return Session::open_session(global.config_path).and_then([&](const auto& session) {
      return function(*session, global, *options...);
    });
  };
}

/// Calls `function`, which returns a Result, again while it fails with kConflict, up to 8 times.
template <typename Function>
auto retry_on_conflict(Function function) {
  constexpr int kMaxRetryCount = 8;
  auto result = function();
  for (int count = 0;
       count < kMaxRetryCount && !result && result.error().code == ErrorCode::kConflict; ++count) {
    result = function();
  }
  return result;
}

/// Returns whether `error` means that the peer was not reached, so that a repetition may succeed.
bool is_transient_error(const Error& error);

}  // namespace kobalt
