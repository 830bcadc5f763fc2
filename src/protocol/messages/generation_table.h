#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "base/layers.h"
#include "base/result.h"
#include "base/types.h"
#include "protocol/messages/common.pb.h"
#include "protocol/messages/grant_table.h"

namespace kobalt {

/// The highest issued generation, the layer map, the grants and the tombstone of every volume, as
/// of one revision. Monitors author it, and servers hold and forward copies.
///
/// The tombstones of consecutive ids are one entry. Ids are issued consecutively, so the size of
/// the table depends on the volumes that exist, not on how many were deleted.
class GenerationTable {
 public:
  static constexpr int kDefaultPageSize = 4096;
  static constexpr std::uint64_t kRecentRevisionCount = 4096;
  /// A `page_size` with which no update is partial.
  static constexpr int kWholeTable = std::numeric_limits<int>::max();
  /// The end revision of an attachment that may still write.
  static constexpr std::uint64_t kOpenEndRevision = std::numeric_limits<std::uint64_t>::max();

  using EndRevisions = std::vector<std::pair<VolumeId, std::uint64_t>>;

  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  /// Returns 0 for a volume that was never attached or was deleted.
  [[nodiscard]] Generation get_generation(VolumeId volume_id) const;
  /// Like get_generation, but disregards the attachments of handovers.
  [[nodiscard]] Generation get_exclusive_generation(VolumeId volume_id) const;
  [[nodiscard]] bool is_deleted(VolumeId volume_id) const;
  /// Returns the revision that last changed the volume's entry, or 0 if it has none.
  [[nodiscard]] std::uint64_t get_volume_revision(VolumeId volume_id) const;
  /// Returns a revision by which the volume's attachments up to `generation` had ended, or
  /// kOpenEndRevision. See GenerationEntry.end_revision.
  [[nodiscard]] std::uint64_t get_end_revision(VolumeId volume_id, Generation generation) const;
  /// Returns that revision for all attachments of each volume that has an entry, in order of ids.
  [[nodiscard]] EndRevisions list_end_revisions() const;

  /// Returns an empty map of revision 0 for most volumes. Valid until the table changes.
  [[nodiscard]] const LayerMap& get_layer_map(VolumeId volume_id) const;
  /// Returns the layer above the volume's ready snapshots.
  [[nodiscard]] LayerId get_first_mutable_layer(VolumeId volume_id) const;
  [[nodiscard]] const GrantTable& get_grants() const { return grants_; }

  /// Appends the ids that `tombstone` covers and that are not deleted in this table. Returns false
  /// if it stopped because `volume_ids` had `max_count` elements.
  bool list_new_deletions(const proto::GenerationEntry& tombstone, std::size_t max_count,
                          std::vector<VolumeId>& volume_ids) const;

  /// Stores `entry` if it is newer than the volume's, and raises the revision to the entry's.
  void set_entry(const proto::GenerationEntry& entry);

  /// Returns the entries that changed after `known_revision`. It ends, as a partial update, with
  /// the revision at which it has `page_size` of them.
  [[nodiscard]] proto::GenerationUpdate build_update(std::uint64_t known_revision,
                                                     int page_size = kWholeTable) const;
  /// Like build_update, but with only the tombstones and the layer maps, in the form that
  /// list_recent_deletions gives them.
  [[nodiscard]] proto::GenerationUpdate build_deletion_update(std::uint64_t known_revision,
                                                              int page_size) const;
  [[nodiscard]] std::vector<proto::GenerationEntry> list_tombstones() const;
  /// Returns the tombstones and the layer maps of the entries of the last kRecentRevisionCount
  /// revisions, the newest first, until their encoded size reaches `max_bytes`. The result's entry
  /// for a layer map has the revision of that map, and nothing else of the volume.
  [[nodiscard]] std::vector<proto::GenerationEntry> list_recent_deletions(
      std::size_t max_bytes) const;

  /// Starts to load what `update` changes into the processor's cache. A large table is not in it,
  /// and the loads then overlap instead of following each other.
  void prefetch_entries(const proto::GenerationUpdate& update) const;
  /// Fails with kConflict and no effect if the update's base revision is ahead of this table.
  Result<void> apply_update(const proto::GenerationUpdate& update);

 private:
  struct Tombstone {
    VolumeId first_id = 0;
    std::uint64_t revision = 0;
  };

  /// Every server applies every snapshot of every volume, so one lookup finds all that it changes.
  struct Volume {
    std::uint64_t revision = 0;
    Generation generation = 0;
    Generation exclusive_generation = 0;
    LayerId first_mutable_layer = 0;
    Generation ended_generation = 0;
    std::uint64_t end_revision = 0;
    LayerMap layer_map;
  };

  /// Returns the tombstone that covers `volume_id`, or null.
  [[nodiscard]] const std::pair<const VolumeId, Tombstone>* find_tombstone(
      VolumeId volume_id) const;
  void prefetch_volume(VolumeId volume_id) const;
  [[nodiscard]] proto::GenerationEntry encode_entry(VolumeId volume_id,
                                                    std::uint64_t revision) const;
  [[nodiscard]] proto::GenerationEntry encode_deletion(VolumeId volume_id,
                                                       std::uint64_t deletion_revision) const;
  [[nodiscard]] proto::GenerationUpdate build_page(std::uint64_t known_revision, int page_size,
                                                   bool has_only_deletions) const;
  /// Leaves the ids from `first_id` to `last_id` without an entry.
  void erase_ids(VolumeId first_id, VolumeId last_id);
  void insert_tombstone(VolumeId last_id, Tombstone tombstone);
  /// Like insert_tombstone, but joins it with the adjacent ones.
  void merge_tombstone(VolumeId last_id, Tombstone tombstone);

  std::uint64_t revision_ = 0;
  /// Keyed by the last id that each covers. They overlap neither each other nor `volumes_`.
  absl::btree_map<VolumeId, Tombstone> tombstones_;
  absl::flat_hash_map<VolumeId, Volume> volumes_;
  /// The keys of `volumes_`.
  absl::btree_set<VolumeId> volume_ids_;
  GrantTable grants_;
  /// Maps the revision and the key of each entry to the revision of its deletion: that of the
  /// tombstone, or of a layer map with rules, or else 0.
  absl::btree_map<std::pair<std::uint64_t, VolumeId>, std::uint64_t> revision_index_;
};

}  // namespace kobalt
