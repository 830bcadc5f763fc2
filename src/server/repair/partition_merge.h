#pragma once

#include <cstdint>
#include <optional>

#include "server/repair/chunk_claims.h"
#include "server/replica_context.h"

namespace kobalt {

struct PartitionMergeResult {
  MergeOutcome outcome = MergeOutcome::kInterrupted;
  std::uint64_t merged_block_count = 0;
  /// Why not everything was merged. After kCorrupted, everything readable was.
  std::optional<Error> error;
  /// Chunks that failed with kCorrupted, and the outcome of all other chunks.
  std::vector<ChunkKey> damaged_keys;
  MergeOutcome partial_outcome = MergeOutcome::kInterrupted;
};

/// Returns the outcome of having merged everything from a source in `state`.
MergeOutcome classify_source(proto::CopyState state);

struct PartitionMergeRequest {
  PartitionId partition_id = 0;
  ServerId source_id = 0;
  Urgency urgency = Urgency::kBackground;
  /// If set, shared with the other running merges into the same copy. Outlives the merge.
  ChunkClaims* claims = nullptr;
};

/// Merges everything that the source holds of a partition, of which both servers are members, page
/// by page. A chunk that cannot be merged does not hold up the others.
void merge_partition(const ReplicaContext& context, const PartitionMergeRequest& request,
                     absl::AnyInvocable<void(PartitionMergeResult)> callback);

}  // namespace kobalt
