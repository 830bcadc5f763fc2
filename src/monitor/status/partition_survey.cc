#include "monitor/status/partition_survey.h"

#include <algorithm>

#include "monitor/status/awaited_members.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxListedStalledPartitions = 16;

}  // namespace

PartitionSurvey survey_partitions(const ClusterMap& map, const ServerTracker& tracker,
                                  const Assignment* assignment) {
  PartitionSurvey survey;
  proto::PartitionCounts& counts = survey.counts;
  counts.set_total(map.rows.size());
  for (PartitionId partition_id = 0; partition_id < map.rows.size(); ++partition_id) {
    const PartitionRow& row = map.rows[partition_id];
    const auto get_state = [&](ServerId server_id) {
      return tracker.get_copy_state(server_id, partition_id);
    };
    const bool is_replicated = tracker.is_fully_replicated(partition_id);
    // A recovering copy serves each chunk as soon as it has merged it, waiting requests first.
    const auto can_serve = [&](ServerId server_id) {
      return get_state(server_id) != CopyState::kDown &&
             get_state(server_id) != CopyState::kFailed &&
             !is_verification_blocked(tracker, row, server_id, partition_id) &&
             !tracker.get_view(server_id).partitions_with_dropped_writes.contains(partition_id);
    };
    if (!row.is_serving() || ((!is_replicated || row.is_moving()) && !row.has_quorum(can_serve))) {
      counts.set_stalled(counts.stalled() + 1);
      if (survey.stalled_partitions.size() < kMaxListedStalledPartitions) {
        survey.stalled_partitions.push_back(partition_id);
      }
    } else if (is_replicated) {
      counts.set_healthy(counts.healthy() + 1);
    } else {
      counts.set_degraded(counts.degraded() + 1);
    }
    const bool is_waiting = !row.is_moving() && assignment != nullptr &&
                            have_different_servers(row.replicas, (*assignment)[partition_id]);
    const bool is_filling =
        !is_replicated && std::ranges::any_of(row.replicas, [&](ServerId server_id) {
          return get_state(server_id) != CopyState::kDown &&
                 get_state(server_id) != CopyState::kComplete;
        });
    counts.set_moving(counts.moving() + (row.is_moving() ? 1 : 0));
    counts.set_waiting_to_move(counts.waiting_to_move() + (is_waiting ? 1 : 0));
    survey.busy_count += row.is_moving() || is_waiting || is_filling ? 1 : 0;
  }
  return survey;
}

std::uint32_t count_stalling_partitions(const ClusterMap& map, const ServerTracker& tracker,
                                        const absl::btree_set<ServerId>& server_ids,
                                        const absl::btree_set<ServerId>& impaired_ids,
                                        CopyState min_state) {
  const auto is_stopping = [&](ServerId server_id) { return server_ids.contains(server_id); };
  std::uint32_t count = 0;
  for (PartitionId partition_id = 0; partition_id < map.rows.size(); ++partition_id) {
    const PartitionRow& row = map.rows[partition_id];
    const auto remains_complete = [&](ServerId server_id) {
      return !is_stopping(server_id) && !impaired_ids.contains(server_id) &&
             tracker.get_view(server_id).assessment.slow_disk_ids.empty() &&
             tracker.get_copy_state(server_id, partition_id) >= min_state;
    };
    if (std::ranges::any_of(row.get_members(), is_stopping) && !row.has_quorum(remains_complete)) {
      ++count;
    }
  }
  return count;
}

}  // namespace kobalt
