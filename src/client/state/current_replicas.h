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
/// is disqualified only for the blocks of that *trailing* write, as is one that gets it again.
///
/// A replica stays current across moves and across the restarts of the other members.
///
/// It takes four bytes per chunk, in pages that are allocated by the first read.
class CurrentReplicas {
 public:
  /// A check costs about as much as this many single-replica reads save.
  static constexpr std::uint8_t kReadsBeforeFirstCheck = 4;
  static constexpr std::uint8_t kReadsBetweenChecks = 64;
  /// Each consecutive check that finds a member outdated makes the next one four times as rare.
  static constexpr std::uint8_t kMaxBackoff = 3;
  /// Per chunk. Bounds the cost of a read while a replica is silent.
  static constexpr std::size_t kMaxTrailingWriteCount = 64;

  CurrentReplicas(ClusterModel& cluster, VolumeId volume_id)
      : cluster_(cluster), volume_id_(volume_id) {}

  /// Returns the members of which any one may serve a read of `range`. `replica_set` is the chunk's
  /// in the current epoch.
  [[nodiscard]] MemberMask get_readable_members(ChunkIndex chunk_index, BlockRange range,
                                                const ReplicaSet& replica_set);

  /// Returns the members that have yet to acknowledge a completed write to `range`.
  [[nodiscard]] MemberMask get_trailing_members(ChunkIndex chunk_index, BlockRange range,
                                                const ReplicaSet& replica_set) const;

  /// Counts a read, and returns true if a check is due. The caller then calls start_check when it
  /// requests the digests, and finish_check exactly once.
  [[nodiscard]] bool record_read(ChunkIndex chunk_index, const ReplicaSet& replica_set,
                                 TimePoint now);
  void start_check(ChunkIndex chunk_index);
  void finish_check(ChunkIndex chunk_index, const DigestTally& tally);

  /// Records that a write has reached its quorum, before any read can depend on that.
  void record_quorum(ChunkIndex chunk_index, const BlockExtent& write, const WriteQuorum& quorum);
  /// Records an acknowledgement after record_quorum.
  void record_trailing_acknowledgement(ChunkIndex chunk_index, Version version, ServerId server_id);
  /// Disqualifies the servers for which the write is still trailing. Follows each record_quorum.
  void finish_write(ChunkIndex chunk_index, Version version);

  /// Disqualifies every replica of a chunk that is no longer reconciled.
  void forget_chunk(ChunkIndex chunk_index) { disqualify_members(chunk_index, MemberMask().set()); }

 private:
  static constexpr ChunkIndex kChunksPerPage = 128;

  struct Entry {
    std::uint32_t current_bits : kMaxMemberCount = 0;
    /// The members that have missed no write since the running check began.
    std::uint32_t candidate_bits : kMaxMemberCount = 0;
    std::uint32_t reads_until_check : 7 = kReadsBeforeFirstCheck;
    std::uint32_t backoff : 2 = 0;
    std::uint32_t is_checking : 1 = 0;
    /// The member indexes are valid in the page's `base_epoch` plus this.
    std::uint32_t epoch_offset : 10 = 0;

    void disqualify_members(MemberMask members);
  };
  static_assert(sizeof(Entry) == 4);
  static constexpr Epoch kMaxEpochOffset = 1023;

  struct Page {
    Epoch base_epoch = 0;
    std::array<Entry, kChunksPerPage> entries;
  };

  struct TrailingWrite {
    std::uint64_t sequence = 0;
    BlockRange range;
    ServerId server_id = 0;
  };

  void disqualify_members(ChunkIndex chunk_index, MemberMask members);
  /// Returns the entry in the current epoch, or null if the chunk's page does not exist.
  Entry* find_entry(ChunkIndex chunk_index);
  Entry& get_entry(ChunkIndex chunk_index);
  /// Converts `entry` from `epoch` to the current one.
  void translate_entry(Entry& entry, ChunkIndex chunk_index, Epoch epoch) const;
  [[nodiscard]] MemberMask translate_members(const ReplicaSet& replica_set,
                                             MemberMask members) const;
  [[nodiscard]] PartitionId locate_chunk(ChunkIndex chunk_index) const {
    return cluster_.get_map().locate_chunk(volume_id_, chunk_index);
  }
  static void check_invariants(const Entry& entry);

  ClusterModel& cluster_;
  VolumeId volume_id_;
  /// Counts the reads that a backoff may skip.
  std::uint64_t backoff_read_count_ = 0;
  std::vector<std::unique_ptr<Page>> pages_;
  absl::flat_hash_map<ChunkIndex, absl::InlinedVector<TrailingWrite, 2>> trailing_writes_;
};

}  // namespace kobalt
