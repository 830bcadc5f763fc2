#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "placement/cluster_map.h"

namespace kobalt {

/// The current map of a process, with a bounded number of the deltas that led to it. Monitors,
/// servers and clients pass maps to each other as the *updates* that this class encodes.
class MapHistory {
 public:
  /// Runs for each row of a delta, while the map and get_row_change_epoch still describe the
  /// previous one. The map has the delta's epoch.
  using RowObserver = std::function<void(PartitionId partition_id, const PartitionRow& next_row)>;

  void set_row_observer(RowObserver observer) { row_observer_ = std::move(observer); }

  /// Has epoch 0 and no rows until the first map is installed.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] Epoch get_epoch() const { return map_.epoch; }
  [[nodiscard]] std::size_t get_unconfirmed_count() const { return unconfirmed_count_; }

  /// Replaces the map and forgets the deltas.
  void install_map(ClusterMap map);

  /// Fails without effect unless `delta` is valid for the current map.
  Result<void> apply_delta(const MapDelta& delta);

  /// Returns an update that takes a holder of `known_epoch` to the current epoch: deltas if they
  /// are retained, otherwise the full map. Empty if the holder is not behind. Only the first call
  /// in an epoch encodes; the others copy.
  [[nodiscard]] std::string encode_update(Epoch known_epoch) const;

  /// Applies the part of `update` that is newer than the current map; an empty or old update has
  /// no effect. Fails with kConflict if its first delta is more than one epoch ahead. The
  /// deltas that precede an invalid one stay applied.
  Result<void> apply_update(std::string_view update);

  /// Returns the last epoch that changed the row, or may have changed it because a full map was
  /// installed.
  [[nodiscard]] Epoch get_row_change_epoch(PartitionId partition_id) const {
    return row_change_epochs_[partition_id];
  }

  /// Returns the sorted partitions whose get_row_change_epoch exceeds `epoch`. For the previous
  /// epoch, the time is proportional to their number.
  [[nodiscard]] std::vector<PartitionId> list_changed_partitions(Epoch epoch) const;

  /// Like get_row_change_epoch, for the incarnation of a server of the map.
  [[nodiscard]] Epoch get_incarnation_change_epoch(ServerId server_id) const {
    return incarnation_change_epochs_[server_id];
  }

  /// Like get_row_change_epoch, but also counts a change of a member's incarnation.
  [[nodiscard]] Epoch get_member_change_epoch(PartitionId partition_id) const;

 private:
  Result<void> apply_encoded_delta(std::string_view encoded_delta);
  /// Requires `delta` to be valid.
  void commit_delta(const MapDelta& delta, std::string encoded_delta);
  void record_incarnation_change(ServerId server_id, Epoch epoch);

  ClusterMap map_;
  std::size_t unconfirmed_count_ = 0;
  /// Indexed by partition id.
  std::vector<Epoch> row_change_epochs_;
  /// The rows of the delta that made the current map, if one did.
  std::optional<std::vector<PartitionId>> last_changed_partitions_;
  /// Indexed by server id.
  std::vector<Epoch> incarnation_change_epochs_;
  /// The last one has the current epoch.
  std::deque<std::string> encoded_deltas_;
  std::size_t encoded_delta_bytes_ = 0;
  /// The encoding of `map_`, or empty until it is needed.
  mutable std::string encoded_map_;
  RowObserver row_observer_;
};

}  // namespace kobalt
