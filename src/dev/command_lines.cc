#include "dev/command_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "deploy/etcd_arguments.h"

namespace kobalt {
namespace {

using Arguments = std::vector<std::string>;

/// The default cache holds the whole index of a small server.
constexpr std::uint64_t kDiskBytesPerCacheByte = 128;
constexpr std::uint64_t kMinIndexCacheBytes = 2 * kMiB;
constexpr std::uint64_t kMaxIndexCacheBytes = 256 * kMiB;

std::uint64_t get_index_cache_bytes(const DevSettings& settings, const ProcessSpec& server) {
  if (settings.index_cache_bytes != 0) {
    return settings.index_cache_bytes;
  }
  return std::clamp(server.disk_bytes / kDiskBytesPerCacheByte * server.disk_count,
                    kMinIndexCacheBytes, kMaxIndexCacheBytes);
}

void append_option(Arguments& arguments, const char* name, std::string value) {
  arguments.emplace_back(name);
  arguments.push_back(std::move(value));
}

Arguments make_etcd_command_line(const DevLayout& layout, const ProcessSpec& process) {
  const auto describe_member = [&](const ProcessSpec& member) {
    return EtcdMember{member.get_name(), layout.get_url(member.port),
                      layout.get_url(member.peer_port)};
  };
  std::vector<EtcdMember> members;
  std::ranges::transform(layout.select_processes(Role::kEtcd), std::back_inserter(members),
                         describe_member);
  Arguments arguments = make_etcd_arguments(
      {.is_tls_enabled = layout.settings.is_tls_enabled,
       .credential_directory = layout.directory / kDefaultCredentialDirectoryName},
      members, describe_member(process), layout.get_process_directory(process));
  arguments.insert(arguments.begin(), "etcd");
  return arguments;
}

void append_server_options(Arguments& arguments, const DevLayout& layout,
                           const ProcessSpec& server) {
  const DevSettings& settings = layout.settings;
  append_option(arguments, "--id", std::to_string(server.number));
  append_option(arguments, "--host", fmt::format("host-{}", server.number));
  if (settings.rack_count > 0) {
    append_option(arguments, "--rack", layout.get_rack(server));
  }
  for (const std::string& path : layout.get_disk_paths(server)) {
    append_option(arguments, "--disk", path);
  }
  append_option(arguments, "--index-cache",
                std::to_string(get_index_cache_bytes(settings, server)));
  arguments.insert(arguments.end(), settings.server_arguments.begin(),
                   settings.server_arguments.end());
}

}  // namespace

Arguments make_command_line(const DevLayout& layout, const ProcessSpec& process,
                            const std::filesystem::path& program_directory) {
  if (process.role == Role::kEtcd) {
    return make_etcd_command_line(layout, process);
  }
  if (process.role == Role::kBackup) {
    return {program_directory / "kobalt", "backup", "worker", "--config", layout.get_config_path()};
  }
  Arguments arguments{program_directory / fmt::format("kobalt-{}", get_role_name(process.role))};
  append_option(arguments, "--config", layout.get_config_path(process));
  append_option(arguments, "--http-address", layout.get_address(process.http_port));
  if (process.role == Role::kGateway) {
    append_option(arguments, "--name", process.get_name());
    append_option(arguments, "--socket-directory", process.get_name());
  } else {
    append_option(arguments, "--address", layout.get_address(process.port));
  }
  // A monitor that has run before may find an erased etcd.
  if (process.role == Role::kMonitor && !std::filesystem::exists(layout.get_pid_path(process))) {
    arguments.emplace_back("--fixed-volume-ids");
  }
  if (process.role != Role::kMonitor && layout.settings.site_count > 0) {
    append_option(arguments, "--site", layout.get_site(process));
  }
  if (process.role == Role::kServer) {
    append_server_options(arguments, layout, process);
  }
  return arguments;
}

}  // namespace kobalt
