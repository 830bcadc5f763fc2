#include "protocol/messages/generation_table.h"

#include <algorithm>
#include <limits>
#include <queue>
#include <ranges>

#include "base/map_lookup.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

VolumeId get_first_id(const proto::GenerationEntry& entry) {
  return entry.volume_id() -
         (entry.is_deleted() ? std::min(entry.preceding_count(), entry.volume_id()) : 0);
}

}  // namespace

Generation GenerationTable::get_generation(VolumeId volume_id) const {
  const Volume* volume = find_value(volumes_, volume_id);
  return volume == nullptr ? 0 : volume->generation;
}

Generation GenerationTable::get_exclusive_generation(VolumeId volume_id) const {
  const Volume* volume = find_value(volumes_, volume_id);
  return volume == nullptr ? 0 : volume->exclusive_generation;
}

std::uint64_t GenerationTable::get_volume_revision(VolumeId volume_id) const {
  if (const Volume* volume = find_value(volumes_, volume_id)) {
    return volume->revision;
  }
  const auto* tombstone = find_tombstone(volume_id);
  return tombstone == nullptr ? 0 : tombstone->second.revision;
}

std::uint64_t GenerationTable::get_end_revision(VolumeId volume_id, Generation generation) const {
  const Volume* volume = find_value(volumes_, volume_id);
  if (volume == nullptr) {
    return kOpenEndRevision;
  }
  if (generation <= volume->ended_generation) {
    return volume->end_revision;
  }
  return generation < volume->generation ? volume->revision : kOpenEndRevision;
}

GenerationTable::EndRevisions GenerationTable::list_end_revisions() const {
  EndRevisions revisions;
  revisions.reserve(volume_ids_.size());
  for (const VolumeId volume_id : volume_ids_) {
    revisions.emplace_back(volume_id, get_end_revision(volume_id, get_generation(volume_id)));
  }
  return revisions;
}

bool GenerationTable::is_deleted(VolumeId volume_id) const {
  return !volumes_.contains(volume_id) && find_tombstone(volume_id) != nullptr;
}

const LayerMap& GenerationTable::get_layer_map(VolumeId volume_id) const {
  static const LayerMap kEmptyMap;
  const Volume* volume = find_value(volumes_, volume_id);
  return volume == nullptr ? kEmptyMap : volume->layer_map;
}

LayerId GenerationTable::get_first_mutable_layer(VolumeId volume_id) const {
  const Volume* volume = find_value(volumes_, volume_id);
  return volume == nullptr ? 0 : volume->first_mutable_layer;
}

bool GenerationTable::list_new_deletions(const proto::GenerationEntry& tombstone,
                                         std::size_t max_count,
                                         std::vector<VolumeId>& volume_ids) const {
  for (VolumeId volume_id = get_first_id(tombstone);; ++volume_id) {
    if (is_deleted(volume_id)) {
      volume_id = find_tombstone(volume_id)->first;
    } else if (volume_ids.size() < max_count) {
      volume_ids.push_back(volume_id);
    } else {
      return false;
    }
    if (volume_id >= tombstone.volume_id()) {
      return true;
    }
  }
}

void GenerationTable::set_entry(const proto::GenerationEntry& entry) {
  const VolumeId volume_id = entry.volume_id();
  const std::uint64_t stored_revision = get_volume_revision(volume_id);
  if (entry.revision() <= stored_revision) {
    return;
  }
  revision_ = std::max(revision_, entry.revision());
  if (entry.is_deleted()) {
    erase_ids(get_first_id(entry), volume_id);
    merge_tombstone(volume_id, {get_first_id(entry), entry.revision()});
    return;
  }
  if (volumes_.contains(volume_id)) {
    revision_index_.erase({stored_revision, volume_id});
  } else {
    // This splits a tombstone if a recovery of the monitors has lost the deletion of a volume.
    erase_ids(volume_id, volume_id);
    volume_ids_.insert(volume_id);
  }
  const proto::LayerMap& layer_map = entry.layer_map();
  revision_index_.emplace_hint(revision_index_.end(), std::pair(entry.revision(), volume_id),
                               layer_map.rules().empty() ? 0 : layer_map.revision());
  const auto common_grant =
      std::ranges::find(entry.grants(), kAllCallersId, &proto::AccessGrant::gateway_id);
  volumes_[volume_id] = {
      entry.revision(),
      entry.generation(),
      entry.exclusive_generation(),
      common_grant == entry.grants().end() ? 0 : common_grant->first_writable_layer(),
      entry.ended_generation(),
      entry.end_revision(),
      decode_layer_map(layer_map)};
  grants_.set_grants(volume_id, entry.grants());
}

proto::GenerationUpdate GenerationTable::build_update(std::uint64_t known_revision,
                                                      int page_size) const {
  return build_page(known_revision, page_size, /*has_only_deletions=*/false);
}

proto::GenerationUpdate GenerationTable::build_deletion_update(std::uint64_t known_revision,
                                                               int page_size) const {
  return build_page(known_revision, page_size, /*has_only_deletions=*/true);
}

proto::GenerationUpdate GenerationTable::build_page(std::uint64_t known_revision, int page_size,
                                                    bool has_only_deletions) const {
  proto::GenerationUpdate update;
  update.set_base_revision(std::min(known_revision, revision_));
  update.set_revision(revision_);
  // The revision that each entry of the page gets, and its key.
  std::vector<std::pair<std::uint64_t, VolumeId>> keys;
  std::uint64_t last_revision = 0;
  for (auto entry =
           revision_index_.upper_bound({known_revision, std::numeric_limits<VolumeId>::max()});
       entry != revision_index_.end(); ++entry) {
    const auto& [key, deletion_revision] = *entry;
    if (std::ssize(keys) >= page_size && key.first != last_revision) {
      update.set_revision(last_revision);
      update.set_is_partial(true);
      break;
    }
    last_revision = key.first;
    if (const std::uint64_t revision = has_only_deletions ? deletion_revision : key.first) {
      keys.emplace_back(revision, key.second);
    }
  }
  for (const auto& [revision, volume_id] : keys) {
    prefetch_volume(volume_id);
  }
  for (const auto& [revision, volume_id] : keys) {
    *update.add_entries() = has_only_deletions ? encode_deletion(volume_id, revision)
                                               : encode_entry(volume_id, revision);
  }
  return update;
}

std::vector<proto::GenerationEntry> GenerationTable::list_tombstones() const {
  std::vector<proto::GenerationEntry> tombstones;
  tombstones.reserve(tombstones_.size());
  for (const auto& [last_id, tombstone] : tombstones_) {
    tombstones.push_back(encode_entry(last_id, tombstone.revision));
  }
  return tombstones;
}

std::vector<proto::GenerationEntry> GenerationTable::list_recent_deletions(
    std::size_t max_bytes) const {
  std::vector<proto::GenerationEntry> deletions;
  std::size_t size_bytes = 0;
  // A layer map can be older than its entry, so it waits here until no newer one can follow.
  std::priority_queue<std::pair<std::uint64_t, VolumeId>> pending;
  const auto add_deletions_after = [&](std::uint64_t min_revision) {
    for (; !pending.empty() && pending.top().first > min_revision && size_bytes < max_bytes;
         pending.pop()) {
      const auto [revision, volume_id] = pending.top();
      size_bytes += deletions.emplace_back(encode_deletion(volume_id, revision)).ByteSizeLong();
    }
  };
  for (const auto& [key, deletion_revision] : std::views::reverse(revision_index_)) {
    const auto [revision, volume_id] = key;
    add_deletions_after(revision);
    if (revision + kRecentRevisionCount <= revision_ || size_bytes >= max_bytes) {
      break;
    }
    if (deletion_revision != 0) {
      pending.emplace(deletion_revision, volume_id);
    }
  }
  add_deletions_after(0);
  return deletions;
}

proto::GenerationEntry GenerationTable::encode_entry(VolumeId volume_id,
                                                     std::uint64_t revision) const {
  proto::GenerationEntry entry;
  entry.set_volume_id(volume_id);
  entry.set_revision(revision);
  const Volume* volume = find_value(volumes_, volume_id);
  if (volume == nullptr) {
    entry.set_is_deleted(true);
    entry.set_preceding_count(volume_id - tombstones_.at(volume_id).first_id);
    return entry;
  }
  entry.set_generation(volume->generation);
  entry.set_exclusive_generation(volume->exclusive_generation);
  entry.set_ended_generation(volume->ended_generation);
  entry.set_end_revision(volume->end_revision);
  if (volume->layer_map.revision != 0) {
    *entry.mutable_layer_map() = encode_layer_map(volume->layer_map);
  }
  if (const GrantList* gateway_grants = grants_.find_grants(volume_id)) {
    *entry.mutable_grants() = *gateway_grants;
  }
  if (volume->first_mutable_layer != 0) {
    proto::AccessGrant& grant = *entry.add_grants();
    grant.set_gateway_id(kAllCallersId);
    grant.set_first_writable_layer(volume->first_mutable_layer);
  }
  return entry;
}

proto::GenerationEntry GenerationTable::encode_deletion(VolumeId volume_id,
                                                        std::uint64_t deletion_revision) const {
  const Volume* volume = find_value(volumes_, volume_id);
  if (volume == nullptr) {
    return encode_entry(volume_id, deletion_revision);
  }
  proto::GenerationEntry deletion;
  deletion.set_volume_id(volume_id);
  deletion.set_revision(deletion_revision);
  *deletion.mutable_layer_map() = encode_layer_map(volume->layer_map);
  return deletion;
}

void GenerationTable::prefetch_volume(VolumeId volume_id) const {
  // The prefetch() of Debian's Abseil loads neither the control bytes nor the slot.
  if (const Volume* volume = find_value(volumes_, volume_id)) {
    __builtin_prefetch(volume->layer_map.rules.data());
  }
}

void GenerationTable::prefetch_entries(const proto::GenerationUpdate& update) const {
  for (const proto::GenerationEntry& entry : update.entries()) {
    prefetch_volume(entry.volume_id());
  }
}

Result<void> GenerationTable::apply_update(const proto::GenerationUpdate& update) {
  if (update.base_revision() > revision_) {
    return make_error(ErrorCode::kConflict,
                      "generation update with base_revision={} is ahead of revision={}",
                      update.base_revision(), revision_);
  }
  for (const proto::GenerationEntry& entry : update.entries()) {
    set_entry(entry);
  }
  revision_ = std::max(revision_, update.revision());
  return {};
}

const std::pair<const VolumeId, GenerationTable::Tombstone>* GenerationTable::find_tombstone(
    VolumeId volume_id) const {
  const auto found = tombstones_.lower_bound(volume_id);
  return found == tombstones_.end() || found->second.first_id > volume_id ? nullptr : &*found;
}

void GenerationTable::erase_ids(VolumeId first_id, VolumeId last_id) {
  for (auto id = volume_ids_.lower_bound(first_id); id != volume_ids_.end() && *id <= last_id;
       id = volume_ids_.erase(id)) {
    revision_index_.erase({volumes_.extract(*id).mapped().revision, *id});
    grants_.set_grants(*id, {});
  }
  for (auto iterator = tombstones_.lower_bound(first_id);
       iterator != tombstones_.end() && iterator->second.first_id <= last_id;
       iterator = tombstones_.lower_bound(first_id)) {
    const auto [key, tombstone] = *iterator;
    tombstones_.erase(iterator);
    revision_index_.erase({tombstone.revision, key});
    if (tombstone.first_id < first_id) {
      insert_tombstone(first_id - 1, tombstone);
    }
    if (key > last_id) {
      insert_tombstone(key, {last_id + 1, tombstone.revision});
    }
  }
}

void GenerationTable::insert_tombstone(VolumeId last_id, Tombstone tombstone) {
  tombstones_.emplace(last_id, tombstone);
  revision_index_.emplace_hint(revision_index_.end(), std::pair(tombstone.revision, last_id),
                               tombstone.revision);
}

void GenerationTable::merge_tombstone(VolumeId last_id, Tombstone tombstone) {
  // The merged entry has the latest revision, so it reaches every copy that lacks a part of it.
  const auto merge_neighbor = [&](VolumeId neighbor_id) {
    if (is_deleted(neighbor_id)) {
      const auto [key, neighbor] = *find_tombstone(neighbor_id);
      erase_ids(neighbor.first_id, key);
      last_id = std::max(last_id, key);
      tombstone = {std::min(tombstone.first_id, neighbor.first_id),
                   std::max(tombstone.revision, neighbor.revision)};
    }
  };
  if (tombstone.first_id > 0) {
    merge_neighbor(tombstone.first_id - 1);
  }
  if (last_id < std::numeric_limits<VolumeId>::max()) {
    merge_neighbor(last_id + 1);
  }
  insert_tombstone(last_id, tombstone);
}

}  // namespace kobalt
