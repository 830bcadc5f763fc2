#pragma once

#include <array>
#include <bit>
#include <bitset>
#include <cstddef>
#include <cstdint>

#include "placement/cluster_map.h"

namespace kobalt {

/// A set of member indexes of a ReplicaSet.
using MemberMask = std::bitset<kMaxMemberCount>;

/// Identifies a request within its operation. The replies to an earlier attempt do not count.
struct RequestTag {
  std::uint32_t attempt = 0;
  std::uint32_t member_index = 0;
};

/// The members of one partition in one epoch. All replies of a quorum belong to one ReplicaSet.
class ReplicaSet {
 public:
  /// Has no member, and therefore no quorum.
  ReplicaSet() = default;
  ReplicaSet(const ClusterMap& map, PartitionId partition_id);

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] PartitionId get_partition_id() const { return partition_id_; }
  [[nodiscard]] ServerId get_server_id(std::size_t member_index) const {
    return servers_[member_index];
  }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] MemberMask get_all_members() const {
    return static_cast<unsigned>(replicas_ | target_);
  }
  /// Returns the members that a move adds.
  [[nodiscard]] MemberMask get_joining_members() const {
    return static_cast<unsigned>(target_ & ~replicas_);
  }
  /// Returns the members that a move removes.
  [[nodiscard]] MemberMask get_leaving_members() const {
    return target_ == 0 ? 0 : static_cast<unsigned>(replicas_ & ~target_);
  }

  /// Rule R5.
  [[nodiscard]] bool has_quorum(MemberMask members) const {
    return is_quorum(members.to_ulong(), replicas_, target_);
  }

  /// Calls `visitor(member_index, server_id)` for each of `members`.
  template <typename Visitor>
  void visit_members(MemberMask members, Visitor visitor) const {
    for (auto bits = (members & get_all_members()).to_ulong(); bits != 0; bits &= bits - 1) {
      const auto index = static_cast<std::uint32_t>(std::countr_zero(bits));
      visitor(index, servers_[index]);
    }
  }

  /// Returns the members for whose server id `predicate` holds.
  template <typename Predicate>
  [[nodiscard]] MemberMask select_members(Predicate predicate) const {
    unsigned members = 0;
    for (std::size_t index = 0; index < size_; ++index) {
      members |= predicate(servers_[index]) ? 1U << index : 0;
    }
    return members;
  }
  /// The result is empty if the server is no member.
  [[nodiscard]] MemberMask select_server(ServerId server_id) const {
    return select_members([=](ServerId member_id) { return member_id == server_id; });
  }

 private:
  Epoch epoch_ = 0;
  PartitionId partition_id_ = 0;
  std::array<ServerId, kMaxMemberCount> servers_{};
  std::uint8_t size_ = 0;
  std::uint8_t replicas_ = 0;
  std::uint8_t target_ = 0;
};

}  // namespace kobalt
