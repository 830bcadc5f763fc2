// Faults of disks.
#include <spdlog/spdlog.h>

#include "placement/map_history.h"
#include "protocol/messages/disk_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "simulation/disk_damage.h"
#include "simulation/faults.h"
#include "simulation/recovery_steps.h"

namespace kobalt {

using namespace std::chrono_literals;

void Faults::set_disk_conditions_for(ServerNode& server, const DiskConditions& conditions) {
  SimulatedDisk& disk = random_.choose_element(server.get_disks());
  disk.get_conditions() = conditions;
  schedule_action(generate_duration(), [this, &disk] { disk.get_conditions() = parameters_.disk; });
}

void Faults::slow_disks() {
  DiskConditions conditions = parameters_.disk;
  conditions.maximum_latency = random_.choose_value<Duration>({20ms, 200ms, 2s});
  set_disk_conditions_for(choose_server(), conditions);
}

void Faults::fail_disk_operations() {
  DiskConditions conditions = parameters_.disk;
  conditions.read_error_probability = random_.choose_value({0.0, 0.0, 0.2, 1.0});
  conditions.write_error_probability = random_.choose_value({0.0, 0.2, 1.0});
  conditions.flush_error_probability = random_.choose_value({0.0, 0.2, 1.0});
  workload_.get_statistics().is_corruption_possible |= conditions.read_error_probability > 0;
  set_disk_conditions_for(choose_damaged_server(), conditions);
}

/// A disk that stays away for the rebuild delay is given up, so this and the next count as damage.
void Faults::hang_disk() {
  SimulatedDisk& disk = random_.choose_element(choose_damaged_server().get_disks());
  disk.get_conditions().is_hung = true;
  const Duration timeout = random_.choose_value({Duration(), parameters_.server.disk_timeout + 2s});
  schedule_action(timeout + generate_duration(),
                  [&disk] { disk.get_conditions().is_hung = false; });
}

/// After a power cut, one disk appears late, and all may have other names.
void Faults::start_before_disk() {
  if (parameters_.disk_count < 2) {
    return;
  }
  ServerNode& server = choose_damaged_server();
  server.lose_power();
  server.restore_missing_disks();
  server.set_disk_missing(random_.generate_below(parameters_.disk_count), true);
  if (random_.generate_bool(0.5)) {
    server.rename_disks();
  }
  const Duration downtime = generate_duration();
  schedule_start(server, downtime);
  schedule_action(downtime + generate_duration(), [&server] { server.restore_missing_disks(); });
}

/// Drains a disk for a while, which moves partitions between servers or disks and back.
void Faults::drain_disk() {
  if (parameters_.disk_count < 2) {
    return;
  }
  proto::ListDisksRequest query;
  query.set_server_id(choose_server().get_server_id());
  const auto set_goal = [this](std::uint64_t disk_id, proto::DiskGoal goal) {
    proto::SetDiskGoalRequest request;
    request.set_disk_id(disk_id);
    request.set_goal(goal);
    cluster_.get_operator().send_request(kSetDiskGoal, request, [](const auto& /*reply*/) {});
  };
  cluster_.get_operator().send_request(
      kListDisks, query, lifetime_.guard([this, set_goal](const auto& reply) {
        if (!reply || reply->disks().empty()) {
          return;
        }
        // One disk per server, so that no server loses all its weight.
        const std::uint64_t disk_id =
            drained_disk_ids_
                .try_emplace(reply->disks(0).server_id(), reply->disks(0).report().disk_id())
                .first->second;
        set_goal(disk_id, proto::DISK_GOAL_DRAIN);
        schedule_action(generate_rebuild_duration(),
                        [set_goal, disk_id] { set_goal(disk_id, proto::DISK_GOAL_USE); });
      }));
}

void Faults::corrupt_disk() {
  workload_.get_statistics().is_corruption_possible = true;
  SimulatedDisk& disk = random_.choose_element(choose_damaged_server().get_disks());
  if (random_.generate_bool(0.75)) {
    using enum FlipTarget;
    const FlipTarget target = random_.choose_value({kGuestData, kGuestData, kGuestData, kIndexPage,
                                                    kIndexPage, kSuperblock, kLog, kOtherMetadata});
    const double probability = random_.choose_value({0.2, 1.0});
    flip_bits(disk, parameters_, random_, target, probability);
    if (target != kGuestData) {
      flip_bits(disk, parameters_, random_, kGuestData, probability);
    }
  } else {
    flip_bits(disk, parameters_, random_, FlipTarget::kAnyBlock, random_.choose_value({0.02, 0.2}));
  }
}

void Faults::restart_with_wiped_disks(ServerNode& server) {
  server.lose_power();
  for (SimulatedDisk& disk : server.get_disks()) {
    if (random_.generate_bool(0.7)) {
      spdlog::info("a disk of {} is wiped", server.get_host());
      disk.wipe_contents();
    }
  }
  schedule_start(server, generate_duration());
}

void Faults::wipe_disk() { restart_with_wiped_disks(choose_damaged_server()); }

/// The fault model requires that the two servers are not replicas of the same partition. That could
/// be false with a second partition, or with a map that is several epochs old.
void Faults::wipe_move_source_and_target() {
  if (parameters_.monitor.partition_count > 1) {
    return;
  }
  const auto deadline = simulation_.scheduler.get_time() + parameters_.monitor.epoch_interval;
  cluster_.get_operator().send_request(
      kGetMonitorMap, {}, lifetime_.guard([this, deadline](const auto& reply) {
        if (!reply || simulation_.scheduler.get_time() > deadline) {
          return;
        }
        MapHistory history;
        KOBALT_CHECK(history.apply_update(reply->map_update()));
        const PartitionRow& row = history.get_map().rows.front();
        for (const ServerId server_id : row.replicas) {
          ServerNode* source = &cluster_.get_server(server_id);
          if (row.get_members().size() > row.replicas.size() && !row.target.contains(server_id) &&
              (damaged_server_ == nullptr || damaged_server_ == source)) {
            damaged_server_ = source;
            schedule_action({}, [this, source, target_id = row.get_members().back()] {
              std::set<ServerId> wiped_ids = simulation_.wiped_server_ids;
              wiped_ids.insert({source->get_server_id(), target_id});
              // Only the programs of release 0.2.0 can override the quorum of its formats.
              if (const ClusterState state = read_etcd_state(simulation_);
                  !state.is_enabled(Feature::kStoredRows) &&
                  !has_quorum_without(state, wiped_ids)) {
                return;
              }
              simulation_.wiped_server_ids = std::move(wiped_ids);
              restart_with_wiped_disks(*source);
              restart_with_wiped_disks(cluster_.get_server(target_id));
            });
          }
        }
      }));
}

void Faults::restore_old_disk() {
  ServerNode& server = choose_damaged_server();
  SimulatedDisk& disk = random_.choose_element(server.get_disks());
  proto::GetRegistrationRequest request;
  request.set_server_id(server.get_server_id());
  auto restore_image = lifetime_.guard([this, &server, &disk, image = disk.take_snapshot()](
                                           const Result<proto::Registration>& registration) {
    if (registration && is_rollback_detectable(image, parameters_, *registration)) {
      server.lose_power();
      spdlog::info("a disk of {} returns to an earlier state", server.get_host());
      disk.restore_snapshot(image);
      schedule_start(server, generate_duration());
    }
  });
  schedule_action(
      generate_duration(), [this, request, restore_image = std::move(restore_image)]() mutable {
        cluster_.get_operator().send_request(kGetRegistration, request, std::move(restore_image));
      });
}

}  // namespace kobalt
