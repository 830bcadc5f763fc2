#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>

#include "base/lifetime.h"
#include "gateway/exports/gateway_options.h"
#include "io/timer.h"
#include "protocol/messages/gateway.pb.h"
#include "protocol/messages/version_codec.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

/// A gateway's long poll at the leading monitor. It shows that the gateway runs, and carries
/// commands from other machines and their results.
///
/// The reply to a poll can wait in a paused process until its command has failed. So a command
/// starts only once the timely reply to a later poll has it too.
class LeaderLink {
 public:
  /// Completes asynchronously, and runs no callback after the link is destroyed.
  using CommandHandler =
      absl::AnyInvocable<void(const proto::GatewayCommand&, Callback<proto::ExportInfo>)>;

  /// Receives each GatewayInstructions.attachment_digest.
  using DigestHandler = absl::AnyInvocable<void(std::uint64_t)>;

  /// Adds to each report.
  using ReportHandler = absl::AnyInvocable<void(proto::GatewayReport&)>;

  /// The references outlive this object.
  LeaderLink(EventLoop& loop, MonitorChannel& monitors, const GatewayOptions& options,
             CommandHandler command_handler, DigestHandler digest_handler,
             ReportHandler report_handler);

  /// Returns false until the leader has answered a poll.
  [[nodiscard]] bool is_enabled(Feature feature) const {
    return kobalt::is_enabled(cluster_version_, feature);
  }

 private:
  void send_poll();
  void handle_instructions(TimePoint send_time,
                           const Result<proto::GatewayInstructions>& instructions);
  void start_command(const proto::GatewayCommand& command);
  void finish_command(std::uint64_t command_id, const Result<proto::ExportInfo>& outcome);

  EventLoop& loop_;
  MonitorChannel& monitors_;
  const GatewayOptions& options_;
  CommandHandler command_handler_;
  DigestHandler digest_handler_;
  ReportHandler report_handler_;
  ClusterVersion cluster_version_ = kMinPeerVersion;
  /// 0 once a poll with it has been answered.
  std::uint64_t crash_id_;
  /// The commands of the last reply that have not started.
  std::set<std::uint64_t> announced_command_ids_;
  std::set<std::uint64_t> running_command_ids_;
  /// The latest results, for commands that are sent again after a failover. The oldest is first.
  std::deque<proto::GatewayCommandResult> results_;
  /// The results that the next poll must have.
  std::set<std::uint64_t> unreported_command_ids_;
  /// Replacing it discards the reply to the running poll.
  std::optional<Lifetime> poll_;
  Timer poll_timer_;
};

}  // namespace kobalt
