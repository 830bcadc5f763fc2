#include "admin/attachments.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"
#include "protocol/messages/export_address.h"

namespace kobalt {
namespace {

struct CommandOptions : AttachmentOptions {
  bool may_be_absent = false;
};

Result<void> run_attach(Session& session, const GlobalOptions& global,
                        const CommandOptions& options) {
  return attach_volume(session, options).map([&](const proto::ExportInfo& info) {
    print_outcome(global.is_json,
                  {{"name", options.name}, {"address", info.address()}, {"uri", info.address()}},
                  info.address());
  });
}

Result<void> run_detach(Session& session, const GlobalOptions& global,
                        const CommandOptions& options) {
  return tolerate_absence(options.may_be_absent, detach_volume(session, options)).map([&] {
    print_outcome(global.is_json, {{"name", options.name}},
                  fmt::format("Detached volume {}.", options.name));
  });
}

}  // namespace

void add_attachment_commands(const CommandGroup& volume_group) {
  auto options = std::make_shared<CommandOptions>();
  const auto add_command = [&](const CommandHelp& help, auto function) -> CLI::App& {
    CLI::App& parser = volume_group.add_command(help, make_session_action(function, options));
    parser.add_option("NAME", options->name, "The volume's name")->required();
    parser.add_option("--gateway", options->gateway_name, "The gateway (default: this machine's)")
        ->type_name("NAME");
    return parser;
  };

  CLI::App& attach = add_command({"attach", "Export a volume and print its address",
                                  "qemu-img info \"$(kobalt volume attach vm-1)\""},
                                 run_attach);
  CLI::Option* force =
      attach.add_flag("--force", options->is_forced, "Fence the present holder permanently");
  attach
      .add_flag("--migrate", options->is_migrating,
                "Share the volume with its present gateway, for a live migration")
      ->excludes(force);
  attach
      .add_option("--tcp", options->tcp_address,
                  "Also serve NBD at this address, under a secret name and without encryption")
      ->type_name("IP:PORT");
  attach
      .add_flag("--may-exist", options->may_exist,
                "Succeed if the gateway serves the volume in this way already")
      ->excludes(force);
  attach
      .add_option_function<std::string>(
          "--protocol",
          [options](const std::string& name) { options->protocol = parse_protocol_name(name); },
          "device is a block device of the kernel. Default: nbd; after a forced detach, the "
          "previous protocol")
      ->check(CLI::IsMember({"nbd", "vhost-user", "device"}));
  CLI::App& detach =
      add_command({"detach", "Stop exporting a volume", "kobalt volume detach vm-1"}, run_detach);
  detach.add_flag("--force", options->is_forced, "Take the volume from a gateway that is down");
  detach
      .add_flag("--machine-is-off", options->is_machine_off,
                "That gateway cannot run any more, so wait for no server to confirm its fence")
      ->needs("--force");
  detach.add_flag("--if-exists", options->may_be_absent,
                  "Succeed if the gateway does not have the volume");
}

}  // namespace kobalt
