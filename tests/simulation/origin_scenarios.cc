// Scenarios in which a volume is cloned in one step, or deleted while it has clones.
#include "monitor/catalog/hidden_origins.h"
#include "monitor/commit/commit_sets.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "simulation/snapshot_checker.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

template <typename Request>
Request make_request(Simulation& simulation, const std::string& name) {
  Request request;
  request.set_name(name);
  request.set_request_token(simulation.random.generate_uint64());
  return request;
}

VolumeContents read_contents(Simulation& simulation, TestVolume& source, const std::string& name) {
  ClientNode reader(simulation.environment, "reader-" + name);
  reader.start_process();
  const auto volume =
      run_until_result<std::unique_ptr<Volume>>(simulation.scheduler, [&](auto callback) {
        reader.get_client().attach_volume(name, proto::ATTACH_EXCLUSIVE, callback);
      });
  require_condition(volume.has_value(), "the clone is attached");
  VolumeContents contents;
  for (const GuestOperation& read : source.cover_regions(OperationKind::kRead)) {
    const Result<Buffer> data = run_until_result<Buffer>(simulation.scheduler, [&](auto callback) {
      (*volume)->read_data(read.offset_bytes, read.size_bytes, callback);
    });
    require_condition(data.has_value(), "the clone is readable");
    contents.merge(source.get_checker().identify_blocks(read.offset_bytes, data->get_span()));
  }
  const Result<void> detached = run_until_result<void>(
      simulation.scheduler, [&](auto callback) { (*volume)->detach_volume(callback); });
  require_condition(detached.has_value(), "the clone is detached");
  return contents;
}

/// Requires that the clone is a crash-consistent state of `source`, and adds it to the workload.
Workload::VolumeSlot& clone_volume(Simulation& simulation, Workload::VolumeSlot& source,
                                   const std::string& name) {
  SnapshotChecker checker(name, source.volume.get_checker());
  auto request = make_request<proto::SnapshotRequest>(simulation, source.volume.get_name());
  request.set_clone_name(name);
  proto::VolumeInfo clone;
  for (int attempt = 0; clone.name() != name; ++attempt) {
    require_condition(attempt < 600, "the snapshot of the clone becomes ready");
    simulation.scheduler.run_for(attempt == 0 ? 0ms : 100ms);
    clone = simulation.cluster.get_operator().execute_request(kCloneSnapshot, request);
  }
  checker.record_readiness();
  const VolumeContents contents = read_contents(simulation, source.volume, name);
  checker.check_contents(contents);
  return simulation.workload.get_volumes().emplace_back(source.volume.make_clone(name, contents),
                                                        clone.volume_id());
}

void wait_for_volume_count(Simulation& simulation, std::size_t expected_count) {
  for (int attempt = 0; read_etcd_state(simulation).get_volumes().size() != expected_count;
       ++attempt) {
    require_condition(attempt < 60, "every hidden volume without a clone is released");
    simulation.scheduler.run_for(1s);
  }
  check_origin_invariants(read_etcd_state(simulation));
}

void clone_volume_under_load(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 4));
  Workload& workload = simulation.workload;
  Workload::VolumeSlot& source = get_first_volume(simulation);
  workload.cover_volumes(OperationKind::kWrite);
  workload.start_load();
  for (const std::string name : {"first", "second"}) {
    scheduler.run_for(scheduler.get_random().generate_duration(100ms, 1s));
    clone_volume(simulation, source, name);
  }
  simulation.require_convergence();
}

/// Each clone has a hidden snapshot. The origin's deletion changes the layers that the servers
/// keep.
void delete_origins_of_clones(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 4));
  Workload& workload = simulation.workload;
  Workload::VolumeSlot& source = get_first_volume(simulation);
  const auto overwrite_and_clone = [&](const std::string& name) -> Workload::VolumeSlot& {
    workload.cover_volume(source, OperationKind::kWrite);
    workload.end_guests(source);
    return clone_volume(simulation, source, name);
  };
  Workload::VolumeSlot& first = overwrite_and_clone("first");
  Workload::VolumeSlot& middle = overwrite_and_clone("middle");
  Workload::VolumeSlot& last = clone_volume(simulation, middle, "last");
  workload.cover_volume(source, OperationKind::kWrite);

  const SimulatedEtcd::Entries backup = simulation.cluster.get_etcd().get_entries();
  simulation.hidden_volume_ids = {source.volume_id, middle.volume_id};
  workload.delete_volume(source);
  workload.delete_volume(middle);
  find_leader(simulation).crash_process();
  simulation.remove_faults();
  scheduler.run_for(10s);
  workload.cover_volumes(OperationKind::kRead);
  workload.delete_volume(first);

  simulation.cluster.get_etcd().restore_entries(backup);
  scheduler.run_for(10s);
  recover_cluster(simulation);
  simulation.require_convergence();
  wait_for_volume_count(simulation, 3);

  workload.cover_volumes(OperationKind::kRead);
  simulation.cluster.get_operator().execute_request(
      kFlattenVolume, make_request<proto::SnapshotRequest>(simulation, last.volume.get_name()));
  wait_for_volume_count(simulation, 1);
  simulation.hidden_volume_ids.clear();
  simulation.require_convergence();
}

/// DATA-120. The only evidence of the deletion is the layer map on the disks of the
/// servers that are no witnesses.
void recover_without_deletion_of_origin(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 2 * kWitnessCount);
  parameters.monitor.rebuild_delay = 1h;
  Simulation simulation(scheduler, parameters);
  Cluster& cluster = simulation.cluster;
  Workload& workload = simulation.workload;
  Workload::VolumeSlot& source = get_first_volume(simulation);
  const std::string name = source.volume.get_name();
  workload.cover_volume(source, OperationKind::kWrite);
  workload.end_guests(source);
  clone_volume(simulation, source, "clone");
  workload.cover_volume(source, OperationKind::kWrite);
  workload.end_guests(source);
  scheduler.run_for(5s);

  const proto::CommitSets sets = read_etcd_state(simulation).get_commits().sets();
  cluster.get_server(sets.witness_ids(0)).lose_power();
  simulation.hidden_volume_ids = {source.volume_id};
  workload.delete_volume(source);
  scheduler.run_for(2s);
  const proto::CommitSets later_sets = read_etcd_state(simulation).get_commits().sets();
  std::ranges::for_each(cluster.get_servers(), &Node::lose_power);
  cluster.get_etcd().restore_entries({});
  for (const ServerId server_id : sets.voter_ids()) {
    if (server_id == sets.witness_ids(0) ||
        (!is_witness(sets, server_id) && !is_witness(later_sets, server_id))) {
      cluster.get_server(server_id).start_process();
    }
  }
  require_condition(confirm_recovery(simulation, true).may_be_outdated(),
                    "the archive is outdated");
  require_condition(!read_etcd_state(simulation).get_volume_ids().contains(name),
                    "the recovery hides the deleted origin again");
  simulation.remove_faults();
  scheduler.run_for(20s);
  accept_unverified_volumes(simulation);
  require_condition(!read_etcd_state(simulation).get_volume_ids().contains(name),
                    "the origin stays hidden");
  wait_for_volume_count(simulation, 2);
  simulation.require_convergence();
}

}  // namespace

std::vector<Scenario> list_origin_scenarios() {
  return {{"clone_volume_under_load", clone_volume_under_load},
          {"delete_origins_of_clones", delete_origins_of_clones},
          {"recover_without_deletion_of_origin", recover_without_deletion_of_origin}};
}

}  // namespace kobalt
