#pragma once

#include <string>
#include <vector>

#include "admin/front_end.h"
#include "deploy/service.h"

namespace kobalt {

struct JoinOptions {
  std::string invitation_path;
  std::string ip_address;
  std::uint32_t port = 7401;
  std::vector<std::string> disk_paths;
  std::string host = get_host_name();
  std::string rack;
  std::string site;
  std::uint32_t server_id = 0;
  bool is_previous_machine_off = false;
  /// Restores the keys of encrypted disks, if it is not empty.
  std::string recovery_key_path;
  std::string etcd_directory = "/var/lib/kobalt/etcd";
};

struct JoinOutcome {
  std::vector<Service> services;
  /// False if systemd does not manage the configuration, so that the operator must start them.
  bool are_started = false;
};

/// Sets up this machine in the role of an invitation. `config_path` is as for select_config_path.
Result<JoinOutcome> join_cluster(FrontEnd& front_end, const std::string& config_path,
                                 const JoinOptions& options);

}  // namespace kobalt
