#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "base/result.h"
#include "base/types.h"
#include "io/timer.h"
#include "protocol/messages/control_message.h"
#include "protocol/messages/message.h"
#include "protocol/rpc/connection_probe.h"
#include "protocol/rpc/frame_stream.h"
#include "protocol/rpc/request_table.h"
#include "protocol/rpc/rpc_context.h"

namespace kobalt {

/// Sends requests to one address, over a connection that is opened on demand and closed when idle.
/// The requests of one connection arrive in order. The channel never repeats a request. It may be
/// destroyed inside one of its callbacks.
///
/// A live server sends keepalives while it works on a request, so silence means that it is dead,
/// paused or cut off. A connection is closed if it fails (its requests fail with kUnavailable), or
/// if it is silent for the silence timeout, or for one second when a request times out (kTimeout).
/// A silent connection to a server that still accepts new ones is replaced within 500 ms, and its
/// requests fail with kUnavailable; see ConnectionProbe.
/// After a failed attempt to connect, requests fail at once with kUnavailable for up to 500 ms.
class RpcChannel final : private FrameHandler {
 public:
  /// A request fails with kOverloaded while more than this is unsent, or 65,536 are unanswered.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;
  static constexpr Duration kMinSilenceTimeout = std::chrono::seconds(1);
  static constexpr Duration kDefaultSilenceTimeout = std::chrono::seconds(5);
  static constexpr Duration kDefaultIdleTimeout = std::chrono::seconds(60);

  RpcChannel(const RpcContext& context, std::string address,
             Duration silence_timeout = kDefaultSilenceTimeout,
             Duration idle_timeout = kDefaultIdleTimeout);

  [[nodiscard]] const std::string& get_address() const { return address_; }

  /// Returns whether the last connection failed because the peer belongs to another cluster, uses
  /// another protocol or failed authentication.
  [[nodiscard]] bool has_incompatible_peer() const {
    return last_failure_ && last_failure_->code == ErrorCode::kPermissionDenied;
  }

  /// Returns the release of the connection that a request would use now, or nothing until that has
  /// been negotiated, which precedes every reply. A method that it lacks fails with kUnsupported.
  [[nodiscard]] std::optional<ClusterVersion> get_peer_version() const {
    return stream_ == nullptr ? std::nullopt : peer_version_;
  }
  /// The same for the latest connection, even if that has failed.
  [[nodiscard]] std::optional<ClusterVersion> get_last_peer_version() const {
    return peer_version_;
  }

  /// `handler` runs whenever a connection is opened. Requests that it sends precede all others.
  void set_connect_handler(Task handler) { connect_handler_ = std::move(handler); }

  /// `timeout` is enforced with a granularity of 50 ms.
  void send_request(MethodId method_id, Message request, Duration timeout,
                    Callback<Message> callback);

  template <typename Request, typename Reply>
  void call_method(Method<Request, Reply> method, const Request& request, Duration timeout,
                   std::type_identity_t<Callback<Reply>> callback) {
    send_request(method.id, {to_byte_span(request.SerializeAsString())}, timeout,
                 make_reply_parser<Reply>(std::move(callback)));
  }

 private:
  struct Rejection {
    Callback<Message> callback;
    Error error;
  };

  void handle_frame(Frame& frame) override;
  void handle_failure(const Error& error) override;

  /// Opens a connection if necessary, and checks that it has room for `request`.
  Result<void> admit_request(MethodId method_id, const Message& request);
  void open_connection(PeerRole listener_role);
  void use_connection(std::unique_ptr<FrameStream> stream, std::optional<ClusterVersion> version);
  [[nodiscard]] Duration get_probe_delay() const;
  void start_probe();
  void replace_connection(std::unique_ptr<FrameStream> stream);
  [[nodiscard]] Error describe_unsupported_method(MethodId method_id) const;
  void reject_request(Callback<Message> callback, Error error);
  void schedule_check(TimePoint time);
  void check_deadlines();
  [[nodiscard]] TimePoint get_silence_start() const;
  [[nodiscard]] Error describe_failure(const Error& failure) const;
  void fail_requests(std::vector<Callback<Message>> callbacks, const Error& error);

  RpcContext context_;
  std::string address_;
  Duration silence_timeout_;
  Duration idle_timeout_;
  Task connect_handler_;

  PeerRole listener_role_ = PeerRole::kServer;
  /// Null while disconnected.
  std::unique_ptr<FrameStream> stream_;
  std::optional<ClusterVersion> peer_version_;
  /// Null unless `stream_` is suspiciously silent.
  std::unique_ptr<ConnectionProbe> probe_;
  RequestTable requests_;
  /// When the channel last began to wait for the server after hearing from it.
  TimePoint wait_start_time_;
  /// `stream_` has answered a probe and has carried no request yet, so it owes no reply.
  bool is_replacement_ = false;

  std::optional<Error> last_failure_;
  Duration reconnect_delay_{};
  TimePoint next_connect_time_ = TimePoint::min();

  /// One timer serves all deadlines. A reply does not cancel it.
  Timer check_timer_;
  TimePoint check_time_;
  /// Whether check_timer_ was last started for idle_timeout_.
  bool is_idle_ = false;
  std::vector<Rejection> rejections_;
  Timer rejection_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
