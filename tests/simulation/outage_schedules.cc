#include "simulation/outage_schedules.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "monitor/commit/commit_sets.h"
#include "protocol/messages/commit_methods.h"
#include "simulation/disk_encryption.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr double kAnotherRoundProbability = 0.25;
constexpr std::size_t kMaxServerCount = 9;

std::vector<ServerNode*> shuffle_servers(Simulation& simulation) {
  std::vector<ServerNode*> servers;
  for (ServerNode& server : simulation.cluster.get_servers()) {
    const std::uint64_t index = simulation.random.generate_between(0, servers.size());
    servers.insert(servers.begin() + static_cast<std::ptrdiff_t>(index), &server);
  }
  return servers;
}

void run_for_rebuild_delays(Simulation& simulation, int max_delay_count) {
  simulation.workload.enqueue_bursts();
  simulation.scheduler.run_for(simulation.random.generate_duration(
      {}, max_delay_count * simulation.environment.parameters.monitor.rebuild_delay));
}

void change_membership(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  const ServerId server_id =
      simulation.random.choose_element(cluster.get_servers()).get_server_id();
  if (cluster.has_spare_server() && simulation.random.generate_bool(0.6)) {
    cluster.request_membership(server_id, proto::MEMBERSHIP_DRAINING);
  } else if (cluster.get_servers().size() < kMaxServerCount) {
    cluster.add_server();
  }
}

/// Cuts the power of one to three servers at different times, while partitions move. Returns those
/// servers, of which the first has an archive with every volume.
std::vector<ServerNode*> outdate_archives(Simulation& simulation) {
  Random& random = simulation.random;
  const proto::CommitSets sets = read_etcd_state(simulation).get_commits().sets();
  std::vector<ServerNode*> servers = shuffle_servers(simulation);
  std::erase_if(servers, [&](const ServerNode* server) {
    return !is_witness(sets, server->get_server_id());
  });
  servers.resize(std::min(servers.size(), random.choose_value<std::size_t>({1, 1, 2, 3})));
  for (ServerNode* server : servers) {
    server->lose_power();
    for (std::uint64_t count = random.generate_between(1, 4); count > 0; --count) {
      change_membership(simulation);
      run_for_rebuild_delays(simulation, 3);
    }
  }
  return servers;
}

/// Each server loses its power, stops cleanly, or keeps serving the guests without the monitors.
void hide_servers_from_monitors(Simulation& simulation) {
  const double running_probability = simulation.random.choose_value({0.0, 0.5, 1.0});
  for (ServerNode& server : simulation.cluster.get_servers()) {
    if (simulation.random.generate_bool(running_probability)) {
      set_separated_from_monitors(simulation, server, true);
      server.permit_eviction();
    } else {
      simulation.random.generate_bool(0.5) ? server.lose_power() : server.stop_cleanly();
    }
  }
  simulation.scheduler.run_for(2s);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    if (server.is_stopping()) {
      server.crash_process();
    }
  }
}

void return_server(Simulation& simulation, ServerNode& server) {
  spdlog::info("{} returns", server.get_host());
  set_separated_from_monitors(simulation, server, false);
  server.start_process();
}

void recover_from_any_archive(Simulation& simulation) {
  proto::RecoverClusterRequest request;
  request.set_accepts_outdated_archive(true);
  simulation.cluster.wait_until("the state in etcd is current", [&] {
    const auto reply = simulation.cluster.get_operator().try_request(kRecoverCluster, request);
    if (reply && reply->has_outage_token()) {
      request.set_outage_token(reply->outage_token());
    }
    return reply && reply->refusal_reason().empty();
  });
}

}  // namespace

void run_outdated_archives(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  Parameters parameters = generate_parameters(random);
  parameters.server_count = random.generate_between(4, 7);
  Simulation simulation(scheduler, choose_encryption(random, parameters));
  Cluster& cluster = simulation.cluster;
  simulation.workload.cover_volumes(OperationKind::kWrite);
  do {
    // Every witness archives the volumes.
    scheduler.run_for(5s);
    simulation.workload.start_load();
    const std::vector<ServerNode*> outdated_servers = outdate_archives(simulation);
    hide_servers_from_monitors(simulation);
    spdlog::info("etcd is erased");
    std::ranges::for_each(cluster.get_monitors(), &Node::crash_process);
    cluster.get_etcd().restore_entries({});
    std::ranges::for_each(cluster.get_monitors(), &Node::start_process);
    for (ServerNode* server : outdated_servers) {
      return_server(simulation, *server);
    }
    scheduler.run_for(10s);
    recover_from_any_archive(simulation);
    for (ServerNode* server : shuffle_servers(simulation)) {
      if (random.generate_bool(0.5)) {
        // There may be no commit quorum until further servers have returned.
        cluster.get_operator().send_request(kAcceptVolumes, {}, [](const auto& /*reply*/) {});
      }
      if (random.generate_bool(0.1)) {
        Node& monitor = random.choose_element(cluster.get_monitors());
        monitor.crash_process();
        monitor.start_process();
      }
      run_for_rebuild_delays(simulation, random.choose_value({0, 1, 4}));
      return_server(simulation, *server);
    }
    simulation.remove_faults();
    scheduler.run_for(10s);
    accept_unverified_volumes(simulation);
    simulation.require_convergence();
  } while (random.generate_bool(kAnotherRoundProbability));
}

void run_long_power_cuts(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  Simulation simulation(scheduler, generate_parameters(random));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.start_load();
  do {
    std::vector<ServerNode*> servers = shuffle_servers(simulation);
    servers.resize(random.generate_between(2, servers.size()));
    for (ServerNode* server : servers) {
      // The power cut then finds writes in flight.
      simulation.workload.enqueue_bursts();
      scheduler.run_for(random.generate_duration({}, random.choose_value<Duration>({5ms, 2s})));
      server->lose_power();
    }
    if (random.generate_bool(0.3)) {
      change_membership(simulation);
    }
    for (ServerNode* server : shuffle_servers(simulation)) {
      if (!server->is_running()) {
        run_for_rebuild_delays(simulation, 5);
        server->start_process();
      }
    }
    run_for_rebuild_delays(simulation, 1);
  } while (random.generate_bool(2 * kAnotherRoundProbability));
  simulation.require_convergence();
}

}  // namespace kobalt
