#include "cli/commands.h"
#include "cli/output.h"
#include "cli/polling.h"
#include "cli/session.h"
#include "protocol/monitor_methods.h"

namespace kobalt {
namespace {

struct RecoverOptions {
  Duration timeout = std::chrono::seconds(30);
  bool accepts_loss = false;
};

Result<void> recover_cluster(Session& session, const GlobalOptions& global,
                             const RecoverOptions& options) {
  proto::RecoverClusterRequest request;
  proto::RecoverClusterReply outcome;
  const auto try_recovery = [&](Duration timeout) {
    return session.call_monitor(kRecoverCluster, request, timeout).map([&](const auto& reply) {
      outcome = reply;
      return reply.refusal_reason().empty() ? PendingWork() : reply.refusal_reason();
    });
  };
  Result<void> result = poll_condition("the servers' copies", options.timeout, try_recovery);
  if (!result && outcome.has_outage_token()) {
    if (!options.accepts_loss) {
      return make_error(result.error().code,
                        "{}. Nothing was changed. If no other server can be started, repeat the "
                        "command with --confirm-data-loss",
                        result.error().message);
    }
    result = poll_condition("the recovery", options.timeout, [&](Duration timeout) {
      request.set_outage_token(outcome.outage_token());
      return try_recovery(timeout);
    });
  }
  return result.map([&] {
    print_outcome(
        global.is_json,
        {{"was_recovered", outcome.was_recovered()}, {"volume_count", outcome.volume_count()}},
        outcome.was_recovered()
            ? fmt::format("Recovered the map and {} volumes.", outcome.volume_count())
            : "The state in etcd is current.");
  });
}

}  // namespace

void add_recover_command(const CommandGroup& cluster_group) {
  auto options = std::make_shared<RecoverOptions>();
  CLI::App& parser = cluster_group.add_command(
      {"recover", "Rebuild a wiped or outdated etcd from the servers", "kobalt cluster recover"},
      make_session_action(recover_cluster, options));
  add_duration_option(parser, "--timeout", options->timeout, "How long to wait for every server");
  parser.add_flag("--confirm-data-loss", options->accepts_loss,
                  "After the timeout, use the best copy even if it may not be the latest");
}

}  // namespace kobalt
