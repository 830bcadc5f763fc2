#include <absl/strings/numbers.h>

#include "admin/gateways.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

struct RevokeOptions {
  std::string name;
  std::string exempt_id;
};

Result<void> run_list(Session& session, const GlobalOptions& global) {
  return session.call_monitor(kListGateways, {}).map([&](const proto::GatewayList& list) {
    std::vector<TableRow> rows{{"NAME", "STATE", "VERSION", "VOLUMES", "SNAPSHOTS"}};
    for (const proto::GatewayInfo& gateway : list.gateways()) {
      const std::string state = gateway.is_up() ? "up" : "down";
      rows.push_back({gateway.name(), state + (gateway.is_duplicated() ? ", duplicated" : ""),
                      gateway.version(), std::to_string(gateway.volume_count()),
                      std::to_string(gateway.snapshot_count())});
    }
    global.is_json ? print_json(convert_to_json(list)) : print_table(rows);
  });
}

Result<void> run_revoke(Session& session, const GlobalOptions& global,
                        const RevokeOptions& options) {
  std::uint64_t exempt_id = 0;
  if (!options.exempt_id.empty() && !absl::SimpleHexAtoi(options.exempt_id, &exempt_id)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--except {} is not a credential id of 16 hexadecimal digits",
                      options.exempt_id);
  }
  return revoke_credentials(session, options.name, exempt_id).map([&] {
    print_outcome(global.is_json, {{"name", options.name}},
                  fmt::format("Revoked every gateway credential of {}{}.", options.name,
                              exempt_id == 0 ? "" : " except " + options.exempt_id));
  });
}

}  // namespace

void add_gateway_commands(const CommandGroup& root) {
  const CommandGroup group =
      root.add_group({"gateway", "List the hypervisors' gateways, and revoke their access",
                      "kobalt gateway list"});
  group.add_command({"list", "List the gateways", "kobalt gateway list"},
                    make_session_action(run_list));
  auto options = std::make_shared<RevokeOptions>();
  CLI::App& revoke =
      group.add_command({"revoke", "Refuse the credentials of one restricted gateway",
                         "kobalt gateway revoke host-1"},
                        make_session_action(run_revoke, options));
  revoke.add_option("NAME", options->name, "The gateway's name")->required();
  revoke
      .add_option("--except", options->exempt_id,
                  "Accept this credential, whose id `cluster invite gateway` has printed")
      ->type_name("ID");
}

}  // namespace kobalt
