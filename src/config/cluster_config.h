#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/monitor_set.h"
#include "base/result.h"
#include "base/types.h"

namespace kobalt {

inline constexpr std::uint32_t kMaxConfiguredPartitionCount = 1U << 20;
inline constexpr const char* kDefaultCredentialDirectoryName = "credentials";
/// In the credential directory, which is the one that daemons may write.
inline constexpr const char* kLearnedMonitorsFileName = "monitors.toml";

/// The contents of kobalt.toml, which every program of one cluster reads.
struct ClusterConfig {
  ClusterId cluster_id = 0;
  std::vector<std::string> monitor_addresses;
  /// URLs. Only monitors use them.
  std::vector<std::string> etcd_endpoints;
  std::uint32_t partition_count = kDefaultPartitionCount;
  /// How long a server is lost before its partitions are rebuilt elsewhere.
  Duration rebuild_delay = kDefaultRebuildDelay;
  /// Holds the sockets of this machine's gateways, in one subdirectory per gateway name.
  std::string runtime_directory = "/run/kobalt";
  /// The name of this machine's gateway. Defaults to the host name.
  std::string gateway_name;
  /// The site of this machine's servers and clients. May be empty.
  std::string site;
  /// Whether this machine's drives keep every flushed write in a power cut. See ServerOptions.
  bool trusts_flushes = false;
  /// Connections are authenticated either way.
  bool is_tls_enabled = true;
  /// Holds this machine's secrets. Defaults to `credentials` beside the configuration file.
  std::string credential_directory;
  /// If not empty, monitors make a new cluster encrypt its disks. See proto::DiskEncryption.
  std::string recovery_public_key;

  /// Above 0, `monitor_addresses` and `etcd_endpoints` are those that this machine has learned from
  /// the cluster, and `superseded_addresses` are the monitors in the file.
  std::uint64_t monitor_revision = 0;
  std::vector<std::string> superseded_addresses;

  [[nodiscard]] MonitorSet get_monitors() const {
    return {monitor_revision, monitor_addresses, etcd_endpoints};
  }

  friend bool operator==(const ClusterConfig&, const ClusterConfig&) = default;
};

std::string get_host_name();

/// Returns a random, nonzero id.
ClusterId generate_cluster_id();

/// Returns `path`, or if that is empty $KOBALT_CONFIG, or else /etc/kobalt/kobalt.toml.
std::string select_config_path(const std::string& path);

/// Reads the file that select_config_path returns, and applies the learned monitors.
Result<ClusterConfig> load_cluster_config(const std::string& path);

/// Returns the monitors that this machine has learned. It fails if there are none, or if the
/// monitors in kobalt.toml were edited afterwards.
Result<MonitorSet> load_learned_monitors(const ClusterConfig& config);
/// Returns the contents of kLearnedMonitorsFileName.
std::string format_learned_monitors(const ClusterConfig& config, const MonitorSet& monitors);

/// Parses TOML text. An error names `path` and the line of the unknown key or invalid value.
Result<ClusterConfig> parse_cluster_config(std::string_view text, const std::string& path);

/// Creates the file and its directory, and returns the configuration as programs will load it.
/// Writes nothing if that would be invalid.
Result<ClusterConfig> save_cluster_config(const ClusterConfig& config, const std::string& path);

/// Returns the TOML text that parse_cluster_config converts back to `config`.
std::string format_cluster_config(const ClusterConfig& config);

}  // namespace kobalt
