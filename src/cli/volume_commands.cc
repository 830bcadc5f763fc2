#include "base/layers.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/proto_json.h"
#include "cli/volume_access.h"
#include "protocol/gateway_methods.h"
#include "protocol/monitor_methods.h"

namespace kobalt {
namespace {

/// Covers a monitor failover and the lease of an earlier attachment.
constexpr Duration kGatewayTimeout = std::chrono::seconds(60);

struct VolumeOptions {
  std::string name;
  std::uint64_t size_bytes = 0;
  /// Empty selects this machine's gateway.
  std::string gateway_name;
  std::string tcp_address;
  bool is_forced = false;
  bool is_migrating = false;
};

Result<void> create_volume(Session& session, const GlobalOptions& global,
                           const VolumeOptions& options) {
  auto request = session.make_request<proto::CreateVolumeRequest>(options.name);
  request.set_size_bytes(options.size_bytes);
  return session.call_monitor(kCreateVolume, request).map([&](const proto::VolumeInfo& volume) {
    print_outcome(
        global.is_json, convert_to_json(volume),
        fmt::format("Created volume {} of {}.", volume.name(), format_size(volume.size_bytes())));
  });
}

Result<void> list_volumes(Session& session, const GlobalOptions& global) {
  Json volumes = Json::array();
  std::vector<TableRow> rows{{"NAME", "SIZE", "HOLDER"}};
  const auto add_volume = [&](const proto::VolumeInfo& volume) {
    if (global.is_json) {
      volumes.push_back(convert_to_json(volume));
    } else {
      rows.push_back({volume.name(), format_size(volume.size_bytes()), volume.holder()});
    }
  };
  return visit_volumes(session, add_volume).map([&] {
    global.is_json ? print_json(volumes) : print_table(rows);
  });
}

void print_volume(const proto::VolumeInfo& volume) {
  const char* detached_state = volume.is_clean() ? "detached" : "detached uncleanly";
  print_table({{"Name", volume.name()},
               {"Id", std::to_string(volume.volume_id())},
               {"Size", fmt::format("{} ({} bytes)", format_size(volume.size_bytes()),
                                    volume.size_bytes())},
               {"State", volume.holder().empty() ? detached_state : "attached"},
               {"Holder", volume.holder()},
               {"Sharer", volume.sharer()},
               {"Generation", std::to_string(volume.generation())},
               {"Limits", describe_limits(volume.limits())},
               {"Snapshots", std::to_string(volume.snapshot_count())},
               {"Origin", volume.origins().empty() ? "" : volume.origins(0).name()}});
}

Result<void> show_volume(Session& session, const GlobalOptions& global,
                         const VolumeOptions& options) {
  return session.fetch_volume(options.name).map([&](const proto::VolumeInfo& volume) {
    global.is_json ? print_json(convert_to_json(volume)) : print_volume(volume);
  });
}

Result<void> delete_volume(Session& session, const GlobalOptions& global,
                           const VolumeOptions& options) {
  const auto request = session.make_request<proto::DeleteVolumeRequest>(options.name);
  return session.call_monitor(kDeleteVolume, request).map([&](const proto::Empty&) {
    print_outcome(global.is_json, {{"name", options.name}},
                  fmt::format("Deleted volume {}.", options.name));
  });
}

const std::string& get_gateway_name(Session& session, const VolumeOptions& options) {
  return options.gateway_name.empty() ? session.get_config().gateway_name : options.gateway_name;
}

template <typename Request, typename Reply>
Result<Reply> call_gateway(Session& session, const VolumeOptions& options,
                           Method<Request, Reply> method, Request request) {
  const std::string& gateway_name = get_gateway_name(session, options);
  request.set_volume_name(options.name);
  Result<Reply> reply = session.call_gateway(gateway_name, method, request, kGatewayTimeout);
  if (!reply && is_transient_error(reply.error())) {
    return make_error(reply.error().code,
                      "gateway {}: {}; check that it runs on this machine, and `kobalt status`",
                      gateway_name, reply.error().message);
  }
  return reply;
}

/// The URI of an attached volume is shown nowhere else.
Error append_export_uri(Session& session, const VolumeOptions& options, Error error) {
  if (error.code != ErrorCode::kFailedPrecondition) {
    return error;
  }
  const auto reply =
      session.call_gateway(get_gateway_name(session, options), kListExports, {}, kGatewayTimeout)
          .value_or(proto::ListExportsReply());
  for (const proto::ExportInfo& info : reply.exports()) {
    if (info.volume_name() == options.name && info.state() == proto::EXPORT_SERVING) {
      error.message += ". This gateway serves it at " + info.uri();
    }
  }
  return error;
}

Result<proto::ExportInfo> request_export(Session& session, const VolumeOptions& options) {
  proto::AttachExportRequest request;
  request.set_tcp_address(options.tcp_address);
  if (options.is_forced) {
    // Read here, because a paused or cut-off gateway may proceed after this command has ended.
    const Result<proto::StateSequence> known = session.call_monitor(kGetSequence, {});
    if (!known) {
      return forward_error(known);
    }
    request.set_known_sequence(known->sequence());
    request.set_mode(proto::ATTACH_FORCE);
  } else if (options.is_migrating) {
    request.set_mode(proto::ATTACH_TURN);
  }
  return call_gateway(session, options, kAttachExport, request);
}

Result<void> attach_volume(Session& session, const GlobalOptions& global,
                           const VolumeOptions& options) {
  return retry_on_conflict([&] { return request_export(session, options); })
      .map_error([&](Error error) { return append_export_uri(session, options, std::move(error)); })
      .map([&](const proto::ExportInfo& info) {
        if (options.is_migrating && !is_snapshot_name(options.name)) {
          // From then on the holder reacts to a request for the volume at once.
          wait_for_settings(session, options.name);
        }
        print_outcome(global.is_json, {{"name", options.name}, {"uri", info.uri()}}, info.uri());
      });
}

/// Removes a gateway that does not hold the volume from a migration, without its cooperation.
Result<proto::Empty> remove_gateway(Session& session, const VolumeOptions& options) {
  auto request = session.make_request<proto::SharingRequest>(options.name);
  request.set_holder(get_gateway_name(session, options));
  return session.call_monitor(kLeaveVolume, request).map([](const proto::VolumeInfo& /*volume*/) {
    return proto::Empty();
  });
}

Result<void> detach_volume(Session& session, const GlobalOptions& global,
                           const VolumeOptions& options) {
  const Result<proto::Empty> reply = options.is_forced
                                         ? remove_gateway(session, options)
                                         : call_gateway(session, options, kDetachExport, {});
  return reply.map([&](const proto::Empty&) {
    print_outcome(global.is_json, {{"name", options.name}},
                  fmt::format("Detached volume {}.", options.name));
  });
}

}  // namespace

void add_volume_commands(const CommandGroup& root) {
  const CommandGroup group = root.add_group(
      {"volume", "Create, attach and delete volumes", "kobalt volume create vm-1 --size 20G"});
  auto options = std::make_shared<VolumeOptions>();
  const auto add_command = [&](const CommandHelp& help, auto function) -> CLI::App& {
    CLI::App& parser = group.add_command(help, make_session_action(function, options));
    parser.add_option("NAME", options->name, "The volume's name")->required();
    return parser;
  };
  const auto add_gateway_option = [&](CLI::App& parser) {
    parser.add_option("--gateway", options->gateway_name, "The gateway (default: this machine's)")
        ->type_name("NAME");
  };

  CLI::App& create = add_command(
      {"create", "Create a thin volume", "kobalt volume create vm-1 --size 20G"}, create_volume);
  add_size_option(create, "--size", options->size_bytes, "For example 20G, 1.5T or 20GB")
      ->required();
  group.add_command({"list", "List the volumes", "kobalt volume list"},
                    make_session_action(list_volumes));
  add_command({"info", "Show one volume", "kobalt volume info vm-1"}, show_volume);
  add_command({"delete", "Delete a detached volume and its data", "kobalt volume delete vm-1"},
              delete_volume);

  CLI::App& attach = add_command({"attach", "Export a volume over NBD and print its URI",
                                  "qemu-img info \"$(kobalt volume attach vm-1)\""},
                                 attach_volume);
  add_gateway_option(attach);
  CLI::Option* force =
      attach.add_flag("--force", options->is_forced, "Fence the present holder permanently");
  attach
      .add_flag("--migrate", options->is_migrating,
                "Share the volume with its present gateway, for a live migration")
      ->excludes(force);
  attach
      .add_option("--tcp", options->tcp_address,
                  "Also serve NBD at this address, without authentication or encryption")
      ->type_name("IP:PORT");
  CLI::App& detach = add_command({"detach", "Stop exporting a volume", "kobalt volume detach vm-1"},
                                 detach_volume);
  add_gateway_option(detach);
  detach.add_flag("--force", options->is_forced, "Remove a gateway that is down from a migration");
  add_settings_commands(group);
  add_clone_commands(group);
  add_transfer_commands(group);
}

}  // namespace kobalt
