#include "protocol/monitor_channel.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <chrono>

#include "protocol/monitor_methods.h"

namespace kobalt {
namespace {

/// The delay after each round of attempts at all monitors grows by this step, up to the maximum.
constexpr Duration kRoundDelayStep = std::chrono::milliseconds(25);
constexpr Duration kMaxRoundDelay = std::chrono::milliseconds(400);

bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kNotLeader || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kTimeout;
}

}  // namespace

MonitorChannel::MonitorChannel(const RpcContext& context, const std::vector<std::string>& addresses)
    : loop_(context.loop) {
  KOBALT_CHECK(!addresses.empty());
  for (const std::string& address : addresses) {
    channels_.push_back(
        std::make_unique<RpcChannel>(context, address, RpcChannel::kMinSilenceTimeout));
  }
}

void MonitorChannel::start_call(MethodId method_id, std::string request, RequestEncoder encoder,
                                Duration timeout, Callback<Message> callback) {
  const CallId call_id = ++last_call_id_;
  Call& call = calls_.try_emplace(call_id, loop_).first->second;
  call.method_id = method_id;
  call.request = std::move(request);
  call.encoder = std::move(encoder);
  call.is_reading_sequence = call.encoder != nullptr;
  call.deadline = loop_.get_time() + timeout;
  call.callback = std::move(callback);
  send_attempt(call_id);
}

void MonitorChannel::send_attempt(CallId call_id) {
  Call& call = calls_.at(call_id);
  channels_[leader_index_]->send_request(
      call.is_reading_sequence ? kGetSequence.id : call.method_id,
      {call.is_reading_sequence ? ByteSpan() : to_byte_span(call.request)},
      call.deadline - loop_.get_time(),
      [this, call_id, monitor_index = leader_index_](Result<Message> reply) {
        if (!reply && is_retryable(reply.error().code)) {
          retry_call(call_id, monitor_index, reply.error());
        } else {
          leader_index_ = monitor_index;
          handle_leader_reply(call_id, std::move(reply));
        }
      });
}

void MonitorChannel::handle_leader_reply(CallId call_id, Result<Message> reply) {
  Call& call = calls_.at(call_id);
  if (std::exchange(call.is_reading_sequence, false)) {
    const auto known = reply.and_then(parse_control_message<proto::StateSequence>);
    if (!known) {
      finish_call(call_id, forward_error(known));
      return;
    }
    call.request = call.encoder(known->sequence());
    send_attempt(call_id);
  } else if (call.encoder && !reply && reply.error().code == ErrorCode::kConflict &&
             loop_.get_time() < call.deadline) {
    call.is_reading_sequence = true;
    send_attempt(call_id);
  } else {
    finish_call(call_id, std::move(reply));
  }
}

void MonitorChannel::retry_call(CallId call_id, std::size_t monitor_index, const Error& error) {
  if (monitor_index == leader_index_) {
    leader_index_ = (leader_index_ + 1) % channels_.size();
  }
  Call& call = calls_.at(call_id);
  ++call.failure_count;
  call.failures[monitor_index] = error.message;
  if (std::ranges::all_of(channels_, &RpcChannel::has_incompatible_peer)) {
    fail_call(call_id, ErrorCode::kPermissionDenied);
    return;
  }
  Duration delay{};
  if (call.failure_count % channels_.size() == 0) {
    const auto round_count = static_cast<Duration::rep>(call.failure_count / channels_.size());
    delay = std::min(round_count * kRoundDelayStep, kMaxRoundDelay);
    delay -= Duration(loop_.generate_random() % (delay.count() / 2));
  }
  if (loop_.get_time() + delay >= call.deadline) {
    fail_call(call_id, error.code == ErrorCode::kTimeout ? error.code : ErrorCode::kUnavailable);
    return;
  }
  call.retry_timer.start(delay, [this, call_id] { send_attempt(call_id); });
}

void MonitorChannel::fail_call(CallId call_id, ErrorCode code) {
  const std::string causes =
      absl::StrJoin(calls_.at(call_id).failures, "; ",
                    [](std::string* text, const auto& failure) { *text += failure.second; });
  finish_call(call_id, make_error(code, "no monitor completed the request ({})", causes));
}

void MonitorChannel::finish_call(CallId call_id, Result<Message> reply) {
  Callback<Message> callback = std::move(calls_.extract(call_id).mapped().callback);
  callback(std::move(reply));
}

}  // namespace kobalt
