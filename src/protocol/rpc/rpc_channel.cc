#include "protocol/rpc/rpc_channel.h"

#include <algorithm>

#include "base/mutation.h"
#include "base/units.h"
#include "protocol/access_policy.h"
#include "protocol/rpc/negotiation.h"
#include "protocol/rpc/outbound_stream.h"

namespace kobalt {
namespace {

constexpr Duration kTimeoutGranularity = std::chrono::milliseconds(50);
constexpr Duration kMinLoopPause = std::chrono::milliseconds(200);
constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(10);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(500);
constexpr Duration kProbeAttemptTimeout = std::chrono::milliseconds(400);
/// Not zero, so that a caller that retries at once cannot starve the event loop.
constexpr Duration kRejectionDelay = std::chrono::microseconds(100);

}  // namespace

RpcChannel::RpcChannel(const RpcContext& context, std::string address, Duration silence_timeout,
                       Duration idle_timeout)
    : context_(context),
      address_(std::move(address)),
      silence_timeout_(silence_timeout),
      idle_timeout_(idle_timeout),
      check_timer_(context.loop),
      rejection_timer_(context.loop) {}

void RpcChannel::send_request(MethodId method_id, Message request, Duration timeout,
                              Callback<Message> callback) {
  if (Result<void> admitted = admit_request(method_id, request); !admitted) {
    reject_request(std::move(callback), std::move(admitted.error()));
    return;
  }
  if (peer_version_ != kCurrentVersion && get_required_version(method_id) > kMinPeerVersion) {
    callback = [this, method_id, inner = std::move(callback)](Result<Message> reply) mutable {
      if (!reply && peer_version_ && *peer_version_ < get_required_version(method_id)) {
        reply.error() = describe_unsupported_method(method_id);
      }
      inner(std::move(reply));
    };
  }
  const TimePoint now = context_.loop.get_time();
  if (requests_.get_count() == 0 &&
      (is_replacement_ || stream_->get_last_receive_time() >= wait_start_time_)) {
    is_replacement_ = false;
    wait_start_time_ = now;
  }
  RequestTable::Request& entry = requests_.add_request(now + timeout, std::move(callback));
  stream_->send_frame({FrameType::kRequest, method_id, entry.request_id, timeout},
                      std::move(request));
  entry.end_position = stream_->get_send_position();
  if (std::exchange(is_idle_, false)) {
    // A step of the clock may have passed check_time_ although the idle timer is still pending.
    check_timer_.cancel();
  }
  schedule_check(now + std::min({timeout, silence_timeout_, get_probe_delay()}));
}

Result<void> RpcChannel::admit_request(MethodId method_id, const Message& request) {
  if (context_.version < get_required_version(method_id)) {
    return tl::unexpected(describe_unsupported_method(method_id));
  }
  if (stream_ == nullptr) {
    if (last_failure_ && context_.loop.get_time() < next_connect_time_) {
      return tl::unexpected(
          Error{ErrorCode::kUnavailable, describe_failure(*last_failure_).message});
    }
    open_connection(get_serving_role(method_id));
  }
  if (stream_->get_queued_bytes() > kMaxQueuedBytes ||
      requests_.get_count() == RequestTable::kCapacity) {
    return make_error(ErrorCode::kOverloaded, "{}: send queue full: queued_bytes={} requests={}",
                      address_, stream_->get_queued_bytes(), requests_.get_count());
  }
  return validate_message_size(request.metadata.size(), request.data.size());
}

void RpcChannel::open_connection(PeerRole listener_role) {
  listener_role_ = listener_role;
  use_connection(open_outbound_stream(context_, address_, listener_role, *this), std::nullopt);
}

void RpcChannel::use_connection(std::unique_ptr<FrameStream> stream,
                                std::optional<ClusterVersion> version) {
  stream_ = std::move(stream);
  stream_->set_handler(*this);
  peer_version_ = version;
  wait_start_time_ = context_.loop.get_time();
  last_failure_.reset();
  if (connect_handler_) {
    connect_handler_();
  }
}

Duration RpcChannel::get_probe_delay() const {
  return ConnectionProbe::kSilentIntervalCount * get_keepalive_interval(listener_role_);
}

void RpcChannel::start_probe() {
  // A probe takes about as long again, and the silence timeout would end it before.
  if (probe_ != nullptr || 2 * get_probe_delay() > silence_timeout_ ||
      is_mutated("rpc_keep_dead_connection")) {
    return;
  }
  // A listener that has answered no handshake yet may have thousands queued.
  const Duration attempt_timeout = peer_version_ ? kProbeAttemptTimeout : silence_timeout_;
  probe_ = std::make_unique<ConnectionProbe>(
      context_, address_, listener_role_, attempt_timeout,
      [this, receive_time = stream_->get_last_receive_time()](std::unique_ptr<FrameStream> stream) {
        probe_.reset();
        if (stream_->get_last_receive_time() == receive_time) {
          replace_connection(std::move(stream));
        }
      });
}

void RpcChannel::replace_connection(std::unique_ptr<FrameStream> stream) {
  const Error error = describe_failure(
      {ErrorCode::kUnavailable,
       fmt::format("replaced a connection that was silent for {}",
                   format_duration(context_.loop.get_time() - get_silence_start()))});
  std::vector<Callback<Message>> callbacks = requests_.take_expired_requests(TimePoint::max());
  reconnect_delay_ = Duration::zero();
  is_replacement_ = true;
  const ClusterVersion version = stream->get_version();
  use_connection(std::move(stream), version);
  fail_requests(std::move(callbacks), error);
}

Error RpcChannel::describe_unsupported_method(MethodId method_id) const {
  return {ErrorCode::kUnsupported,
          fmt::format("{} runs the previous release, which lacks method_id={}; upgrade it first",
                      address_, method_id)};
}

void RpcChannel::reject_request(Callback<Message> callback, Error error) {
  rejections_.push_back({std::move(callback), std::move(error)});
  if (rejection_timer_.is_pending()) {
    return;
  }
  rejection_timer_.start(kRejectionDelay, [this] {
    const auto token = lifetime_.get_token();
    for (Rejection& rejection : std::exchange(rejections_, {})) {
      if (!token.expired()) {
        rejection.callback(tl::unexpected(std::move(rejection.error)));
      }
    }
  });
}

void RpcChannel::handle_frame(Frame& frame) {
  const FrameHeader& header = frame.header;
  probe_.reset();
  if (header.type == FrameType::kKeepalive) {
    return;
  }
  if (header.type != FrameType::kReply && (header.type != FrameType::kError || header.code == 0)) {
    handle_failure(make_error(ErrorCode::kProtocolError, "unexpected frame: type={} code={}",
                              static_cast<int>(header.type), header.code)
                       .value());
    return;
  }
  if (!peer_version_ && complete_negotiation(context_, *stream_, frame)) {
    peer_version_ = stream_->get_version();
    return;
  }
  if (const auto supported = check_peer_version(peer_version_.value_or(kMinPeerVersion), "it");
      !supported) {
    handle_failure(supported.error());
    return;
  }
  reconnect_delay_ = Duration::zero();
  RequestTable::Request request = requests_.take_request(header.request_id);
  Callback<Message>& callback = request.callback;
  if (!callback) {
    return;  // The request has timed out.
  }
  // A server reads the whole frame before it replies, also if it discards the body.
  stream_->confirm_receipt(request.end_position);
  if (header.type == FrameType::kReply) {
    frame.message.server_time = header.duration;
    callback(std::move(frame.message));
  } else {
    callback(tl::unexpected(Error{static_cast<ErrorCode>(header.code),
                                  std::string(to_string_view(frame.message.metadata))}));
  }
}

void RpcChannel::handle_failure(const Error& error) {
  last_failure_ = error;
  // A connection that has delivered a reply is reopened at once. The random part of later delays
  // spreads the attempts of many clients.
  const Duration jitter(context_.loop.generate_random() % ((reconnect_delay_.count() / 2) + 1));
  // An attempt that has timed out has already waited for longer than any delay.
  next_connect_time_ = context_.loop.get_time() +
                       (error.code == ErrorCode::kTimeout ? Duration() : reconnect_delay_ - jitter);
  reconnect_delay_ = std::clamp(2 * reconnect_delay_, kMinReconnectDelay, kMaxReconnectDelay);

  const Error request_error = describe_failure(error);
  stream_.reset();
  probe_.reset();
  check_timer_.cancel();
  fail_requests(std::exchange(requests_, {}).take_expired_requests(TimePoint::max()),
                request_error);
}

void RpcChannel::schedule_check(TimePoint time) {
  if (!check_timer_.is_pending() || time + kTimeoutGranularity < check_time_) {
    check_time_ = time;
    check_timer_.start(std::max(time - context_.loop.get_time(), Duration::zero()),
                       [this] { check_deadlines(); });
  }
}

void RpcChannel::check_deadlines() {
  const TimePoint now = context_.loop.get_time();
  // A loop that did not run has not sent its bytes, so the peer was not silent meanwhile.
  if (const Duration lateness = now - check_time_;
      lateness >= kMinLoopPause && requests_.get_count() > 0) {
    wait_start_time_ = std::max(wait_start_time_, std::min(now, get_silence_start() + lateness));
  }
  const Duration silence = now - get_silence_start();
  if (requests_.get_count() == 0) {
    if (silence < idle_timeout_) {
      is_idle_ = true;
      schedule_check(get_silence_start() + idle_timeout_);
    } else {
      stream_.reset();
      probe_.reset();
      requests_ = {};
    }
    return;
  }
  const bool has_expired_request = requests_.find_earliest_deadline() <= now;
  if (silence >= (has_expired_request ? kMinSilenceTimeout : silence_timeout_)) {
    handle_failure({ErrorCode::kTimeout, "no response for " + format_duration(silence)});
    return;
  }
  std::vector<Callback<Message>> callbacks = requests_.take_expired_requests(now);
  const bool is_suspicious = silence >= get_probe_delay();
  is_suspicious ? start_probe() : probe_.reset();
  const TimePoint next_deadline =
      std::min({requests_.find_earliest_deadline(), get_silence_start() + silence_timeout_,
                (is_suspicious ? now : get_silence_start()) + get_probe_delay()});
  schedule_check(std::max(next_deadline, now + kTimeoutGranularity));
  fail_requests(std::move(callbacks), describe_failure({ErrorCode::kTimeout, "request timed out"}));
}

TimePoint RpcChannel::get_silence_start() const {
  return std::max(wait_start_time_, stream_->get_last_receive_time());
}

Error RpcChannel::describe_failure(const Error& failure) const {
  return {failure.code == ErrorCode::kTimeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
          fmt::format("{}: {}", address_, failure.message)};
}

void RpcChannel::fail_requests(std::vector<Callback<Message>> callbacks, const Error& error) {
  const auto token = lifetime_.get_token();
  for (Callback<Message>& callback : callbacks) {
    if (!token.expired()) {
      callback(tl::unexpected(error));
    }
  }
}

}  // namespace kobalt
