#include "admin/key_rotation.h"

#include <algorithm>
#include <iterator>
#include <set>

#include "admin/audit_log.h"
#include "admin/polling.h"
#include "admin/volumes.h"
#include "base/shell_word.h"
#include "protocol/messages/backup_methods.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/machine_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "security/credential_codec.h"
#include "security/etcd_certificates.h"

namespace kobalt {
namespace {

using Machines = std::vector<proto::MachineInfo>;

/// Covers a monitor failover and several reports.
constexpr Duration kFleetTimeout = std::chrono::seconds(40);

KeyVersionRange get_versions(const auto& keys_by_version) {
  return {keys_by_version.begin()->first, keys_by_version.rbegin()->first};
}

/// Saves `authority`, and issues this machine's credentials from it.
Result<KeyVersionRange> commit_authority(const ClusterConfig& config, const Authority& authority) {
  const CredentialDirectory directory(config);
  std::vector<PeerRole> local_roles;
  std::ranges::copy_if(kPeerRoles, std::back_inserter(local_roles),
                       [&](PeerRole role) { return directory.has_credential(role); });
  return directory.save_authority(authority)
      .and_then([&] { return issue_local_credentials(authority, local_roles, config); })
      .map([&] { return get_versions(authority.root_secrets); });
}

template <typename Predicate>
Machines select_machines(const proto::MachineList& list, Predicate predicate) {
  Machines machines;
  std::copy_if(list.machines().begin(), list.machines().end(), std::back_inserter(machines),
               predicate);
  return machines;
}

Machines select_lacking(const proto::MachineList& list, KeyVersion version, bool is_up) {
  return select_machines(list, [&](const proto::MachineInfo& machine) {
    return machine.is_up() == is_up && machine.report().newest_key_version() < version;
  });
}

/// Returns nothing if `machines` is empty.
PendingWork describe_machines(const Machines& machines) {
  if (machines.empty()) {
    return std::nullopt;
  }
  const proto::MachineReport& first = machines.front().report();
  return first.name() + (first.host().empty() ? "" : " on " + first.host()) +
         (first.error().empty() ? "" : fmt::format(" ({})", first.error())) +
         (machines.size() == 1 ? "" : fmt::format(" and {} more", machines.size() - 1));
}

/// Calls `advance` with each complete list of the machines, until it returns no pending work.
Result<void> poll_machines(
    Session& session, std::string_view goal,
    const std::function<Result<PendingWork>(const proto::MachineList&)>& advance) {
  return poll_condition(session.get_front_end(), goal, kFleetTimeout, [&](Duration timeout) {
    return session.call_monitor(kListMachines, {}, timeout)
        .and_then([&](const proto::MachineList& list) {
          return list.is_complete() ? advance(list)
                                    : PendingWork("the leading monitor has just started");
        });
  });
}

Result<void> stage_credentials(Session& session, const Authority& authority,
                               const Machines& machines) {
  proto::StageCredentialsRequest request;
  std::set<std::uint64_t> staged_ids;
  for (const proto::MachineInfo& machine : machines) {
    if (machine.role() > static_cast<std::uint32_t>(PeerRole::kGateway) ||
        !staged_ids.insert(machine.credential_id()).second) {
      continue;
    }
    const Result<CredentialFiles> files =
        issue_credential_files(authority, static_cast<PeerRole>(machine.role()),
                               session.get_config(), machine.credential_id());
    if (!files) {
      return forward_error(files);
    }
    proto::StagedCredential& staged = *request.add_credentials();
    staged.set_role(machine.role());
    staged.set_credential_id(machine.credential_id());
    staged.set_newest_key_version(get_versions(authority.root_secrets).newest);
    for (const auto& [name, content] : *files) {
      proto::CredentialFile& file = *staged.add_files();
      file.set_name(name);
      file.set_content(content);
    }
  }
  return session.call_monitor(kStageCredentials, request).map(kIgnoreReply);
}

bool has_key_version(const proto::MachineList& list, const std::string& name, KeyVersion version) {
  return std::ranges::any_of(list.machines(), [&](const proto::MachineInfo& machine) {
    return machine.report().name() == name && machine.report().newest_key_version() >= version;
  });
}

/// A server or a monitor that is cut off from the leader still runs. A new leader has no report
/// of it.
Result<void> check_silent_daemons(Session& session, const proto::MachineList& list,
                                  KeyVersion newest_version) {
  const auto refuse = [](const std::string& name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "retiring would lock out {}, which is silent; run `kobalt credential "
                      "distribute` when it is back, remove it, or pass --force",
                      name);
  };
  // Monitors are counted, because the configuration may spell an address differently.
  std::set<std::string> monitor_names;
  for (const proto::MachineInfo& machine : list.machines()) {
    if (machine.report().name().starts_with("monitor ") &&
        machine.report().newest_key_version() >= newest_version) {
      monitor_names.insert(machine.report().name());
    }
  }
  const std::vector<std::string>& addresses = session.get_config().monitor_addresses;
  for (const std::string& address : addresses) {
    if (monitor_names.size() < addresses.size() && !monitor_names.contains("monitor " + address)) {
      return refuse("monitor " + address);
    }
  }
  return session.call_monitor(kListServers, {})
      .and_then([&](const proto::ListServersReply& reply) -> Result<void> {
        for (const proto::ServerStatus& server : reply.servers()) {
          // A replaced server keeps its partitions until they can be rebuilt.
          if (const std::string name = fmt::format("server {}", server.server_id());
              (!server.is_replaced() || server.partition_count() > 0) &&
              !has_key_version(list, name, newest_version)) {
            return refuse(name);
          }
        }
        return {};
      });
}

/// A gateway that is silent may still serve guests. A new leader has no report of it.
Result<void> check_silent_gateways(const proto::MachineList& list, KeyVersion newest_version,
                                   const proto::GatewayList& gateways) {
  for (const proto::GatewayInfo& gateway : gateways.gateways()) {
    const std::uint32_t attached_count = gateway.volume_count() + gateway.snapshot_count();
    if (!gateway.is_up() && attached_count > 0 &&
        !has_key_version(list, "gateway " + gateway.name(), newest_version)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "retiring would lock out gateway {}, which is silent and holds {} "
                        "volume(s) or snapshot(s); run `kobalt "
                        "credential distribute` when it is back, or pass --force",
                        gateway.name(), attached_count);
    }
  }
  return {};
}

/// Returns whether the credential file of `process`, which may be silent, has `version`.
bool has_current_file(const ClusterConfig& config, const proto::MachineList& list,
                      const proto::MachineInfo& process, KeyVersion version) {
  const Result<Credential> local =
      CredentialDirectory(config).load_credential(static_cast<PeerRole>(process.role()));
  if (local && convert_to_number(local->id) == process.credential_id() &&
      process.report().host() == get_host_name()) {
    return local->key_sets.contains(version);
  }
  return std::ranges::any_of(list.machines(), [&](const proto::MachineInfo& other) {
    return other.role() == process.role() && other.credential_id() == process.credential_id() &&
           other.report().host() == process.report().host() &&
           other.report().newest_key_version() >= version;
  });
}

bool is_holder_current(const ClusterConfig& config, const proto::MachineList& list,
                       const std::string& holder, KeyVersion version) {
  const Machines processes = select_machines(list, [&](const proto::MachineInfo& machine) {
    const std::string& name = machine.report().name();
    return name == "client " + holder ||
           (name.starts_with(kCommandNamePrefix) && holder.starts_with(name + " on "));
  });
  return !processes.empty() && std::ranges::all_of(processes, [&](const auto& process) {
    return has_current_file(config, list, process, version);
  });
}

/// A libkobalt program reports only during its calls, and a command only after a few seconds.
Result<void> check_silent_holders(Session& session, const proto::MachineList& list,
                                  KeyVersion newest_version, const proto::GatewayList& gateways) {
  std::set<std::string> checked_names;
  for (const proto::GatewayInfo& gateway : gateways.gateways()) {
    checked_names.insert(gateway.name());
  }
  Result<void> result;
  const auto check_volume = [&](const proto::VolumeInfo& volume) {
    const std::string& holder = volume.holder();
    // A backup worker reports under its own name.
    const bool is_job =
        holder.starts_with(kRestoreHolderPrefix) || holder.starts_with(kSnapshotHolderPrefix);
    if (result && volume.is_attached() && !is_job && checked_names.insert(holder).second &&
        !is_holder_current(session.get_config(), list, holder, newest_version)) {
      result =
          make_error(ErrorCode::kFailedPrecondition,
                     "retiring would lock out {0}, which is silent and holds volume '{1}'; "
                     "run `kobalt credential distribute` while it is active, run `kobalt "
                     "volume detach {1} --force --gateway {2}` if it has ended, or pass --force",
                     holder, volume.name(), quote_shell_word(holder));
    }
  };
  return visit_volumes(session, check_volume).and_then([&] { return result; });
}

Result<void> check_retirement(Session& session, KeyVersion newest_version) {
  const Result<proto::MachineList> list = list_machines(session);
  if (!list) {
    return make_error(
        list.error().code,
        "cannot tell which machines have key version {}, so only --force retires the old one: {}",
        newest_version, list.error().message);
  }
  if (const PendingWork running = describe_machines(select_lacking(*list, newest_version, true))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "retiring would lock out {}; run `kobalt credential distribute` first, or "
                      "pass --force after a leak",
                      *running);
  }
  if (const Result<void> checked = check_silent_daemons(session, *list, newest_version); !checked) {
    return forward_error(checked);
  }
  if (const PendingWork down = describe_machines(select_lacking(*list, newest_version, false))) {
    session.get_front_end().show_warning(
        fmt::format("down, and in need of `kobalt credential install` to return: {}", *down));
  }
  return session.call_monitor(kListGateways, {}).and_then([&](const proto::GatewayList& gateways) {
    return check_silent_gateways(*list, newest_version, gateways).and_then([&] {
      return check_silent_holders(session, *list, newest_version, gateways);
    });
  });
}

Result<void> announce_retirement(Session& session, KeyVersion newest_version) {
  proto::StageCredentialsRequest request;
  request.set_min_key_version(newest_version);
  return poll_machines(
      session, "every machine to drop the old key version", [&](const proto::MachineList& list) {
        return session.call_monitor(kStageCredentials, request)
            .map([&](const proto::Empty& /*reply*/) {
              return describe_machines(
                  select_machines(list, [&](const proto::MachineInfo& machine) {
                    return machine.is_up() &&
                           machine.report().newest_key_version() == newest_version &&
                           machine.report().oldest_key_version() < newest_version;
                  }));
            });
      });
}

Result<void> check_replacement(FrontEnd& front_end, const ClusterConfig& config,
                               const Credential& present, Credential offered) {
  if (const Result<void> current = check_key_versions(present, offered); !current) {
    return make_error(current.error().code, "{}, or pass --force", current.error().message);
  }
  return LinuxEventLoop::create().and_then(
      [&](std::unique_ptr<LinuxEventLoop> loop) -> Result<void> {
        Session session(
            front_end, config,
            std::make_unique<ClusterRuntime>(std::move(loop), config, std::move(offered)));
        // The runtime returns to the installed credential when it reloads.
        const auto status =
            session.call_monitor(kGetMonitorMap, {}, ClusterRuntime::kReloadInterval * 3 / 4);
        if (get_error_code(status) == ErrorCode::kPermissionDenied) {
          return make_error(
              ErrorCode::kFailedPrecondition,
              "the monitors reject the invitation's credential, so only --force installs it: {}",
              status.error().message);
        }
        return {};
      });
}

}  // namespace

Result<proto::MachineList> list_machines(Session& session) {
  Result<proto::MachineList> machines = session.call_monitor(kListMachines, {});
  if (!machines || machines->is_complete()) {
    return machines;
  }
  return poll_machines(session, "the machines' reports",
                       [&](const proto::MachineList& list) {
                         machines = list;
                         return PendingWork();
                       })
      .and_then([&] { return machines; });
}

Result<KeyVersionRange> start_key_rotation(const std::string& config_path) {
  const Result<ClusterConfig> config = load_cluster_config(config_path);
  Result<Authority> authority = config.and_then(
      [](const ClusterConfig& loaded) { return CredentialDirectory(loaded).load_authority(); });
  if (!authority) {
    return forward_error(authority);
  }
  if (authority->root_secrets.size() > 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a rotation is in progress; finish it with `kobalt credential retire`");
  }
  add_root_secret(*authority);
  return commit_authority(*config, *authority);
}

Result<KeyVersionRange> distribute_keys(Session& session,
                                        const std::vector<std::uint64_t>& excluded_ids) {
  if (!session.get_config().is_tls_enabled) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "keys are not sent over a cluster without TLS; use `kobalt cluster invite` and "
        "`kobalt credential install`");
  }
  const CredentialDirectory directory(session.get_config());
  Result<Authority> authority = directory.load_authority();
  if (!authority) {
    return forward_error(authority);
  }
  authority->excluded_ids.insert(excluded_ids.begin(), excluded_ids.end());
  const KeyVersionRange versions = get_versions(authority->root_secrets);
  const auto stage_missing = [&](const proto::MachineList& list) {
    Machines machines = select_lacking(list, versions.newest, true);
    std::erase_if(machines, [&](const proto::MachineInfo& machine) {
      return authority->excluded_ids.contains(machine.credential_id());
    });
    return stage_credentials(session, *authority, machines).map([&] {
      return describe_machines(machines);
    });
  };
  return directory.save_authority(*authority)
      .and_then([&] {
        log_command(session, "credential.distribute", "cluster",
                    fmt::format("key version {}, {} credentials excluded", versions.newest,
                                authority->excluded_ids.size()));
        return poll_machines(session, "every machine to get the new key version", stage_missing);
      })
      .map([&] { return versions; });
}

Result<KeyVersionRange> finish_key_rotation(Session& session, bool is_forced) {
  Result<Authority> authority = CredentialDirectory(session.get_config()).load_authority();
  if (!authority) {
    return forward_error(authority);
  }
  const KeyVersionRange versions = get_versions(authority->root_secrets);
  if (versions.newest == 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "there is only one key version; add one with `kobalt credential rotate`");
  }
  if (versions.oldest != versions.newest) {
    if (const Result<void> safe =
            is_forced ? Result<void>() : check_retirement(session, versions.newest);
        !safe) {
      return forward_error(safe);
    }
    extend_etcd_chain(*authority);
    authority->root_secrets.erase(versions.oldest);
  }
  return commit_authority(session.get_config(), *authority)
      .and_then([&](KeyVersionRange remaining) -> Result<KeyVersionRange> {
        if (const Result<void> announced = announce_retirement(session, remaining.newest);
            !announced) {
          return make_error(
              announced.error().code,
              "this machine has dropped key version {}, but others accept it until a repetition of "
              "this command succeeds, or until `kobalt credential install`: {}",
              remaining.newest - 1, announced.error().message);
        }
        log_command(
            session, "credential.retire", "cluster",
            fmt::format("key version {}{}", remaining.newest - 1, is_forced ? ", forced" : ""));
        return remaining;
      });
}

Result<ClusterConfig> install_credential(FrontEnd& front_end, const Invitation& invitation,
                                         const std::string& config_path, bool is_forced) {
  const Result<ClusterConfig> config = load_cluster_config(config_path);
  const Result<Credential> present = config.and_then([&](const ClusterConfig& loaded) {
    return CredentialDirectory(loaded).load_credential(invitation.role);
  });
  for (const auto& [name, content] : invitation.files) {
    Result<Credential> offered = parse_credential(content);
    if (is_forced || !present || !offered || offered->cluster_id != present->cluster_id) {
      continue;
    }
    if (const Result<void> safe =
            check_replacement(front_end, *config, *present, std::move(*offered));
        !safe) {
      return forward_error(safe);
    }
  }
  return install_invitation(invitation, select_config_path(config_path), is_forced);
}

}  // namespace kobalt
