#include "placement/map_history.h"

#include <algorithm>

#include "base/byte_codec.h"
#include "placement/map_codec.h"
#include "placement/map_validation.h"

namespace kobalt {
namespace {

// An update is the sender's epoch, a delta count, and then that many deltas or, for 0, the map.

constexpr std::size_t kMaxDeltaCount = 1024;

/// Returns about the size of a map in which every partition moves. Longer deltas save nothing.
std::size_t get_max_delta_bytes(const ClusterMap& map) {
  return (8 * map.rows.size()) + (64 * map.servers.size());
}

tl::unexpected<Error> make_malformed_update_error(std::string_view update) {
  return make_error(ErrorCode::kCorrupted, "map update of size_bytes={} is malformed",
                    update.size());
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
  std::string bytes;
  StringWriter writer(bytes);
  writer.write_varint(map_.epoch);
  const Epoch delta_count = map_.epoch - known_epoch;
  // A holder of epoch 0 lacks the partition count, which no delta carries.
  if (known_epoch != 0 && delta_count <= encoded_deltas_.size()) {
    writer.write_varint(delta_count);
    for (std::size_t index = encoded_deltas_.size() - delta_count; index < encoded_deltas_.size();
         ++index) {
      writer.write_string(encoded_deltas_[index]);
    }
  } else {
    if (encoded_map_.empty()) {
      encoded_map_ = encode_map(map_);
    }
    writer.write_varint(0);
    writer.write_string(encoded_map_);
  }
  return bytes;
}

Result<void> MapHistory::apply_update(std::string_view update) {
  if (update.empty()) {
    return {};
  }
  ByteReader reader(to_byte_span(update));
  const auto update_epoch = reader.read_bounded_varint<Epoch>();
  const std::size_t delta_count = reader.read_count();
  std::vector<std::string_view> encodings(std::max<std::size_t>(delta_count, 1));
  std::ranges::generate(encodings, [&] { return reader.read_string(); });
  if (!reader.is_complete()) {
    return make_malformed_update_error(update);
  }
  if (update_epoch <= map_.epoch) {
    return {};
  }
  if (delta_count == 0) {
    auto map = decode_map(encodings.front());
    if (map && map->epoch != update_epoch) {
      return make_malformed_update_error(update);
    }
    return std::move(map).map([this](ClusterMap&& decoded) { install_map(std::move(decoded)); });
  }
  const std::size_t new_count = std::min<std::size_t>(update_epoch - map_.epoch, delta_count);
  for (std::size_t index = delta_count - new_count; index < delta_count; ++index) {
    if (auto result = apply_encoded_delta(encodings[index]); !result) {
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
