#include "admin/backup/backup_json.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"
#include "dev/backup_workers.h"

namespace kobalt {
namespace {

struct PolicyOptions {
  proto::BackupPolicy policy;
  Duration interval{};
  std::uint32_t keep_count = 0;
};

Result<void> run_target_add(Session& session, const GlobalOptions& global,
                            const proto::BackupTarget& options) {
  return add_backup_target(session, options).and_then([&](const proto::BackupTarget& target) {
    print_outcome(global.is_json, convert_to_json(target),
                  fmt::format("Added target {}. Keep a copy of {} outside this cluster: no backup "
                              "can be restored without it.",
                              target.name(), target.key_path()));
    return session.warn_after_commit(
        "The addition", start_dev_backup_worker(select_config_path(global.config_path)));
  });
}

Result<void> run_target_list(Session& session, const GlobalOptions& global) {
  return fetch_backup_settings(session).map([&](const proto::BackupReply& settings) {
    std::vector<TableRow> rows{{"NAME", "URL", "ENDPOINT", "KEY FILE"}};
    for (const proto::BackupTarget& target : settings.targets()) {
      rows.push_back({target.name(), target.url(), target.endpoint(), target.key_path()});
    }
    global.is_json ? print_json(convert_to_json_array(settings.targets())) : print_table(rows);
  });
}

Result<void> run_target_remove(Session& session, const GlobalOptions& global,
                               const std::string& name) {
  return remove_backup_target(session, name).map([&] {
    print_outcome(global.is_json, {{"name", name}},
                  fmt::format("Removed target {}. Its backups remain.", name));
  });
}

Result<void> run_policy_create(Session& session, const GlobalOptions& global,
                               const PolicyOptions& options) {
  proto::BackupCommand command;
  proto::BackupPolicy& policy = *command.mutable_create_policy() = options.policy;
  policy.set_interval_milliseconds(options.interval / std::chrono::milliseconds(1));
  policy.set_keep_count(options.keep_count);
  return send_backup_command(session, command).map([&](const proto::BackupReply& /*reply*/) {
    print_outcome(global.is_json, convert_to_json(policy),
                  fmt::format("Created policy {}.", policy.name()));
  });
}

Result<void> run_policy_list(Session& session, const GlobalOptions& global) {
  return fetch_backup_settings(session).map([&](const proto::BackupReply& settings) {
    std::vector<TableRow> rows{{"NAME", "PREFIX", "EVERY", "KEEP", "TARGET"}};
    for (const proto::BackupPolicy& policy : settings.policies()) {
      rows.push_back({policy.name(), policy.prefix(),
                      format_duration(std::chrono::milliseconds(policy.interval_milliseconds())),
                      std::to_string(policy.keep_count()), policy.target_name()});
    }
    global.is_json ? print_json(convert_to_json_array(settings.policies())) : print_table(rows);
  });
}

Result<void> run_policy_delete(Session& session, const GlobalOptions& global,
                               const std::string& name) {
  return remove_backup_policy(session, name).map([&] {
    print_outcome(global.is_json, {{"name", name}},
                  fmt::format("Deleted policy {}. Its backups remain.", name));
  });
}

}  // namespace

void add_backup_target_commands(const CommandGroup& backup_group) {
  const CommandGroup group = backup_group.add_group(
      {"target", "Manage the places to which backups go", "kobalt backup target list"});
  const auto target = std::make_shared<proto::BackupTarget>();
  CLI::App& parser = group.add_command(
      {"add", "Add an empty target, or one that holds backups",
       "kobalt backup target add nas --url file:///srv/backups --key-file /etc/kobalt/nas.key"},
      make_session_action(run_target_add, target));
  parser.add_option("TARGET", *target->mutable_name(), "The target's name")->required();
  parser.add_option("--url", *target->mutable_url(), "s3://BUCKET/PREFIX or file:///PATH")
      ->required();
  parser.add_option("--endpoint", *target->mutable_endpoint(), "The S3 server")->type_name("URL");
  parser.add_option("--region", *target->mutable_region(), "The S3 region (default: us-east-1)");
  parser
      .add_option("--credentials-file", *target->mutable_credentials_path(),
                  "The S3 credentials, in the format of ~/.aws/credentials")
      ->type_name("FILE");
  parser
      .add_option("--key-file", *target->mutable_key_path(),
                  "The encryption key; a missing file is created for an empty target")
      ->type_name("FILE")
      ->required();
  group.add_command({"list", "List the targets", "kobalt backup target list"},
                    make_session_action(run_target_list));
  const auto name = std::make_shared<std::string>();
  group
      .add_command(
          {"remove", "Forget a target; its backups remain", "kobalt backup target remove nas"},
          make_session_action(run_target_remove, name))
      .add_option("TARGET", *name, "The target's name")
      ->required();
}

void add_backup_policy_commands(const CommandGroup& backup_group) {
  const CommandGroup group = backup_group.add_group(
      {"policy", "Manage scheduled backups and their retention", "kobalt backup policy list"});
  const auto options = std::make_shared<PolicyOptions>();
  CLI::App& parser = group.add_command(
      {"create", "Back up the volumes with a prefix at an interval",
       "kobalt backup policy create nightly --prefix vm- --every 24h --keep 7 --to offsite"},
      make_session_action(run_policy_create, options));
  parser.add_option("POLICY", *options->policy.mutable_name(), "The policy's name")->required();
  parser.add_option("--prefix", *options->policy.mutable_prefix(),
                    "Only volumes whose names start with this (default: all)");
  add_duration_option(parser, "--every", options->interval, "The interval, from 1s")->required();
  add_count_option(parser, "--keep", options->keep_count, {1, 100'000},
                   "The backups to keep of each volume")
      ->required();
  parser.add_option("--to", *options->policy.mutable_target_name(), "The backup target")
      ->type_name("TARGET")
      ->required();
  group.add_command({"list", "List the policies", "kobalt backup policy list"},
                    make_session_action(run_policy_list));
  const auto name = std::make_shared<std::string>();
  group
      .add_command(
          {"delete", "Delete a policy; its backups remain", "kobalt backup policy delete nightly"},
          make_session_action(run_policy_delete, name))
      .add_option("POLICY", *name, "The policy's name")
      ->required();
}

}  // namespace kobalt
