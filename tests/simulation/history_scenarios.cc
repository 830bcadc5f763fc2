// Scenarios in which processes of two histories meet: those from before and after a recovery
// (DATA-105), or those of a cluster and of a second one in its erased etcd (HANG-127).

#include <absl/strings/match.h>

#include <algorithm>

#include "protocol/messages/commit_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/server_methods.h"
#include "simulation/exported_guest.h"
#include "simulation/recovery_steps.h"
#include "simulation/resumption_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

using ServerList = std::vector<ServerNode*>;

constexpr OperationKind kRead = OperationKind::kRead;
constexpr OperationKind kWrite = OperationKind::kWrite;

Parameters generate_history_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters = generate_resumption_parameters(scheduler, server_count);
  parameters.monitor.has_random_volume_ids = true;
  return parameters;
}

void replace_etcd(Simulation& simulation, const SimulatedEtcd::Entries& entries) {
  crash_monitors(simulation);
  simulation.scheduler.run_for(1s);
  simulation.cluster.get_etcd().restore_entries(entries);
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::start_process);
}

void separate_from_servers(Simulation& simulation, const Node& node, const ServerList& servers,
                           bool is_separated) {
  for (const ServerNode* server : servers) {
    set_separated(simulation, node, *server, is_separated);
  }
}

void separate_from_monitors(Simulation& simulation, const ServerList& servers, bool is_separated) {
  for (const ServerNode* server : servers) {
    set_separated_from_monitors(simulation, *server, is_separated);
  }
}

void wipe_server(ServerNode* server) {
  server->lose_power();
  server->wipe_disks();
}

Epoch get_epoch(const ServerNode& server) {
  return server.find_context() == nullptr ? 0 : server.find_context()->view.get_epoch();
}

/// Adds an epoch with a registration, and waits until all of `servers` have it.
Epoch advance_epoch(Simulation& simulation, const ServerList& servers) {
  const Epoch previous_epoch = simulation.cluster.fetch_map().epoch;
  restart_process(*servers.back());
  Epoch epoch = 0;
  simulation.cluster.wait_until("the servers have the next epoch", [&] {
    epoch = simulation.cluster.fetch_map().epoch;
    return epoch > previous_epoch && std::ranges::all_of(servers, [&](const ServerNode* server) {
             return get_epoch(*server) == epoch;
           });
  });
  return epoch;
}

/// The servers of a cluster with three, after a second one has been founded.
struct TwoClusters {
  /// They have resumed, and reach no monitor.
  ServerList first;
  /// The other servers with blank disks, at their previous addresses, and new ones up to three.
  ServerList second;
  /// Of the first cluster, and above that of the second.
  Epoch epoch = 0;
  SimulatedEtcd::Entries backup;
};

TwoClusters found_second_cluster(Simulation& simulation, std::size_t survivor_count) {
  const auto replicas = shuffle_replicas(simulation);
  TwoClusters clusters{.first = {replicas.begin(), replicas.begin() + survivor_count},
                       .second = {replicas.begin() + survivor_count, replicas.end()}};
  while (clusters.epoch < 8) {
    clusters.epoch = advance_epoch(simulation, {replicas.begin(), replicas.end()});
  }
  simulation.scheduler.run_for(kResumptionTimeout);
  separate_from_monitors(simulation, clusters.first, true);
  std::ranges::for_each(clusters.second, wipe_server);
  clusters.backup = simulation.cluster.get_etcd().get_entries();
  replace_etcd(simulation, {});
  for (ServerNode* server : clusters.first) {
    restart_process(*server);
  }
  simulation.cluster.get_operator().execute_request(kFoundCluster);
  std::ranges::for_each(clusters.second, &Node::start_process);
  while (clusters.second.size() < kReplicaCount) {
    clusters.second.push_back(&simulation.cluster.add_server());
  }
  simulation.scheduler.run_for(kResumptionTimeout);
  require_condition(simulation.cluster.fetch_map().epoch < clusters.epoch,
                    "the second cluster has the lower epoch");
  return clusters;
}

/// Runs `check_epoch` in each epoch of the second cluster, until that has overtaken the first.
void overtake_first_cluster(Simulation& simulation, const TwoClusters& clusters,
                            absl::FunctionRef<void()> check_epoch) {
  for (Epoch epoch = 0; epoch <= clusters.epoch;) {
    epoch = advance_epoch(simulation, clusters.second);
    check_epoch();
  }
}

/// The first cluster has a quorum, and its gateway and servers keep asking the third replica.
void serve_beside_second_cluster(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_history_parameters(scheduler, kReplicaCount));
  ExportedGuest guest(simulation);
  GatewayNode& gateway = guest.get_gateway();
  guest.require_cover(kWrite);
  const TwoClusters clusters = found_second_cluster(simulation, 2);
  overtake_first_cluster(simulation, clusters, [&] { guest.require_cover(kWrite); });

  for (const ServerNode* server : clusters.first) {
    // A request with a later epoch has this effect.
    server->find_context()->peers.fetch_epoch(clusters.epoch + 1,
                                              {clusters.second.front()->get_server_id()});
    scheduler.run_for(3s);
    require_condition(get_epoch(*server) == clusters.epoch, "a server keeps its cluster's map");
  }
  simulation.cluster.get_operator().create_volume("foreign", kChunkBytes);
  proto::GatewayCommand attach = guest.get_fleet().make_attach(proto::ATTACH_FORCE, false);
  attach.mutable_attach()->set_volume_name("foreign");
  require_condition(guest.get_fleet().run_command(gateway, attach).empty(),
                    "a gateway of the first cluster attaches no volume of the second");

  set_separated_from_monitors(simulation, gateway, true);
  for (const bool is_restarted : {false, true}) {
    separate_from_servers(simulation, gateway, clusters.first, true);
    if (is_restarted) {
      restart_process(gateway);
    }
    require_condition(!guest.try_cover(kRead, kResumptionTimeout), "reads wait for a quorum");
    separate_from_servers(simulation, gateway, clusters.first, false);
    guest.require_cover(kRead);
  }

  separate_from_monitors(simulation, clusters.first, false);
  scheduler.run_for(kResumptionTimeout);
  guest.require_cover(kWrite);
  std::ranges::for_each(clusters.second, wipe_server);
  require_condition(recover_cluster(simulation, true), "the second cluster is refused");
  simulation.require_convergence();
  guest.require_cover(kRead);
}

/// Two blank servers have the ids and addresses of replicas, and at some time their epoch.
void read_from_second_cluster(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_history_parameters(scheduler, kReplicaCount));
  ExportedGuest guest(simulation);
  guest.require_cover(kWrite);
  const TwoClusters clusters = found_second_cluster(simulation, 1);
  overtake_first_cluster(simulation, clusters, [&] {
    require_condition(!guest.try_cover(kRead, 3s), "blank servers form no quorum");
    require_condition(get_epoch(*clusters.first.front()) == clusters.epoch,
                      "a server keeps its cluster's map");
  });
}

/// A client of a first cluster whose upgrade is not finalized sends no founding id.
void query_second_cluster_without_founding_id(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_history_parameters(scheduler, kReplicaCount));
  const ServerNode& server = *found_second_cluster(simulation, 1).second.front();
  proto::GetChunkDigestsRequest request;
  request.add_chunk_indexes(0);
  proto::ClientHeader& header = *request.mutable_header();
  header.set_epoch(get_epoch(server));
  header.set_volume_id(get_first_volume(simulation).volume_id);
  header.set_generation(1);
  header.set_server_id(server.get_server_id());
  const auto channel = simulation.cluster.get_operator().open_channel(server.get_address());
  const auto reply = run_until_result<proto::GetChunkDigestsReply>(
      scheduler, [&](auto done) { channel->call_method(kGetChunkDigests, request, 5s, done); });
  require_condition(!reply && absl::StrContains(reply.error().message, "founding_id=0"),
                    "the second cluster refuses the request");
}

/// Requires that no write of `client` succeeds. A fenced gateway fails them, and another waits.
void require_no_write(Simulation& simulation, const ReconnectingClient& client) {
  for (Duration elapsed{}; elapsed < kResumptionTimeout; elapsed += 500ms) {
    if (const auto endpoint = client.node->connect_client(client.address, client.id).lock()) {
      endpoint->volume.write_data(0, Buffer::allocate_zeroed(kBlockBytes), [](const auto& result) {
        require_condition(!result, "no write succeeds in another history");
      });
    }
    simulation.scheduler.run_for(500ms);
  }
}

/// A recovery deletes the second cluster's volume. The first cluster's servers do not learn the
/// recovered epoch, and the gateway learns nothing else.
void write_deleted_volume_of_second_cluster(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_history_parameters(scheduler, kReplicaCount));
  const TwoClusters clusters = found_second_cluster(simulation, kReplicaCount);
  ExportedGuest guest(simulation);
  GatewayNode& gateway = guest.get_gateway();
  guest.require_cover(kWrite);
  std::ranges::for_each(clusters.second, wipe_server);
  set_separated_from_monitors(simulation, gateway, true);
  separate_from_monitors(simulation, clusters.first, false);
  scheduler.run_for(kResumptionTimeout);
  for (const MethodId method_id :
       {kHeartbeat.id, kGetRegistration.id, kRenewLeases.id, kWatchVolume.id}) {
    lose_requests(simulation.cluster.get_monitors(), method_id);
  }
  lose_requests(simulation.cluster.get_servers(), kStageUpdate.id);
  require_condition(recover_cluster(simulation, true), "the second cluster is refused");

  const bool is_restarted = simulation.random.generate_bool(0.5);
  separate_from_servers(simulation, gateway, clusters.first, is_restarted);
  set_separated_from_monitors(simulation, gateway, false);
  require_no_write(simulation, guest.get_client());
  set_separated_from_monitors(simulation, gateway, true);
  restart_process(gateway);
  separate_from_servers(simulation, gateway, clusters.first, false);
  require_no_write(simulation, guest.get_client());
  require_condition(get_epoch(*clusters.first.front()) == clusters.epoch,
                    "the servers have the epoch from before the recovery");
  simulation.fleet = nullptr;
  simulation.require_convergence();
}

/// etcd's data is put back, so the gateway's epoch of the second cluster stays the higher one.
void attach_with_map_of_second_cluster(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_history_parameters(scheduler, kReplicaCount));
  simulation.cluster.get_operator().create_volume("first", kChunkBytes);
  const TwoClusters clusters = found_second_cluster(simulation, kReplicaCount);
  overtake_first_cluster(simulation, clusters, [] {});
  advance_epoch(simulation, clusters.second);
  ExportedGuest guest(simulation);
  HypervisorFleet& fleet = guest.get_fleet();
  guest.require_cover(kWrite);
  std::ranges::for_each(clusters.second, wipe_server);
  replace_etcd(simulation, clusters.backup);
  separate_from_monitors(simulation, clusters.first, false);
  scheduler.run_for(kResumptionTimeout);

  proto::GatewayCommand attach = fleet.make_attach(proto::ATTACH_FORCE, false);
  attach.mutable_attach()->set_volume_name("first");
  ReconnectingClient client = HypervisorFleet::start_client(
      guest.get_gateway(), fleet.run_command(guest.get_gateway(), attach));
  require_condition(fleet.try_write(client), "the gateway serves the first cluster's volume");
  require_no_write(simulation, guest.get_client());
}

/// A recovery from an outdated archive fences every attachment, and no replica learns of it.
void write_in_epoch_before_recovery(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_history_parameters(scheduler, 5));
  ExportedGuest guest(simulation);
  GatewayNode& gateway = guest.get_gateway();
  guest.require_cover(kWrite);
  scheduler.run_for(5s);
  const auto members = shuffle_replicas(simulation);
  const ServerList replicas(members.begin(), members.end());
  ServerList others;
  for (ServerNode& server : simulation.cluster.get_servers()) {
    if (std::ranges::count(replicas, &server) == 0) {
      others.push_back(&server);
      separate_from_servers(simulation, server, replicas, true);
      server.permit_eviction();
    }
  }
  separate_from_monitors(simulation, replicas, true);
  set_separated_from_monitors(simulation, gateway, true);
  replace_etcd(simulation, {});
  require_condition(confirm_recovery(simulation, true).was_recovered(), "the archive is used");

  // The waiting writes make the gateway poll the other servers, which have the recovered epoch.
  separate_from_servers(simulation, gateway, replicas, true);
  require_condition(!guest.try_cover(kWrite, 2 * kResumptionTimeout), "writes need a quorum");
  separate_from_servers(simulation, gateway, replicas, false);
  separate_from_servers(simulation, gateway, others, true);
  require_condition(!guest.try_cover(kWrite, kResumptionTimeout),
                    "a gateway does not return to an epoch from before the recovery");
  restart_process(gateway);
  require_condition(!guest.try_cover(kWrite, kResumptionTimeout), "neither does its successor");
}

}  // namespace

std::vector<Scenario> list_history_scenarios() {
  return {{"serve_beside_second_cluster", serve_beside_second_cluster},
          {"query_second_cluster_without_founding_id", query_second_cluster_without_founding_id},
          {"read_from_second_cluster", read_from_second_cluster},
          {"write_deleted_volume_of_second_cluster", write_deleted_volume_of_second_cluster},
          {"attach_with_map_of_second_cluster", attach_with_map_of_second_cluster},
          {"write_in_epoch_before_recovery", write_in_epoch_before_recovery}};
}

}  // namespace kobalt
