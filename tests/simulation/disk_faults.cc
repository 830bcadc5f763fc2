// Faults of disks.
#include <spdlog/spdlog.h>

#include "placement/map_history.h"
#include "protocol/monitor_methods.h"
#include "simulation/disk_damage.h"
#include "simulation/faults.h"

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

void Faults::corrupt_disk() {
  workload_.get_statistics().is_corruption_possible = true;
  SimulatedDisk& disk = random_.choose_element(choose_damaged_server().get_disks());
  if (random_.generate_bool(0.75)) {
    flip_bits(disk, parameters_, random_, FlipTarget::kGuestData, random_.choose_value({0.2, 1.0}));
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
          if (row.is_moving() && !row.target.contains(server_id) &&
              (damaged_server_ == nullptr || damaged_server_ == source)) {
            damaged_server_ = source;
            schedule_action({}, [this, source, target_id = row.get_members().back()] {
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
