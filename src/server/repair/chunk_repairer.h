#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <utility>
#include <vector>

#include "server/repair/chunk_merge.h"
#include "server/repair/damage_repairer.h"

namespace kobalt {

inline Error make_recovering_error() { return {ErrorCode::kRecovering, "recovering"}; }

/// Merges single chunks ahead of the background repair: those that clients ask for while the server
/// is recovering (rule R10), and those that a client is about to seal (rule R6).
class ChunkRepairer {
 public:
  ChunkRepairer(const ReplicaContext& context, DamageRepairer& damage_repairer)
      : context_(context), damage_repairer_(damage_repairer) {}

  /// Returns whether recovery lets this replica count in a quorum for the chunk. If not, it starts
  /// the chunk's recovery. `request_tag` is equal in the repetitions of a client's request. A
  /// client repeats a request only while it has no quorum, so repetitions make the recovery guest
  /// work.
  [[nodiscard]] bool check_vote(PartitionId partition_id, const ChunkKey& key,
                                std::uint64_t request_tag = 0);

  /// Merges the chunk from all of `source_ids` concurrently, as guest work.
  void merge_for_seal(const ChunkKey& key, MemberList source_ids, Callback<void> callback);

 private:
  struct RecoveryQueue {
    Urgency urgency;
    std::size_t max_running_count;
    /// How often each queued chunk was requested. The highest count goes first.
    absl::btree_map<ChunkKey, std::uint32_t> request_counts;
    absl::flat_hash_set<ChunkKey> running_keys;
  };

  void enqueue_recovery(RecoveryQueue& queue, const ChunkKey& key);
  void start_recoveries(RecoveryQueue& queue);
  void recover_chunk(const ChunkKey& key, RecoveryState recovery, Urgency urgency, Task done);
  void start_or_join_merge(const ChunkKey& key, ServerId source_id, Callback<void> callback);
  void start_seal_merge(const ChunkKey& key, ServerId source_id, Callback<std::uint64_t> callback);
  /// Reports the chunk as damaged if a merge has left blocks unknown for lack of space.
  void report_omitted_data(const ChunkKey& key);

  const ReplicaContext& context_;
  DamageRepairer& damage_repairer_;
  RecoveryQueue paced_queue_{Urgency::kUrgent, 8};
  RecoveryQueue guest_queue_{Urgency::kGuest, 32};
  /// The recent refusals, by chunk and request tag.
  absl::flat_hash_map<std::pair<ChunkKey, std::uint64_t>, std::uint32_t> refusal_counts_;
  /// By chunk and source. A client repeats its request until the copy is complete, and a transfer
  /// for each repetition would starve the first (journal/repair.md).
  absl::btree_map<std::pair<ChunkKey, ServerId>, std::vector<Callback<void>>> seal_merge_waiters_;
};

}  // namespace kobalt
