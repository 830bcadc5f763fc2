#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session.h"
#include "protocol/monitor_methods.h"

namespace kobalt {
namespace {

struct AcceptLossOptions {
  std::vector<PartitionId> partition_ids;
  bool is_confirmed = false;
};

/// Sends a dry run, and confirms its result if the operator has agreed.
Result<proto::AcceptLossReply> send_loss_requests(Session& session,
                                                  const AcceptLossOptions& options) {
  proto::AcceptLossRequest request;
  request.mutable_partition_ids()->Add(options.partition_ids.begin(), options.partition_ids.end());
  request.set_is_dry_run(true);
  Result<proto::AcceptLossReply> dry_run = session.call_monitor(kAcceptLoss, request);
  if (!dry_run || dry_run->partition_ids().empty() || !options.is_confirmed) {
    return dry_run;
  }
  request.set_is_dry_run(false);
  request.set_outage_token(dry_run->outage_token());
  *request.mutable_partition_ids() = dry_run->partition_ids();
  return session.call_monitor(kAcceptLoss, request);
}

Result<void> accept_loss(Session& session, const GlobalOptions& global,
                         const AcceptLossOptions& options) {
  const Result<proto::AcceptLossReply> reply =
      retry_on_conflict([&] { return send_loss_requests(session, options); });
  if (!reply) {
    return forward_error(reply);
  }
  if (reply->partition_ids().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no partition has lost a majority of its copies; see `kobalt status`");
  }
  if (!options.is_confirmed) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "nothing was changed: {} partitions may lose acknowledged writes, and {} of "
                      "them have no copy left and would read as zeros. Start the missing servers "
                      "if you can; otherwise repeat the command with --confirm-data-loss",
                      reply->partition_ids_size(), reply->emptied_partition_count());
  }
  print_outcome(global.is_json,
                {{"partitions", reply->partition_ids()},
                 {"emptied_partition_count", reply->emptied_partition_count()}},
                fmt::format("{} partitions serve again; {} of them now read as zeros.",
                            reply->partition_ids_size(), reply->emptied_partition_count()));
  return {};
}

}  // namespace

void add_cluster_commands(const CommandGroup& root) {
  const CommandGroup group = root.add_group(
      {"cluster", "Create, join and recover a cluster", "kobalt cluster init --monitor 192.0.2.1"});
  add_deployment_commands(group);
  add_recover_command(group);
  auto options = std::make_shared<AcceptLossOptions>();
  CLI::App& parser = group.add_command(
      {"accept-loss", "Resume stalled partitions from the surviving copies; this can lose data",
       "kobalt cluster accept-loss 4711 --confirm-data-loss"},
      make_session_action(accept_loss, options));
  parser.add_option("PARTITION", options->partition_ids,
                    "The partitions (default: all that have lost a majority of their copies)");
  parser.add_flag("--confirm-data-loss", options->is_confirmed,
                  "Without this flag, the command only reports what would be lost");
}

}  // namespace kobalt
