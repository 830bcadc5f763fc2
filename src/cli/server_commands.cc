#include <fmt/format.h>

#include "admin/proto_json.h"
#include "admin/servers.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

struct MembershipOptions {
  proto::Membership membership = proto::MEMBERSHIP_ACTIVE;
  /// A server's state after the change, in words.
  std::string outcome;
  ServerSelection selection;
  bool is_data_loss_confirmed = false;
};

struct SelectionOptions {
  ServerSelection selection;
  /// "on" or "off".
  std::string maintenance_mode;
};

TableRow make_server_row(const proto::ServerStatus& server) {
  std::uint64_t used_bytes = 0;
  std::uint64_t capacity_bytes = 0;
  for (const proto::DiskState& disk : server.disks()) {
    used_bytes += disk.used_bytes();
    capacity_bytes += disk.capacity_bytes();
  }
  return {std::to_string(server.server_id()),
          get_server_state_name(server),
          server.address(),
          server.host(),
          server.rack(),
          server.site(),
          std::to_string(server.disks_size()),
          format_size(used_bytes),
          format_size(capacity_bytes),
          std::to_string(server.partition_count()),
          std::to_string(server.incomplete_partition_count()),
          fmt::to_string(fmt::join(server.problems(), "; "))};
}

Result<void> run_list(Session& session, const GlobalOptions& global) {
  return session.call_monitor(kListServers, {}).map([&](const proto::ListServersReply& reply) {
    Json servers = Json::array();
    std::vector<TableRow> rows{{"ID", "STATE", "ADDRESS", "HOST", "RACK", "SITE", "DISKS", "USED",
                                "CAPACITY", "PARTITIONS", "INCOMPLETE", "PROBLEMS"}};
    for (const proto::ServerStatus& server : reply.servers()) {
      servers.push_back(convert_to_json(server));
      rows.push_back(make_server_row(server));
    }
    global.is_json ? print_json(servers) : print_table(rows);
  });
}

Result<void> run_membership_change(Session& session, const GlobalOptions& global,
                                   const MembershipOptions& options) {
  return set_membership(session, options.selection, options.membership,
                        options.is_data_loss_confirmed)
      .map([&](const std::vector<ServerId>& server_ids) {
        std::string text;
        for (const ServerId server_id : server_ids) {
          text += fmt::format("Server {} {}. ", server_id, options.outcome);
        }
        print_outcome(global.is_json, {{"id", server_ids.front()}, {"ids", server_ids}},
                      text + "`kobalt wait --healthy` waits for the moves.");
      });
}

Result<void> run_ok_to_stop(Session& session, const GlobalOptions& global,
                            const SelectionOptions& options) {
  return check_ok_to_stop(session, options.selection).map([&] {
    print_outcome(global.is_json, {{"is_ok_to_stop", true}},
                  "Every partition keeps serving without these servers.");
  });
}

Result<void> run_maintenance(Session& session, const GlobalOptions& global,
                             const SelectionOptions& options) {
  const bool is_in_maintenance = options.maintenance_mode == "on";
  return set_maintenance(session, options.selection, is_in_maintenance)
      .map([&](const std::vector<ServerId>& server_ids) {
        print_outcome(global.is_json,
                      {{"ids", server_ids}, {"is_in_maintenance", is_in_maintenance}},
                      fmt::format("Maintenance is {} for server {}.", options.maintenance_mode,
                                  fmt::join(server_ids, ", ")));
      });
}

void add_selection_options(CLI::App& parser, ServerSelection& selection) {
  parser.add_option("ID", selection.server_ids, "The servers' ids");
  parser.add_option("--rack", selection.rack, "Every server of this rack")->type_name("RACK");
  parser.add_option("--site", selection.site, "Every server of this site, or of --rack in it")
      ->type_name("SITE");
}

void add_membership_command(const CommandGroup& group, const CommandHelp& help,
                            MembershipOptions change) {
  auto options = std::make_shared<MembershipOptions>(std::move(change));
  CLI::App& parser = group.add_command(help, make_session_action(run_membership_change, options));
  add_selection_options(parser, options->selection);
  if (options->membership == proto::MEMBERSHIP_REMOVING) {
    parser.add_flag("--confirm-data-loss", options->is_data_loss_confirmed,
                    "Stop waiting for a dead server, and lose the writes that only it holds");
  }
}

}  // namespace

void add_server_commands(const CommandGroup& root) {
  const CommandGroup group =
      root.add_group({"server", "List, drain and remove storage servers", "kobalt server list"});
  group.add_command({"list", "List the servers and their state", "kobalt server list"},
                    make_session_action(run_list));
  add_membership_command(
      group, {"drain", "Move all data off a server, at full redundancy", "kobalt server drain 3"},
      {proto::MEMBERSHIP_DRAINING, "is draining"});
  add_membership_command(group, {"undrain", "Cancel a drain", "kobalt server undrain 3"},
                         {proto::MEMBERSHIP_ACTIVE, "accepts data again"});
  add_membership_command(
      group,
      {"remove", "Drain or rebuild a server, then remove it permanently", "kobalt server remove 3"},
      {proto::MEMBERSHIP_REMOVING, "leaves the cluster once it holds no data"});

  auto options = std::make_shared<SelectionOptions>();
  add_selection_options(
      group.add_command({"ok-to-stop", "Fail if stopping these servers would stall a partition",
                         "kobalt server ok-to-stop 3 4"},
                        make_session_action(run_ok_to_stop, options)),
      options->selection);
  CLI::App& maintenance =
      group.add_command({"maintenance", "Suspend or resume the rebuild of servers that are down",
                         "kobalt server maintenance on --rack rack-2"},
                        make_session_action(run_maintenance, options));
  maintenance.add_option("MODE", options->maintenance_mode, "on suspends the rebuild")
      ->required()
      ->check(CLI::IsMember({"on", "off"}));
  add_selection_options(maintenance, options->selection);
}

}  // namespace kobalt
