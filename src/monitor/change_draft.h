#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>

#include "monitor/cluster_state.h"

namespace kobalt {

/// The uncommitted edits of one batch, on top of the committed state. Lookups see the edits, and
/// their results are valid until the next edit.
class ChangeDraft {
 public:
  explicit ChangeDraft(const ClusterState& state);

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
  [[nodiscard]] bool has_delete_token(std::uint64_t token) const;
  VolumeId allocate_volume_id() { return ++last_volume_id_; }
  std::uint64_t allocate_revision() { return ++last_revision_; }
  void put_volume(const proto::VolumeRecord& volume);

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
  void erase_retained_copy(ReplicaKey copy) { add_retained_copy(change_, copy, 0); }

  [[nodiscard]] const std::string& get_stale_reason() const;
  void set_stale_reason(const std::string& reason) { change_.set_stale_reason(reason); }

  /// Returns a change of size 0 if there is no edit.
  [[nodiscard]] proto::StateChange build_change() &&;

 private:
  void retain_copies(PartitionId partition_id, const PartitionRow& row);

  const ClusterState& state_;
  proto::StateChange change_;
  VolumeId last_volume_id_;
  std::uint64_t last_revision_;
  absl::btree_map<VolumeId, proto::VolumeRecord> volumes_;
  absl::flat_hash_map<std::string, VolumeId> volume_ids_;
  absl::flat_hash_set<std::uint64_t> delete_tokens_;
  absl::btree_map<ServerId, proto::ServerRecord> records_;
  absl::btree_map<PartitionId, PartitionRow> rows_;
  /// Lacks `rows_` until build_change.
  MapDelta delta_;
};

/// Fails with kConflict if a command has changed `subject` after the sender read `known_sequence`.
Result<void> check_not_superseded(const std::string& subject, std::uint64_t command_sequence,
                                  std::uint64_t known_sequence);

}  // namespace kobalt
