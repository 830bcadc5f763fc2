#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "client/quorum/replica_set.h"
#include "placement/map_history.h"

namespace kobalt {

/// Relates the members of each partition to those of its earlier rows (rule R8), and estimates
/// which member is still being filled.
class MemberHistory {
 public:
  /// An incomplete member counts as complete after this many consecutive replies that lack nothing.
  static constexpr std::uint8_t kRequiredMatchCount = 16;

  /// Becomes the row observer of `map_history`, which outlives this object.
  explicit MemberHistory(MapHistory& map_history);
  MemberHistory(const MemberHistory&) = delete;
  MemberHistory& operator=(const MemberHistory&) = delete;

  /// Converts `members` of the row in `epoch` to the indexes of the present row. The result has
  /// only servers that have been members throughout, in one incarnation. It is empty if that is
  /// unknown, or if the row has changed by anything but a move.
  [[nodiscard]] MemberMask translate_members(PartitionId partition_id, Epoch epoch,
                                             MemberMask members) const;

  /// Returns the members that are likely to lack blocks. No promise depends on the estimate.
  [[nodiscard]] MemberMask select_incomplete(const ReplicaSet& replica_set) const;
  /// Records that `members` have answered a read of stored blocks, and that `outdated` lacked one.
  void record_replies(const ReplicaSet& replica_set, MemberMask members, MemberMask outdated);

 private:
  static constexpr std::uint8_t kNoIndex = kMaxMemberCount;

  struct EarlierRow {
    /// The row was valid from this many epochs before the present row. 0 if there is none.
    std::uint16_t age = 0;
    /// The present index of each of its members, or kNoIndex.
    std::array<std::uint8_t, kMaxMemberCount> present_indexes{};
  };

  struct IncompleteMember {
    /// 0 if there is none.
    ServerId server_id = 0;
    std::uint8_t remaining_match_count = 0;
  };

  void record_row(PartitionId partition_id, const PartitionRow& next_row);
  void mark_incomplete(PartitionId partition_id, ServerId server_id);

  const MapHistory& map_history_;
  /// Both are indexed by partition id, and empty until they are needed. A move has two rows, and
  /// the later one is first.
  std::vector<std::array<EarlierRow, 2>> earlier_rows_;
  std::vector<IncompleteMember> incomplete_members_;
};

}  // namespace kobalt
