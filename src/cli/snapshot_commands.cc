#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "admin/proto_json.h"
#include "admin/snapshot_groups.h"
#include "admin/snapshots.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

struct SnapshotOptions {
  std::string name;
  std::vector<std::string> names;
  std::string clone_name;
  bool may_exist = false;
  bool may_be_absent = false;
  bool is_deferred = false;
};

auto make_outcome_printer(const GlobalOptions& global, const std::string& name, std::string text) {
  return [&global, &name, text = std::move(text)] {
    print_outcome(global.is_json, {{"name", name}}, text);
  };
}

Result<void> run_create(Session& session, const GlobalOptions& global,
                        const SnapshotOptions& options) {
  const std::vector<std::string>& names = options.names;
  return create_snapshots(session, names, options.may_exist).map([&] {
    print_outcome(global.is_json,
                  names.size() == 1 ? Json{{"name", names.front()}} : Json{{"names", names}},
                  fmt::format("Created snapshot{} {}.", names.size() == 1 ? "" : "s",
                              fmt::join(names, ", ")));
  });
}

Result<void> run_delete(Session& session, const GlobalOptions& global,
                        const SnapshotOptions& options) {
  return tolerate_absence(options.may_be_absent,
                          delete_snapshot(session, {options.name}, options.is_deferred))
      .map(make_outcome_printer(global, options.name,
                                fmt::format("Deleted snapshot {}.", options.name)));
}

Result<void> run_rollback(Session& session, const GlobalOptions& global,
                          const SnapshotOptions& options) {
  return roll_back_volume(session, options.name)
      .map(make_outcome_printer(global, options.name,
                                fmt::format("Rolled back to {}.", options.name)));
}

Result<void> run_list(Session& session, const GlobalOptions& global,
                      const SnapshotOptions& options) {
  return list_snapshots_with_usage(session, {options.name})
      .map([&](const proto::SnapshotList& list) {
        Json snapshots = Json::array();
        std::vector<TableRow> rows{{"NAME", "SIZE", "CREATED", "STATE", "CLONES", "EXCLUSIVE"}};
        for (const proto::SnapshotInfo& snapshot : list.snapshots()) {
          snapshots.push_back(convert_to_json(snapshot));
          rows.push_back(
              {snapshot.name(), format_size(snapshot.size_bytes()),
               fmt::format("{:%F %T} UTC",
                           fmt::gmtime(static_cast<std::time_t>(snapshot.created_unix_seconds()))),
               fmt::format("{}{}", snapshot.is_ready() ? "ready" : "pending",
                           snapshot.is_altered() ? ",altered" : ""),
               std::to_string(snapshot.clone_count()),
               snapshot.has_exclusive_bytes() ? format_size(snapshot.exclusive_bytes()) : ""});
        }
        global.is_json ? print_json(snapshots) : print_table(rows);
      });
}

Result<void> run_clone(Session& session, const GlobalOptions& global,
                       const SnapshotOptions& options) {
  return (options.may_exist ? ensure_clone : clone_snapshot)(session, options.name,
                                                             options.clone_name)
      .map(make_outcome_printer(
          global, options.clone_name,
          fmt::format("Created volume {} from {}.", options.clone_name, options.name)));
}

Result<void> run_flatten(Session& session, const GlobalOptions& global,
                         const SnapshotOptions& options) {
  return flatten_volume(session, options.name)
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
  CLI::App& create = group.add_command(
      {"create", "Take a crash-consistent snapshot of one or more volumes, attached or not",
       "kobalt snapshot create vm-1-root@monday vm-1-data@monday"},
      make_session_action(run_create, options));
  create.add_option("NAME", options->names, "VOLUME@SNAPSHOT. Several get one point in time.")
      ->required();
  create.add_flag("--may-exist", options->may_exist, "Succeed if it exists, and keep its content");
  add_named_command(group, {"list", "List the snapshots of a volume", "kobalt snapshot list vm-1"},
                    run_list, options, "The volume's name");
  CLI::App& deletion = add_named_command(
      group,
      {"delete", "Delete a snapshot and free its space", "kobalt snapshot delete vm-1@monday"},
      run_delete, options, "VOLUME@SNAPSHOT");
  deletion.add_flag("--if-exists", options->may_be_absent, "Succeed if it does not exist");
  deletion.add_flag("--defer", options->is_deferred,
                    "Succeed if it has clones; its space is freed with the last clone");
  add_named_command(group,
                    {"rollback", "Replace the content of a detached volume with a snapshot's",
                     "kobalt snapshot rollback vm-1@monday"},
                    run_rollback, options, "VOLUME@SNAPSHOT");
}

void add_clone_commands(const CommandGroup& volume_group) {
  const auto options = std::make_shared<SnapshotOptions>();
  CLI::App& clone =
      add_named_command(volume_group,
                        {"clone", "Create a volume that shares the blocks of a snapshot or volume",
                         "kobalt volume clone debian@v12 vm-1"},
                        run_clone, options, "VOLUME@SNAPSHOT, or VOLUME for its present content");
  clone.add_option("NEW_NAME", options->clone_name, "The clone's name")->required();
  clone.add_flag("--may-exist", options->may_exist, "Succeed if it exists with this origin");
  add_named_command(
      volume_group,
      {"flatten", "Make a clone independent of its snapshot", "kobalt volume flatten vm-1"},
      run_flatten, options, "The clone's name");
}

}  // namespace kobalt
