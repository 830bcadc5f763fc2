#pragma once

#include "base/lifetime.h"
#include "metrics/io_recorder.h"
#include "server/cluster_view.h"
#include "server/disk/position_tag.h"
#include "server/disk/unverified_marks.h"
#include "server/holder_reports.h"
#include "server/partition_table.h"
#include "server/repair/acknowledged_writes.h"
#include "server/repair/background_scheduler.h"
#include "server/repair/mismatch_tally.h"
#include "server/repair/peer_pool.h"
#include "server/repair/undecided_writes.h"

namespace kobalt {

/// What the components of a registered server share. They are destroyed together.
struct ReplicaContext {
  EventLoop& loop;
  const ServerOptions& options;
  Incarnation incarnation;
  ClusterView& view;
  DiskAssignment& assignment;
  PartitionTable& partitions;
  PeerPool& peers;
  BackgroundScheduler& background;
  MismatchTally& mismatches;
  UndecidedWrites& undecided_writes;
  proto::ServerCounters& counters;
  IoRecorder& recorder;
  /// Guards the callbacks passed to the stores, which outlive the components.
  const Lifetime& lifetime;
  /// Registers a new incarnation soon, in a new epoch. The server keeps serving meanwhile.
  std::function<void()> request_incarnation;
  /// See DiskSet::has_offline_disk.
  std::function<bool()> has_offline_disk;
  std::function<bool()> are_absent_disks_given_up;
  /// Set when the process is about to exit.
  bool is_stopping = false;
  HolderReports holder_reports{view};
  AcknowledgedWrites acknowledged_writes{};

  [[nodiscard]] PartitionId locate_chunk(const ChunkKey& key) const {
    return view.get_map().locate_chunk(key.volume_id, key.chunk_index);
  }
  [[nodiscard]] const PartitionRow& get_row(PartitionId partition_id) const {
    return view.get_map().rows[partition_id];
  }
  /// See PartitionTable::get_disk. The store may be gone after the next event.
  [[nodiscard]] DiskStore& get_store(PartitionId partition_id) const {
    return partitions.get_disk(partition_id).get_store();
  }
  /// Like PartitionTable::get_recovery, but for a volume, which its holder may have verified.
  [[nodiscard]] RecoveryState get_volume_recovery(PartitionId partition_id,
                                                  VolumeId volume_id) const {
    const RecoveryState recovery = partitions.get_recovery(partition_id);
    if (recovery != RecoveryState::kUnverified && recovery != RecoveryState::kTrusted) {
      return recovery;
    }
    const std::optional<std::uint64_t> revision =
        get_settled_revision(partitions.get_disk(partition_id).get_record(), partition_id);
    const bool is_verified = revision && holder_reports.is_volume_verified(*revision, volume_id);
    return is_verified ? RecoveryState::kDiskPassed : recovery;
  }
  /// Whether the server may have lost a write to the chunk with the last commits of its disk.
  [[nodiscard]] bool may_lack_acknowledged_write(const ChunkKey& key) const {
    const PartitionId partition_id = locate_chunk(key);
    return partitions.has_copy(partition_id) &&
           (get_store(partition_id).has_dropped_writes(key) ||
            (partitions.get_chunk_recovery(partition_id, key) == RecoveryState::kUnverified &&
             get_volume_recovery(partition_id, key.volume_id) == RecoveryState::kUnverified));
  }
  /// Returns the server's incarnation in its installed map, or 0.
  [[nodiscard]] Incarnation get_map_incarnation() const {
    const auto entry = view.get_map().servers.find(options.server_id);
    return entry == view.get_map().servers.end() ? 0 : entry->second.incarnation;
  }
  /// For a reply. See Disk::publish_position.
  [[nodiscard]] DiskPosition get_position(const Disk& disk) const {
    return tag_position(disk.get_record(), incarnation, disk.publish_position());
  }
  /// Whether the row and its members' incarnations are those of `epoch`, and have been since.
  [[nodiscard]] bool is_unchanged_since(PartitionId partition_id, Epoch epoch) const {
    return view.get_history().get_member_change_epoch(partition_id) <= epoch;
  }
};

}  // namespace kobalt
