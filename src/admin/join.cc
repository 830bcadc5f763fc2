#include "admin/join.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "admin/disk_keys.h"
#include "admin/polling.h"
#include "admin/servers.h"
#include "admin/session.h"
#include "base/host_port.h"
#include "base/label.h"
#include "deploy/disk_check.h"
#include "deploy/etcd_membership.h"
#include "deploy/invitation.h"
#include "deploy/service_access.h"
#include "io/socket_address.h"
#include "placement/topology.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

using Services = std::vector<Service>;

/// etcd refuses a change of its members until they have been connected for 5 s.
constexpr Duration kMemberChangeTimeout = std::chrono::seconds(30);
constexpr Duration kIdCheckTimeout = std::chrono::seconds(5);
constexpr Duration kListingTimeout = std::chrono::seconds(10);
constexpr const char* kGatewayUnitName = "kobalt-gateway";
constexpr const char* kServerUnitPrefix = "kobalt-server@";

std::string get_server_unit_name(std::uint32_t server_id) {
  return kServerUnitPrefix + std::to_string(server_id);
}

/// Checks what it can before it writes anything.
class Joiner {
 public:
  Joiner(FrontEnd& front_end, LinuxEventLoop& loop, const JoinOptions& options,
         Invitation invitation, std::string config_path)
      : front_end_(front_end),
        loop_(loop),
        options_(options),
        invitation_(std::move(invitation)),
        config_path_(std::move(config_path)) {
    invitation_.config.site = options.site;
  }

  Result<Services> set_up_role() {
    if (invitation_.role != PeerRole::kServer && !options_.disk_paths.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--disk needs an invitation for a server");
    }
    if (!is_valid_label(options_.site)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--site needs at most {} bytes of UTF-8, without control characters",
                        kMaxLabelBytes);
    }
    if (invitation_.role == PeerRole::kServer) {
      return set_up_server();
    }
    if (invitation_.role == PeerRole::kMonitor) {
      return set_up_monitor();
    }
    return install_invitation(invitation_, config_path_).map([this](const ClusterConfig& config) {
      std::vector<std::string> arguments;
      append_site(config, arguments);
      return get_base_role(invitation_.role) == PeerRole::kClient
                 ? Services{make_service(kGatewayUnitName, "kobalt-gateway", arguments)}
                 : Services();
    });
  }

 private:
  /// A configuration that existed before the join is not rewritten.
  void append_site(const ClusterConfig& config, std::vector<std::string>& arguments) const {
    if (!options_.site.empty() && options_.site != config.site) {
      arguments.push_back("--site=" + options_.site);
    }
  }

  [[nodiscard]] Service make_service(std::string unit_name, const std::string& program,
                                     std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "--config=" + config_path_);
    return {std::move(unit_name),
            std::filesystem::read_symlink("/proc/self/exe").replace_filename(program),
            std::move(arguments)};
  }

  [[nodiscard]] Result<void> check_address(const std::string& address) const {
    if (options_.ip_address.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "a {} needs --address",
                        get_role_name(invitation_.role));
    }
    return resolve_advertised_address(address, NameLookup::kForbidden)
        .and_then([&](const SocketAddress&) {
          return SocketNetwork(loop_).listen(address, [](std::unique_ptr<Stream>) {});
        })
        .map([](const auto& /*listener*/) {})
        .map_error([](Error error) {
          error.message += "; --address must be an IP address of this machine, with a free port";
          return error;
        });
  }

  Result<Services> set_up_monitor() {
    const std::vector<std::string>& addresses = invitation_.config.monitor_addresses;
    const auto address = std::ranges::find_if(addresses, [this](const std::string& candidate) {
      const std::optional<HostPort> monitor = parse_host_port(candidate);
      return monitor && candidate == format_host_port(options_.ip_address, monitor->port);
    });
    const auto index = static_cast<std::size_t>(address - addresses.begin());
    if (address == addresses.end() || index >= invitation_.config.etcd_endpoints.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--address must be the IP address of one of the monitors {}",
                        fmt::join(addresses, ", "));
    }
    const std::string& etcd_url = invitation_.config.etcd_endpoints[index];
    std::vector<std::string> arguments{"--address=" + *address};
    return check_address(*address)
        .and_then([&] { return check_address(etcd_url.substr(etcd_url.rfind('/') + 1)); })
        .and_then([this] { return install_invitation(invitation_, config_path_); })
        .and_then([&](ClusterConfig config) {
          // A configuration from a client's invitation lacks it.
          if (const std::string& key = invitation_.config.recovery_public_key;
              config.recovery_public_key.empty() && !key.empty()) {
            arguments.push_back("--disk-recovery-public-key=" + absl::BytesToHexString(key));
          }
          config.etcd_endpoints = invitation_.config.etcd_endpoints;
          return set_up_etcd(config, index);
        })
        .map([&](Service etcd) {
          return Services{std::move(etcd),
                          make_service("kobalt-monitor", "kobalt-monitor", arguments)};
        });
  }

  /// A member without data either founds the etcd cluster, or replaces a member of a running one.
  [[nodiscard]] Result<Service> set_up_etcd(const ClusterConfig& config, std::size_t index) const {
    const std::filesystem::path directory = std::filesystem::absolute(options_.etcd_directory);
    Service service = make_etcd_service(config, index, directory, invitation_.etcd_token);
    if (std::filesystem::exists(directory / "member/wal")) {
      return service;
    }
    const Result<std::optional<EtcdEndpoint>> peer =
        find_serving_etcd_member(config, config.etcd_endpoints.at(index));
    if (!peer || !peer->has_value()) {
      return peer.map([&](const auto& /*absent*/) { return service; });
    }
    // A member that a concurrent join adds later has not had kDeadMemberTimeout to start.
    const auto member_ids = list_etcd_member_ids(**peer).value_or(std::set<std::string>());
    const TimePoint removal_time = std::chrono::steady_clock::now() + kDeadMemberTimeout;
    const auto try_registration = [&](Duration /*timeout*/) {
      const auto peer_urls = register_etcd_member(**peer, config, index);
      if (peer_urls) {
        service = make_etcd_service(config, index, directory, invitation_.etcd_token, *peer_urls);
      } else if (is_transient_error(peer_urls.error()) &&
                 std::chrono::steady_clock::now() >= removal_time) {
        for (const std::string& url : remove_dead_etcd_members(**peer, config, member_ids)
                                          .value_or(std::vector<std::string>())) {
          front_end_.show_warning(
              fmt::format("Removed the etcd member {}, which does not answer. Delete its etcd "
                          "directory and join it again.",
                          url));
        }
      }
      return peer_urls.map([](const auto& /*urls*/) { return PendingWork(); });
    };
    return poll_condition(front_end_, "a majority of the etcd members to admit this one",
                          kMemberChangeTimeout, try_registration)
        .map([&] { return service; });
  }

  Result<Services> set_up_server() {
    if (options_.disk_paths.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "a server needs at least one --disk");
    }
    if (options_.host.empty() || !is_valid_label(options_.host) || !is_valid_label(options_.rack)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--host needs 1 to {0} and --rack at most {0} bytes of UTF-8, without "
                        "control characters",
                        kMaxLabelBytes);
    }
    const std::string address = format_host_port(options_.ip_address, options_.port);
    std::vector<std::string> arguments{"--address=" + address};
    for (const std::string& path : options_.disk_paths) {
      arguments.push_back("--disk=" + std::filesystem::absolute(path).lexically_normal().string());
    }
    Result<void> checked = check_disks(loop_, options_.disk_paths, invitation_.config.cluster_id,
                                       static_cast<ServerId>(options_.server_id));
    for (const std::string& path : options_.disk_paths) {
      if (checked && ServiceDirectory(config_path_).is_managed_by_systemd()) {
        checked = check_service_access(path);
      }
    }
    for (const std::string& argument : arguments) {
      checked = checked.and_then([&] { return claim_argument(argument); });
    }
    arguments.push_back("--host=" + options_.host);
    if (!options_.rack.empty()) {
      arguments.push_back("--rack=" + options_.rack);
    }
    return checked.and_then([&] { return check_service_arguments(arguments); })
        .and_then([&] { return check_address(address); })
        .and_then([this] { return install_invitation(invitation_, config_path_); })
        .and_then([&](const ClusterConfig& config) {
          append_site(config, arguments);
          return obtain_disk_keys(config).and_then(
              [&] { return obtain_server_id(address, arguments); });
        })
        .map([&](std::uint32_t server_id) {
          arguments.push_back(fmt::format("--id={}", server_id));
          return Services{
              make_service(get_server_unit_name(server_id), "kobalt-server", arguments)};
        });
  }

  /// Fails if another service has `argument`. Deletes that service if its server was removed.
  [[nodiscard]] Result<void> claim_argument(const std::string& argument) const {
    const ServiceDirectory directory(config_path_);
    for (const std::string& unit_name : directory.find_units(argument)) {
      if (unit_name == get_server_unit_name(options_.server_id)) {
        continue;
      }
      if (!is_unit_of_removed_server(unit_name)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "{} is already in use by the service {}; if that one is obsolete, run "
                          "`systemctl disable --now {}` and delete that file",
                          argument, directory.get_path(unit_name).string(), unit_name);
      }
      if (Result<void> deleted = directory.delete_service(unit_name); !deleted) {
        return deleted;
      }
      front_end_.show_warning(
          fmt::format("Deleted the service {}, whose server was removed.", unit_name));
    }
    return {};
  }

  [[nodiscard]] bool is_unit_of_removed_server(absl::string_view unit_name) const {
    std::uint32_t server_id = 0;
    if (!absl::ConsumePrefix(&unit_name, kServerUnitPrefix) ||
        !absl::SimpleAtoi(unit_name, &server_id) || !std::in_range<ServerId>(server_id)) {
      return false;
    }
    const auto session = Session::open_session(front_end_, config_path_, {PeerRole::kServer});
    return session && is_server_removed(**session, static_cast<ServerId>(server_id));
  }

  /// Without their keys, the disks would be rebuilt as if they were dead.
  [[nodiscard]] Result<void> obtain_disk_keys(const ClusterConfig& config) const {
    const auto server_id = static_cast<ServerId>(options_.server_id);
    const auto check_keys = [&](const std::vector<std::uint64_t>& disk_ids) -> Result<void> {
      for (const std::string& path : options_.disk_paths) {
        if (const DiskLabel label = read_disk_label(path);
            label.is_encrypted && std::ranges::count(disk_ids, label.disk_id) == 0) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "disk {} is encrypted, and this machine lacks its key; {}", path,
                            options_.recovery_key_path.empty()
                                ? "add --recovery-key FILE"
                                : "this recovery key opens no copy on the disk or on a running "
                                  "server, so use an earlier one, or join without that disk");
        }
      }
      return {};
    };
    Result<void> checked = list_local_keys(config, server_id).and_then(check_keys);
    if (checked || options_.recovery_key_path.empty()) {
      return checked;
    }
    return restore_disk_keys(front_end_, config_path_,
                             {.server_id = server_id,
                              .recovery_key_path = options_.recovery_key_path,
                              .disk_paths = options_.disk_paths})
        .and_then([&](const auto& /*restored_ids*/) { return list_local_keys(config, server_id); })
        .and_then(check_keys);
  }

  [[nodiscard]] Result<std::uint32_t> obtain_server_id(const std::string& address,
                                                       std::vector<std::string>& arguments) const {
    const auto session = Session::open_session(front_end_, config_path_, {PeerRole::kServer});
    if (!session) {
      return forward_error(session);
    }
    if (options_.server_id != 0) {
      return check_server_id(**session, address, arguments).map([this] {
        return options_.server_id;
      });
    }
    return check_site(**session)
        .and_then([&] { return (*session)->call_monitor(kReserveServerId, {}); })
        .map([](const proto::ReserveServerIdReply& reply) { return reply.server_id(); });
  }

  /// The monitors would refuse the registration of a new server that fails this check.
  [[nodiscard]] Result<void> check_site(Session& session) const {
    if (!options_.site.empty() || !session.get_config().site.empty()) {
      return {};
    }
    return session.fetch_map().and_then([](const ClusterMap& map) -> Result<void> {
      if (has_sites(map.servers)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "a new server needs --site, because every server of the cluster has one");
      }
      return {};
    });
  }

  /// Without an answer it succeeds: the monitors may need this server, which repeats the check.
  /// A confirmed takeover, which needs the answer, is appended to the server's `arguments`.
  [[nodiscard]] Result<void> check_server_id(Session& session, const std::string& address,
                                             std::vector<std::string>& arguments) const {
    proto::GetRegistrationRequest request;
    request.set_server_id(options_.server_id);
    request.set_address(address);
    const Result<proto::Registration> registration =
        session.call_monitor(kGetRegistration, request, kIdCheckTimeout);
    if (get_error_code(registration) == ErrorCode::kPermissionDenied ||
        (!registration && options_.is_previous_machine_off)) {
      return forward_error(registration);
    }
    const auto are_disks_blank = [this] {
      return check_disks(loop_, options_.disk_paths, invitation_.config.cluster_id, 0).has_value();
    };
    if (registration && !registration->other_machine_address().empty() &&
        !registration->disks().empty() && are_disks_blank()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "--id {} belongs to the server at {}, and no --disk is one of its disks; "
                        "join without --id",
                        options_.server_id, registration->other_machine_address());
    }
    if (registration && registration->may_other_machine_write() &&
        !options_.is_previous_machine_off) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "--id {} belongs to the server at {}, which is not known to have closed its disks and "
          "may still write to them; if that machine is off, add --previous-machine-is-off",
          options_.server_id, registration->other_machine_address());
    }
    if (options_.is_previous_machine_off) {
      arguments.push_back(fmt::format("--take-over-incarnation={}", registration->incarnation()));
    }
    return {};
  }

  FrontEnd& front_end_;
  LinuxEventLoop& loop_;
  const JoinOptions& options_;
  Invitation invitation_;
  std::string config_path_;
};

/// A gateway becomes ready only once it has listed its volumes, which needs a founded cluster.
bool can_become_ready(FrontEnd& front_end, const std::string& config_path, const Service& service) {
  if (service.unit_name != kGatewayUnitName) {
    return true;
  }
  const Result<void> answer =
      Session::open_session(front_end, config_path, {PeerRole::kGateway, PeerRole::kClient})
          .and_then([](const auto& session) {
            proto::ListVolumesRequest request;
            request.set_holder(session->get_config().gateway_name);
            return session->call_monitor(kListVolumes, request, kListingTimeout).map(kIgnoreReply);
          });
  if (!answer) {
    front_end.show_warning(
        fmt::format("The gateway serves once it can list its volumes: {}", answer.error().message));
  }
  return answer.has_value();
}

Result<JoinOutcome> start_services(FrontEnd& front_end, const std::string& config_path,
                                   Services services) {
  const ServiceDirectory directory(config_path);
  const bool has_systemd = directory.is_managed_by_systemd();
  Result<void> result;
  for (Service& service : services) {
    result = result.and_then([&] { return directory.append_saved_options(service); })
                 .and_then([&] { return directory.save_service(service); })
                 .and_then([&] {
                   return has_systemd
                              ? enable_service(service,
                                               can_become_ready(front_end, config_path, service))
                              : Result<void>();
                 });
  }
  return result.map([&] { return JoinOutcome{services, has_systemd}; });
}

}  // namespace

Result<JoinOutcome> join_cluster(FrontEnd& front_end, const std::string& config_path,
                                 const JoinOptions& options) {
  const std::string absolute_path = std::filesystem::absolute(select_config_path(config_path));
  return load_invitation(options.invitation_path)
      .and_then([&](const Invitation& invitation) {
        return LinuxEventLoop::create().and_then([&](const auto& loop) {
          return Joiner(front_end, *loop, options, invitation, absolute_path).set_up_role();
        });
      })
      .and_then([&](const Services& services) {
        return start_services(front_end, absolute_path, services);
      });
}

}  // namespace kobalt
