#include "admin/libvirt_xml.h"
#include "admin/proto_json.h"
#include "admin/trash.h"
#include "admin/volumes.h"
#include "base/layers.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

struct VolumeOptions {
  std::string name;
  std::uint64_t size_bytes = 0;
  bool may_exist = false;
  bool may_be_absent = false;
  bool is_libvirt = false;
  bool is_trashed = false;
  bool is_hidden = false;
  bool is_deferred = false;
  std::string gateway_name;
};

Result<void> run_create(Session& session, const GlobalOptions& global,
                        const VolumeOptions& options) {
  return (options.may_exist ? ensure_volume : create_volume)(session, options.name,
                                                             options.size_bytes)
      .map([&](const proto::VolumeInfo& volume) {
        print_outcome(global.is_json, convert_to_json(volume),
                      fmt::format("Created volume {} of {}.", volume.name(),
                                  format_size(volume.size_bytes())));
      });
}

std::string format_usage(const proto::VolumeInfo& volume) {
  return volume.has_used_bytes() ? format_size(volume.used_bytes()) : "";
}

TableRow format_row(const proto::VolumeInfo& volume) {
  TableRow row{volume.name(), format_size(volume.size_bytes())};
  if (volume.has_trash()) {
    const Json json = convert_to_json(volume);
    row.insert(row.end(), {format_usage(volume), std::to_string(volume.volume_id()),
                           json["trash_time"].get<std::string>(),
                           volume.trash().is_hidden() ? "with its last clone"
                                                      : json["expiry_time"].get<std::string>()});
  } else {
    row.insert(row.end(), {volume.holder(), format_usage(volume)});
  }
  return row;
}

Result<void> run_list(Session& session, const GlobalOptions& global, const VolumeOptions& options) {
  Json volumes = Json::array();
  const bool lists_trash = options.is_trashed || options.is_hidden;
  std::vector<TableRow> rows{lists_trash
                                 ? TableRow{"NAME", "SIZE", "USED", "ID",
                                            options.is_hidden ? "DELETED" : "TRASHED", "EXPIRES"}
                                 : TableRow{"NAME", "SIZE", "HOLDER", "USED"}};
  const auto add_volume = [&](const proto::VolumeInfo& volume) {
    if (volume.trash().is_hidden() != options.is_hidden) {
      return;
    }
    if (global.is_json) {
      volumes.push_back(convert_to_json(volume));
    } else {
      rows.push_back(format_row(volume));
    }
  };
  proto::ListVolumesRequest request;
  request.set_holder(options.gateway_name);
  request.set_needs_usage(true);
  return check_name_encoding(options.gateway_name)
      .and_then([&] {
        return lists_trash ? visit_trash(session, add_volume)
                           : visit_volumes(session, add_volume, request);
      })
      .and_then([&] {
        const bool may_be_misspelled =
            !options.gateway_name.empty() && volumes.empty() && rows.size() == 1;
        return may_be_misspelled ? check_gateway_known(session, options.gateway_name)
                                 : Result<void>();
      })
      .map([&] { global.is_json ? print_json(volumes) : print_table(rows); });
}

void print_volume(const proto::VolumeInfo& volume) {
  const char* detached_state = volume.is_clean() ? "detached" : "detached uncleanly";
  detached_state = volume.is_unverified() ? "unverified" : detached_state;
  print_table(
      {{"Name", volume.name()},
       {"Id", std::to_string(volume.volume_id())},
       {"Size",
        fmt::format("{} ({} bytes)", format_size(volume.size_bytes()), volume.size_bytes())},
       {"Used", format_usage(volume)},
       {"State", volume.holder().empty() ? detached_state : "attached"},
       {"Holder", volume.holder()},
       {"Standby", volume.standby()},
       {"Address", volume.address()},
       {"Generation", std::to_string(volume.generation())},
       {"Limits", describe_limits(volume.limits())},
       {"Snapshots", std::to_string(volume.snapshot_count()) +
                         (volume.hidden_snapshot_count() == 0
                              ? ""
                              : fmt::format(", and {} hidden", volume.hidden_snapshot_count()))},
       {"Origin", volume.origins().empty() ? "" : volume.origins(0).name()}});
}

Result<void> run_info(Session& session, const GlobalOptions& global, const VolumeOptions& options) {
  if (options.is_libvirt) {
    return session.fetch_volume(options.name)
        .and_then(format_libvirt_disk)
        .map([&](const std::string& xml) {
          global.is_json ? print_json({{"xml", xml}}) : print_lines(xml);
        });
  }
  return fetch_volume_with_usage(session, options.name).map([&](const proto::VolumeInfo& volume) {
    global.is_json ? print_json(convert_to_json(volume)) : print_volume(volume);
  });
}

Result<void> run_delete(Session& session, const GlobalOptions& global,
                        const VolumeOptions& options) {
  // No volume has the name of a snapshot, but that snapshot may well exist.
  const bool may_be_absent = options.may_be_absent && !is_snapshot_name(options.name);
  return tolerate_absence(may_be_absent, delete_volume(session, options.name, options.is_deferred))
      .map([&] {
        print_outcome(global.is_json, {{"name", options.name}},
                      fmt::format("Deleted volume {}.", options.name));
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

  CLI::App& create = add_command(
      {"create", "Create a thin volume", "kobalt volume create vm-1 --size 20G"}, run_create);
  add_size_option(create, "--size", options->size_bytes, "For example 20G, 1.5T or 20GB")
      ->required();
  create.add_flag("--may-exist", options->may_exist, "Succeed if it exists with this size");
  CLI::App& list =
      group.add_command({"list", "List the volumes and their used space", "kobalt volume list"},
                        make_session_action(run_list, options));
  list.add_flag("--trashed", options->is_trashed, "List the trash instead")
      ->excludes(
          list.add_option("--gateway", options->gateway_name, "Only the volumes attached there"));
  list.add_flag("--hidden", options->is_hidden, "List the deleted volumes that clones still read")
      ->excludes("--trashed", "--gateway");
  add_command({"info", "Show one volume", "kobalt volume info vm-1"}, run_info)
      .add_flag("--libvirt", options->is_libvirt, "Print the attached volume's <disk> element");
  CLI::App& deletion = add_command(
      {"delete", "Delete a detached volume and its data", "kobalt volume delete vm-1"}, run_delete);
  deletion.add_flag("--if-exists", options->may_be_absent, "Succeed if it does not exist");
  deletion.add_flag(
      "--defer", options->is_deferred,
      "Also delete its snapshots that have clones; their space is freed with the last clone");

  add_attachment_commands(group);
  add_rename_command(group);
  add_accept_command(group);
  add_trash_commands(group);
  add_settings_commands(group);
  add_clone_commands(group);
  add_transfer_commands(group);
}

}  // namespace kobalt
