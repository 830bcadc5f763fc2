#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/cluster_config.h"

namespace kobalt {

/// One daemon of this machine.
struct Service {
  /// One of packaging/systemd, which reads the arguments from /etc/kobalt/services/UNIT_NAME.
  std::string unit_name;
  std::string program;
  std::vector<std::string> arguments;
};

/// The peers of an etcd member use the port after that of its clients.
std::string get_etcd_peer_url(const std::string& client_url);

/// `monitor_index` selects the member's endpoint in `config`. `peer_urls` has the members of the
/// running etcd cluster that it joins, and is empty if it founds one with all the others.
/// `etcd_token` is that of the invitation.
Service make_etcd_service(const ClusterConfig& config, std::size_t monitor_index,
                          const std::string& data_directory, const std::string& etcd_token,
                          const std::set<std::string>& peer_urls = {});

/// The services that have been set up beside one configuration file.
class ServiceDirectory {
 public:
  explicit ServiceDirectory(const std::filesystem::path& config_path)
      : path_(config_path.parent_path() / "services") {}

  /// Fails if systemd would not pass an argument unchanged.
  [[nodiscard]] Result<void> save_service(const Service& service) const;

  /// Fails with kNotFound if the service has not been set up.
  [[nodiscard]] Result<std::vector<std::string>> load_arguments(const std::string& unit_name) const;

  /// Fails if a service other than `unit_name` has `argument`, even one that is stopped.
  [[nodiscard]] Result<void> check_argument_unused(const std::string& argument,
                                                   const std::string& unit_name) const;

  /// Returns whether systemd runs on this machine, and has units that read this directory.
  [[nodiscard]] bool is_managed_by_systemd() const;

 private:
  std::filesystem::path path_;
};

/// Starts the unit now and at every boot. With `waits_until_ready`, a failed start is an error.
Result<void> enable_service(const Service& service, bool waits_until_ready);

}  // namespace kobalt
