#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "monitor/state/cluster_state.h"
#include "protocol/caller.h"

namespace kobalt {

/// The uncommitted edits of one batch, on top of the committed state. Lookups see the edits, and
/// their results are valid until the next edit.
class ChangeDraft {
 public:
  explicit ChangeDraft(const ClusterState& state);

  /// Returns the sender of the request whose operation is editing the draft.
  [[nodiscard]] const Caller& get_caller() const { return caller_; }
  void set_caller(const Caller& caller) { caller_ = caller; }

  /// The author of the following calls of log_action.
  [[nodiscard]] const AuditAuthor& get_author() const { return author_; }
  void set_author(AuditAuthor author) { author_ = std::move(author); }
  void log_action(AuditAction action) {
    add_audit_entry(make_audit_entry(author_, std::move(action)));
  }
  void add_audit_entry(proto::AuditEntry entry);

  [[nodiscard]] ClusterVersion get_version() const {
    return std::max(state_.get_version(), get_stated_version(change_));
  }
  [[nodiscard]] bool is_enabled(Feature feature) const {
    return kobalt::is_enabled(get_version(), feature);
  }
  [[nodiscard]] bool is_finalized() const { return get_version() >= kMinPeerVersion; }
  void raise_version(ClusterVersion version) { set_stated_version(change_, version); }

  [[nodiscard]] const ClusterState& get_state() const { return state_; }
  /// Returns the epoch that this draft commits if it edits the map.
  [[nodiscard]] Epoch get_next_epoch() const { return delta_.epoch; }
  /// Returns the sequence that this draft commits if it has an edit.
  [[nodiscard]] std::uint64_t get_next_sequence() const { return state_.get_sequence() + 1; }

  /// Both return null for a volume that does not exist or was deleted.
  [[nodiscard]] const proto::VolumeRecord* find_volume(VolumeId volume_id) const;
  [[nodiscard]] const proto::VolumeRecord* find_volume(const std::string& name) const;
  /// Returns whether the catalog records neither issuing `generation` nor deleting the volume.
  [[nodiscard]] bool is_generation_unknown(VolumeId volume_id, Generation generation) const;
  /// Returns whether the command with this token has taken effect, as far as the journal reaches.
  [[nodiscard]] bool has_command(std::uint64_t token) const;
  /// Ignores token 0.
  void add_command(std::uint64_t token);
  [[nodiscard]] VolumeId get_last_volume_id() const { return last_volume_id_; }
  VolumeId allocate_volume_id() { return ++last_volume_id_; }
  void skip_volume_ids(std::uint64_t count) { last_volume_id_ += count; }
  std::uint64_t allocate_revision() { return ++last_revision_; }
  /// Logs each holder or standby that joins or leaves the volume, and updates its grants.
  void put_volume(proto::VolumeRecord volume);
  /// Returns the size of all records that put_volume has received.
  [[nodiscard]] std::uint64_t get_volume_bytes() const { return volume_bytes_; }
  /// Returns the volumes that this draft has created, in ascending order.
  [[nodiscard]] std::vector<VolumeId> list_created_volume_ids() const;
  void set_trash_time(Duration time) { change_.set_trash_time_nanoseconds(time.count()); }

  [[nodiscard]] const proto::ServerRecord* find_record(ServerId server_id) const;
  /// Creates the record if it does not exist.
  proto::ServerRecord& edit_record(ServerId server_id);

  /// Returns null for a server that is not in the map.
  [[nodiscard]] const ServerEntry* find_entry(ServerId server_id) const;
  void put_entry(ServerId server_id, const ServerEntry& entry);
  /// Also forgets the server's retained copies. Requires that it is a member of no row.
  void remove_entry(ServerId server_id);

  /// Servers that leave the row retain their copies, unless no volume was ever created.
  void put_row(PartitionId partition_id, const PartitionRow& row) { rows_[partition_id] = row; }
  [[nodiscard]] bool has_row_edits() const { return !rows_.empty(); }
  void put_retained_copy(ReplicaKey copy) {
    add_retained_copy(change_, copy, state_.get_map().epoch);
  }
  void erase_retained_copy(ReplicaKey copy) { add_retained_copy(change_, copy, 0); }
  /// Retains the copy as abandoned. Its server must not be a member of the row after this draft.
  void abandon_copy(ReplicaKey copy) { abandoned_copies_.insert(copy); }
  /// Replaces the marks of a committed retained copy, which also ends its abandonment.
  void set_superseding_servers(ReplicaKey copy, const MemberList& server_ids) {
    add_retained_copy(change_, copy, state_.get_retained_copies().at(copy))
        .mutable_superseding_server_ids()
        ->Add(server_ids.begin(), server_ids.end());
  }
  void put_salvage(proto::SalvageRecord salvage) { *change_.add_salvages() = std::move(salvage); }

  [[nodiscard]] const std::string& get_stale_reason() const { return state_.get_stale_reason(); }

  [[nodiscard]] const proto::VolumeLimits& get_default_limits() const {
    return change_.has_default_limits() ? change_.default_limits() : state_.get_default_limits();
  }
  void set_default_limits(const proto::VolumeLimits& limits) {
    *change_.mutable_default_limits() = limits;
  }
  [[nodiscard]] const proto::DiskEncryption& get_disk_encryption() const {
    return change_.has_disk_encryption() ? change_.disk_encryption() : state_.get_disk_encryption();
  }
  void set_disk_encryption(const proto::DiskEncryption& encryption) {
    *change_.mutable_disk_encryption() = encryption;
  }
  [[nodiscard]] const proto::BackupRecord* find_backup_record(const std::string& key) const;
  /// In the order of their keys.
  [[nodiscard]] std::vector<const proto::BackupRecord*> list_backup_records() const;
  /// A record without a value erases its key.
  void put_backup_record(const proto::BackupRecord& record);
  [[nodiscard]] const proto::TokenRecord* find_token(const std::string& name) const;
  /// An empty `digest` revokes the token.
  void put_token(const proto::TokenRecord& token);
  void put_revocation(const proto::GatewayRevocation& revocation);

  /// Also covers the ids that are being computed.
  void invalidate_content_ids() { change_.set_alteration_sequence(get_next_sequence()); }

  void set_rebuild_progress(const proto::RebuildProgress& progress) {
    *change_.mutable_rebuild_progress() = progress;
  }
  void set_commit_sets(proto::CommitSets sets) { *change_.mutable_commit_sets() = std::move(sets); }
  void set_history_id(const proto::HistoryId& id) { *change_.mutable_history_id() = id; }
  [[nodiscard]] const proto::LostChanges& get_lost_changes() const {
    return change_.has_lost_changes() ? change_.lost_changes()
                                      : state_.get_commits().lost_changes();
  }
  void set_lost_changes(const proto::LostChanges& lost) { *change_.mutable_lost_changes() = lost; }

  /// A volume's record before and after the present command. Either is null if there is none.
  struct VolumeTransition {
    const proto::VolumeRecord* previous = nullptr;
    const proto::VolumeRecord* next = nullptr;
  };

  /// The edits from here on belong to one command.
  void begin_command();
  [[nodiscard]] std::vector<VolumeTransition> list_command_transitions() const;
  /// Reverts the command's edits of volumes, backup records and revocations, its tokens and its
  /// audit entries.
  void undo_command();

  [[nodiscard]] bool has_edits() const;

  /// Returns a change of size 0 if there is no edit.
  [[nodiscard]] proto::StateChange build_change() &&;

 private:
  /// The draft as of begin_command.
  struct Savepoint {
    VolumeId last_volume_id = 0;
    std::uint64_t volume_bytes = 0;
    int audit_entry_count = 0;
    int command_token_count = 0;
    int backup_record_count = 0;
    int revocation_count = 0;
    /// The entries of `volumes_` and `volume_ids_` that were replaced, or nothing for added ones.
    absl::btree_map<VolumeId, std::optional<proto::VolumeRecord>> volumes;
    absl::flat_hash_map<std::string, std::optional<VolumeId>> volume_ids;
  };

  /// Sets GenerationEntry.ended_generation and end_revision of `volume`.
  void record_ended_generation(const proto::VolumeRecord& previous, proto::VolumeRecord& volume);
  void log_member_changes(const proto::VolumeRecord& previous, const proto::VolumeRecord& volume);
  void archive_audit_entries();
  void retain_copies(PartitionId partition_id, const PartitionRow& row);

  const ClusterState& state_;
  Caller caller_;
  AuditAuthor author_;
  proto::StateChange change_;
  VolumeId last_volume_id_;
  std::uint64_t last_revision_;
  std::uint64_t last_audit_id_;
  absl::btree_map<VolumeId, proto::VolumeRecord> volumes_;
  absl::flat_hash_map<std::string, VolumeId> volume_ids_;
  absl::flat_hash_set<std::uint64_t> command_tokens_;
  absl::btree_map<std::string, proto::BackupRecord> backup_records_;
  absl::flat_hash_map<std::string, proto::TokenRecord> tokens_;
  absl::flat_hash_map<std::uint64_t, proto::GatewayRevocation> revocations_;
  absl::btree_map<ServerId, proto::ServerRecord> records_;
  absl::btree_map<PartitionId, PartitionRow> rows_;
  absl::btree_set<ReplicaKey> abandoned_copies_;
  /// Lacks `rows_` until build_change.
  MapDelta delta_;
  std::uint64_t volume_bytes_ = 0;
  std::optional<Savepoint> savepoint_;
};

inline Result<void> check_enabled(const ChangeDraft& draft, Feature feature,
                                  std::string_view operation) {
  return check_enabled(draft.get_version(), feature, operation);
}

/// Fails with kConflict if a command has changed `subject` after the sender read `known_sequence`.
Result<void> check_not_superseded(const std::string& subject, std::uint64_t command_sequence,
                                  std::uint64_t known_sequence);

}  // namespace kobalt
