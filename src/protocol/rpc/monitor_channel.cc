#include "protocol/rpc/monitor_channel.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <chrono>
#include <limits>

#include "base/monitor_set.h"
#include "protocol/messages/backup_methods.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// The delay after each round of attempts at all monitors grows by this step, up to the maximum.
constexpr Duration kRoundDelayStep = std::chrono::milliseconds(25);
constexpr Duration kMaxRoundDelay = std::chrono::milliseconds(400);

/// A corrupted handshake looks like an incompatible peer, so one round proves nothing.
constexpr std::size_t kRefusedRoundCount = 2;

constexpr Duration kPauseCheckInterval = std::chrono::milliseconds(500);

bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kNotLeader || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kTimeout;
}

bool is_forced_attach(MethodId method_id, const std::string& encoded_request) {
  proto::AttachVolumeRequest request;
  return method_id == kAttachVolume.id && request.ParseFromString(encoded_request) &&
         request.mode() == proto::ATTACH_FORCE;
}

}  // namespace

MonitorChannel::MonitorChannel(const RpcContext& context, const std::vector<std::string>& addresses)
    : context_(context), pause_timer_(context.loop) {
  set_addresses(addresses);
}

void MonitorChannel::set_addresses(const std::vector<std::string>& addresses) {
  KOBALT_CHECK(!addresses.empty());
  addresses_ = addresses;
  active_indexes_.clear();
  for (const std::string& address : addresses) {
    const auto channel = std::ranges::find(channels_, address, &RpcChannel::get_address);
    active_indexes_.push_back(channel - channels_.begin());
    if (channel == channels_.end()) {
      channels_.push_back(
          std::make_unique<RpcChannel>(context_, address, RpcChannel::kMinSilenceTimeout));
    }
  }
  std::ranges::sort(active_indexes_);
  if (std::ranges::count(active_indexes_, leader_index_) == 0) {
    select_next_monitor();
  }
}

void MonitorChannel::select_next_monitor() {
  const auto next = std::ranges::upper_bound(active_indexes_, leader_index_);
  leader_index_ = next == active_indexes_.end() ? active_indexes_.front() : *next;
}

void MonitorChannel::check_for_pause() {
  const TimePoint now = context_.loop.get_time();
  const Duration pause = now - std::exchange(pause_check_time_, now) - kPauseCheckInterval;
  for (auto& [call_id, call] : calls_) {
    call.deadline += std::max(pause, Duration::zero());
  }
  pause_timer_.start(kPauseCheckInterval, [this] {
    if (!calls_.empty()) {
      check_for_pause();
    }
  });
}

void MonitorChannel::start_call(MethodId method_id, bool is_command, std::string request,
                                RequestEncoder encoder, Duration timeout,
                                Callback<Message> callback) {
  if (excludes_pauses_) {
    check_for_pause();
  }
  const CallId call_id = ++last_call_id_;
  Call& call = calls_.try_emplace(call_id, context_.loop).first->second;
  call.method_id = method_id;
  call.request = std::move(request);
  call.encoder = std::move(encoder);
  call.is_command = is_command;
  call.is_reading_sequence = call.encoder != nullptr;
  call.deadline = call.restart_deadline = context_.loop.get_time() + timeout;
  call.callback = std::move(callback);
  send_attempt(call_id);
}

void MonitorChannel::send_attempt(CallId call_id) {
  if (const MonitorSet* monitors = context_.monitors;
      monitors != nullptr && monitors->revision > 0 && monitors->addresses != addresses_) {
    set_addresses(monitors->addresses);
  }
  Call& call = calls_.at(call_id);
  // After the sequence is read, so that any command that follows the caller's timeout supersedes
  // this one.
  if (command_guard_ && !call.is_reading_sequence &&
      (call.is_command || call.method_id == kCallGateway.id ||
       call.method_id == kChangeBackups.id)) {
    if (const Result<void> awaited = command_guard_(); !awaited) {
      call.retry_timer.start(
          {}, [this, call_id, awaited] { finish_call(call_id, forward_error(awaited)); });
      return;
    }
  }
  channels_[leader_index_]->send_request(
      call.is_reading_sequence ? kGetSequence.id : call.method_id,
      {call.is_reading_sequence ? ByteSpan() : to_byte_span(call.request)},
      call.deadline - context_.loop.get_time(),
      [this, call_id, monitor_index = leader_index_](Result<Message> reply) {
        handle_attempt(call_id, monitor_index, std::move(reply));
      });
}

void MonitorChannel::handle_attempt(CallId call_id, std::size_t monitor_index,
                                    Result<Message> reply) {
  if (excludes_pauses_) {
    check_for_pause();
  }
  const RpcChannel& channel = *channels_[monitor_index];
  if (channel.get_peer_version().value_or(min_version_) < min_version_) {
    reply =
        make_error(ErrorCode::kUnavailable, "{} runs the previous release", channel.get_address());
  }
  if (!reply && is_retryable(reply.error().code)) {
    retry_call(call_id, monitor_index, reply.error());
  } else if (get_error_code(reply) == ErrorCode::kUnsupported) {
    fail_if_leader(call_id, monitor_index, reply.error());
  } else {
    leader_index_ = monitor_index;
    handle_leader_reply(call_id, std::move(reply));
  }
}

void MonitorChannel::fail_if_leader(CallId call_id, std::size_t monitor_index, const Error& error) {
  // Every release and every role has this method, and the reply is empty.
  proto::GetMapRequest request;
  request.set_known_epoch(std::numeric_limits<Epoch>::max());
  channels_[monitor_index]->call_method(
      kGetMonitorMap, request, calls_.at(call_id).deadline - context_.loop.get_time(),
      [this, call_id, monitor_index, error](const Result<proto::GetMapReply>& reply) {
        if (!reply && is_retryable(reply.error().code)) {
          retry_call(call_id, monitor_index, reply.error());
        } else {
          leader_index_ = monitor_index;
          finish_call(call_id, tl::unexpected(error));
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
    // With a sequence from after its timeout, it would fence a holder that has attached since.
    if (context_.loop.get_time() >= call.restart_deadline &&
        is_forced_attach(call.method_id, call.request)) {
      finish_call(call_id, make_error(ErrorCode::kTimeout,
                                      "the forced attach has timed out before it was sent"));
      return;
    }
    call.request = call.encoder(known->sequence());
    send_attempt(call_id);
  } else if (call.encoder && !reply && reply.error().code == ErrorCode::kConflict &&
             context_.loop.get_time() < call.restart_deadline) {
    call.is_reading_sequence = true;
    send_attempt(call_id);
  } else {
    finish_call(call_id, std::move(reply));
  }
}

void MonitorChannel::retry_call(CallId call_id, std::size_t monitor_index, const Error& error) {
  if (monitor_index == leader_index_) {
    select_next_monitor();
  }
  Call& call = calls_.at(call_id);
  ++call.failure_count;
  call.failures[monitor_index] = error.message;
  if (call.failure_count >= kRefusedRoundCount * active_indexes_.size() &&
      std::ranges::all_of(active_indexes_, [this](std::size_t index) {
        return channels_[index]->has_incompatible_peer();
      })) {
    fail_call(call_id, ErrorCode::kPermissionDenied);
    return;
  }
  Duration delay{};
  if (call.failure_count % active_indexes_.size() == 0) {
    const auto round_count =
        static_cast<Duration::rep>(call.failure_count / active_indexes_.size());
    delay = std::min(round_count * kRoundDelayStep, kMaxRoundDelay);
    delay -= Duration(context_.loop.generate_random() % (delay.count() / 2));
  }
  if (context_.loop.get_time() + delay >= call.deadline) {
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
