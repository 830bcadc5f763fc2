#include "protocol/messages/generation_table.h"

#include <algorithm>
#include <limits>
#include <queue>
#include <ranges>

#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

VolumeId get_first_id(const proto::GenerationEntry& entry) {
  return entry.volume_id() -
         (entry.is_deleted() ? std::min(entry.preceding_count(), entry.volume_id()) : 0);
}

}  // namespace

Generation GenerationTable::get_generation(VolumeId volume_id) const {
  const auto iterator = generations_.find(volume_id);
  return iterator == generations_.end() ? 0 : iterator->second.latest;
}

Generation GenerationTable::get_exclusive_generation(VolumeId volume_id) const {
  const auto iterator = generations_.find(volume_id);
  return iterator == generations_.end() ? 0 : iterator->second.exclusive;
}

std::uint64_t GenerationTable::get_volume_revision(VolumeId volume_id) const {
  const auto* entry = find_entry(volume_id);
  return entry == nullptr ? 0 : entry->second.revision;
}

bool GenerationTable::is_deleted(VolumeId volume_id) const {
  return !generations_.contains(volume_id) && find_entry(volume_id) != nullptr;
}

const LayerMap& GenerationTable::get_layer_map(VolumeId volume_id) const {
  static const LayerMap kEmptyMap;
  const auto iterator = layer_maps_.find(volume_id);
  return iterator == layer_maps_.end() ? kEmptyMap : iterator->second;
}

bool GenerationTable::list_new_deletions(const proto::GenerationEntry& tombstone,
                                         std::size_t max_count,
                                         std::vector<VolumeId>& volume_ids) const {
  for (VolumeId volume_id = get_first_id(tombstone);; ++volume_id) {
    if (is_deleted(volume_id)) {
      volume_id = find_entry(volume_id)->first;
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
  const Entry replacement{get_first_id(entry), entry.revision()};
  if (entry.is_deleted()) {
    erase_ids(replacement.first_id, volume_id);
    insert_tombstone(volume_id, replacement);
    return;
  }
  // Every server applies every snapshot of every volume, so that case changes the entry in place.
  if (generations_.contains(volume_id)) {
    revision_index_.erase({stored_revision, volume_id});
  } else {
    // This splits a tombstone if a recovery of the monitors has lost the deletion of a volume.
    erase_ids(volume_id, volume_id);
  }
  insert_entry(volume_id, replacement);
  generations_[volume_id] = {entry.generation(), entry.exclusive_generation()};
  grants_.set_grants(volume_id, entry.grants());
  if (entry.has_layer_map()) {
    layer_maps_[volume_id] = decode_layer_map(entry.layer_map());
  } else {
    layer_maps_.erase(volume_id);
  }
}

proto::GenerationUpdate GenerationTable::build_update(std::uint64_t known_revision,
                                                      int page_size) const {
  proto::GenerationUpdate update;
  update.set_base_revision(std::min(known_revision, revision_));
  update.set_revision(revision_);
  auto iterator =
      revision_index_.upper_bound({known_revision, std::numeric_limits<VolumeId>::max()});
  for (; iterator != revision_index_.end(); ++iterator) {
    const auto [revision, volume_id] = *iterator;
    if (update.entries_size() >= page_size && revision != update.entries().rbegin()->revision()) {
      update.set_revision(update.entries().rbegin()->revision());
      update.set_is_partial(true);
      break;
    }
    *update.add_entries() = encode_entry(volume_id, revision);
  }
  return update;
}

std::vector<proto::GenerationEntry> GenerationTable::list_tombstones() const {
  std::vector<proto::GenerationEntry> tombstones;
  for (const auto& [volume_id, entry] : entries_) {
    if (!generations_.contains(volume_id)) {
      tombstones.push_back(encode_entry(volume_id, entry.revision));
    }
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
      proto::GenerationEntry& deletion = deletions.emplace_back();
      if (generations_.contains(volume_id)) {
        deletion.set_volume_id(volume_id);
        deletion.set_revision(revision);
        *deletion.mutable_layer_map() = encode_layer_map(get_layer_map(volume_id));
      } else {
        deletion = encode_entry(volume_id, revision);
      }
      size_bytes += deletion.ByteSizeLong();
    }
  };
  for (const auto& [revision, volume_id] : std::views::reverse(revision_index_)) {
    add_deletions_after(revision);
    if (revision + kRecentRevisionCount <= revision_ || size_bytes >= max_bytes) {
      break;
    }
    if (const LayerMap& layer_map = get_layer_map(volume_id); !layer_map.rules.empty()) {
      pending.emplace(layer_map.revision, volume_id);
    } else if (!generations_.contains(volume_id)) {
      pending.emplace(revision, volume_id);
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
  if (const auto generation = generations_.find(volume_id); generation != generations_.end()) {
    entry.set_generation(generation->second.latest);
    entry.set_exclusive_generation(generation->second.exclusive);
  } else {
    entry.set_is_deleted(true);
    entry.set_preceding_count(volume_id - entries_.at(volume_id).first_id);
  }
  if (const LayerMap& layer_map = get_layer_map(volume_id); layer_map.revision != 0) {
    *entry.mutable_layer_map() = encode_layer_map(layer_map);
  }
  *entry.mutable_grants() = grants_.encode_grants(volume_id);
  return entry;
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

const std::pair<const VolumeId, GenerationTable::Entry>* GenerationTable::find_entry(
    VolumeId volume_id) const {
  const auto iterator = entries_.lower_bound(volume_id);
  return iterator == entries_.end() || iterator->second.first_id > volume_id ? nullptr : &*iterator;
}

void GenerationTable::insert_entry(VolumeId last_id, Entry entry) {
  entries_.insert_or_assign(last_id, entry);
  revision_index_.emplace_hint(revision_index_.end(), entry.revision, last_id);
}

void GenerationTable::erase_ids(VolumeId first_id, VolumeId last_id) {
  for (auto iterator = entries_.lower_bound(first_id);
       iterator != entries_.end() && iterator->second.first_id <= last_id;
       iterator = entries_.lower_bound(first_id)) {
    const auto [key, entry] = *iterator;
    entries_.erase(iterator);
    revision_index_.erase({entry.revision, key});
    generations_.erase(key);
    layer_maps_.erase(key);
    grants_.set_grants(key, {});
    if (entry.first_id < first_id) {
      insert_entry(first_id - 1, entry);
    }
    if (key > last_id) {
      insert_entry(key, {last_id + 1, entry.revision});
    }
  }
}

void GenerationTable::insert_tombstone(VolumeId last_id, Entry tombstone) {
  // The merged entry has the latest revision, so it reaches every copy that lacks a part of it.
  const auto merge_neighbor = [&](VolumeId neighbor_id) {
    if (is_deleted(neighbor_id)) {
      const auto [key, neighbor] = *find_entry(neighbor_id);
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
  insert_entry(last_id, tombstone);
}

}  // namespace kobalt
