#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/types.h"
#include "placement/quorum.h"

namespace kobalt {

/// Up to kReplicaCount distinct servers, in insertion order.
class ServerSet {
 public:
  ServerSet() = default;
  ServerSet(std::initializer_list<ServerId> server_ids) {
    for (const ServerId server_id : server_ids) {
      push_back(server_id);
    }
  }

  void push_back(ServerId server_id) {
    KOBALT_CHECK(size_ < kReplicaCount);
    server_ids_[size_++] = server_id;
  }

  [[nodiscard]] const ServerId* begin() const { return server_ids_.data(); }
  [[nodiscard]] const ServerId* end() const { return begin() + size_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] ServerId operator[](std::size_t index) const { return server_ids_[index]; }
  [[nodiscard]] bool contains(ServerId server_id) const {
    return std::find(begin(), end(), server_id) != end();
  }

  /// Returns a mask with one bit per server.
  [[nodiscard]] std::size_t get_mask() const { return (std::size_t{1} << size_) - 1; }
  /// Returns the bits of get_mask for whose servers `predicate` holds.
  template <typename Predicate>
  [[nodiscard]] std::size_t select_servers(Predicate predicate) const {
    std::size_t mask = 0;
    for (std::size_t index = 0; index < size_; ++index) {
      mask |= predicate(server_ids_[index]) ? std::size_t{1} << index : 0;
    }
    return mask;
  }

  /// Returns whether `predicate` holds for more than half of the servers. False for an empty set.
  template <typename Predicate>
  [[nodiscard]] bool has_majority(Predicate predicate) const {
    return is_majority(select_servers(predicate), get_mask());
  }

  friend bool operator==(const ServerSet&, const ServerSet&) = default;

 private:
  std::array<ServerId, kReplicaCount> server_ids_{};
  std::uint16_t size_ = 0;
};

using MemberList = absl::InlinedVector<ServerId, std::size_t{2} * kReplicaCount>;

enum class RowState : std::uint8_t {
  kServing,
  /// A recovery may have lost later rows. No copy is served, repaired, moved or deleted.
  kUnconfirmed,
  /// An accepted loss is merging the remaining copies. Only peers are served.
  kSalvaging,
};

struct PartitionRow {
  /// Three servers. Empty until the cluster has three hosts; one or two servers between an
  /// operator's acceptance of lost copies and the end of the move that follows it.
  ServerSet replicas;
  /// Three servers while the partition moves, otherwise empty.
  ServerSet target;
  /// The epoch that set `target`, or 0 if `target` is empty.
  Epoch begin_epoch = 0;
  RowState state = RowState::kServing;
  /// The move may have committed before a recovery, so it must not be dropped.
  bool is_pinned = false;
  /// The unconfirmed row returns to kSalvaging.
  bool was_salvaging = false;
  /// The epoch that ended the partition's last accepted loss, or 0. Copies from rows with different
  /// values may have diverged.
  Epoch forced_epoch = 0;
  /// For an unconfirmed row, the latest epoch in which it is known to have been valid. Otherwise 0.
  Epoch evidence_epoch = 0;

  [[nodiscard]] bool is_serving() const { return state == RowState::kServing; }
  [[nodiscard]] bool is_unconfirmed() const { return state == RowState::kUnconfirmed; }
  [[nodiscard]] bool is_moving() const { return !target.empty(); }
  [[nodiscard]] bool has_member(ServerId server_id) const {
    return replicas.contains(server_id) || target.contains(server_id);
  }
  /// Returns `replicas` followed by the other servers of `target`.
  [[nodiscard]] MemberList get_members() const;

  /// Returns whether the servers for which `predicate` holds are a quorum (rule R5).
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(Predicate predicate) const {
    return is_quorum(replicas.select_servers(predicate) | target.select_servers(predicate)
                                                              << kReplicaCount,
                     replicas.get_mask(), target.get_mask() << kReplicaCount);
  }

  friend bool operator==(const PartitionRow&, const PartitionRow&) = default;
};

struct ServerEntry {
  std::string address;
  std::string host;
  std::string rack;
  /// Empty until Feature::kSites is enabled. Topology interprets the three labels.
  std::string site;
  /// The capacity in MiB that the planner may fill. 0 while the server is drained or replaced.
  std::uint32_t weight = 0;
  Incarnation incarnation = 0;

  /// False for a server that is known only as a member of a recovered row.
  [[nodiscard]] bool is_registered() const { return !address.empty(); }

  friend bool operator==(const ServerEntry&, const ServerEntry&) = default;
};

/// Every member of every row is in `servers`.
struct ClusterMap {
  Epoch epoch = 0;
  absl::btree_map<ServerId, ServerEntry> servers;
  /// Indexed by partition id. The size is fixed when the cluster is created.
  std::vector<PartitionRow> rows;

  /// Requires `rows` not to be empty.
  [[nodiscard]] PartitionId locate_chunk(VolumeId volume_id, ChunkIndex chunk_index) const;

  friend bool operator==(const ClusterMap&, const ClusterMap&) = default;
};

/// The difference between the maps of `epoch` - 1 and `epoch`.
struct MapDelta {
  Epoch epoch = 0;
  absl::btree_map<ServerId, ServerEntry> changed_servers;
  std::vector<ServerId> removed_servers;
  /// Sorted by partition id.
  std::vector<std::pair<PartitionId, PartitionRow>> changed_rows;

  friend bool operator==(const MapDelta&, const MapDelta&) = default;
};

}  // namespace kobalt
