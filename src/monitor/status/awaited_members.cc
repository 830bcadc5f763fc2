#include "monitor/status/awaited_members.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "monitor/servers/disk_records.h"
#include "monitor/status/findings.h"

namespace kobalt {
namespace {

bool is_copy_absent(const ServerView& view, PartitionId partition_id) {
  return view.liveness == Liveness::kDown ||
         (view.missing_partitions.contains(partition_id) &&
          std::ranges::any_of(view.get_disk_reports(), is_absent));
}

bool has_failed_copy(const ServerTracker& tracker, ServerId server_id, PartitionId partition_id) {
  return tracker.get_copy_state(server_id, partition_id) == CopyState::kFailed;
}

absl::btree_set<PartitionId> list_waiting_partitions(const ClusterMap& map,
                                                     const ServerTracker& tracker) {
  absl::btree_set<PartitionId> partition_ids;
  for (const auto& [server_id, entry] : map.servers) {
    if (const ServerView& view = tracker.get_view(server_id); tracker.is_up(server_id)) {
      partition_ids.insert(view.unverified_partitions.begin(), view.unverified_partitions.end());
      partition_ids.insert(view.partitions_with_dropped_writes.begin(),
                           view.partitions_with_dropped_writes.end());
    }
  }
  return partition_ids;
}

/// `noun` is "server" or "disk".
proto::Finding make_awaited_finding(std::string_view noun, const std::string& id,
                                    std::size_t partition_count) {
  return make_finding(
      "awaited", fmt::format("{} {}", noun, id),
      fmt::format("may hold the only copy of recent writes, so {} partitions wait for it; bring it "
                  "back, or give those writes up with `kobalt {} remove {} --confirm-data-loss`",
                  partition_count, noun, id));
}

}  // namespace

bool is_verification_blocked(const ServerTracker& tracker, const PartitionRow& row,
                             ServerId server_id, PartitionId partition_id) {
  return tracker.get_view(server_id).unverified_partitions.contains(partition_id) &&
         std::ranges::any_of(row.get_members(), [&](ServerId member_id) {
           return is_copy_absent(tracker.get_view(member_id), partition_id) ||
                  has_failed_copy(tracker, member_id, partition_id);
         });
}

bool has_waiting_copy(const ServerTracker& tracker, const PartitionRow& row,
                      PartitionId partition_id) {
  return std::ranges::any_of(row.get_members(), [&](ServerId id) {
    const ServerView& view = tracker.get_view(id);
    return tracker.is_up(id) && (view.unverified_partitions.contains(partition_id) ||
                                 view.partitions_with_dropped_writes.contains(partition_id));
  });
}

bool is_failed_copy_awaited(const ServerTracker& tracker, const PartitionRow& row,
                            PartitionId partition_id) {
  const auto is_failed = [&](ServerId id) { return has_failed_copy(tracker, id, partition_id); };
  return std::ranges::any_of(row.get_members(), is_failed) &&
         has_waiting_copy(tracker, row, partition_id);
}

std::vector<proto::Finding> list_awaited_members(const ClusterState& state,
                                                 const ServerTracker& tracker) {
  absl::btree_map<ServerId, std::size_t> partition_counts;
  absl::btree_map<ServerId, std::size_t> lost_copy_counts;
  for (const PartitionId partition_id : list_waiting_partitions(state.get_map(), tracker)) {
    const PartitionRow& row = state.get_map().rows[partition_id];
    for (const ServerId member_id : row.get_members()) {
      if (is_copy_absent(tracker.get_view(member_id), partition_id)) {
        ++partition_counts[member_id];
      } else if (row.is_serving() && has_failed_copy(tracker, member_id, partition_id)) {
        ++lost_copy_counts[member_id];
      }
    }
  }
  std::vector<proto::Finding> findings;
  for (const auto& [server_id, partition_count] : partition_counts) {
    const proto::ServerRecord& record = state.get_servers().at(server_id);
    const ServerView& view = tracker.get_view(server_id);
    const bool is_down = view.liveness == Liveness::kDown;
    if (is_down && !record.is_data_loss_confirmed()) {
      findings.push_back(
          make_awaited_finding("server", std::to_string(server_id), partition_count));
    }
    for (const proto::DiskReport& disk : view.get_disk_reports()) {
      if (!is_down && is_absent(disk) &&
          !get_directive(record, disk.disk_id()).is_data_loss_confirmed()) {
        findings.push_back(
            make_awaited_finding("disk", fmt::format("{:016x}", disk.disk_id()), partition_count));
      }
    }
  }
  for (const auto& [server_id, partition_count] : lost_copy_counts) {
    findings.push_back(make_finding(
        "lost_copy", fmt::format("server {}", server_id),
        fmt::format("may have lost the only copy of recent writes, so {} partitions wait; give "
                    "those writes up with `kobalt cluster accept-loss --confirm-data-loss`",
                    partition_count)));
  }
  return findings;
}

}  // namespace kobalt
