#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "base/units.h"

namespace kobalt {

/// In start order. Each role needs the earlier ones to start, and to stop cleanly.
enum class Role { kEtcd, kMonitor, kServer, kGateway, kBackup };

std::string_view get_role_name(Role role);

/// One process of a development cluster.
struct ProcessSpec {
  Role role = Role::kServer;
  /// Counts the processes of one role from 1. It is also a server's id.
  std::uint32_t number = 0;
  /// 0 for a gateway and a backup worker.
  std::uint16_t port = 0;
  /// 0 except for an etcd member.
  std::uint16_t peer_port = 0;
  /// Serves the metrics and a monitor's status page. 0 for an etcd member.
  std::uint16_t http_port = 0;
  /// 0 except for a server.
  std::uint32_t disk_count = 0;
  std::uint64_t disk_bytes = 0;

  [[nodiscard]] std::string get_name() const;
};

/// The options of `kobalt dev up`.
struct DevSettings {
  std::uint32_t server_count = 6;
  std::uint32_t disk_count = 2;
  std::uint64_t disk_bytes = 2 * kGiB;
  /// 0 leaves the servers without rack labels.
  std::uint32_t rack_count = 0;
  /// 0 leaves the processes without sites.
  std::uint32_t site_count = 0;
  /// Also the number of etcd members.
  std::uint32_t monitor_count = 3;
  std::uint32_t gateway_count = 1;
  std::uint32_t partition_count = kDefaultPartitionCount;
  Duration rebuild_delay = std::chrono::seconds(10);
  bool is_sparse = false;
  bool is_tls_enabled = false;
  bool encrypts_disks = false;
  /// Each gateway has its own configuration, and a credential of the role gateway.
  bool has_restricted_gateways = false;
  /// 0 selects a size that is proportional to the server's disks.
  std::uint64_t index_cache_bytes = 0;
  /// Appended to the command line of every server.
  std::vector<std::string> server_arguments;

  friend bool operator==(const DevSettings&, const DevSettings&) = default;
};

/// The processes, addresses and files of a development cluster, stored in DIRECTORY/dev.json.
struct DevLayout {
  /// Absolute.
  std::filesystem::path directory;
  DevSettings settings;
  /// Every cluster has its own random address in 127.0.0.0/8. Its ports therefore stay free while
  /// its processes are stopped: other clusters and outgoing connections use other addresses.
  std::string ip_address;
  std::vector<ProcessSpec> processes;

  [[nodiscard]] std::vector<ProcessSpec> select_processes(Role role) const;
  /// The processes of each role fill the sites in rotation. Empty without sites.
  [[nodiscard]] std::string get_site(const ProcessSpec& process) const;
  /// Empty without racks.
  [[nodiscard]] std::string get_rack(const ProcessSpec& server) const;
  /// Fails with kNotFound.
  [[nodiscard]] Result<ProcessSpec> find_process(std::string_view name) const;

  [[nodiscard]] std::string get_address(std::uint16_t port) const;
  [[nodiscard]] std::string get_url(std::uint16_t port) const;
  [[nodiscard]] std::filesystem::path get_config_path() const;
  /// Returns the file that `process` reads.
  [[nodiscard]] std::filesystem::path get_config_path(const ProcessSpec& process) const;
  [[nodiscard]] std::filesystem::path get_process_directory(const ProcessSpec& process) const;
  [[nodiscard]] std::filesystem::path get_log_path(const ProcessSpec& process) const;
  [[nodiscard]] std::filesystem::path get_pid_path(const ProcessSpec& process) const;
  [[nodiscard]] std::vector<std::string> get_disk_paths(const ProcessSpec& process) const;
};

/// Fails with kNotFound if `directory` holds no development cluster.
Result<DevLayout> load_layout(const std::filesystem::path& directory);
Result<void> save_layout(const DevLayout& layout);

}  // namespace kobalt
