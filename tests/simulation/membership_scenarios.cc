// Scenarios in which partitions move.
#include <algorithm>
#include <set>
#include <vector>

#include "protocol/messages/monitor_methods.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// With enough data that a rebuild on slow disks takes seconds.
Parameters generate_rebuild_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters = generate_low_latency_parameters(scheduler, server_count);
  parameters.monitor.partition_count = 8;
  parameters.workload.volume_count = 1;
  parameters.workload.region_count = 8;
  parameters.workload.region_blocks = 8;
  return parameters;
}

void slow_down_cluster(Simulation& simulation) {
  for (ServerNode& server : simulation.cluster.get_servers()) {
    slow_down_disks(simulation, server, 60ms);
  }
}

proto::ClusterStatus get_status(Simulation& simulation) {
  return simulation.cluster.get_operator().execute_request(kGetStatus);
}

/// Returns the servers that hold all their partitions in a map without `lost_server` or a move.
std::set<ServerId> list_rebuilt_servers(Simulation& simulation, const ServerNode& lost_server) {
  const ClusterMap map = simulation.cluster.fetch_map();
  if (std::ranges::any_of(map.rows, [&](const PartitionRow& row) {
        return row.is_moving() || row.has_member(lost_server.get_server_id());
      })) {
    return {};
  }
  std::set<ServerId> server_ids;
  const auto reply = simulation.cluster.get_operator().execute_request(kListServers);
  for (const proto::ServerStatus& server : reply.servers()) {
    if (server.is_up() && server.epoch() == map.epoch && server.incomplete_partition_count() == 0) {
      server_ids.insert(server.server_id());
    }
  }
  return server_ids;
}

/// Returns false if the cluster has not been healthy by `deadline`.
bool wait_for_health(Simulation& simulation, Duration deadline) {
  while (get_status(simulation).health() != proto::HEALTH_OK) {
    if (simulation.scheduler.get_time() >= deadline) {
      return false;
    }
    simulation.scheduler.run_for(100ms);
  }
  return true;
}

/// Requires that no partition moves, that all `servers` count in quorums, and that only one lacks
/// writes.
ServerNode& get_only_incomplete_server(Simulation& simulation,
                                       const std::vector<ServerNode*>& servers) {
  require_condition(
      std::ranges::none_of(simulation.cluster.fetch_map().rows, &PartitionRow::is_moving),
      "no partition moves");
  const auto reply = simulation.cluster.get_operator().execute_request(kListServers);
  std::vector<ServerNode*> incomplete_servers;
  for (ServerNode* server : servers) {
    const auto status = std::ranges::find(reply.servers(), server->get_server_id(),
                                          &proto::ServerStatus::server_id);
    require_condition(status != reply.servers().end() && status->is_up() &&
                          status->recovering_partition_count() == 0,
                      "every survivor counts in quorums");
    if (status->incomplete_partition_count() > 0) {
      incomplete_servers.push_back(server);
    }
  }
  require_condition(incomplete_servers.size() == 1, "exactly one server is incomplete");
  return *incomplete_servers.front();
}

void read_during_slow_expansion(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_rebuild_parameters(scheduler, 3));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  for (int index = 0; index < 3; ++index) {
    slow_down_disks(simulation, simulation.cluster.add_server(), 100ms);
  }
  simulation.cluster.wait_until("the expansion has ended", [&] {
    simulation.workload.cover_volumes(OperationKind::kRead);
    const proto::ClusterStatus status = get_status(simulation);
    return status.up_server_count() == 6 && status.health() == proto::HEALTH_OK;
  });
  simulation.require_convergence();
}

void drain_and_remove_server(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_rebuild_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  simulation.workload.start_load();
  simulation.cluster.request_membership(server.get_server_id(), proto::MEMBERSHIP_DRAINING);
  wait_until_replaced(simulation, server);
  // A drain never lowers redundancy, so the data survives the immediate loss of two servers.
  server.retire_node();
  simulation.cluster.request_membership(server.get_server_id(), proto::MEMBERSHIP_REMOVING);
  ServerNode& wiped = *shuffle_replicas(simulation)[0];
  wiped.lose_power();
  wiped.wipe_disks();
  simulation.require_convergence();
}

void start_half_built_copy_first(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_rebuild_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  slow_down_cluster(simulation);
  shuffle_replicas(simulation)[0]->retire_node();
  scheduler.run_for(simulation.environment.parameters.monitor.rebuild_delay +
                    simulation.random.generate_duration({}, 2s));
  std::vector<ServerNode*> servers;
  for (ServerNode& server : simulation.cluster.get_servers()) {
    server.lose_power();
    servers.push_back(&server);
  }
  std::ranges::for_each(simulation.workload.get_clients(), &Node::lose_power);
  move_attachment(simulation);
  simulation.random.shuffle_elements(servers);
  for (ServerNode* server : servers) {
    enqueue_cover(simulation, OperationKind::kRead);
    server->start_process();
    scheduler.run_for(3s);
  }
  simulation.require_convergence();
}

void restart_servers_during_rebuild(Scheduler& scheduler) {
  const Parameters parameters = generate_rebuild_parameters(scheduler, 5);
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  slow_down_cluster(simulation);
  ServerNode& lost_server = *shuffle_replicas(simulation)[0];
  lost_server.retire_node();
  simulation.workload.start_load();
  // wait_until would back off until it missed the move and restarts were rare.
  const Duration deadline = scheduler.get_time() + 180s;
  while (std::ranges::none_of(simulation.cluster.fetch_map().rows, &PartitionRow::is_moving)) {
    require_condition(scheduler.get_time() < deadline, "the first restart interrupts a move");
    scheduler.run_for(10ms);
  }
  std::vector<ServerNode*> survivors;
  for (ServerNode& server : simulation.cluster.get_servers()) {
    if (!server.is_retired()) {
      survivors.push_back(&server);
    }
  }
  // On saturated disks a restart's own recovery can outlast the interval, so the servers need not
  // be complete at the same time.
  std::set<ServerId> rebuilt_server_ids;
  for (std::size_t index = 0;
       index < survivors.size() || rebuilt_server_ids.size() < survivors.size(); ++index) {
    require_condition(scheduler.get_time() < deadline, "the rebuild ends despite the restarts");
    ServerNode& server = *survivors[index % survivors.size()];
    server.crash_process();
    server.start_process();
    scheduler.run_for(3s);
    rebuilt_server_ids.merge(list_rebuilt_servers(simulation, lost_server));
  }
  if (!wait_for_health(simulation, deadline)) {
    // A disk that commits one write at a time can sustain less than the load. Clients skip it, and
    // the cluster is degraded until the disk is fast again.
    require_condition(parameters.server.store.max_commit_data_bytes <= kBlockBytes,
                      "the cluster becomes healthy under load");
    get_only_incomplete_server(simulation, survivors).set_disk_conditions(parameters.disk);
    require_condition(wait_for_health(simulation, scheduler.get_time() + 30s),
                      "the cluster becomes healthy under load once the saturated disk is fast");
  }
  simulation.require_convergence();
}

/// No leader lasts for a rebuild delay.
void rebuild_despite_leader_changes(Scheduler& scheduler) {
  Parameters parameters = generate_rebuild_parameters(scheduler, 4);
  parameters.monitor.rebuild_delay = 30s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& lost_server = *shuffle_replicas(simulation)[0];
  lost_server.retire_node();
  for (int count = 0; count < 6; ++count) {
    std::ranges::for_each(simulation.cluster.get_monitors(), &Node::crash_process);
    std::ranges::for_each(simulation.cluster.get_monitors(), &Node::start_process);
    scheduler.run_for(20s);
  }
  require_condition(
      simulation.cluster.fetch_map().servers.at(lost_server.get_server_id()).weight == 0,
      "the dead server is replaced");
  simulation.require_convergence();
}

void write_unaligned_during_slow_rebuild(Scheduler& scheduler) {
  Parameters parameters = generate_rebuild_parameters(scheduler, 4);
  parameters.workload.sub_block_probability = 0.5;
  parameters.workload.discard_probability = 0.3;
  parameters.workload.max_operation_blocks = 8;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  slow_down_cluster(simulation);
  shuffle_replicas(simulation)[0]->retire_node();
  require_service(simulation, parameters.monitor.rebuild_delay + 6s, 10s);
  simulation.require_convergence();
}

void lose_server_without_spare_space(Scheduler& scheduler) {
  Parameters parameters = generate_rebuild_parameters(scheduler, 4);
  use_smallest_disks(parameters, 4);
  parameters.monitor.partition_count = 64;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  Workload::VolumeSlot& deleted = simulation.workload.create_volume(parameters.workload);
  simulation.workload.cover_volume(deleted, OperationKind::kWrite);
  Workload::VolumeSlot& filler = fill_disks(simulation, 0.7);
  scheduler.run_for(1s);
  ServerNode& server = *shuffle_replicas(simulation)[0];
  server.retire_node();
  scheduler.run_for(parameters.monitor.rebuild_delay + 5s);
  require_condition(simulation.cluster.list_problems().find("add servers") != std::string::npos,
                    "the status asks for more space");
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.workload.delete_volume(deleted);
  for (int index = 0; index < 3; ++index) {
    simulation.cluster.add_server();
  }
  wait_until_replaced(simulation, server);
  simulation.workload.cover_volumes(OperationKind::kRead);
  simulation.workload.delete_volume(filler);
  simulation.require_convergence();
}

void cut_off_a_third_of_servers(Scheduler& scheduler) {
  Parameters parameters = generate_rebuild_parameters(scheduler, 9);
  // Servers that vanish together are noticed up to a heartbeat interval apart.
  parameters.monitor.rebuild_delay = parameters.monitor.failure_timeout + 1s;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const ClusterMap map = simulation.cluster.fetch_map();
  for (const ServerNode* server : shuffle_replicas(simulation)) {
    simulation.environment.network.set_host_isolated(server->get_host(), true);
  }
  simulation.workload.start_load();
  scheduler.run_for(4 * parameters.monitor.rebuild_delay);
  simulation.require_convergence();
  require_condition(simulation.cluster.fetch_map().rows == map.rows, "no partition has moved");
}

void return_thousands_of_epochs_behind(Scheduler& scheduler) {
  Parameters parameters = generate_low_latency_parameters(scheduler, 5);
  parameters.monitor.epoch_interval = 1ms;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto [absent, toggled, other] = shuffle_replicas(simulation);
  absent->set_paused(true);
  get_first_volume(simulation).current_node->set_paused(true);
  proto::SetMembershipRequest request;
  request.set_server_id(toggled->get_server_id());
  for (int index = 0; index < 2000; ++index) {
    request.set_membership(index % 2 == 0 ? proto::MEMBERSHIP_DRAINING : proto::MEMBERSHIP_ACTIVE);
    simulation.cluster.get_operator().execute_request(kSetMembership, request);
  }
  require_condition(simulation.cluster.fetch_map().epoch > 2000, "every request made an epoch");
  require_condition(simulation.cluster.get_etcd().get_key_count() < 1000,
                    "the monitors' log is bounded");
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_membership_scenarios() {
  return {{"read_during_slow_expansion", read_during_slow_expansion},
          {"drain_and_remove_server", drain_and_remove_server},
          {"start_half_built_copy_first", start_half_built_copy_first},
          {"restart_servers_during_rebuild", restart_servers_during_rebuild},
          {"rebuild_despite_leader_changes", rebuild_despite_leader_changes},
          {"write_unaligned_during_slow_rebuild", write_unaligned_during_slow_rebuild},
          {"lose_server_without_spare_space", lose_server_without_spare_space},
          {"cut_off_a_third_of_servers", cut_off_a_third_of_servers},
          {"return_thousands_of_epochs_behind", return_thousands_of_epochs_behind}};
}

}  // namespace kobalt
