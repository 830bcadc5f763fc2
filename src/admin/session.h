#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "admin/front_end.h"
#include "base/result.h"
#include "config/cluster_config.h"
#include "io/linux_event_loop.h"
#include "io/timer.h"
#include "placement/cluster_map.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/user_name.h"
#include "protocol/messages/volume.pb.h"
#include "protocol/rpc/monitor_channel.h"
#include "protocol/rpc/rpc_channel.h"
#include "security/cluster_runtime.h"

namespace kobalt {

/// Fails unless `name` is UTF-8. A peer could not decode a request with any other name.
Result<void> check_name_encoding(const std::string& name);

/// A volume or a snapshot. A name can be reused, so a workflow resolves it in its first request,
/// and refers to the ids from then on.
struct VolumeReference {
  /// VOLUME or VOLUME@SNAPSHOT.
  std::string name;
  /// Each id is 0 until it is resolved.
  VolumeId volume_id = 0;
  std::uint32_t snapshot_id = 0;

  static VolumeReference from_volume(const proto::VolumeInfo& volume) {
    return {volume.name(), volume.volume_id()};
  }

  [[nodiscard]] VolumeReference select_snapshot(const std::string& snapshot_name,
                                                std::uint32_t id = 0) const {
    return {name + "@" + snapshot_name, volume_id, id};
  }

  /// Fails if a reply describes another volume, because the leader's release ignores ids.
  [[nodiscard]] Result<void> check_identity(const proto::VolumeInfo& volume) const;
};

/// Blocking requests to the monitors and gateways of one cluster.
class Session {
 public:
  /// Covers a monitor failover.
  static constexpr Duration kMonitorTimeout = std::chrono::seconds(15);

  /// `config_path` is as for load_cluster_config. Uses the first of `roles` for which this machine
  /// has a credential. `front_end` must outlive the session.
  static Result<std::unique_ptr<Session>> open_session(
      FrontEnd& front_end, const std::string& config_path,
      const std::vector<PeerRole>& roles = {PeerRole::kAdmin, PeerRole::kClient, PeerRole::kServer,
                                            PeerRole::kMonitor, PeerRole::kGateway});

  Session(FrontEnd& front_end, ClusterConfig config, std::unique_ptr<ClusterRuntime> runtime);

  [[nodiscard]] FrontEnd& get_front_end() const { return front_end_; }
  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }

  [[nodiscard]] ClusterRuntime& get_runtime() const { return *runtime_; }
  [[nodiscard]] LinuxEventLoop& get_loop() const { return runtime_->get_loop(); }
  [[nodiscard]] const RpcContext& get_rpc_context() const { return runtime_->get_context(); }

  /// Names the author of the following requests in the audit log. It starts as USER@HOST.
  void set_user_name(std::string user_name) { user_name_ = std::move(user_name); }

  /// `check` fails once nobody waits for the workflow's result, and may be null. No command is sent
  /// after that; see MonitorChannel::set_command_guard.
  void set_caller_check(std::function<Result<void>()> check) {
    caller_check_ = check;
    monitors_.set_command_guard(std::move(check));
  }
  [[nodiscard]] Result<void> check_caller() const {
    return caller_check_ ? caller_check_() : Result<void>();
  }

  /// Makes the next command use `token`, so that the leader recognizes a caller's repetition.
  void set_next_request_token(std::uint64_t token) { next_request_token_ = token; }
  /// The result is not 0.
  [[nodiscard]] std::uint64_t take_request_token() const {
    return next_request_token_ != 0 ? std::exchange(next_request_token_, 0)
                                    : get_loop().generate_random() | 1U;
  }

  /// While it is set, a command fails with kConflict if its volume has changed after `sequence`.
  void set_known_sequence(std::optional<std::uint64_t> sequence) { known_sequence_ = sequence; }
  [[nodiscard]] std::optional<std::uint64_t> get_known_sequence() const { return known_sequence_; }

  /// Until clear_pins(), requests about `reference.name` select the ids of `reference`, and those
  /// about a snapshot of a pinned volume select that volume.
  void pin_name(const VolumeReference& reference) { pins_[reference.name] = reference; }
  void clear_pins() { pins_.clear(); }
  /// The result has the id 0 for what is not pinned.
  [[nodiscard]] VolumeReference resolve_pins(const std::string& name) const;

  /// Returns a request about `name`, with a new `request_token` if its type has that field.
  template <typename Request>
  [[nodiscard]] Request make_request(const std::string& name) const {
    Request request;
    request.set_name(name);
    set_ids(request, resolve_pins(name));
    if constexpr (requires { request.request_token(); }) {
      request.set_request_token(take_request_token());
    }
    if constexpr (requires { request.known_sequence(); }) {
      if (known_sequence_) {
        request.set_known_sequence(*known_sequence_);
      }
    }
    return request;
  }

  template <typename Request>
  [[nodiscard]] Request make_request(const VolumeReference& reference) const {
    auto request = make_request<Request>(reference.name);
    if (reference.volume_id != 0) {
      set_ids(request, reference);
    }
    return request;
  }

  /// Waits for up to kMonitorTimeout, and shows a warning if the reply is late.
  template <typename Request, typename Reply>
  Result<Reply> call_monitor(Method<Request, Reply> method, const Request& request) {
    Timer notice_timer(get_loop());
    notice_timer.start(kNoticeDelay, [this] { show_wait_notice(); });
    return call_monitor(method, request, kMonitorTimeout);
  }

  /// Shows no warning, for callers that show their own progress.
  template <typename Request, typename Reply>
  Result<Reply> call_monitor(Method<Request, Reply> method, const Request& request,
                             Duration timeout) {
    Request attributed = request;
    add_user_name(attributed, user_name_);
    Result<Reply> reply = found_cluster_if_permitted(timeout).and_then(
        [&] { return call_method(monitors_, method, attributed, timeout); });
    if (reply) {
      record_leader_reply();
    }
    return std::move(reply).map_error(explain_monitor_error);
  }

  template <typename Request, typename Reply>
  Result<Reply> call_gateway(const std::string& gateway_name, Method<Request, Reply> method,
                             const Request& request, Duration timeout) {
    RpcChannel channel(get_rpc_context(),
                       get_gateway_control_address(config_.runtime_directory, gateway_name));
    return call_method(channel, method, request, timeout);
  }

  /// Succeeds, because `subject` has taken effect, and shows a failure of the steps after that as a
  /// warning.
  Result<void> warn_after_commit(std::string_view subject, const Result<void>& later_steps) const;

  void run_loop_for(Duration duration) const;

  Result<ClusterMap> fetch_map();
  Result<proto::VolumeInfo> fetch_volume(const std::string& name);
  Result<proto::VolumeInfo> fetch_volume(const VolumeReference& reference);

 private:
  static constexpr Duration kNoticeDelay = std::chrono::seconds(2);

  template <typename Request>
  static void set_ids(Request& request, const VolumeReference& reference) {
    if constexpr (requires { request.volume_id(); }) {
      request.set_volume_id(reference.volume_id);
    }
    if constexpr (requires { request.snapshot_id(); }) {
      request.set_snapshot_id(reference.snapshot_id);
    }
  }

  /// See config/founding_permit.h.
  Result<void> found_cluster_if_permitted(Duration timeout);

  template <typename Channel, typename Request, typename Reply>
  Result<Reply> call_method(Channel& channel, Method<Request, Reply> method, const Request& request,
                            Duration timeout) {
    if constexpr (requires { request.name(); }) {
      if (const Result<void> validity = check_name_encoding(request.name()); !validity) {
        return forward_error(validity);
      }
    }
    return get_loop().wait_for_result<Reply>([&](Callback<Reply> callback) {
      channel.call_method(method, request, timeout, std::move(callback));
    });
  }

  void record_leader_reply();
  void show_wait_notice() const;
  static Error explain_monitor_error(Error error);

  FrontEnd& front_end_;
  ClusterConfig config_;
  std::unique_ptr<ClusterRuntime> runtime_;
  MonitorChannel monitors_;
  std::string user_name_;
  std::function<Result<void>()> caller_check_;
  bool has_leader_replied_ = false;
  mutable std::uint64_t next_request_token_ = 0;
  std::optional<std::uint64_t> known_sequence_;
  std::map<std::string, VolumeReference> pins_;
};

/// For Result::map: converts a successful reply to Result<void>.
inline constexpr auto kIgnoreReply = [](const auto& /*reply*/) {};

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
