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

/// Fails if systemd would not pass an argument unchanged.
Result<void> check_service_arguments(const std::vector<std::string>& arguments);

/// The services that have been set up beside one configuration file.
class ServiceDirectory {
 public:
  explicit ServiceDirectory(const std::filesystem::path& config_path)
      : path_(config_path.parent_path() / "services") {}

  /// Fails as check_service_arguments does.
  [[nodiscard]] Result<void> save_service(const Service& service) const;

  /// Fails with kNotFound if the service has not been set up.
  [[nodiscard]] Result<std::vector<std::string>> load_arguments(const std::string& unit_name) const;

  /// Appends the options of the saved service that `service` does not set, such as those that the
  /// operator has added.
  [[nodiscard]] Result<void> append_saved_options(Service& service) const;

  /// Returns the unit names of the services that have `argument`, even of those that are stopped.
  [[nodiscard]] std::vector<std::string> find_units(const std::string& argument) const;

  /// Stops and disables the unit if systemd manages it, and deletes its arguments.
  [[nodiscard]] Result<void> delete_service(const std::string& unit_name) const;

  [[nodiscard]] std::filesystem::path get_path(const std::string& unit_name) const {
    return path_ / unit_name;
  }

  /// Returns whether systemd runs on this machine, and has units that read this directory.
  [[nodiscard]] bool is_managed_by_systemd() const;

 private:
  std::filesystem::path path_;
};

/// Starts the unit now and at every boot. With `waits_until_ready`, a failed start is an error.
Result<void> enable_service(const Service& service, bool waits_until_ready);

}  // namespace kobalt
