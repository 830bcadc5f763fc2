#include "simulation/disk_steps.h"

#include "simulation/recovery_steps.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

/// Waits until no server starts or merges, and returns the last dry run.
proto::AcceptLossReply wait_until_quiescent(Simulation& simulation) {
  proto::AcceptLossRequest request;
  request.set_is_dry_run(true);
  proto::AcceptLossReply reply;
  simulation.cluster.wait_until("no server starts or merges", [&] {
    reply = simulation.cluster.get_operator().execute_request(kAcceptLoss, request);
    return reply.starting_server_count() + reply.merging_partition_count() == 0;
  });
  return reply;
}

}  // namespace

Parameters generate_two_disk_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters = generate_low_latency_parameters(scheduler, server_count);
  parameters.disk_count = 2;
  parameters.monitor.partition_count = 16;
  parameters.workload.volume_count = 1;
  parameters.workload.region_count = 4;
  return parameters;
}

proto::ListedDisk fetch_disk(Simulation& simulation, const ServerNode& server, std::size_t index) {
  proto::ListDisksRequest request;
  request.set_server_id(server.get_server_id());
  const auto reply = simulation.cluster.get_operator().execute_request(kListDisks, request);
  const auto disk = std::ranges::find(reply.disks(), ServerNode::get_disk_path(index),
                                      [](const auto& listed) { return listed.report().path(); });
  return disk == reply.disks().end() ? proto::ListedDisk() : *disk;
}

void wait_for_disk_state(Simulation& simulation, const ServerNode& server, std::size_t index,
                         proto::DiskStatusState state) {
  simulation.cluster.wait_until("the disk is " + proto::DiskStatusState_Name(state), [&] {
    const proto::ListedDisk disk = fetch_disk(simulation, server, index);
    return disk.has_report() && disk.state() == state;
  });
}

void set_disk_goal(Simulation& simulation, const ServerNode& server, std::size_t index,
                   proto::DiskGoal goal) {
  proto::SetDiskGoalRequest request;
  request.set_disk_id(fetch_disk(simulation, server, index).report().disk_id());
  request.set_goal(goal);
  simulation.cluster.get_operator().execute_request(kSetDiskGoal, request);
}

proto::AcceptLossReply start_loss_acceptance(Simulation& simulation) {
  override_commit_quorum(simulation);
  proto::AcceptLossRequest request;
  const proto::AcceptLossReply dry_run = wait_until_quiescent(simulation);
  request.set_outage_token(dry_run.outage_token());
  *request.mutable_given_up_server_ids() = dry_run.unreadable_server_ids();
  return simulation.cluster.get_operator().execute_request(kAcceptLoss, request);
}

proto::AcceptLossReply accept_loss(Simulation& simulation) {
  proto::AcceptLossReply reply = start_loss_acceptance(simulation);
  wait_until_quiescent(simulation);
  return reply;
}

void discard_abandoned_copies(Simulation& simulation) {
  const ClusterState state = read_etcd_state(simulation);
  for (const auto& [server_id, entry] : state.get_map().servers) {
    proto::AbandonedCopiesRequest request;
    request.set_server_id(server_id);
    request.set_known_epoch(state.get_map().epoch);
    simulation.cluster.get_operator().execute_request(kDeleteAbandonedCopies, request);
  }
}

}  // namespace kobalt
