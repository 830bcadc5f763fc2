#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "admin/join.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/terminal_front_end.h"

namespace kobalt {
namespace {

std::vector<std::string> get_command_line(const Service& service) {
  std::vector<std::string> words{service.program};
  std::ranges::copy(service.arguments, std::back_inserter(words));
  return words;
}

void print_services(const GlobalOptions& global, const std::vector<Service>& services,
                    bool are_started) {
  Json entries = Json::array();
  for (const Service& service : services) {
    entries.push_back({{"unit", service.unit_name}, {"command", get_command_line(service)}});
  }
  print_outcome(global.is_json, {{"services", entries}, {"are_started", are_started}},
                are_started || services.empty()
                    ? "Joined. Delete the invitation."
                    : "Joined. Delete the invitation. systemd does not manage this "
                      "configuration, so start each of these, also after a reboot:");
  if (global.is_json) {
    return;
  }
  for (const Service& service : services) {
    std::vector<std::string> words = get_command_line(service);
    std::ranges::transform(words, words.begin(), quote_shell_word);
    if (are_started) {
      fmt::print("Started {}.\n", service.unit_name);
    } else {
      fmt::print("{}\n", fmt::join(words, " "));
    }
  }
}

Result<void> run_join(const GlobalOptions& global, const JoinOptions& options) {
  return join_cluster(get_terminal_front_end(), global.config_path, options)
      .map([&](const JoinOutcome& outcome) {
        print_services(global, outcome.services, outcome.are_started);
      });
}

}  // namespace

void add_join_command(const CommandGroup& cluster_group) {
  auto options = std::make_shared<JoinOptions>();
  CLI::App& parser = cluster_group.add_command(
      {"join", "Set up and start this machine in the role of an invitation",
       "kobalt cluster join server.invitation --address 192.0.2.17 --disk /dev/nvme1n1"},
      [options](const GlobalOptions& global) { return run_join(global, *options); });
  parser.add_option("FILE", options->invitation_path, "The output of `kobalt cluster invite`")
      ->required();
  parser.add_option("--address", options->ip_address, "Monitor or server: this machine's address")
      ->type_name("IP");
  add_count_option(parser, "--port", options->port, {1, UINT16_MAX}, "Server: its port");
  parser.add_option("--disk", options->disk_paths, "Server: a blank disk; repeat for each")
      ->type_name("PATH")
      ->allow_extra_args(false);
  parser.add_option("--host", options->host, "Server: its machine (default: the host name)");
  parser.add_option("--rack", options->rack,
                    "Server: its rack (default with --id: its previous one)");
  parser.add_option("--site", options->site, "This machine's site; a client's reads prefer it");
  add_count_option(parser, "--id", options->server_id, {1, UINT16_MAX},
                   "Server: its previous id, after a reinstallation (default: a new id)");
  parser
      .add_flag("--previous-machine-is-off", options->is_previous_machine_off,
                "Server: take over the disks of one that did not stop cleanly")
      ->needs("--id");
  parser
      .add_option("--recovery-key", options->recovery_key_path,
                  "Server: restores the keys of its encrypted disks")
      ->type_name("FILE")
      ->needs("--id");
  parser.add_option("--etcd-directory", options->etcd_directory, "Monitor: for etcd's data")
      ->type_name("DIR")
      ->capture_default_str();
}

}  // namespace kobalt
