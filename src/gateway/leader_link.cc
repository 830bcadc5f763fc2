#include "gateway/leader_link.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/messages/gateway_methods.h"

namespace kobalt {
namespace {

constexpr Duration kPollTimeout = std::chrono::seconds(3);
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr std::size_t kMaxResultCount = 4096;

}  // namespace

LeaderLink::LeaderLink(EventLoop& loop, MonitorChannel& monitors, const GatewayOptions& options,
                       CommandHandler command_handler, DigestHandler digest_handler,
                       ReportHandler report_handler)
    : loop_(loop),
      monitors_(monitors),
      options_(options),
      command_handler_(std::move(command_handler)),
      digest_handler_(std::move(digest_handler)),
      report_handler_(std::move(report_handler)),
      crash_id_(options.crash_id),
      poll_timer_(loop) {
  send_poll();
}

void LeaderLink::send_poll() {
  poll_timer_.cancel();
  proto::GatewayReport report;
  *report.mutable_gateway() = options_.identity;
  report.set_version(options_.version);
  report.set_crash_id(crash_id_);
  report_handler_(report);
  report.mutable_running_command_ids()->Add(running_command_ids_.begin(),
                                            running_command_ids_.end());
  for (const proto::GatewayCommandResult& result : results_) {
    if (unreported_command_ids_.contains(result.command_id())) {
      *report.add_results() = result;
    }
  }
  monitors_.call_method(kPollGateway, report, kPollTimeout,
                        poll_.emplace().guard(std::bind_front(&LeaderLink::handle_instructions,
                                                              this, loop_.get_time())));
}

void LeaderLink::handle_instructions(TimePoint send_time,
                                     const Result<proto::GatewayInstructions>& instructions) {
  if (!instructions) {
    poll_timer_.start(kRetryDelay, [this] { send_poll(); });
    return;
  }
  unreported_command_ids_.clear();
  crash_id_ = 0;
  const std::set<std::uint64_t> earlier_ids = std::exchange(announced_command_ids_, {});
  const bool is_timely = loop_.get_time() - send_time <= kPollTimeout;
  for (const proto::GatewayCommand& command : instructions->commands()) {
    if (is_timely && earlier_ids.contains(command.command_id())) {
      start_command(command);
    } else {
      announced_command_ids_.insert(command.command_id());
    }
  }
  const std::chrono::microseconds delay(instructions->next_poll_delay_microseconds());
  if (delay == Duration::zero() || !announced_command_ids_.empty()) {
    send_poll();
  } else {
    poll_timer_.start(std::min<Duration>(delay, kPollTimeout), [this] { send_poll(); });
  }
  cluster_version_ = decode_version(instructions->cluster_version());
  if (instructions->has_attachment_digest()) {
    digest_handler_(instructions->attachment_digest());
  }
}

void LeaderLink::start_command(const proto::GatewayCommand& command) {
  const std::uint64_t command_id = command.command_id();
  if (std::ranges::count(results_, command_id, &proto::GatewayCommandResult::command_id) > 0) {
    unreported_command_ids_.insert(command_id);
  } else if (running_command_ids_.insert(command_id).second) {
    command_handler_(command, std::bind_front(&LeaderLink::finish_command, this, command_id));
  }
}

void LeaderLink::finish_command(std::uint64_t command_id,
                                const Result<proto::ExportInfo>& outcome) {
  if (results_.size() == kMaxResultCount) {
    results_.pop_front();
  }
  proto::GatewayCommandResult& result = results_.emplace_back();
  result.set_command_id(command_id);
  if (outcome) {
    *result.mutable_export_info() = *outcome;
  } else {
    result.set_error_code(static_cast<std::uint32_t>(outcome.error().code));
    result.set_error_message(outcome.error().message);
  }
  running_command_ids_.erase(command_id);
  unreported_command_ids_.insert(command_id);
  send_poll();
}

}  // namespace kobalt
