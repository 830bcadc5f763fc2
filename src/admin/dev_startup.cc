#include "admin/dev_startup.h"

#include <algorithm>
#include <iterator>

#include "admin/health.h"
#include "admin/servers.h"
#include "base/units.h"
#include "dev/ports.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

bool is_in_control_plane(const ProcessSpec& process) {
  return process.role == Role::kEtcd || process.role == Role::kMonitor;
}

}  // namespace

DevStartup::DevStartup(const DevLayout& layout, Session& session, Duration timeout)
    : layout_(layout), session_(session), timeout_(timeout), supervisor_(layout) {}

Result<void> DevStartup::start_processes(const std::vector<ProcessSpec>& processes) {
  std::vector<ProcessSpec> control_plane;
  std::vector<ProcessSpec> data_plane;
  std::ranges::partition_copy(processes, std::back_inserter(control_plane),
                              std::back_inserter(data_plane), is_in_control_plane);
  Result<void> result = spawn_processes(control_plane).and_then([this] {
    return wait_until("the control plane", [this](Duration) { return probe_listeners(); });
  });
  if (!result || !supervisor_.is_control_plane_running()) {
    return result.and_then([&] { return spawn_processes(data_plane); });
  }

  // The monitors still count a server as up shortly after it was killed, so only a higher
  // incarnation proves that the new process has registered.
  Incarnations previous_incarnations;
  const auto probe_leader = [&](Duration timeout) {
    return fetch_incarnations(timeout).map([&](Incarnations incarnations) {
      previous_incarnations = std::move(incarnations);
      return PendingWork();
    });
  };
  Result<void> elected = wait_until("a leading monitor", probe_leader);
  // The monitors tell whether a server was removed only once the others form a commit quorum.
  std::vector<ProcessSpec> listed;
  std::vector<ProcessSpec> unlisted;
  std::ranges::partition_copy(data_plane, std::back_inserter(unlisted), std::back_inserter(listed),
                              [&](const ProcessSpec& process) {
                                return elected && process.role == Role::kServer &&
                                       !previous_incarnations.contains(process.number);
                              });
  return spawn_processes(listed)
      .and_then([&] {
        std::erase_if(unlisted, [this](const auto& server) { return was_server_removed(server); });
        return spawn_processes(unlisted);
      })
      .and_then([&] { return elected; })
      .and_then([&] {
        return wait_until("the servers", [&](Duration timeout) {
          return probe_servers(previous_incarnations, timeout);
        });
      })
      .and_then([this] {
        return wait_until("the gateways",
                          [this](Duration timeout) { return probe_gateways(timeout); });
      });
}

Result<void> DevStartup::wait_for_health() {
  return wait_until("a healthy cluster", make_health_probe(session_));
}

Result<void> DevStartup::spawn_processes(const std::vector<ProcessSpec>& processes) {
  ProgressScope progress(session_.get_front_end());
  const auto report_progress = [&](std::uint64_t written_bytes, std::uint64_t total_bytes) {
    progress.set_text(fmt::format("Preallocating disks: {} of {} (--sparse skips this)",
                                  format_size(written_bytes), format_size(total_bytes)));
  };
  return supervisor_.start_processes(processes, report_progress).map([this](const auto& started) {
    started_.insert(started_.end(), started.begin(), started.end());
    spawn_time_ = TimePoint::clock::now();
  });
}

Result<void> DevStartup::wait_until(std::string_view goal, const ConditionProbe& probe) {
  return poll_condition(session_.get_front_end(), goal, timeout_, [&](Duration timeout) {
    return supervisor_.check_processes(started_).and_then([&] { return probe(timeout); });
  });
}

Result<DevStartup::Incarnations> DevStartup::fetch_incarnations(Duration timeout) {
  const Result<proto::ListServersReply> servers = session_.call_monitor(kListServers, {}, timeout);
  // An erased etcd has a leader, and a map until a server reports to it.
  if (get_error_code(servers) == ErrorCode::kStaleMonitors && session_.fetch_map()) {
    return Incarnations();
  }
  return servers.map([](const auto& reply) {
    Incarnations incarnations;
    for (const proto::ServerStatus& server : reply.servers()) {
      incarnations[server.server_id()] = server.incarnation();
    }
    return incarnations;
  });
}

bool DevStartup::was_server_removed(const ProcessSpec& server) {
  const bool has_run_before = std::filesystem::exists(layout_.get_pid_path(server));
  return has_run_before && is_server_removed(session_, static_cast<ServerId>(server.number));
}

bool DevStartup::lacks_commit_quorum(Duration timeout) {
  // Covers the time in which the started servers open their disks and join the quorum.
  constexpr Duration kQuorumTimeout = std::chrono::seconds(10);
  if (TimePoint::clock::now() - spawn_time_ < kQuorumTimeout) {
    return false;
  }
  const Result<proto::RecoverClusterReply> reply =
      session_.call_monitor(kOverrideQuorum, {}, timeout);
  if (!reply || reply->refusal_reason().empty()) {
    return false;
  }
  session_.get_front_end().show_warning(reply->refusal_reason());
  return true;
}

PendingWork DevStartup::probe_listeners() const {
  for (const ProcessSpec& process : started_) {
    if (!is_port_listening(layout_.ip_address, process.port)) {
      return process.get_name() + " is not listening";
    }
  }
  return std::nullopt;
}

Result<PendingWork> DevStartup::probe_servers(const Incarnations& previous_incarnations,
                                              Duration timeout) {
  return fetch_incarnations(timeout).map([&](Incarnations incarnations) -> PendingWork {
    for (const ProcessSpec& process : started_) {
      const auto previous = previous_incarnations.find(process.number);
      if (process.role == Role::kServer &&
          incarnations[process.number] <=
              (previous == previous_incarnations.end() ? 0 : previous->second)) {
        return lacks_commit_quorum(timeout)
                   ? PendingWork()
                   : fmt::format("{} has not registered; its log is {}", process.get_name(),
                                 layout_.get_log_path(process).string());
      }
    }
    return std::nullopt;
  });
}

Result<PendingWork> DevStartup::probe_gateways(Duration timeout) {
  for (const ProcessSpec& process : started_) {
    if (process.role != Role::kGateway) {
      continue;
    }
    const Result<proto::ListExportsReply> reply =
        session_.call_gateway(process.get_name(), kListExports, {}, timeout);
    if (!reply) {
      return forward_error(reply);
    }
    if (!reply->is_restored() && !lacks_commit_quorum(timeout)) {
      return process.get_name() + " is attaching its volumes again";
    }
  }
  return std::nullopt;
}

}  // namespace kobalt
