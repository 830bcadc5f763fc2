// Scenarios in which two gateways share a volume through handovers.
#include <algorithm>
#include <array>
#include <set>

#include "protocol/messages/monitor_methods.h"
#include "simulation/dead_server_operator.h"
#include "simulation/fault_schedule.h"
#include "simulation/restricted_gateways.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

enum Side : std::uint8_t { kSource, kDestination };

Parameters add_gateways(Parameters parameters) {
  parameters.workload.client_count = 2;
  return parameters;
}

/// A simulation with one more volume, which the two client nodes share. The volume starts with half
/// of its final size.
class Migration {
 public:
  Migration(Scheduler& scheduler, const Parameters& parameters, PeerRole role = PeerRole::kClient)
      : volume_("migrating", parameters.workload),
        simulation_(scheduler, add_gateways(parameters)) {
    simulation_.cluster.get_operator().create_volume(volume_.get_name(), size_bytes_);
    if (role == PeerRole::kGateway) {
      restrict_clients(simulation_);
      permit_attach(simulation_, volume_.get_name(), get_node(kSource), proto::ATTACH_EXCLUSIVE);
    }
    start_guest(kSource, proto::ATTACH_EXCLUSIVE);
    wait_until_idle(kSource);
    if (role == PeerRole::kGateway) {
      permit_attach(simulation_, volume_.get_name(), get_node(kDestination),
                    proto::ATTACH_HANDOVER);
    }
    start_guest(kDestination, proto::ATTACH_HANDOVER);
    simulation_.cluster.wait_until("the source knows of the destination", [this] {
      const proto::VolumeInfo info = fetch_volume();
      return !info.standby().empty() && !info.is_holder_behind();
    });
  }

  [[nodiscard]] Simulation& get_simulation() { return simulation_; }
  [[nodiscard]] ClientNode& get_node(Side side) { return simulation_.workload.get_clients()[side]; }
  /// Returns null if the guest has ended.
  [[nodiscard]] std::shared_ptr<Guest> find_guest(Side side) const {
    std::shared_ptr<Guest> guest = guests_[side].lock();
    return guest && !guest->has_ended() ? guest : nullptr;
  }
  [[nodiscard]] const GuestStatistics& get_statistics(Side side) const { return statistics_[side]; }

  /// Replaces a guest that has ended.
  void start_guest(Side side, proto::AttachMode mode) {
    if (ClientNode& node = get_node(side); node.is_running() && !find_guest(side)) {
      node.destroy_guests_if([&](Guest& guest) { return &guest.get_test_volume() == &volume_; });
      statistics_[side].is_corruption_possible =
          simulation_.workload.get_statistics().is_corruption_possible;
      guests_[side] = node.add_guest(volume_, mode, statistics_[side], Guest::Kind::kShareable);
    }
  }

  void enqueue_operations(Side side, double write_probability) {
    for (const auto guest = find_guest(side); guest && guest->get_backlog() < 4;) {
      guest->enqueue_operation(volume_.generate_operation(simulation_.random, write_probability));
    }
  }

  void cover_volume(Side side, OperationKind kind) {
    find_guest(side)->enqueue_cover(kind);
    wait_until_idle(side);
    require_condition(find_guest(side) != nullptr, "the guest is still running");
  }

  void wait_until_idle(Side side) {
    simulation_.cluster.wait_until("the guest's operations have completed", [&] {
      const auto guest = find_guest(side);
      return !guest || guest->is_idle();
    });
  }

  /// Keeps the source busy with reads and writes, and the destination as given.
  void run_load(Duration duration, double destination_write_probability) {
    for (Duration time{}; time < duration; time += 2ms) {
      enqueue_operations(kSource, 0.5);
      enqueue_operations(kDestination, destination_write_probability);
      simulation_.scheduler.run_for(2ms);
    }
  }

  /// Does not wait. Guests leave out the operations beyond the size that they see.
  void grow_volume() {
    size_bytes_ =
        kBlockBytes * simulation_.random.generate_between(size_bytes_ / kBlockBytes,
                                                          volume_.get_size_bytes() / kBlockBytes);
    simulation_.cluster.get_operator().send_request(kChangeSettings, build_resize_request(),
                                                    [](const auto& /*reply*/) {});
  }

  /// Returns after the requests that the leader has already received, too.
  void execute_resize() {
    simulation_.cluster.get_operator().execute_request(kChangeSettings, build_resize_request());
  }

  void grow_to_final_size(Side side) {
    size_bytes_ = volume_.get_size_bytes();
    execute_resize();
    simulation_.cluster.wait_until("the guest sees the final size", [&] {
      return find_guest(side)->get_size_bytes() == size_bytes_;
    });
  }

  proto::VolumeInfo fetch_volume() {
    return simulation_.cluster.get_operator().fetch_volume(volume_.get_name());
  }

 private:
  proto::ChangeSettingsRequest build_resize_request() {
    proto::ChangeSettingsRequest request;
    request.set_name(volume_.get_name());
    request.set_size_bytes(size_bytes_);
    request.set_request_token(simulation_.random.generate_uint64());
    return request;
  }

  // The guests, which the simulation owns, refer to these.
  TestVolume volume_;
  std::array<GuestStatistics, 2> statistics_;

  Simulation simulation_;
  std::uint64_t size_bytes_ = volume_.get_size_bytes() / kBlockBytes / 2 * kBlockBytes;
  std::array<std::weak_ptr<Guest>, 2> guests_;
};

void share_volume_under_load(Scheduler& scheduler) {
  Migration migration(scheduler, generate_low_latency_parameters(scheduler, 4));
  migration.grow_to_final_size(kSource);
  migration.run_load(2s, 0.5);
  for (const Side side : {kSource, kDestination}) {
    const GuestStatistics& statistics = migration.get_statistics(side);
    require_condition(statistics.success_count > 5 && statistics.max_latency < 500ms,
                      "neither side starves");
  }
  const auto detaching_side = scheduler.get_random().choose_value({kSource, kDestination});
  const Side remaining_side = detaching_side == kSource ? kDestination : kSource;
  migration.find_guest(detaching_side)->detach_volume();
  migration.wait_until_idle(detaching_side);
  migration.cover_volume(remaining_side, OperationKind::kWrite);
  migration.cover_volume(remaining_side, OperationKind::kRead);
  const proto::VolumeInfo info = migration.fetch_volume();
  require_condition(
      info.holder() == migration.get_node(remaining_side).get_host() && info.standby().empty(),
      "the remaining side holds the volume alone");
}

void share_limited_volume(Scheduler& scheduler) {
  constexpr std::uint64_t kIopsLimit = 50;
  constexpr std::chrono::seconds kLoadDuration = 4s;
  Migration migration(scheduler, generate_low_latency_parameters(scheduler, 4));
  migration.grow_to_final_size(kSource);
  OperatorNode& operator_node = migration.get_simulation().cluster.get_operator();
  proto::ChangeSettingsRequest request;
  request.set_name(migration.fetch_volume().name());
  request.set_iops(kIopsLimit);
  operator_node.execute_request(kChangeSettings, request);
  scheduler.run_for(2s);
  migration.run_load(kLoadDuration, 0.5);
  const std::uint64_t source_count = migration.get_statistics(kSource).success_count;
  const std::uint64_t destination_count = migration.get_statistics(kDestination).success_count;
  require_condition(source_count > 0 && destination_count > 0, "neither side starves");
  require_condition(source_count + destination_count <= kIopsLimit * (kLoadDuration.count() + 1),
                    "both sides together stay within the limit");
}

/// Servers refuse the generation of each handover until they have learned of it. Here no heartbeat
/// brings it, and the leader reaches only one of the replicas.
void hand_over_between_restricted_gateways(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 3);
  parameters.monitor.failure_timeout = 1h;
  Migration migration(scheduler, parameters, PeerRole::kGateway);
  migration.grow_to_final_size(kSource);
  auto& servers = migration.get_simulation().cluster.get_servers();
  lose_requests(migration.get_simulation().cluster.get_monitors(), kHeartbeat.id);
  lose_requests(servers, kStageUpdate.id);
  servers.front().clear_loss_probabilities();
  for (const Side side : {kDestination, kSource}) {
    migration.cover_volume(side, OperationKind::kWrite);
    migration.cover_volume(side, OperationKind::kRead);
  }
}

void lose_migration_destination(Scheduler& scheduler) {
  Migration migration(scheduler, generate_low_latency_parameters(scheduler, 4));
  Random& random = scheduler.get_random();
  migration.run_load(random.generate_duration({}, 300ms), 0);
  random.generate_bool(0.5) ? migration.get_node(kDestination).retire_node()
                            : migration.get_node(kDestination).set_paused(true);
  migration.cover_volume(kSource, OperationKind::kWrite);
  migration.cover_volume(kSource, OperationKind::kRead);
}

/// The destination takes over while the source's writes are stored but not acknowledged.
void isolate_migration_source(Scheduler& scheduler) {
  Migration migration(scheduler, generate_low_latency_parameters(scheduler, 4));
  Simulation& simulation = migration.get_simulation();
  migration.grow_to_final_size(kSource);
  migration.find_guest(kSource)->enqueue_cover(OperationKind::kWrite);
  const std::string& host = migration.get_node(kSource).get_host();
  scheduler.run_for(simulation.random.generate_duration({}, 2ms));
  // The writes keep arriving for a while, so that the destination usually reads them.
  for (const ServerNode& server : simulation.cluster.get_servers()) {
    simulation.environment.network.set_link_blocked(server.get_host(), host, true);
  }
  scheduler.run_for(simulation.random.choose_value<Duration>({0ms, 20ms, 20ms}));
  simulation.environment.network.set_host_isolated(host, true);
  migration.cover_volume(kDestination, OperationKind::kRead);
  const bool has_destination_written = simulation.random.generate_bool(0.5);
  if (has_destination_written) {
    migration.cover_volume(kDestination, OperationKind::kWrite);
  }
  simulation.environment.network.set_host_isolated(host, false);
  migration.wait_until_idle(kSource);
  require_condition(has_destination_written || migration.find_guest(kSource),
                    "a destination that only reads does not fence the source");
  migration.cover_volume(kDestination, OperationKind::kRead);
}

/// The servers store the source's writes, but their replies are lost.
void overwrite_interrupted_writes_of_source(Scheduler& scheduler) {
  Migration migration(scheduler, generate_low_latency_parameters(scheduler, 4));
  Simulation& simulation = migration.get_simulation();
  migration.grow_to_final_size(kSource);
  migration.grow_to_final_size(kDestination);
  migration.cover_volume(kSource, OperationKind::kWrite);
  const std::string& host = migration.get_node(kSource).get_host();
  for (const ServerNode& server : simulation.cluster.get_servers()) {
    simulation.environment.network.set_link_blocked(server.get_host(), host, true);
  }
  migration.find_guest(kSource)->enqueue_cover(OperationKind::kWrite);
  scheduler.run_for(20ms);
  simulation.environment.network.set_host_isolated(host, true);
  migration.cover_volume(kDestination, OperationKind::kRead);
  migration.cover_volume(kDestination, OperationKind::kWrite);
  simulation.environment.network.reset_connections(host);
  simulation.environment.network.set_host_isolated(host, false);
  migration.wait_until_idle(kSource);
  migration.cover_volume(kDestination, OperationKind::kRead);
}

void migrate_under_faults(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  Migration migration(scheduler, generate_parameters(random));
  Simulation& simulation = migration.get_simulation();
  std::set<Side> detached_sides;
  {
    const FaultSchedule schedule(simulation, DamageLimit::kOneServer);
    for (std::uint64_t count = random.generate_between(20, 100); count > 0; --count) {
      const auto side = random.choose_value({kSource, kDestination});
      migration.start_guest(side,
                            random.choose_value({proto::ATTACH_RESUME, proto::ATTACH_HANDOVER}));
      migration.enqueue_operations(side, random.choose_value({0.0, 0.5}));
      if (const auto guest = migration.find_guest(side); guest && random.generate_bool(0.03)) {
        guest->detach_volume();
        detached_sides.insert(side);
      }
      if (random.generate_bool(0.05)) {
        migration.grow_volume();
      }
      scheduler.run_for(
          random.generate_duration({}, random.choose_value<Duration>({5ms, 50ms, 500ms})));
    }
  }
  // A lost copy beside a power cut waits for an operator (rule R10).
  DeadServerOperator dead_server_operator(simulation);
  simulation.remove_faults();
  // The detach of a crashed process may still be pending, and then fences its successor.
  migration.execute_resize();
  simulation.cluster.wait_until("both sides share the volume and are idle", [&] {
    const proto::VolumeInfo info = migration.fetch_volume();
    return std::ranges::count_if(std::array{kSource, kDestination}, [&](Side side) {
             migration.start_guest(side, proto::ATTACH_HANDOVER);
             const auto guest = migration.find_guest(side);
             const std::string& name = migration.get_node(side).get_host();
             if (guest && guest->is_idle() && name != info.holder() && name != info.standby() &&
                 detached_sides.contains(side)) {
               guest->detach_volume();
               return false;
             }
             return guest && guest->is_idle();
           }) == 2;
  });
  for (const Side side : {kSource, kDestination}) {
    migration.grow_to_final_size(side);
    migration.cover_volume(side, OperationKind::kRead);
  }
}

}  // namespace

std::vector<Scenario> list_migration_scenarios() {
  return {{"share_volume_under_load", share_volume_under_load},
          {"share_limited_volume", share_limited_volume},
          {"hand_over_between_restricted_gateways", hand_over_between_restricted_gateways},
          {"flatten_clone_during_origin_reads", flatten_clone_during_origin_reads},
          {"seal_stale_replica_under_snapshot", seal_stale_replica_under_snapshot},
          {"lose_clone_during_origin_reads", lose_clone_during_origin_reads},
          {"lose_migration_destination", lose_migration_destination},
          {"isolate_migration_source", isolate_migration_source},
          {"overwrite_interrupted_writes_of_source", overwrite_interrupted_writes_of_source},
          {"migrate_under_faults", migrate_under_faults}};
}

}  // namespace kobalt
