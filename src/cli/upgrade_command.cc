#include "admin/upgrade.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

Result<void> run_finalize_upgrade(Session& session, const GlobalOptions& global, bool is_forced) {
  return request_finalization(session, is_forced).map([&] {
    print_outcome(global.is_json, {{"is_finalized", true}}, "The upgrade is finalized.");
  });
}

}  // namespace

void add_upgrade_command(const CommandGroup& cluster_group) {
  auto is_forced = std::make_shared<bool>(false);
  cluster_group
      .add_command({"finalize-upgrade",
                    "Use the new formats now; monitors and servers can then no longer go back",
                    "kobalt cluster finalize-upgrade"},
                   make_session_action(run_finalize_upgrade, is_forced))
      .add_flag("--force", *is_forced,
                "Finalize although processes are down, or gateways run release 0.3.0");
}

}  // namespace kobalt
