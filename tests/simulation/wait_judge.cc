#include "simulation/wait_judge.h"

#include <algorithm>
#include <utility>

namespace kobalt {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(50);

bool has_damaged_disk(ServerNode& server) {
  return std::ranges::any_of(server.get_disks(), [](const SimulatedDisk& disk) {
    return disk.get_counters().count_silent_faults() > 0;
  });
}

/// Returns whether the server has served from all its disks, without a fault, since the last check.
bool is_undisturbed(ServerNode& server, Duration now) {
  const ReplicaContext* context = server.find_context();
  return context != nullptr && !context->assignment.has_absent_disk() &&
         context->view.get_history().get_unconfirmed_count() == 0 &&
         now - server.get_disruption_time() > kCheckInterval &&
         std::ranges::all_of(server.get_disks(), [&](SimulatedDisk& disk) {
           const DiskConditions& conditions = disk.get_conditions();
           return !conditions.has_fault() &&
                  conditions.maximum_latency <= SimulatedDisk::kMaxNormalLatency &&
                  now - disk.get_disruption_time() > kCheckInterval;
         });
}

}  // namespace

WaitJudge::WaitJudge(Environment& environment, Cluster& cluster, Workload& workload)
    : environment_(environment), cluster_(cluster), workload_(workload) {
  check_servers();
}

bool WaitJudge::has_cause_to_await(ServerId member_id) const {
  for (const auto& [server_id, history] : servers_) {
    ServerNode& server = cluster_.get_server(server_id);
    const ReplicaContext* context = server.find_context();
    if (server_id == member_id || context == nullptr) {
      continue;
    }
    for (const PartitionId partition_id : context->partitions.get_partitions()) {
      if (context->get_row(partition_id).has_member(member_id) &&
          (history.copies[partition_id].was_interrupted || has_damaged_disk(server))) {
        return true;
      }
    }
  }
  return false;
}

void WaitJudge::check_servers() {
  event_id_ = environment_.scheduler.schedule_event(kCheckInterval, [this] { check_servers(); });
  for (ServerNode& server : cluster_.get_servers()) {
    ServerHistory& history = servers_[server.get_server_id()];
    history.copies.resize(environment_.parameters.monitor.partition_count);
    record_power_loss(server, history);
    record_progress(server, history);
    if (server.find_context() != nullptr && !has_damaged_disk(server)) {
      check_copies(server, history);
    }
  }
}

void WaitJudge::record_power_loss(const ServerNode& server, ServerHistory& history) const {
  bool has_new_disk = false;
  if (const ReplicaContext* context = server.find_context()) {
    for (const Disk* disk : context->assignment.get_disks()) {
      if (std::ranges::count(history.disk_ids, disk->get_disk_id()) == 0) {
        history.disk_ids.push_back(disk->get_disk_id());
        has_new_disk = true;
      }
    }
  }
  // Until a disk has served, no position file tells a process's crash from a power loss.
  if (has_new_disk) {
    history.settled_generations.clear();
    history.sampled_generations.reset();
  } else if (history.power_loss_count == server.get_power_loss_count()) {
    return;
  }
  history.power_loss_count = server.get_power_loss_count();
  for (CopyHistory& copy : history.copies) {
    if (has_new_disk || !copy.crash_generations) {
      const bool has_voted = copy.absent_time + kSettlingTime < history.sample_time;
      copy.crash_generations = has_voted ? history.settled_generations : Generations();
    }
    copy.unsettled_time = environment_.scheduler.get_time();
  }
}

void WaitJudge::record_progress(ServerNode& server, ServerHistory& history) const {
  const Duration now = environment_.scheduler.get_time();
  if (!is_undisturbed(server, now)) {
    history.sampled_generations.reset();
    for (CopyHistory& copy : history.copies) {
      copy.unsettled_time = now;
      copy.was_interrupted = true;
    }
  }
  const ReplicaContext* context = server.find_context();
  if (context == nullptr) {
    return;
  }
  // A disk settles no revision that only a peer has supplied.
  if (context->view.get_complete_revision() == context->view.get_generation_revision() &&
      (!history.sampled_generations || now - history.sample_time >= kSettlingTime)) {
    if (history.sampled_generations) {
      history.settled_generations = *history.sampled_generations;
    }
    history.sampled_generations.emplace();
    for (const Workload::VolumeSlot& slot : workload_.get_volumes()) {
      (*history.sampled_generations)[slot.volume_id] =
          context->view.get_issued_generation(slot.volume_id);
    }
    history.sample_time = now;
  }
  for (PartitionId partition_id = 0; partition_id < history.copies.size(); ++partition_id) {
    CopyHistory& copy = history.copies[partition_id];
    if (!context->partitions.is_member(partition_id)) {
      copy.absent_time = now;
    } else if (context->partitions.get_recovery(partition_id) != RecoveryState::kNone ||
               context->partitions.has_dropped_writes(partition_id)) {
      copy.unsettled_time = now;
    }
    if (now - copy.unsettled_time >= kSettlingTime) {
      copy.was_interrupted = false;
      copy.crash_generations.reset();
    }
  }
}

void WaitJudge::check_copies(const ServerNode& server, const ServerHistory& history) const {
  const ReplicaContext& context = *server.find_context();
  for (const PartitionId partition_id : context.partitions.get_partitions()) {
    if (context.partitions.get_recovery(partition_id) != RecoveryState::kUnverified) {
      continue;
    }
    const std::optional<Generations>& generations = history.copies[partition_id].crash_generations;
    if (!generations) {
      report_violation(
          "partition_id={} of {} is unverified, although it has settled since the last power loss",
          partition_id, server.get_host());
    }
    // An earlier release does not record when an attachment began.
    if (environment_.parameters.initial_release != kCurrentVersion) {
      continue;
    }
    for (const auto& [volume_id, generation] : *generations) {
      if (context.holder_reports.is_generation_verified(volume_id, generation) &&
          context.view.get_generations().get_end_revision(volume_id, generation) ==
              GenerationTable::kOpenEndRevision &&
          context.get_volume_recovery(partition_id, volume_id) == RecoveryState::kUnverified) {
        report_violation(
            "volume_id={} waits for partition_id={} of {}, although generation={} has run since "
            "before the power loss, and has reported its positions",
            volume_id, partition_id, server.get_host(), generation);
      }
    }
  }
}

}  // namespace kobalt
