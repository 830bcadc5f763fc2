#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "monitor/state/attachment_index.h"
#include "monitor/state/audit_log.h"
#include "monitor/state/command_journal.h"
#include "monitor/state/monitor_state.pb.h"
#include "placement/map_history.h"
#include "placement/planner.h"
#include "protocol/messages/generation_table.h"
#include "protocol/messages/version_codec.h"

namespace kobalt {

/// Returns the bytes that represent `change` in the log.
std::string encode_change(const proto::StateChange& change);

/// Returns version 1 if `change` states none.
ClusterVersion get_stated_version(const proto::StateChange& change);
void set_stated_version(proto::StateChange& change, ClusterVersion version);

/// Returns the snapshot with which a cluster starts: epoch 1, no servers and empty rows.
proto::StateChange build_initial_snapshot(std::uint32_t partition_count,
                                          ClusterVersion version = kCurrentVersion);

/// Appends a serialized message as a field of another.
void append_field(std::string& message, unsigned field_number, std::string_view content);

/// Returns how many clones depend on the snapshots of `volume`.
std::uint32_t count_clones(const proto::VolumeRecord& volume);

/// Returns whether `volume` is hidden, or has a hidden snapshot, and no clone depends on that.
bool has_unused_origin(const proto::VolumeRecord& volume);

/// Sums over the volumes that exist.
struct CatalogTotals {
  /// Without the trash.
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t attached_count = 0;
  /// See catalog/unverified_volumes.h.
  absl::btree_set<VolumeId> unverified_ids;
  /// The volumes for which has_unused_origin is true.
  absl::btree_set<VolumeId> unused_origin_ids;
  /// The volumes that have a snapshot which is not ready.
  absl::btree_set<VolumeId> pending_snapshot_volume_ids;
  absl::btree_map<std::string, int> gateway_volume_counts;
  /// The volumes that have a SnapshotGroupRecord.
  absl::btree_set<VolumeId> grouped_volume_ids;
  AttachmentIndex attachments;
  /// The size of their records in the log.
  std::uint64_t record_bytes = 0;
};

/// The committed state of the cluster. Only committed changes are applied to it, by the same code
/// whether they were just written or are read back after a failover.
class ClusterState {
 public:
  using TrashKey = std::pair<std::string, VolumeId>;

  /// A failure may leave the change partly applied.
  Result<void> apply_change(proto::StateChange change);

  [[nodiscard]] proto::StateChange build_snapshot() const;
  /// Equivalent to encoding build_snapshot(), without the time to copy the catalog.
  [[nodiscard]] std::string encode_snapshot() const;
  /// Returns a snapshot without the commands, the audit entries and the volumes.
  [[nodiscard]] proto::StateChange build_checkpoint_base() const;

  /// Returns what a server lacks, with every generation issued before its last epoch (rule R3).
  [[nodiscard]] proto::ServerUpdate build_server_update(
      Epoch known_epoch, std::uint64_t known_revision,
      int page_size = GenerationTable::kDefaultPageSize) const;

  /// The state holds nothing that a program of this version would misread.
  [[nodiscard]] ClusterVersion get_version() const { return version_; }
  /// Returns whether the state is that of a stopped cluster of version 1, which has no commit ids.
  /// Its only possible change is the migration to kMinPeerVersion.
  [[nodiscard]] bool needs_migration() const { return version_ < kMinPeerVersion; }
  [[nodiscard]] bool is_enabled(Feature feature) const {
    return kobalt::is_enabled(get_version(), feature);
  }
  [[nodiscard]] bool is_finalized() const { return !needs_migration(); }

  [[nodiscard]] const MapHistory& get_history() const { return history_; }
  [[nodiscard]] const ClusterMap& get_map() const { return history_.get_map(); }
  [[nodiscard]] std::uint64_t get_generation_revision() const {
    return generations_.get_revision();
  }

  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
  /// Returns the sequence of the last commit that was not empty.
  [[nodiscard]] std::uint64_t get_change_sequence() const {
    return needs_migration() ? sequence_ : commits_.change_sequence();
  }
  /// Empty while the state needs its migration.
  [[nodiscard]] const proto::CommitHistory& get_commits() const { return commits_; }
  /// Returns the volumes that the last change edited.
  [[nodiscard]] const auto& get_changed_volume_ids() const { return changed_volume_ids_; }
  [[nodiscard]] const CatalogTotals& get_catalog_totals() const { return catalog_totals_; }
  [[nodiscard]] bool is_behind(const proto::KnownState& known) const {
    return known.epoch() > get_map().epoch ||
           known.generation_revision() > get_generation_revision() ||
           known.archive_sequence() > sequence_ ||
           (known.has_founding_id() && known.founding_id() < get_founding_id());
  }
  /// See proto::HistoryId.
  [[nodiscard]] std::uint64_t get_founding_id() const {
    return commits_.history_id().founding_id();
  }

  /// Excludes the deleted volumes, and includes those in the trash.
  [[nodiscard]] const auto& get_volumes() const { return volumes_; }
  /// The same records, serialized and sorted by id. etcd and every archive get them repeatedly, and
  /// serializing one costs a cache miss per field of each snapshot.
  [[nodiscard]] const auto& get_encoded_volumes() const { return encoded_volumes_; }
  [[nodiscard]] bool is_deleted(VolumeId volume_id) const {
    return generations_.is_deleted(volume_id);
  }
  /// Includes the deleted volumes. Returns 0 if no volume was ever created.
  [[nodiscard]] VolumeId get_last_volume_id() const { return last_volume_id_; }
  /// Maps the name of each volume that is not in the trash to its id.
  [[nodiscard]] const auto& get_volume_ids() const { return volume_ids_; }
  /// Returns the name and the id of each volume in the trash.
  [[nodiscard]] const auto& get_trash() const { return trash_; }
  /// Returns the expiry and the id of each of those that has no clone.
  [[nodiscard]] const auto& get_trash_expiries() const { return trash_expiries_; }
  [[nodiscard]] Duration get_trash_time() const { return trash_time_; }
  /// Returns the first volume of each. See catalog/snapshot_groups.h.
  [[nodiscard]] const auto& get_open_snapshot_groups() const { return open_snapshot_groups_; }
  [[nodiscard]] const AuditLog& get_audit_log() const { return audit_log_; }
  /// See StateChange.archived_audit_id.
  [[nodiscard]] std::uint64_t get_archived_audit_id() const { return archived_audit_id_; }
  [[nodiscard]] const CommandJournal& get_commands() const { return commands_; }
  /// By name.
  [[nodiscard]] const auto& get_tokens() const { return tokens_; }
  [[nodiscard]] const auto& get_backup_records() const { return backup_records_; }
  /// By GatewayId.
  [[nodiscard]] const auto& get_revocations() const { return revocations_; }
  /// Returns the last generation revision that the servers need in order to authorize requests.
  [[nodiscard]] std::uint64_t get_grant_revision() const { return grant_revision_; }
  /// Returns the last one that changed only the layers of a volume with grants, by a snapshot or
  /// its deletion. The servers need it once the holder learns of it. get_grant_revision() omits it.
  [[nodiscard]] std::uint64_t get_granted_layer_revision() const { return granted_layer_revision_; }
  /// Returns the last generation revision that made a snapshot's layers immutable.
  [[nodiscard]] std::uint64_t get_snapshot_revision() const { return snapshot_revision_; }

  /// Includes every server of the map, and the removed ones.
  [[nodiscard]] const auto& get_servers() const { return servers_; }
  /// Returns the number of rows of which the server is a member.
  [[nodiscard]] std::uint32_t get_partition_count(ServerId server_id) const;
  /// Returns an epoch since which a member of the partition has been one without interruption.
  [[nodiscard]] Epoch get_membership_epoch(ServerId server_id, PartitionId partition_id) const;
  /// Maps each copy whose deletion is unconfirmed to its leave epoch (rule R9).
  [[nodiscard]] const auto& get_retained_copies() const { return retained_copies_; }
  /// See RetainedCopyRecord. Every abandoned copy is also a retained one.
  [[nodiscard]] const auto& get_abandoned_copies() const { return abandoned_copies_; }
  [[nodiscard]] bool is_abandoned(ReplicaKey copy) const {
    return abandoned_copies_.contains(copy);
  }
  [[nodiscard]] MemberList get_superseding_servers(ReplicaKey copy) const;
  /// Maps partition ids to their unfinished salvages.
  [[nodiscard]] const auto& get_salvages() const { return salvages_; }

  /// Returns a sequence after which no volume has given up `name`.
  [[nodiscard]] std::uint64_t get_name_release_sequence(const std::string& name) const;
  /// The same for the snapshots of one volume.
  [[nodiscard]] std::uint64_t get_name_release_sequence(VolumeId volume_id,
                                                        const std::string& snapshot_name) const;
  /// Returns about the size of a checkpoint.
  [[nodiscard]] std::uint64_t estimate_checkpoint_bytes() const;
  /// Empty unless this state was found to be older than a server's.
  [[nodiscard]] const std::string& get_stale_reason() const { return stale_reason_; }
  [[nodiscard]] const proto::VolumeLimits& get_default_limits() const { return default_limits_; }
  [[nodiscard]] const proto::DiskEncryption& get_disk_encryption() const {
    return disk_encryption_;
  }
  [[nodiscard]] const proto::RebuildProgress& get_rebuild_progress() const {
    return rebuild_progress_;
  }
  /// See StateChange.alteration_sequence.
  [[nodiscard]] std::uint64_t get_alteration_sequence() const { return alteration_sequence_; }

 private:
  void apply_copy_records(const proto::StateChange& change);
  Result<void> install_map(std::string_view encoded_map);
  Result<void> apply_delta(std::string_view encoded_delta);
  void count_members(const PartitionRow& row, int increment);
  void update_replica_epoch(PartitionId partition_id, const PartitionRow& next_row);
  void apply_volume(proto::VolumeRecord volume);
  /// Precedes the change of `generations_`.
  void classify_revision(const proto::VolumeRecord& volume);
  void release_name(const std::string& name);
  void release_snapshot_names(const proto::VolumeRecord& previous,
                              const proto::VolumeRecord& volume);
  [[nodiscard]] proto::StateChange build_snapshot_without_volumes() const;
  void apply_commit(const proto::StateChange& change);
  void count_volume(const proto::VolumeRecord& volume, int increment);
  void index_volume(const proto::VolumeRecord& volume, bool is_added);

  ClusterVersion version_ = ClusterVersion::kVersion1;
  MapHistory history_;
  absl::flat_hash_map<ServerId, std::uint32_t> partition_counts_;
  /// Per partition, an epoch since which all of its `replicas` have been members.
  std::vector<Epoch> replica_epochs_;
  GenerationTable generations_;
  /// Each lease renewal looks its volumes up. Unlike Abseil's, this table has a reproducible order.
  std::unordered_map<VolumeId, proto::VolumeRecord> volumes_;
  absl::btree_map<VolumeId, std::string> encoded_volumes_;
  absl::btree_map<std::string, VolumeId> volume_ids_;
  /// By the hash of a name, of which there are at most kNameHashCount.
  absl::flat_hash_map<std::size_t, std::uint64_t> name_release_sequences_;
  /// A snapshot or checkpoint does not store those, so any name may have been released until this.
  std::uint64_t min_name_release_sequence_ = 0;
  absl::btree_set<TrashKey> trash_;
  absl::btree_set<std::pair<Duration, VolumeId>> trash_expiries_;
  Duration trash_time_{};
  absl::btree_set<VolumeId> open_snapshot_groups_;
  AuditLog audit_log_;
  std::uint64_t audit_capacity_ = 0;
  std::uint64_t archived_audit_id_ = 0;
  VolumeId last_volume_id_ = 0;
  CatalogTotals catalog_totals_;
  CommandJournal commands_;
  absl::btree_map<std::string, proto::TokenRecord> tokens_;
  absl::btree_map<std::string, proto::BackupRecord> backup_records_;
  absl::btree_map<std::uint64_t, proto::GatewayRevocation> revocations_;
  std::uint64_t grant_revision_ = 0;
  std::uint64_t granted_layer_revision_ = 0;
  std::uint64_t snapshot_revision_ = 0;
  proto::CommitHistory commits_;
  std::vector<VolumeId> changed_volume_ids_;
  absl::btree_map<ServerId, proto::ServerRecord> servers_;
  absl::btree_map<ReplicaKey, Epoch> retained_copies_;
  absl::btree_set<ReplicaKey> abandoned_copies_;
  absl::btree_map<ReplicaKey, MemberList> superseding_servers_;
  absl::btree_map<PartitionId, proto::SalvageRecord> salvages_;
  std::string stale_reason_;
  proto::VolumeLimits default_limits_;
  proto::DiskEncryption disk_encryption_;
  proto::RebuildProgress rebuild_progress_;
  std::uint64_t alteration_sequence_ = 0;
  std::uint64_t sequence_ = 0;
};

/// Fails with kStaleMonitors unless `stale_reason` is empty.
Result<void> check_not_stale(const std::string& stale_reason);

/// Appends a record to `change`. A `leave_epoch` of 0 erases the copy.
proto::RetainedCopyRecord& add_retained_copy(proto::StateChange& change, ReplicaKey copy,
                                             Epoch leave_epoch);

}  // namespace kobalt
