#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/chunk_fragment.h"
#include "client/cluster/cluster_model.h"
#include "client/quorum/digest_tally.h"
#include "client/quorum/write_quorum.h"

namespace kobalt {

/// Rule R8: which replicas of each reconciled chunk hold every acknowledged write.
///
/// A *check* compares digests, and finds the replicas that hold every write acknowledged before it
/// began. Each write that reaches its quorum later is reported here, and disqualifies the replicas
/// that do not acknowledge it. Writes in flight are therefore covered by one or the other, and a
/// check never has to wait for them or hold them. A replica whose acknowledgement is merely pending
/// is disqualified only for the blocks of that *trailing* write.
///
/// It takes four bytes per chunk, in pages that are allocated by the first read.
class CurrentReplicas {
 public:
  /// A check costs about as much as this many single-replica reads save.
  static constexpr std::uint8_t kReadsBeforeFirstCheck = 4;
  static constexpr std::uint8_t kReadsBetweenChecks = 64;
  /// Per chunk. Bounds the cost of a read while a replica is silent.
  static constexpr std::size_t kMaxTrailingWriteCount = 64;

  CurrentReplicas(const ClusterModel& cluster, VolumeId volume_id)
      : cluster_(cluster), volume_id_(volume_id) {}

  /// Returns the members, in the current epoch, of which any one may serve a read of `range`.
  [[nodiscard]] MemberMask get_readable_members(ChunkIndex chunk_index, BlockRange range);

  /// Returns the members that have yet to acknowledge a completed write to `range`.
  [[nodiscard]] MemberMask get_trailing_members(ChunkIndex chunk_index, BlockRange range) const;

  /// Counts a read, and returns true if a check is due. The caller then calls start_check when it
  /// requests the digests, and finish_check exactly once.
  [[nodiscard]] bool record_read(ChunkIndex chunk_index, const ReplicaSet& replica_set);
  void start_check(ChunkIndex chunk_index);
  void finish_check(ChunkIndex chunk_index, const DigestTally& tally);

  /// Records that a write has reached its quorum, before any read can depend on that.
  void record_quorum(ChunkIndex chunk_index, const BlockExtent& write, const WriteQuorum& quorum);
  /// Records the reply of a member that was pending in record_quorum.
  void record_trailing_reply(ChunkIndex chunk_index, Version version, std::size_t member_index,
                             bool is_acknowledged);

  /// Disqualifies every replica of a chunk that is no longer reconciled.
  void forget_chunk(ChunkIndex chunk_index) { disqualify_members(chunk_index, MemberMask().set()); }

 private:
  static constexpr ChunkIndex kChunksPerPage = 128;

  struct Entry {
    std::uint8_t current_bits = 0;
    /// The members that have missed no write since the running check began.
    std::uint8_t candidate_bits = 0;
    std::uint8_t reads_until_check = kReadsBeforeFirstCheck;
    bool is_checking = false;

    [[nodiscard]] MemberMask get_tracked() const { return current_bits | candidate_bits; }
    void disqualify_members(MemberMask members);
  };

  struct Page {
    /// The member indexes in `entries` are valid in this epoch.
    Epoch epoch = 0;
    std::array<Entry, kChunksPerPage> entries;
  };

  struct TrailingWrite {
    std::uint64_t sequence = 0;
    BlockRange range;
    std::uint32_t member_index = 0;
  };

  void disqualify_members(ChunkIndex chunk_index, MemberMask members);
  /// Returns null if the chunk's page does not exist.
  Entry* find_entry(ChunkIndex chunk_index);
  Entry& get_entry(ChunkIndex chunk_index);
  void update_page(Page& page, ChunkIndex first_chunk) const;
  [[nodiscard]] bool have_members_changed(ChunkIndex chunk_index, Epoch since_epoch) const;

  const ClusterModel& cluster_;
  VolumeId volume_id_;
  std::vector<std::unique_ptr<Page>> pages_;
  absl::flat_hash_map<ChunkIndex, absl::InlinedVector<TrailingWrite, 2>> trailing_writes_;
};

}  // namespace kobalt
