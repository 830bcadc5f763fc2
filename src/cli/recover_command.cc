#include "admin/recovery.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

Result<void> run_recover(Session& session, const GlobalOptions& global,
                         const RecoverOptions& options) {
  return recover_cluster(session, options).map([&](const proto::RecoverClusterReply& outcome) {
    print_outcome(
        global.is_json,
        {{"was_recovered", outcome.was_recovered()},
         {"volume_count", outcome.volume_count()},
         {"may_be_outdated", outcome.may_be_outdated()}},
        outcome.was_recovered()
            ? fmt::format(
                  "Recovered the map and {} volumes.{}", outcome.volume_count(),
                  outcome.may_be_outdated() ? fmt::format(" {}", kOutdatedRecoveryNotice) : "")
            : "The state in etcd is current.");
  });
}

struct AcceptOptions {
  std::string name;
  bool selects_all = false;
};

Result<void> run_accept(Session& session, const GlobalOptions& global,
                        const AcceptOptions& options) {
  if (options.name.empty() != options.selects_all) {
    return make_error(ErrorCode::kInvalidArgument, "give either NAME or --all");
  }
  return accept_volumes(session, options.name).map([&](std::uint64_t accepted_count) {
    print_outcome(global.is_json, {{"accepted_count", accepted_count}},
                  fmt::format("Accepted {} unverified volumes.", accepted_count));
  });
}

}  // namespace

void add_accept_command(const CommandGroup& volume_group) {
  auto options = std::make_shared<AcceptOptions>();
  CLI::App& parser = volume_group.add_command(
      {"accept", "Use a volume as a recovery from an outdated archive has left it",
       "kobalt volume accept vm-1"},
      make_session_action(run_accept, options));
  parser.add_option("NAME", options->name, "The volume's name");
  parser.add_flag("--all", options->selects_all, "Accept every unverified volume");
}

void add_recover_command(const CommandGroup& cluster_group) {
  auto options = std::make_shared<RecoverOptions>();
  CLI::App& parser = cluster_group.add_command(
      {"recover", "Rebuild a wiped or outdated etcd from the servers", "kobalt cluster recover"},
      make_session_action(run_recover, options));
  add_duration_option(parser, "--timeout", options->timeout, "How long to wait for every server");
  CLI::Option* confirmation = parser.add_flag("--confirm-data-loss", options->accepts_loss,
                                              "After the timeout, go without the missing servers "
                                              "if the best copy is proven to be the latest");
  parser
      .add_flag("--from-outdated-archive", options->accepts_outdated_archive,
                "Also without that proof; fences every guest, and leaves every volume unverified")
      ->needs(confirmation);
}

}  // namespace kobalt
