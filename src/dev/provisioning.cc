#include "dev/provisioning.h"

#include <algorithm>
#include <random>

#include "config/cluster_config.h"
#include "deploy/api_port.h"
#include "deploy/cluster_files.h"
#include "deploy/invitation.h"
#include "dev/ports.h"
#include "dev/runtime_directory.h"
#include "placement/topology.h"
#include "security/credential_directory.h"

namespace kobalt {
namespace {

/// Ports are assigned upward from here, below Linux's default range of ephemeral ports.
constexpr std::uint16_t kFirstPort = 20'000;
constexpr std::uint16_t kLastPort = 32'767;

/// Returns the first free port above every port of `layout` and above `previous_port`.
Result<std::uint16_t> allocate_port(const DevLayout& layout, std::uint16_t previous_port = 0) {
  std::uint16_t port = std::max<std::uint16_t>(kFirstPort - 1, previous_port);
  for (const ProcessSpec& process : layout.processes) {
    port = std::max({port, process.port, process.peer_port, process.http_port});
  }
  while (++port <= kLastPort) {
    const auto is_api_port = [port](const ProcessSpec& process) {
      return process.role == Role::kMonitor && derive_api_port(process.port) == port;
    };
    if (std::ranges::none_of(layout.processes, is_api_port) &&
        is_port_free(layout.ip_address, port)) {
      return port;
    }
  }
  return make_error(
      ErrorCode::kUnavailable,
      "cannot bind a port from {} to {} on {}; check that the loopback interface is up", kFirstPort,
      kLastPort, layout.ip_address);
}

Result<void> append_processes(DevLayout& layout, ProcessSpec process, std::uint32_t count) {
  process.number = static_cast<std::uint32_t>(layout.select_processes(process.role).size());
  for (std::uint32_t index = 0; index < count; ++index) {
    ++process.number;
    const Result<std::uint16_t> port = process.role == Role::kGateway ? 0 : allocate_port(layout);
    const Result<std::uint16_t> second_port =
        port.and_then(std::bind_front(allocate_port, std::cref(layout)));
    if (!second_port) {
      return forward_error(second_port);
    }
    process.port = *port;
    (process.role == Role::kEtcd ? process.peer_port : process.http_port) = *second_port;
    layout.processes.push_back(process);
  }
  return {};
}

Result<void> append_servers(DevLayout& layout, std::uint32_t count, std::uint64_t disk_bytes) {
  if (disk_bytes < kMinDevDiskBytes || disk_bytes % kBlockBytes != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--disk-size is {} bytes; it must be at least {} and a multiple of {}",
                      disk_bytes, format_size(kMinDevDiskBytes), kBlockBytes);
  }
  if (layout.select_processes(Role::kServer).size() + count > kMaxDevServerCount) {
    return make_error(ErrorCode::kInvalidArgument, "a development cluster has at most {} servers",
                      kMaxDevServerCount);
  }
  const std::uint64_t disk_count = std::uint64_t{count} * layout.settings.disk_count;
  const std::uint64_t available_bytes = std::filesystem::space(layout.directory).available;
  if (!layout.settings.is_sparse && disk_bytes > available_bytes / disk_count) {
    return make_error(ErrorCode::kNoSpace,
                      "{} disks of {} do not fit in the {} available in {}; use a smaller "
                      "--disk-size, or create the cluster with --sparse",
                      disk_count, format_size(disk_bytes), format_size(available_bytes),
                      layout.directory.string());
  }
  return append_processes(
      layout,
      {.role = Role::kServer, .disk_count = layout.settings.disk_count, .disk_bytes = disk_bytes},
      count);
}

ClusterConfig make_config(const DevLayout& layout, ClusterId cluster_id) {
  ClusterConfig config{.cluster_id = cluster_id,
                       .partition_count = layout.settings.partition_count,
                       .rebuild_delay = layout.settings.rebuild_delay,
                       .runtime_directory = prepare_runtime_directory(layout, cluster_id),
                       .gateway_name = ProcessSpec{.role = Role::kGateway, .number = 1}.get_name(),
                       .is_tls_enabled = layout.settings.is_tls_enabled};
  for (const ProcessSpec& monitor : layout.select_processes(Role::kMonitor)) {
    config.monitor_addresses.push_back(layout.get_address(monitor.port));
  }
  for (const ProcessSpec& member : layout.select_processes(Role::kEtcd)) {
    config.etcd_endpoints.push_back(layout.get_url(member.port));
  }
  return config;
}

Result<void> issue_gateway_credentials(const DevLayout& layout, const ClusterConfig& config) {
  Result<void> result;
  for (const ProcessSpec& gateway : layout.select_processes(Role::kGateway)) {
    if (result && layout.settings.has_restricted_gateways) {
      result = create_invitation(config, PeerRole::kGateway, gateway.get_name())
                   .and_then([&](const Invitation& invitation) {
                     return install_invitation(invitation, layout.get_config_path(gateway));
                   })
                   .map([](const ClusterConfig& /*installed*/) {});
    }
  }
  return result;
}

}  // namespace

Result<DevLayout> provision_cluster(const std::filesystem::path& directory,
                                    const DevSettings& settings) {
  const ClusterId cluster_id = generate_cluster_id();
  std::random_device random;
  std::uniform_int_distribution<int> octet(1, 254);
  DevLayout layout{
      .directory = std::filesystem::canonical(directory),
      .settings = settings,
      .ip_address = fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random))};
  if (std::filesystem::exists(layout.get_config_path())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} exists and does not belong to a development cluster; use another --dir",
                      layout.get_config_path().string());
  }
  return validate_rotation(settings.site_count, settings.rack_count)
      .and_then(
          [&] { return append_processes(layout, {.role = Role::kEtcd}, settings.monitor_count); })
      .and_then([&] {
        return append_processes(layout, {.role = Role::kMonitor}, settings.monitor_count);
      })
      .and_then([&] {
        return append_processes(layout, {.role = Role::kGateway}, settings.gateway_count);
      })
      .and_then([&] { return append_servers(layout, settings.server_count, settings.disk_bytes); })
      .and_then([&] {
        return create_cluster_files(make_config(layout, cluster_id), layout.get_config_path(),
                                    kPeerRoles, settings.encrypts_disks);
      })
      .and_then(
          [&](const ClusterConfig& config) { return issue_gateway_credentials(layout, config); })
      .and_then([&] { return save_layout(layout); })
      .map([&] { return layout; });
}

Result<std::vector<ProcessSpec>> provision_servers(DevLayout& layout, std::uint32_t server_count,
                                                   std::uint64_t disk_bytes) {
  return append_servers(layout, server_count, disk_bytes)
      .and_then([&] { return save_layout(layout); })
      .map([&] {
        return std::vector(layout.processes.end() - server_count, layout.processes.end());
      });
}

}  // namespace kobalt
