#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <utility>
#include <vector>

#include "io/timer.h"
#include "server/chunk_merge.h"

namespace kobalt {

inline Error make_recovering_error() { return {ErrorCode::kRecovering, "recovering"}; }

/// Merges single chunks ahead of the background repair: those that clients ask for while the server
/// is recovering (rule R10), and those with an unknown block.
class ChunkRepairer {
 public:
  explicit ChunkRepairer(const ReplicaContext& context)
      : context_(context), retry_timer_(context.loop) {}

  /// Returns whether this replica counts in a quorum for the chunk. If not, requests its repair.
  [[nodiscard]] bool check_vote(PartitionId partition_id, const ChunkKey& key);

  /// Queues a repair_chunk. The chunk that is requested most often goes first.
  void request_repair(const ChunkKey& key);

  /// Merges the chunk from each other member in turn, and ends its recovery if that suffices.
  void repair_chunk(const ChunkKey& key, Task done);

  /// Repeats the repair of a chunk with an unknown block until every other member has answered.
  /// Digests do not show such a block, so no comparison would find it.
  void retry_repair(const ChunkKey& key);

  /// Merges the chunk from each of `source_ids` in turn, for a seal (rule R6). Returns the first
  /// error.
  void merge_for_seal(const ChunkKey& key, MemberList source_ids, Callback<void> callback);

 private:
  struct SourceError {
    ServerId source_id;
    Error error;
  };
  using ErrorListCallback = absl::AnyInvocable<void(std::vector<SourceError>)>;

  void merge_from_sources(ChunkMergeRequest request, MemberList source_ids,
                          std::vector<SourceError> errors, ErrorListCallback callback);
  void start_or_join_merge(const ChunkMergeRequest& request, Callback<std::uint64_t> callback);
  void start_repairs();
  void schedule_retries();
  [[nodiscard]] MemberList get_other_members(const ChunkKey& key) const;

  const ReplicaContext& context_;
  /// How often each queued chunk was requested.
  absl::btree_map<ChunkKey, std::uint32_t> request_counts_;
  absl::flat_hash_set<ChunkKey> running_keys_;
  absl::btree_set<ChunkKey> retried_keys_;
  /// By chunk and source. A client repeats its request until the copy is complete, and a transfer
  /// for each repetition would starve the first (journal/repair.md).
  absl::btree_map<std::pair<ChunkKey, ServerId>, std::vector<Callback<std::uint64_t>>>
      seal_merge_waiters_;
  Timer retry_timer_;
};

}  // namespace kobalt
