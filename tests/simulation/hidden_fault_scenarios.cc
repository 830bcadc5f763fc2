// Network faults that quorums hide from the guests, and that heartbeats do not show.
#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/finding_kinds.h"
#include "protocol/messages/probe_methods.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDetectionTimeout = 30s;

/// Returns "KIND: SUBJECT" for each finding that names a cause, and not its effect on the
/// partitions.
std::vector<std::string> list_findings(Simulation& simulation) {
  const proto::ClusterStatus status = simulation.cluster.get_operator().execute_request(kGetStatus);
  std::vector<std::string> findings;
  for (const proto::Finding& finding : status.findings()) {
    if ((get_finding_kind(finding.kind()).flags & FindingKind::kIsLogged) != 0) {
      findings.push_back(finding.kind() + ": " + finding.subject());
    }
  }
  return findings;
}

/// Requires that the findings are exactly the expected ones within the detection timeout.
void require_findings(Simulation& simulation, const std::vector<std::string>& expected) {
  const Duration deadline = simulation.scheduler.get_time() + kDetectionTimeout;
  while (list_findings(simulation) != expected) {
    if (simulation.scheduler.get_time() > deadline) {
      report_violation("the findings are {}, not {}", list_findings(simulation), expected);
    }
    simulation.scheduler.run_for(500ms);
  }
}

/// Requires that `server` is named, and that no other replica of its partition may stop.
void require_named_server(Simulation& simulation, const std::string& kind, const ServerNode& server,
                          const ServerNode& peer) {
  require_findings(simulation, {fmt::format("{}: server {}", kind, server.get_server_id())});
  proto::CheckStopRequest request;
  request.add_server_ids(peer.get_server_id());
  require_condition(simulation.cluster.get_operator()
                            .execute_request(kCheckStop, request)
                            .stalling_partition_count() > 0,
                    "ok-to-stop counts the fault");
}

void require_recovery(Simulation& simulation) {
  simulation.remove_faults();
  require_findings(simulation, {});
  simulation.require_convergence();
}

void separate_from_clients(Simulation& simulation, const Node& node) {
  for (const ClientNode& client : simulation.workload.get_clients()) {
    set_separated(simulation, client, node, true);
  }
}

bool holds_partition(Simulation& simulation, const ServerNode& server) {
  return std::ranges::any_of(simulation.cluster.fetch_map().rows, [&](const PartitionRow& row) {
    return row.has_member(server.get_server_id());
  });
}

void cut_server_off_from_clients(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 5));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const ServerNode& server = *shuffle_replicas(simulation)[0];
  separate_from_clients(simulation, server);
  require_findings(simulation, {fmt::format("unreachable: server {}", server.get_server_id())});
  wait_until_replaced(simulation, server);
  require_recovery(simulation);
}

void add_server_behind_firewall(Scheduler& scheduler) {
  Parameters parameters = generate_low_latency_parameters(scheduler, 3);
  parameters.monitor.partition_count = 8;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const ServerNode& server = simulation.cluster.add_server();
  separate_from_clients(simulation, server);
  for (Duration elapsed{}; elapsed < 15s; elapsed += 100ms) {
    require_condition(!holds_partition(simulation, server),
                      "an unreachable server gets no partition");
    scheduler.run_for(100ms);
  }
  require_findings(simulation, {"unreachable: server 4"});
  require_recovery(simulation);
  require_condition(holds_partition(simulation, server), "a reachable server gets its share");
}

/// One client's probes fail although the server is fine for everybody else.
void cut_server_off_from_one_client(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 5));
  const auto [server, peer, third] = shuffle_replicas(simulation);
  set_separated(simulation, simulation.workload.get_clients().front(), *server, true);
  require_named_server(simulation, "link_down", *server, *peer);
  scheduler.run_for(kDetectionTimeout);
  require_condition(holds_partition(simulation, *server), "one prober gets no server replaced");
  require_recovery(simulation);
}

/// A gateway keeps accusing one healthy server, and reports truthfully about the others.
void report_false_links(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 5));
  const ServerNode& server = *shuffle_replicas(simulation)[0];
  proto::LinkReport report;
  report.set_gateway_name("liar");
  report.add_suspect_server_ids(server.get_server_id());
  for (Duration elapsed{}; elapsed < 2 * kDetectionTimeout; elapsed += 500ms) {
    const auto orders = simulation.cluster.get_operator().execute_request(kReportLinks, report);
    report.clear_samples();
    for (const proto::ProbeOrders::Target& target : orders.targets()) {
      proto::LinkSample& sample = *report.add_samples();
      sample.set_server_id(target.server_id());
      sample.set_echo_count(target.server_id() == server.get_server_id() ? 0 : target.echo_count());
    }
    scheduler.run_for(500ms);
    require_condition(holds_partition(simulation, server), "a liar gets no server replaced");
  }
  require_findings(simulation, {fmt::format("link_down: server {}", server.get_server_id())});
  require_recovery(simulation);
}

void cut_client_off_from_servers(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const Workload::VolumeSlot& slot = get_first_volume(simulation);
  const Epoch epoch = simulation.cluster.fetch_map().epoch;
  for (const ServerNode& server : simulation.cluster.get_servers()) {
    simulation.environment.network.set_link_blocked(server.get_host(),
                                                    slot.current_node->get_host(), true);
  }
  enqueue_cover(simulation, OperationKind::kWrite);
  require_findings(simulation, {"request_waits: volume " + slot.volume.get_name(),
                                "unreachable: gateway " + slot.current_node->get_host()});
  scheduler.run_for(kDetectionTimeout);
  require_condition(simulation.cluster.fetch_map().epoch == epoch,
                    "a broken prober changes no map");
  require_recovery(simulation);
}

void impair_server_link(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 5);
  parameters.monitor.failure_timeout = 3s;
  parameters.monitor.rebuild_delay = 1h;
  Simulation simulation(scheduler, parameters);
  const auto [server, peer, third] = shuffle_replicas(simulation);
  const bool is_lossy = simulation.random.generate_bool(0.5);
  simulation.environment.network.set_host_impairment(
      server->get_host(),
      is_lossy ? HostImpairment{.loss_probability = 0.025} : HostImpairment{.delay = 50ms});
  require_named_server(simulation, is_lossy ? "lossy" : "late", *server, *peer);
  require_recovery(simulation);
}

void make_leader_unusable(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 4);
  parameters.monitor_count = 3;
  Simulation simulation(scheduler, parameters);
  const MonitorNode& leader = find_leader(simulation);
  if (simulation.random.generate_bool(0.5)) {
    separate_from_clients(simulation, leader);
  } else {
    simulation.environment.network.set_host_impairment(leader.get_host(),
                                                       {.max_segment_bytes = 1400});
  }
  scheduler.run_for(15s);
  const MonitorNode& successor = find_leader(simulation);
  require_condition(&successor != &leader, "a leader that clients cannot use gives way");
  simulation.workload.cover_volumes(OperationKind::kWrite);
  for (int count = 0; count < 20; ++count) {
    scheduler.run_for(1s);
    require_condition(successor.is_leader(), "its successor stays");
  }
  simulation.require_convergence();
}

void replace_leader_quietly(Scheduler& scheduler) {
  Parameters parameters = generate_low_latency_parameters(scheduler, 5);
  // A server without partitions would be probed as a new one.
  parameters.monitor.partition_count = 16;
  parameters.monitor_count = 3;
  Simulation simulation(scheduler, parameters);
  // A new server may start to balance its disks, which degrades the health without any failover.
  scheduler.run_for(2s);
  simulation.cluster.wait_until_healthy();
  find_leader(simulation).crash_process();
  for (int count = 0; count < 50; ++count) {
    const auto status = simulation.cluster.get_operator().execute_request(kGetStatus);
    require_condition(
        status.up_server_count() == parameters.server_count && status.health() == proto::HEALTH_OK,
        fmt::format("a failover falsifies no server's state: {}",
                    fmt::join(status.problems(), "; ")));
    scheduler.run_for(20ms);
  }
}

Parameters generate_status_parameters(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 3);
  parameters.monitor.rebuild_delay = 1h;
  return parameters;
}

void check_stop_right_after_crash(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_status_parameters(scheduler));
  simulation.require_convergence();
  simulation.cluster.get_server(1).lose_power();
  scheduler.run_for(300ms);
  proto::CheckStopRequest request;
  request.add_server_ids(2);
  const auto reply = simulation.cluster.get_operator().execute_request(kCheckStop, request);
  require_condition(reply.stalling_partition_count() == 1, "ok-to-stop notices the crash");
}

/// The client that could tell the server what it missed is gone when the server returns.
void return_without_missed_writes(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_status_parameters(scheduler));
  Cluster& cluster = simulation.cluster;
  simulation.require_convergence();
  const ServerNode& server = cluster.get_server(1);
  lose_requests(cluster.get_servers(), kFetchBlocks.id);
  set_separated_from_monitors(simulation, server, true);
  for (const ClientNode& client : simulation.workload.get_clients()) {
    set_separated(simulation, server, client, true);
  }
  simulation.workload.cover_volumes(OperationKind::kWrite);
  std::ranges::for_each(simulation.workload.get_clients(), &Node::crash_process);
  scheduler.run_for(8s);
  set_separated_from_monitors(simulation, server, false);
  for (int count = 0; count < 200; ++count) {
    require_condition(
        cluster.get_operator().execute_request(kGetStatus).partitions().healthy() == 0,
        "a copy that lacks writes is not complete");
    scheduler.run_for(50ms);
  }
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_hidden_fault_scenarios() {
  return {{"check_stop_right_after_crash", check_stop_right_after_crash},
          {"return_without_missed_writes", return_without_missed_writes},
          {"cut_server_off_from_clients", cut_server_off_from_clients},
          {"add_server_behind_firewall", add_server_behind_firewall},
          {"cut_server_off_from_one_client", cut_server_off_from_one_client},
          {"report_false_links", report_false_links},
          {"cut_client_off_from_servers", cut_client_off_from_servers},
          {"impair_server_link", impair_server_link},
          {"make_leader_unusable", make_leader_unusable},
          {"replace_leader_quietly", replace_leader_quietly}};
}

}  // namespace kobalt
