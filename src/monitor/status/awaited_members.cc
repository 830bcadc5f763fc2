#include "monitor/status/awaited_members.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "monitor/servers/disk_records.h"
#include "monitor/status/findings.h"

namespace kobalt {
namespace {

bool is_offline(const proto::DiskReport& disk) {
  return disk.is_registered() && disk.condition() == proto::DISK_OFFLINE;
}

bool is_copy_absent(const ServerView& view, PartitionId partition_id) {
  return view.liveness == Liveness::kDown ||
         (view.missing_partitions.contains(partition_id) &&
          std::ranges::any_of(view.get_disk_reports(), is_offline));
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
           return is_copy_absent(tracker.get_view(member_id), partition_id);
         });
}

std::vector<proto::Finding> list_awaited_members(const ClusterState& state,
                                                 const ServerTracker& tracker) {
  absl::btree_map<ServerId, std::size_t> partition_counts;
  for (const PartitionId partition_id : list_waiting_partitions(state.get_map(), tracker)) {
    for (const ServerId member_id : state.get_map().rows[partition_id].get_members()) {
      if (is_copy_absent(tracker.get_view(member_id), partition_id)) {
        ++partition_counts[member_id];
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
      if (!is_down && is_offline(disk) &&
          !get_directive(record, disk.disk_id()).is_data_loss_confirmed()) {
        findings.push_back(
            make_awaited_finding("disk", fmt::format("{:016x}", disk.disk_id()), partition_count));
      }
    }
  }
  return findings;
}

}  // namespace kobalt
