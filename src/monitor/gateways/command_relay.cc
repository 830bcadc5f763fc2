#include "monitor/gateways/command_relay.h"

#include <algorithm>
#include <vector>

#include "monitor/catalog/volume_record.h"
#include "monitor/gateways/attachment_records.h"
#include "monitor/gateways/report_batching.h"
#include "protocol/gateway_release.h"

namespace kobalt {
namespace {

constexpr int kPollsPerLease = 3;
constexpr std::size_t kMaxHeldPollCount = 32;
constexpr std::size_t kMaxCommandCount = 4096;

}  // namespace

CommandRelay::CommandRelay(EventLoop& loop, const ClusterState& state, const GatewayTable& gateways,
                           Duration lease_duration)
    : loop_(loop),
      state_(state),
      gateways_(gateways),
      poll_timeout_(lease_duration / kPollsPerLease) {}

void CommandRelay::add_poll(const proto::GatewayReport& report, Responder responder) {
  const Key key(report.gateway().name(), report.gateway().lock_id());
  for (const proto::GatewayCommandResult& result : report.results()) {
    finish_command({key.first, result.command_id()}, result);
  }
  answer_poll(key);
  refuse_unsupported_commands(key.first, responder.get_caller().version);
  if (polls_.size() == kMaxHeldPollCount) {
    proto::GatewayInstructions instructions = build_instructions(report);
    instructions.set_next_poll_delay_microseconds(
        align_report_delay(loop_.get_time(), poll_timeout_ * kPollsPerLease / 2) /
        std::chrono::microseconds(1));
    responder.send_reply(instructions);
    return;
  }
  polls_.try_emplace(key, loop_, report, std::move(responder))
      .first->second.timer.start(poll_timeout_, [this, key] { answer_poll(key); });
  deliver_commands(key.first);
}

void CommandRelay::add_command(const proto::CallGatewayRequest& request, Responder responder) {
  const Key key(request.gateway_name(), request.command().command_id());
  commands_.erase(key);
  if (commands_.size() == kMaxCommandCount) {
    responder.send_error({ErrorCode::kOverloaded, "too many commands are waiting for gateways"});
    return;
  }
  commands_.try_emplace(key, loop_, request.command(), std::move(responder));
  check_command(key);
  deliver_commands(key.first);
}

bool CommandRelay::record_token(std::uint64_t token) {
  if (token != 0 && std::ranges::count(recent_tokens_, token) > 0) {
    return false;
  }
  if (recent_tokens_.size() == kMaxCommandCount) {
    recent_tokens_.pop_front();
  }
  recent_tokens_.push_back(token);
  return true;
}

proto::GatewayInstructions CommandRelay::build_instructions(
    const proto::GatewayReport& report) const {
  proto::GatewayInstructions instructions;
  instructions.set_cluster_version(encode_version(state_.get_version()));
  if (state_.is_enabled(Feature::kAttachmentRecords)) {
    instructions.set_attachment_digest(compute_attachment_digest(state_, report.gateway()));
  }
  const std::string& name = report.gateway().name();
  if (gateways_.count_running(name) > 1) {
    return instructions;
  }
  for (auto command = commands_.lower_bound({name, 0});
       command != commands_.end() && command->first.first == name; ++command) {
    if (std::ranges::count(report.running_command_ids(), command->first.second) == 0 &&
        !command->second.responder.is_abandoned()) {
      *instructions.add_commands() = command->second.request;
    }
  }
  return instructions;
}

void CommandRelay::refuse_unsupported_commands(const std::string& gateway_name,
                                               ClusterVersion version) {
  std::vector<Key> keys;
  for (auto command = commands_.lower_bound({gateway_name, 0});
       command != commands_.end() && command->first.first == gateway_name; ++command) {
    if (const std::optional<Feature> feature = find_required_feature(command->second.request);
        feature && !is_enabled(version, *feature)) {
      keys.push_back(command->first);
    }
  }
  for (const Key& key : keys) {
    fail_command(key, {ErrorCode::kFailedPrecondition, std::string(kOutdatedGatewayMessage)});
  }
}

void CommandRelay::answer_poll(const Key& key) {
  if (auto poll = polls_.extract(key)) {
    refuse_unsupported_commands(key.first, poll.mapped().responder.get_caller().version);
    poll.mapped().responder.send_reply(build_instructions(poll.mapped().request));
  }
}

void CommandRelay::deliver_commands(const std::string& gateway_name) {
  const auto poll = polls_.lower_bound({gateway_name, 0});
  if (poll != polls_.end() && poll->first.first == gateway_name &&
      !build_instructions(poll->second.request).commands().empty()) {
    answer_poll(poll->first);
  }
}

void CommandRelay::check_command(const Key& key) {
  const std::size_t running_count = gateways_.count_running(key.first);
  Pending<proto::GatewayCommand>& command = commands_.at(key);
  if (running_count > 1) {
    fail_command(key, {ErrorCode::kFailedPrecondition, "is the name of several running gateways"});
  } else if (running_count == 0 && gateways_.is_complete()) {
    fail_command(key, {ErrorCode::kUnavailable,
                       "is not connected to the monitors; see `kobalt gateway list`"});
  } else if (loop_.get_time() >= command.responder.get_deadline()) {
    fail_command(key, {ErrorCode::kTimeout, "has not completed the command"});
  } else {
    command.timer.start(poll_timeout_, [this, key] { check_command(key); });
  }
}

void CommandRelay::fail_command(const Key& key, const Error& error) {
  proto::GatewayCommandResult result;
  result.set_error_code(static_cast<std::uint32_t>(error.code));
  result.set_error_message(fmt::format("gateway {} {}", quote_text(key.first), error.message));
  finish_command(key, result);
}

void CommandRelay::finish_command(const Key& key, const proto::GatewayCommandResult& result) {
  if (auto command = commands_.extract(key)) {
    command.mapped().responder.send_reply(result);
  }
}

}  // namespace kobalt
