#include "admin/disk_erasure.h"
#include "admin/disks.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"
#include "config/decimal_options.h"

namespace kobalt {
namespace {

struct DiskOptions {
  ServerId server_id = 0;
  std::string path;
};

struct GoalOptions {
  proto::DiskGoal goal = proto::DISK_GOAL_USE;
  /// The disk's state after the change, in words.
  std::string outcome;
  std::string disk_id;
  bool is_data_loss_confirmed = false;
};

Result<void> run_list(Session& session, const GlobalOptions& global, const DiskOptions& options) {
  return fetch_disks(session, options.server_id).map([&](const proto::ListDisksReply& reply) {
    Json disks = Json::array();
    std::vector<TableRow> rows{{"ID", "SERVER", "PATH", "STATE", "USED", "CAPACITY", "PARTITIONS",
                                "ENCRYPTED", "PROBLEM"}};
    for (const proto::ListedDisk& disk : reply.disks()) {
      const proto::DiskReport& report = disk.report();
      disks.push_back(convert_to_json(disk));
      rows.push_back({format_disk_id(report.disk_id()), std::to_string(disk.server_id()),
                      report.path(), get_disk_state_name(disk.state()),
                      format_size(report.used_bytes()), format_size(report.capacity_bytes()),
                      std::to_string(report.partition_count()),
                      report.is_encrypted() ? "yes" : "no", disk.problem()});
    }
    global.is_json ? print_json(disks) : print_table(rows);
  });
}

Result<void> run_add(Session& session, const GlobalOptions& global, const DiskOptions& options) {
  return add_disk(session, options.server_id, options.path).map([&](const proto::ListedDisk& disk) {
    print_outcome(
        global.is_json, convert_to_json(disk),
        disk.report().is_erasing()
            ? fmt::format("Server {} erases the disk's earlier data, and then uses it. `kobalt "
                          "disk list` shows its state.",
                          disk.server_id())
            : fmt::format("Server {} uses disk {}. `kobalt wait --healthy` waits for the moves.",
                          disk.server_id(), format_disk_id(disk.report().disk_id())));
  });
}

Result<void> run_goal_change(Session& session, const GlobalOptions& global,
                             const GoalOptions& options) {
  return set_disk_goal(session, options.disk_id, options.goal, options.is_data_loss_confirmed)
      .map([&] {
        print_outcome(global.is_json, {{"id", options.disk_id}},
                      fmt::format("Disk {} {}. `kobalt wait --healthy` waits for the moves.",
                                  options.disk_id, options.outcome));
      });
}

Result<void> run_erase(const GlobalOptions& global, const EraseOptions& options) {
  return erase_disk(get_terminal_front_end(), global.config_path, options)
      .map([&](std::uint64_t size_bytes) {
        print_outcome(global.is_json, {{"path", options.path}, {"verified_bytes", size_bytes}},
                      fmt::format("All {} of the disk read as zeros.", format_size(size_bytes)));
      });
}

void add_goal_command(const CommandGroup& group, const CommandHelp& help, GoalOptions change) {
  auto options = std::make_shared<GoalOptions>(std::move(change));
  CLI::App& parser = group.add_command(help, make_session_action(run_goal_change, options));
  parser.add_option("DISK_ID", options->disk_id, "From `kobalt disk list`")->required();
  if (options->goal == proto::DISK_GOAL_REMOVE) {
    parser.add_flag("--confirm-data-loss", options->is_data_loss_confirmed,
                    "Stop waiting for a dead disk, and lose the writes that only it holds");
  }
}

CLI::Option* add_server_option(CLI::App& parser, DiskOptions& options, const std::string& help) {
  return parser.add_option("--server", options.server_id, help)
      ->type_name("ID")
      ->transform(make_decimal_transform())
      ->check(CLI::Range(1, 65535));
}

}  // namespace

void add_disk_commands(const CommandGroup& root) {
  const CommandGroup group =
      root.add_group({"disk", "List, add, drain, remove and erase disks", "kobalt disk list"});
  auto options = std::make_shared<DiskOptions>();
  add_server_option(
      group.add_command({"list", "List the disks and their state", "kobalt disk list --server 3"},
                        make_session_action(run_list, options)),
      *options, "Only this server's disks");
  CLI::App& add = group.add_command({"add", "Add a blank disk to a running server",
                                     "kobalt disk add /dev/disk/by-id/nvme-eui.01 --server 3"},
                                    make_session_action(run_add, options));
  add.add_option("PATH", options->path, "An absolute path on the server's machine")->required();
  add_server_option(add, *options, "The server that has the disk")->required();

  add_goal_command(group,
                   {"drain", "Move all data off a disk, at full redundancy",
                    "kobalt disk drain 5f0c21d7a94e6b13"},
                   {proto::DISK_GOAL_DRAIN, "is draining"});
  add_goal_command(group,
                   {"undrain", "Use a drained disk again", "kobalt disk undrain 5f0c21d7a94e6b13"},
                   {proto::DISK_GOAL_USE, "accepts data again"});
  add_goal_command(group,
                   {"remove", "Drain or rebuild a disk, then stop using it",
                    "kobalt disk remove 5f0c21d7a94e6b13"},
                   {proto::DISK_GOAL_REMOVE, "leaves its server once nothing on it is needed"});

  add_disk_key_commands(group);

  auto erase_options = std::make_shared<EraseOptions>();
  CLI::App& erase = group.add_command(
      {"erase", "Overwrite a disk of this machine that the cluster no longer needs",
       "kobalt disk erase /dev/disk/by-id/nvme-eui.01"},
      [erase_options](const GlobalOptions& global) { return run_erase(global, *erase_options); });
  erase.add_option("PATH", erase_options->path, "A block device or file")->required();
  erase.add_flag("--cluster-is-gone", erase_options->is_cluster_gone,
                 "Ask no monitors, because the disk's cluster no longer exists");
}

}  // namespace kobalt
