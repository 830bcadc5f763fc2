#include "cli/damage_commands.h"

#include <fmt/ranges.h>

#include "admin/abandoned_copies.h"
#include "admin/audit_log.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

struct DamageOptions {
  std::string output_directory;
  std::string volume_name;
  ServerId server_id = 0;
  bool is_confirmed = false;
};

Result<void> run_list(Session& session, const GlobalOptions& global) {
  return list_findings(session).map([&](const FindingList& findings) {
    if (global.is_json || findings.empty()) {
      print_outcome(global.is_json, convert_to_json(findings), "No damage is known.");
    } else {
      print_findings(findings);
    }
  });
}

Result<void> run_export(Session& session, const GlobalOptions& global,
                        const DamageOptions& options) {
  log_command(session, "damage.export-quarantine", "cluster");
  return export_quarantine(session, options.output_directory).map([&](const auto& paths) {
    print_outcome(global.is_json, {{"paths", paths}},
                  fmt::format("Wrote {} blocks to {}.", paths.size(), options.output_directory));
  });
}

Result<void> run_clear(Session& session, const GlobalOptions& global,
                       const DamageOptions& options) {
  log_command(session, "damage.clear-quarantine", "cluster");
  return clear_quarantine(session, options.output_directory).map([&] {
    print_outcome(global.is_json, {{"is_cleared", true}}, "Deleted the quarantined blocks.");
  });
}

Result<void> run_accept_loss(Session& session, const GlobalOptions& global,
                             const DamageOptions& options) {
  if (!options.is_confirmed) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the index_lost and undecided_write ranges of volume {} may return to older content; add "
        "--confirm-data-loss to continue",
        options.volume_name);
  }
  return accept_volume_loss(session, options.volume_name).map([&] {
    print_outcome(global.is_json, {{"name", options.volume_name}},
                  fmt::format("Volume {} is readable again.", options.volume_name));
  });
}

Result<void> run_export_abandoned(Session& session, const GlobalOptions& global,
                                  const DamageOptions& options) {
  log_command(session, "damage.export-abandoned", fmt::format("server {}", options.server_id));
  return export_abandoned_copies(session, options.server_id, options.output_directory)
      .map([&](const auto& paths) {
        print_outcome(global.is_json, {{"paths", paths}},
                      fmt::format("Wrote {} files to {}.", paths.size(), options.output_directory));
      });
}

Result<void> run_delete_abandoned(Session& session, const GlobalOptions& global,
                                  const DamageOptions& options) {
  if (!options.is_confirmed) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the abandoned copies of server {} may have the only copy of acknowledged "
                      "writes; add --confirm-data-loss to continue",
                      options.server_id);
  }
  return discard_abandoned_copies(session, options.server_id).map([&](std::size_t copy_count) {
    print_outcome(global.is_json, {{"copy_count", copy_count}},
                  fmt::format("Server {} deletes {} copies.", options.server_id, copy_count));
  });
}

void add_abandoned_copy_commands(const CommandGroup& group) {
  const auto options = std::make_shared<DamageOptions>();
  CLI::App& exporter =
      group.add_command({"export-abandoned", "Save the copies that an accepted loss went without",
                         "kobalt damage export-abandoned 2 /root/abandoned"},
                        make_session_action(run_export_abandoned, options));
  exporter.add_option("SERVER", options->server_id, "The server's id")->required();
  exporter
      .add_option("DIRECTORY", options->output_directory,
                  "Receives a sparse image and a list of ranges per volume")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI::App& deleter =
      group.add_command({"delete-abandoned", "Delete the copies that an accepted loss went without",
                         "kobalt damage delete-abandoned 2 --confirm-data-loss"},
                        make_session_action(run_delete_abandoned, options));
  deleter.add_option("SERVER", options->server_id, "The server's id")->required();
  deleter.add_flag("--confirm-data-loss", options->is_confirmed,
                   "Confirm that acknowledged writes may be lost");
}

}  // namespace

void add_damage_commands(const CommandGroup& root) {
  const CommandGroup group = root.add_group(
      {"damage", "Show and resolve the damage that repair cannot undo", "kobalt damage list"});
  const auto options = std::make_shared<DamageOptions>();
  group.add_command({"list", "List the damaged ranges of all volumes", "kobalt damage list"},
                    make_session_action(run_list));
  group
      .add_command({"export-quarantine", "Save the blocks that a scrub has replaced",
                    "kobalt damage export-quarantine /root/blocks"},
                   make_session_action(run_export, options))
      .add_option("DIRECTORY", options->output_directory, "Receives one file per block")
      ->required()
      ->check(CLI::ExistingDirectory);
  group
      .add_command({"clear-quarantine", "Delete the quarantined blocks that were exported",
                    "kobalt damage clear-quarantine /root/blocks"},
                   make_session_action(run_clear, options))
      .add_option("DIRECTORY", options->output_directory, "Holds the files of export-quarantine")
      ->required()
      ->check(CLI::ExistingDirectory);
  add_abandoned_copy_commands(group);
  CLI::App& parser = group.add_command(
      {"accept-loss", "Let a volume's waiting ranges continue with the content that survives",
       "kobalt damage accept-loss vm-1 --confirm-data-loss"},
      make_session_action(run_accept_loss, options));
  parser.add_option("NAME", options->volume_name, "The volume's name")->required();
  parser.add_flag("--confirm-data-loss", options->is_confirmed,
                  "Confirm that acknowledged writes may be lost");
}

void print_findings(const FindingList& findings) {
  std::vector<TableRow> rows{{"VOLUME", "OFFSET", "BYTES", "KIND", "SERVERS"}};
  for (const Json& finding : convert_to_json(findings)) {
    rows.push_back(
        {finding["volume"], finding["offset_bytes"].dump(), finding["size_bytes"].dump(),
         finding["kind"],
         fmt::format("{}", fmt::join(finding["server_ids"].get<std::vector<int>>(), ","))});
  }
  print_table(rows);
}

}  // namespace kobalt
