#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "admin/disk_keys.h"
#include "admin/disks.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

struct EncryptArguments {
  EncryptOptions options;
  bool should_wait = false;
  Duration timeout = std::chrono::days(30);
};

struct KeyArguments {
  std::uint32_t server_id = 0;
  RestoreKeyOptions restore;
  bool is_confirmed = false;
};

Result<void> run_encrypt(Session& session, const GlobalOptions& global,
                         const EncryptArguments& arguments) {
  return start_encryption(session, arguments.options).and_then([&](const std::string& key_path) {
    if (!key_path.empty()) {
      session.get_front_end().show_warning(
          fmt::format("Keep a copy of the recovery key {} outside the cluster.", key_path));
    }
    return (arguments.should_wait ? wait_until_encrypted(session, arguments.timeout)
                                  : Result<void>())
        .map([&] {
          print_outcome(global.is_json,
                        {{"recovery_key", key_path.empty() ? Json() : Json(key_path)},
                         {"is_paused", arguments.options.is_paused}},
                        arguments.should_wait         ? "Every disk is encrypted."
                        : arguments.options.is_paused ? "No further disk is converted."
                                                      : "The disks are converted one by one. "
                                                        "`kobalt status` shows how many remain.");
        });
  });
}

std::string get_copy_state_name(proto::KeyCopyState state) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::KeyCopyState_Name(state), "KEY_COPY_"));
}

Result<void> run_list(Session& session, const GlobalOptions& global,
                      const KeyArguments& arguments) {
  proto::ListDiskKeysRequest request;
  request.set_server_id(arguments.server_id);
  return session.call_monitor(kListDiskKeys, request).map([&](const auto& reply) {
    Json keys = Json::array();
    std::vector<TableRow> rows{{"DISK", "SERVER", "SERIAL", "STATE", "COPIES ON SERVERS"}};
    for (const proto::ListedKey& key : reply.keys()) {
      const proto::DiskKeyRecord& record = key.record();
      Json copies = Json::array();
      std::vector<std::string> texts;
      for (int index = 0; index < std::min(record.copies_size(), key.copy_states_size()); ++index) {
        const proto::KeyCopy& copy = record.copies(index);
        const std::string state = get_copy_state_name(key.copy_states(index));
        copies.push_back(
            {{"server_id", copy.server_id()}, {"host", copy.host()}, {"state", state}});
        texts.push_back(fmt::format("{} ({})", copy.server_id(), state));
      }
      const std::string key_state = record.is_retired() ? "erasing" : "active";
      keys.push_back({{"disk_id", format_disk_id(record.disk_id())},
                      {"server_id", key.server_id()},
                      {"serial", record.serial().empty() ? Json() : Json(record.serial())},
                      {"state", key_state},
                      {"copies", copies}});
      rows.push_back({format_disk_id(record.disk_id()), std::to_string(key.server_id()),
                      record.serial(), key_state, fmt::format("{}", fmt::join(texts, ", "))});
    }
    global.is_json ? print_json(keys) : print_table(rows);
  });
}

Result<void> run_restore(const GlobalOptions& global, const KeyArguments& arguments) {
  RestoreKeyOptions options = arguments.restore;
  options.server_id = static_cast<ServerId>(arguments.server_id);
  return restore_disk_keys(get_terminal_front_end(), global.config_path, options)
      .map([&](const std::vector<std::uint64_t>& disk_ids) {
        std::vector<std::string> names(disk_ids.size());
        std::ranges::transform(disk_ids, names.begin(), format_disk_id);
        print_outcome(global.is_json, {{"disk_ids", names}},
                      fmt::format("Server {} has the keys of the disks {} on this machine.",
                                  options.server_id, fmt::join(names, ", ")));
      });
}

Result<void> run_forget(Session& session, const GlobalOptions& global,
                        const KeyArguments& arguments) {
  if (!arguments.is_confirmed) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "erase or destroy the boot devices of server {} that no longer report, and "
                      "then add --confirm-erased",
                      arguments.server_id);
  }
  proto::ForgetKeyCopiesRequest request;
  request.set_server_id(arguments.server_id);
  return session.call_monitor(kForgetKeyCopies, request).map([&](const auto& reply) {
    print_outcome(global.is_json, {{"copy_count", reply.copy_count()}},
                  fmt::format("{} copies of keys count as erased.", reply.copy_count()));
  });
}

CLI::Option* add_server_option(CLI::App& parser, KeyArguments& arguments, const std::string& help) {
  return add_count_option(parser, "--server", arguments.server_id, {1, UINT16_MAX}, help)
      ->type_name("ID");
}

}  // namespace

void add_encrypt_command(const CommandGroup& cluster_group) {
  auto arguments = std::make_shared<EncryptArguments>();
  EncryptOptions& options = arguments->options;
  CLI::App& parser = cluster_group.add_command(
      {"encrypt", "Encrypt every disk, one at a time, while volumes keep serving",
       "kobalt cluster encrypt --wait"},
      make_session_action(run_encrypt, arguments));
  parser
      .add_option("--recovery-key", options.recovery_key_path,
                  "Is created if it is missing (default: disk-recovery.key among the credentials)")
      ->type_name("FILE");
  parser
      .add_flag("--replace-recovery-key", options.replaces_recovery_key,
                "Seal every disk's key to --recovery-key instead of the present one")
      ->needs("--recovery-key");
  parser.add_flag("--wait", arguments->should_wait, "Return when every disk is encrypted");
  parser.add_flag("--pause", options.is_paused, "Start no further conversion")->excludes("--wait");
  add_duration_option(parser, "--timeout", arguments->timeout, "For --wait");
}

void add_disk_key_commands(const CommandGroup& disk_group) {
  const CommandGroup group = disk_group.add_group(
      {"key", "List and restore the keys of encrypted disks", "kobalt disk key list"});
  auto arguments = std::make_shared<KeyArguments>();
  add_server_option(group.add_command({"list", "Show where each disk's key has copies",
                                       "kobalt disk key list --server 3"},
                                      make_session_action(run_list, arguments)),
                    *arguments, "Only this server's disks");

  CLI::App& restore = group.add_command(
      {"restore", "Put a server's keys on this machine, from their sealed copies",
       "kobalt disk key restore --server 3 --recovery-key disk-recovery.key"},
      [arguments](const GlobalOptions& global) { return run_restore(global, *arguments); });
  add_server_option(restore, *arguments, "The server that runs on this machine")->required();
  restore
      .add_option("--recovery-key", arguments->restore.recovery_key_path,
                  "From `cluster init` or `cluster encrypt`")
      ->type_name("FILE")
      ->required();
  restore
      .add_option("--from", arguments->restore.source_directories,
                  "A copy of another server's key directory, if no monitor answers; repeatable")
      ->type_name("DIR")
      ->allow_extra_args(false);
  restore
      .add_option("--disk", arguments->restore.disk_paths,
                  "A disk of the server whose path this machine has not recorded; repeatable")
      ->type_name("PATH")
      ->allow_extra_args(false);

  CLI::App& forget = group.add_command(
      {"forget", "Declare the keys on a server's dead or previous boot devices erased",
       "kobalt disk key forget --server 3 --confirm-erased"},
      make_session_action(run_forget, arguments));
  add_server_option(forget, *arguments, "The server that `kobalt status` names")->required();
  forget.add_flag("--confirm-erased", arguments->is_confirmed,
                  "You have erased or destroyed those devices; the audit log records this");
}

}  // namespace kobalt
