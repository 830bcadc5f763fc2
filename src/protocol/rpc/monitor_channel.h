#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "io/timer.h"
#include "protocol/messages/control_message.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

/// Sends requests to the leading monitor. On kNotLeader, kUnavailable or a monitor that is silent
/// for a second it tries the next address, until `timeout` has elapsed, so a request may be
/// executed more than once. A live monitor may take the whole timeout. A call that no leader
/// answers fails with kTimeout or kUnavailable, or at once with kPermissionDenied if every address
/// belongs to another cluster or protocol. The channel may be destroyed inside one of its
/// callbacks.
///
/// A method fails with kUnsupported only if the leader lacks it. Followers that lack it are
/// skipped.
///
/// If a request has an unset `known_sequence` (see StateSequence), the channel reads the sequence
/// first, and starts again after kConflict while the call lasts.
class MonitorChannel {
 public:
  using CommandGuard = std::function<Result<void>()>;

  /// `addresses` is not empty. See also RpcContext::monitors.
  MonitorChannel(const RpcContext& context, const std::vector<std::string>& addresses);

  template <typename Request, typename Reply>
  void call_method(Method<Request, Reply> method, const Request& request, Duration timeout,
                   std::type_identity_t<Callback<Reply>> callback) {
    RequestEncoder encoder;
    constexpr bool kIsCommand = requires { request.known_sequence(); };
    if constexpr (kIsCommand) {
      if (!request.has_known_sequence()) {
        encoder = [copy = request](std::uint64_t known_sequence) mutable {
          copy.set_known_sequence(known_sequence);
          return copy.SerializeAsString();
        };
      }
    }
    start_call(method.id, kIsCommand, request.SerializeAsString(), std::move(encoder), timeout,
               make_reply_parser<Reply>(std::move(callback)));
  }

  /// Sets a check that precedes each attempt of a gateway's command, or of one with a
  /// `known_sequence`, and whose error ends the call. It tells whether the caller still waits.
  void set_command_guard(CommandGuard guard) { command_guard_ = std::move(guard); }

  /// From now on, a monitor below `min_version` counts as unavailable, whatever it replies.
  void ignore_outdated_monitors(ClusterVersion min_version) { min_version_ = min_version; }

  /// From now on, the time in which the event loop does not run extends the timeouts. A command
  /// still does not start again after its original timeout, so it supersedes no later one.
  void exclude_pauses_from_timeouts() { excludes_pauses_ = true; }

 private:
  using CallId = std::uint64_t;
  using RequestEncoder = absl::AnyInvocable<std::string(std::uint64_t known_sequence)>;

  struct Call {
    explicit Call(EventLoop& loop) : retry_timer(loop) {}

    MethodId method_id = 0;
    bool is_command = false;
    std::string request;
    /// Null unless the channel supplies `known_sequence`.
    RequestEncoder encoder;
    bool is_reading_sequence = false;
    TimePoint deadline;
    /// `deadline` without its extensions.
    TimePoint restart_deadline;
    Callback<Message> callback;
    std::size_t failure_count = 0;
    /// The last error message from each monitor that was tried, by index.
    std::map<std::size_t, std::string> failures;
    Timer retry_timer;
  };

  void start_call(MethodId method_id, bool is_command, std::string request, RequestEncoder encoder,
                  Duration timeout, Callback<Message> callback);
  void set_addresses(const std::vector<std::string>& addresses);
  void select_next_monitor();
  /// Extends the deadlines by the delay of `pause_timer_`, and restarts it while calls are pending.
  void check_for_pause();
  void send_attempt(CallId call_id);
  void handle_attempt(CallId call_id, std::size_t monitor_index, Result<Message> reply);
  /// Finishes the call with `error` if the monitor leads, and otherwise retries it.
  void fail_if_leader(CallId call_id, std::size_t monitor_index, const Error& error);
  void handle_leader_reply(CallId call_id, Result<Message> reply);
  void retry_call(CallId call_id, std::size_t monitor_index, const Error& error);
  void fail_call(CallId call_id, ErrorCode code);
  void finish_call(CallId call_id, Result<Message> reply);

  RpcContext context_;
  /// Includes those of removed monitors, on which calls may still be pending.
  std::vector<std::unique_ptr<RpcChannel>> channels_;
  /// The present monitors, and the indexes of their channels.
  std::vector<std::string> addresses_;
  std::vector<std::size_t> active_indexes_;
  /// The presumed leader.
  std::size_t leader_index_ = 0;
  ClusterVersion min_version_ = ClusterVersion::kVersion1;
  CommandGuard command_guard_;
  std::map<CallId, Call> calls_;
  CallId last_call_id_ = 0;
  bool excludes_pauses_ = false;
  TimePoint pause_check_time_;
  Timer pause_timer_;
};

}  // namespace kobalt
