#include <absl/strings/numbers.h>

#include "admin/key_rotation.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

struct InstallOptions {
  std::string path;
  bool is_forced = false;
};

auto make_version_printer(const GlobalOptions& global, const char* next_step) {
  return [&global, next_step](KeyVersionRange versions) {
    const auto [oldest, newest] = versions;
    print_outcome(
        global.is_json, {{"oldest_key_version", oldest}, {"newest_key_version", newest}},
        fmt::format("The cluster has key versions {} to {}. {}", oldest, newest, next_step));
  };
}

Result<void> run_list(Session& session, const GlobalOptions& global) {
  return list_machines(session).map([&](const proto::MachineList& list) {
    Json entries = Json::array();
    std::vector<TableRow> rows{
        {"PROCESS", "HOST", "STATE", "CREDENTIAL", "KEY VERSIONS", "PROBLEM"}};
    for (const proto::MachineInfo& machine : list.machines()) {
      const proto::MachineReport& report = machine.report();
      const std::string credential_id = fmt::format("{:016x}", machine.credential_id());
      const char* state = machine.is_up() ? "up" : "down";
      entries.push_back({{"name", report.name()},
                         {"host", report.host()},
                         {"state", state},
                         {"credential_id", credential_id},
                         {"oldest_key_version", report.oldest_key_version()},
                         {"newest_key_version", report.newest_key_version()},
                         {"problem", report.error()}});
      rows.push_back(
          {report.name(), report.host(), state, credential_id,
           fmt::format("{} to {}", report.oldest_key_version(), report.newest_key_version()),
           report.error()});
    }
    global.is_json ? print_json(entries) : print_table(rows);
  });
}

Result<void> run_distribute(Session& session, const GlobalOptions& global,
                            const std::vector<std::string>& exclusions) {
  std::vector<std::uint64_t> excluded_ids;
  for (const std::string& text : exclusions) {
    if (text.size() != 2 * sizeof(CredentialId) ||
        !absl::SimpleHexAtoi(text, &excluded_ids.emplace_back())) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--exclude {} is not 16 hexadecimal digits; `kobalt credential list` shows the ids",
          text);
    }
  }
  return distribute_keys(session, excluded_ids)
      .map(make_version_printer(global, "Next: kobalt credential retire"));
}

Result<void> run_retire(Session& session, const GlobalOptions& global, bool is_forced) {
  return finish_key_rotation(session, is_forced)
      .map(make_version_printer(
          global, "etcd accepts the old certificates until each kobalt-etcd is restarted."));
}

Result<void> run_install(const GlobalOptions& global, const InstallOptions& options) {
  return load_invitation(options.path).and_then([&](const Invitation& invitation) {
    return install_credential(get_terminal_front_end(), invitation, global.config_path,
                              options.is_forced)
        .map([&](const ClusterConfig& config) {
          print_outcome(global.is_json, {{"credential_directory", config.credential_directory}},
                        fmt::format("Installed the {} credential in {}.",
                                    get_role_name(invitation.role), config.credential_directory));
        });
  });
}

}  // namespace

void add_credential_commands(const CommandGroup& root) {
  const CommandGroup group = root.add_group(
      {"credential", "Replace the cluster's keys without downtime", "kobalt credential rotate"});
  group.add_command({"list", "Show which process has which credential and key versions",
                     "kobalt credential list"},
                    make_session_action(run_list));
  group.add_command(
      {"rotate", "Add a key version; the old one stays valid", "kobalt credential rotate"},
      [](const GlobalOptions& global) {
        return start_key_rotation(global.config_path)
            .map(make_version_printer(
                global, "Back up authority.key again. Next: kobalt credential distribute"));
      });
  auto exclusions = std::make_shared<std::vector<std::string>>();
  group
      .add_command({"distribute", "Send the new key version to every running machine",
                    "kobalt credential distribute"},
                   make_session_action(run_distribute, exclusions))
      .add_option("--exclude", *exclusions,
                  "A leaked credential, which must not get it; repeat for each")
      ->type_name("ID");
  auto is_forced = std::make_shared<bool>(false);
  group
      .add_command(
          {"retire", "Drop the old key version on every machine", "kobalt credential retire"},
          make_session_action(run_retire, is_forced))
      .add_flag("--force", *is_forced, "Lock out the machines that lack the new version");
  auto options = std::make_shared<InstallOptions>();
  CLI::App& parser = group.add_command(
      {"install", "Save an invitation's credential; running programs load it within 2 s",
       "kobalt credential install server.invitation"},
      [options](const GlobalOptions& global) { return run_install(global, *options); });
  parser.add_option("FILE", options->path, "The output of `kobalt cluster invite`")->required();
  parser.add_flag("--force", options->is_forced, "Install it even if that locks this machine out");
}

}  // namespace kobalt
