#include "placement/map_history.h"

#include <algorithm>

#include "placement/map_codec.h"
#include "placement/map_update.h"
#include "placement/map_validation.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxDeltaCount = 1024;

/// Returns about the size of a map in which every partition moves. Longer deltas save nothing.
std::size_t get_max_delta_bytes(const ClusterMap& map) {
  return (8 * map.rows.size()) + (64 * map.servers.size());
}

}  // namespace

void MapHistory::install_map(ClusterMap map) {
  map_ = std::move(map);
  unconfirmed_count_ = std::ranges::count_if(map_.rows, &PartitionRow::is_unconfirmed);
  row_change_epochs_.assign(map_.rows.size(), map_.epoch);
  last_changed_partitions_.reset();
  incarnation_change_epochs_.clear();
  for (const auto& [server_id, server] : map_.servers) {
    record_incarnation_change(server_id, map_.epoch);
  }
  encoded_deltas_.clear();
  encoded_delta_bytes_ = 0;
  encoded_map_.clear();
}

Result<void> MapHistory::apply_delta(const MapDelta& delta) {
  return validate_delta(map_, delta).map([&] { commit_delta(delta, encode_delta(delta)); });
}

std::string MapHistory::encode_update(Epoch known_epoch) const {
  if (known_epoch >= map_.epoch) {
    return {};
  }
  MapUpdate update{.epoch = map_.epoch};
  const Epoch delta_count = map_.epoch - known_epoch;
  // A holder of epoch 0 lacks the partition count, which no delta carries.
  if (known_epoch != 0 && delta_count <= encoded_deltas_.size()) {
    update.encoded_deltas.assign(encoded_deltas_.end() - static_cast<std::ptrdiff_t>(delta_count),
                                 encoded_deltas_.end());
  } else {
    if (encoded_map_.empty()) {
      encoded_map_ = encode_map(map_);
    }
    update.encoded_map = encoded_map_;
  }
  return encode_map_update(update);
}

Result<void> MapHistory::apply_update(std::string_view update) {
  if (update.empty()) {
    return {};
  }
  Result<MapUpdate> parts = decode_map_update(update);
  if (!parts) {
    return forward_error(parts);
  }
  if (parts->epoch <= map_.epoch) {
    return {};
  }
  if (parts->encoded_deltas.empty()) {
    auto map = decode_map(parts->encoded_map);
    if (map && map->epoch != parts->epoch) {
      return make_error(ErrorCode::kCorrupted, "the update to epoch={} has a map of epoch={}",
                        parts->epoch, map->epoch);
    }
    return std::move(map).map([this](ClusterMap&& decoded) { install_map(std::move(decoded)); });
  }
  parts->skip_deltas(map_.epoch);
  for (const std::string_view encoded_delta : parts->encoded_deltas) {
    if (auto result = apply_encoded_delta(encoded_delta); !result) {
      return result;
    }
  }
  return {};
}

std::vector<PartitionId> MapHistory::list_changed_partitions(Epoch epoch) const {
  if (last_changed_partitions_ && epoch + 1 == map_.epoch) {
    return *last_changed_partitions_;
  }
  std::vector<PartitionId> partition_ids;
  for (PartitionId partition_id = 0; partition_id < row_change_epochs_.size(); ++partition_id) {
    if (row_change_epochs_[partition_id] > epoch) {
      partition_ids.push_back(partition_id);
    }
  }
  return partition_ids;
}

Epoch MapHistory::get_member_change_epoch(PartitionId partition_id) const {
  Epoch change_epoch = row_change_epochs_[partition_id];
  for (const ServerId server_id : map_.rows[partition_id].get_members()) {
    change_epoch = std::max(change_epoch, incarnation_change_epochs_[server_id]);
  }
  return change_epoch;
}

Result<void> MapHistory::apply_encoded_delta(std::string_view encoded_delta) {
  return decode_delta(encoded_delta).and_then([&](const MapDelta& delta) {
    return validate_delta(map_, delta).map([&] {
      commit_delta(delta, std::string(encoded_delta));
    });
  });
}

void MapHistory::commit_delta(const MapDelta& delta, std::string encoded_delta) {
  map_.epoch = delta.epoch;
  for (const auto& [server_id, server] : delta.changed_servers) {
    const auto [entry, is_new] = map_.servers.try_emplace(server_id);
    if (is_new || entry->second.incarnation != server.incarnation) {
      record_incarnation_change(server_id, delta.epoch);
    }
    entry->second = server;
  }
  for (const ServerId server_id : delta.removed_servers) {
    map_.servers.erase(server_id);
  }
  last_changed_partitions_.emplace().reserve(delta.changed_rows.size());
  for (const auto& [partition_id, row] : delta.changed_rows) {
    last_changed_partitions_->push_back(partition_id);
    if (row_observer_) {
      row_observer_(partition_id, row);
    }
    unconfirmed_count_ -= map_.rows[partition_id].is_unconfirmed() ? 1 : 0;
    unconfirmed_count_ += row.is_unconfirmed() ? 1 : 0;
    map_.rows[partition_id] = row;
    row_change_epochs_[partition_id] = delta.epoch;
  }

  encoded_map_.clear();
  encoded_map_.shrink_to_fit();
  encoded_delta_bytes_ += encoded_delta.size();
  encoded_deltas_.push_back(std::move(encoded_delta));
  while (encoded_deltas_.size() > kMaxDeltaCount ||
         encoded_delta_bytes_ > get_max_delta_bytes(map_)) {
    encoded_delta_bytes_ -= encoded_deltas_.front().size();
    encoded_deltas_.pop_front();
  }
}

void MapHistory::record_incarnation_change(ServerId server_id, Epoch epoch) {
  if (server_id >= incarnation_change_epochs_.size()) {
    incarnation_change_epochs_.resize(std::size_t{server_id} + 1);
  }
  incarnation_change_epochs_[server_id] = epoch;
}

}  // namespace kobalt
