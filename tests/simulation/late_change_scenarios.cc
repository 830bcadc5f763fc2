// Scenarios in which an old request or an old archive must not undo later changes.

#include <algorithm>

#include "protocol/messages/import_methods.h"
#include "protocol/messages/snapshot_group_methods.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// No server is replaced.
Parameters generate_static_parameters(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, kReplicaCount);
  parameters.monitor.rebuild_delay = 1h;
  parameters.workload.region_count = 1;
  return parameters;
}

template <typename Request>
Request make_request(Simulation& simulation, const std::string& name) {
  Request request;
  request.set_name(name);
  request.set_request_token(simulation.random.generate_uint64());
  return request;
}

proto::SnapshotRequest make_snapshot_request(Simulation& simulation, const std::string& snapshot) {
  return make_request<proto::SnapshotRequest>(
      simulation, get_first_volume(simulation).volume.get_name() + "@" + snapshot);
}

proto::VolumeInfo fetch_first_volume(Simulation& simulation) {
  return simulation.cluster.get_operator().fetch_volume(
      get_first_volume(simulation).volume.get_name());
}

void wait_until_snapshots_ready(Simulation& simulation) {
  simulation.cluster.wait_until("no snapshot is pending", [&] {
    return !fetch_first_volume(simulation).has_pending_snapshot();
  });
}

/// Each request names the sequence that its caller saw, and arrives after later changes.
void deliver_late_destructive_requests(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_static_parameters(scheduler));
  OperatorNode& operator_node = simulation.cluster.get_operator();
  Workload::VolumeSlot& slot = get_first_volume(simulation);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.end_guests(slot);
  operator_node.execute_request(kCreateSnapshot, make_snapshot_request(simulation, "old"));
  operator_node.create_volume("reused", kChunkBytes);
  proto::SnapshotRequest rollback = make_snapshot_request(simulation, "old");
  auto deletion = make_request<proto::DeleteVolumeRequest>(simulation, "reused");
  rollback.set_known_sequence(read_etcd_state(simulation).get_sequence());
  deletion.set_known_sequence(rollback.known_sequence());

  simulation.workload.cover_volumes(OperationKind::kWrite);
  simulation.workload.end_guests(slot);
  operator_node.execute_request(kDeleteVolume,
                                make_request<proto::DeleteVolumeRequest>(simulation, "reused"));
  operator_node.create_volume("reused", kChunkBytes);
  if (simulation.random.generate_bool(0.5)) {
    find_leader(simulation).crash_process();
    simulation.cluster.remove_faults();
  }
  const auto rollback_error = get_error_code(operator_node.try_request(kRollBackVolume, rollback));
  const auto deletion_error = get_error_code(operator_node.try_request(kDeleteVolume, deletion));
  simulation.workload.cover_volumes(OperationKind::kRead);
  operator_node.fetch_volume("reused");
  require_condition(rollback_error == ErrorCode::kConflict && deletion_error == rollback_error,
                    "both late requests fail with kConflict");
}

/// Erases etcd, and recovers from the archive of server 3 alone. The others return afterwards, and
/// their later archive is adopted.
void recover_from_third_server(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  simulation.workload.end_guests(get_first_volume(simulation));
  cluster.get_operator().create_volume("recent", kChunkBytes);
  std::ranges::for_each(cluster.get_servers(), &Node::crash_process);
  std::ranges::for_each(cluster.get_monitors(), &Node::crash_process);
  cluster.get_etcd().restore_entries({});
  std::ranges::for_each(cluster.get_monitors(), &Node::start_process);
  cluster.get_server(3).start_process();
  require_condition(confirm_recovery(simulation, true).was_recovered(), "the archive is used");
  simulation.scheduler.run_for(5s);
  simulation.remove_faults();
  cluster.wait_until("the later archive is adopted", [&] {
    return read_etcd_state(simulation).get_volume_ids().contains("recent");
  });
  accept_unverified_volumes(simulation);
  cluster.wait_until_healthy();
}

/// Aborting the archive's import would make the layers of all later writes garbage.
void recover_archive_with_open_import(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_static_parameters(scheduler));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto advance_import = [&](auto method) {
    const proto::VolumeInfo volume = fetch_first_volume(simulation);
    auto request = make_request<proto::ImportRequest>(simulation, volume.name());
    request.set_generation(volume.generation());
    simulation.cluster.get_operator().execute_request(method, request);
    scheduler.run_for(5s);
    simulation.workload.cover_volumes(OperationKind::kWrite);
  };
  advance_import(kBeginImport);
  simulation.cluster.get_server(3).crash_process();
  advance_import(kCommitImport);
  recover_from_third_server(simulation);
  simulation.workload.cover_volumes(OperationKind::kRead);
}

Buffer read_snapshot(Simulation& simulation, const std::string& name) {
  ClientNode reader(simulation.environment, "snapshot-reader");
  reader.start_process();
  const auto snapshot =
      run_until_result<std::unique_ptr<Volume>>(simulation.scheduler, [&](auto callback) {
        reader.get_client().attach_volume(name, proto::ATTACH_EXCLUSIVE, callback);
      });
  require_condition(snapshot.has_value(), "the snapshot exists");
  const GuestOperation read =
      get_first_volume(simulation).volume.cover_regions(OperationKind::kRead).front();
  const Result<Buffer> data = run_until_result<Buffer>(simulation.scheduler, [&](auto callback) {
    (*snapshot)->read_data(read.offset_bytes, read.size_bytes, callback);
  });
  require_condition(data.has_value(), "the snapshot is readable");
  return *data;
}

/// Restarting the archive's group would fold the layers of all later snapshots into one.
void recover_archive_with_open_group(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_static_parameters(scheduler));
  OperatorNode& operator_node = simulation.cluster.get_operator();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  operator_node.create_volume("second", kChunkBytes);
  proto::CreateSnapshotGroupRequest group;
  group.set_request_token(simulation.random.generate_uint64());
  group.add_names(make_snapshot_request(simulation, "group").name());
  group.add_names("second@group");
  ClientNode& holder = *get_first_volume(simulation).current_node;
  holder.set_paused(true);
  operator_node.execute_request(kCreateSnapshotGroup, group);
  scheduler.run_for(1s);
  simulation.cluster.get_server(3).crash_process();
  holder.set_paused(false);
  wait_until_snapshots_ready(simulation);

  simulation.workload.cover_volumes(OperationKind::kWrite);
  const proto::SnapshotRequest later = make_snapshot_request(simulation, "later");
  operator_node.execute_request(kCreateSnapshot, later);
  wait_until_snapshots_ready(simulation);
  const Buffer expected = read_snapshot(simulation, later.name());
  simulation.workload.cover_volumes(OperationKind::kWrite);
  recover_from_third_server(simulation);
  require_condition(
      std::ranges::equal(read_snapshot(simulation, later.name()).get_span(), expected.get_span()),
      "the later snapshot is unchanged");
  simulation.workload.cover_volumes(OperationKind::kRead);
}

}  // namespace

std::vector<Scenario> list_late_change_scenarios() {
  return {{"deliver_late_destructive_requests", deliver_late_destructive_requests},
          {"recover_archive_with_open_import", recover_archive_with_open_import},
          {"recover_archive_with_open_group", recover_archive_with_open_group}};
}

}  // namespace kobalt
