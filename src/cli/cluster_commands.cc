#include "admin/accept_loss.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

Result<void> run_accept_loss(Session& session, const GlobalOptions& global,
                             const AcceptLossOptions& options) {
  const Result<proto::AcceptLossReply> reply = accept_loss(session, options);
  if (!reply) {
    return forward_error(reply);
  }
  print_outcome(global.is_json,
                {{"partitions", reply->partition_ids()},
                 {"emptied_partition_count", reply->emptied_partition_count()},
                 {"incomplete_partition_count", reply->incomplete_partition_count()},
                 {"salvaged_partition_count", reply->salvaged_partition_count()},
                 {"altered_snapshot_count", reply->altered_snapshot_count()},
                 {"given_up_server_ids", reply->unreadable_server_ids()}},
                reply->partition_ids().empty()
                    ? "The running servers are the commit quorum now. No partition has lost a "
                      "majority of its copies."
                    : fmt::format("{} partitions serve again. {}", reply->partition_ids_size(),
                                  describe_loss(*reply)));
  return {};
}

}  // namespace

void add_cluster_commands(const CommandGroup& root) {
  const CommandGroup group = root.add_group(
      {"cluster", "Create, join and recover a cluster", "kobalt cluster init --monitor 192.0.2.1"});
  add_deployment_commands(group);
  add_default_limit_command(group);
  add_upgrade_command(group);
  add_encrypt_command(group);
  add_recover_command(group);
  auto options = std::make_shared<AcceptLossOptions>();
  CLI::App& parser = group.add_command(
      {"accept-loss", "Resume stalled partitions from the surviving copies; this can lose data",
       "kobalt cluster accept-loss 4711 --give-up 2,3 --confirm-data-loss"},
      make_session_action(run_accept_loss, options));
  parser.add_option("PARTITION", options->partition_ids,
                    "The partitions (default: all that have lost a majority of their copies)");
  parser
      .add_option("--give-up", options->given_up_server_ids,
                  "Servers whose unreadable copies are abandoned, and never merged")
      ->type_name("SERVER,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::Option* confirmation =
      parser.add_flag("--confirm-data-loss", options->is_confirmed,
                      "Without this flag, the command only reports what would be lost");
  parser
      .add_flag("--from-outdated-archive", options->accepts_outdated_archive,
                "Override the commit quorum even if that fences guests whose partitions all serve")
      ->needs(confirmation);
}

}  // namespace kobalt
