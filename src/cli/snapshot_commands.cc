#include <fmt/chrono.h>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/proto_json.h"
#include "cli/volume_access.h"
#include "protocol/monitor_methods.h"

namespace kobalt {
namespace {

struct SnapshotOptions {
  std::string name;
  std::string clone_name;
};

auto make_outcome_printer(const GlobalOptions& global, const std::string& name, std::string text) {
  return [&global, &name, text = std::move(text)](const auto&... /*reply*/) {
    print_outcome(global.is_json, {{"name", name}}, text);
  };
}

Result<void> create_snapshot(Session& session, const GlobalOptions& global,
                             const SnapshotOptions& options) {
  auto access = std::make_unique<VolumeAccess>(session);
  const Result<void> result = take_snapshot(session, *access, options.name);
  access.reset();  // Erases the progress line.
  return result.map(make_outcome_printer(global, options.name,
                                         fmt::format("Created snapshot {}.", options.name)));
}

Result<void> delete_snapshot(Session& session, const GlobalOptions& global,
                             const SnapshotOptions& options) {
  return session
      .call_monitor(kDeleteSnapshot, session.make_request<proto::SnapshotRequest>(options.name))
      .map(make_outcome_printer(global, options.name,
                                fmt::format("Deleted snapshot {}.", options.name)));
}

Result<void> roll_back_volume(Session& session, const GlobalOptions& global,
                              const SnapshotOptions& options) {
  return session
      .call_monitor(kRollBackVolume, session.make_request<proto::SnapshotRequest>(options.name))
      .map(make_outcome_printer(global, options.name,
                                fmt::format("Rolled back to {}.", options.name)));
}

Result<void> list_snapshots(Session& session, const GlobalOptions& global,
                            const SnapshotOptions& options) {
  const auto request = session.make_request<proto::GetVolumeRequest>(options.name);
  return session.call_monitor(kListSnapshots, request).map([&](const proto::SnapshotList& list) {
    Json snapshots = Json::array();
    std::vector<TableRow> rows{{"NAME", "SIZE", "CREATED", "STATE", "CLONES"}};
    for (const proto::SnapshotInfo& snapshot : list.snapshots()) {
      snapshots.push_back(convert_to_json(snapshot));
      rows.push_back(
          {snapshot.name(), format_size(snapshot.size_bytes()),
           fmt::format("{:%F %T} UTC",
                       fmt::gmtime(static_cast<std::time_t>(snapshot.created_unix_seconds()))),
           snapshot.is_ready() ? "ready" : "pending", std::to_string(snapshot.clone_count())});
    }
    global.is_json ? print_json(snapshots) : print_table(rows);
  });
}

Result<void> clone_snapshot(Session& session, const GlobalOptions& global,
                            const SnapshotOptions& options) {
  auto request = session.make_request<proto::SnapshotRequest>(options.name);
  request.set_clone_name(options.clone_name);
  return session.call_monitor(kCloneSnapshot, request)
      .map(make_outcome_printer(
          global, options.clone_name,
          fmt::format("Created volume {} from {}.", options.clone_name, options.name)));
}

Result<void> flatten_volume(Session& session, const GlobalOptions& global,
                            const SnapshotOptions& options) {
  const auto request = session.make_request<proto::GetVolumeRequest>(options.name);
  return session.call_monitor(kFlattenVolume, request)
      .and_then([&](const proto::VolumeInfo& /*volume*/) {
        return VolumeAccess(session).wait_for_holder(options.name, "copy the origin's blocks",
                                                     &proto::VolumeInfo::is_flattening);
      })
      .map(make_outcome_printer(global, options.name,
                                fmt::format("Volume {} is independent.", options.name)));
}

template <typename Function>
CLI::App& add_named_command(const CommandGroup& group, const CommandHelp& help, Function function,
                            const std::shared_ptr<SnapshotOptions>& options,
                            const std::string& argument) {
  CLI::App& parser = group.add_command(help, make_session_action(function, options));
  parser.add_option("NAME", options->name, argument)->required();
  return parser;
}

}  // namespace

void add_snapshot_commands(const CommandGroup& root) {
  const CommandGroup group =
      root.add_group({"snapshot", "Create, roll back to and delete snapshots",
                      "kobalt snapshot create vm-1@monday"});
  const auto options = std::make_shared<SnapshotOptions>();
  add_named_command(group,
                    {"create", "Take a crash-consistent snapshot, also of an attached volume",
                     "kobalt snapshot create vm-1@monday"},
                    create_snapshot, options, "VOLUME@SNAPSHOT");
  add_named_command(group, {"list", "List the snapshots of a volume", "kobalt snapshot list vm-1"},
                    list_snapshots, options, "The volume's name");
  add_named_command(
      group,
      {"delete", "Delete a snapshot and free its space", "kobalt snapshot delete vm-1@monday"},
      delete_snapshot, options, "VOLUME@SNAPSHOT");
  add_named_command(group,
                    {"rollback", "Replace the content of a detached volume with a snapshot's",
                     "kobalt snapshot rollback vm-1@monday"},
                    roll_back_volume, options, "VOLUME@SNAPSHOT");
}

void add_clone_commands(const CommandGroup& volume_group) {
  const auto options = std::make_shared<SnapshotOptions>();
  add_named_command(volume_group,
                    {"clone", "Create a volume that shares the blocks of a snapshot",
                     "kobalt volume clone debian@v12 vm-1"},
                    clone_snapshot, options, "VOLUME@SNAPSHOT")
      .add_option("NEW_NAME", options->clone_name, "The clone's name")
      ->required();
  add_named_command(
      volume_group,
      {"flatten", "Make a clone independent of its snapshot", "kobalt volume flatten vm-1"},
      flatten_volume, options, "The clone's name");
}

}  // namespace kobalt
