#pragma once

#include <cstdint>
#include <vector>

#include "server/replica_context.h"

namespace kobalt {

struct ChunkMergeRequest {
  ChunkKey key;
  ServerId source_id = 0;
  /// The merge fails if the partition's members have changed since this epoch.
  Epoch start_epoch = 0;
  Urgency urgency = Urgency::kBackground;
  /// With kUseReserveOrOmitData, only data that may have two copies elsewhere is omitted.
  SpacePolicy space_policy = SpacePolicy::kKeepReserve;
};

/// Merges everything that the source holds of one chunk into this server's copy, durably, and
/// returns the number of blocks taken. Fails with kCorrupted, after merging what it can, if a
/// needed block is unknown at the source but may be intact elsewhere, or either copy has a lost
/// slot, and with kRecovering if the source has no usable copy.
void merge_chunk(const ReplicaContext& context, const ChunkMergeRequest& request,
                 Callback<std::uint64_t> callback);

struct SourceError {
  ServerId source_id;
  Error error;
};
using SourceErrors = std::vector<SourceError>;

/// Runs `request` with each of `source_ids` in turn. `callback` runs after this has returned.
void merge_from_sources(const ReplicaContext& context, ChunkMergeRequest request,
                        MemberList source_ids, absl::AnyInvocable<void(SourceErrors)> callback);

MergeOutcome classify_unreachable_source(const ReplicaContext& context, ServerId source_id);

/// Returns whether the merges that ended with `errors` settle what `recovery` needs of their
/// sources.
bool satisfies_recovery(const ReplicaContext& context, const ChunkKey& key, RecoveryState recovery,
                        const SourceErrors& errors);

/// Classifies a failed merge from `source_id`.
MergeOutcome classify_merge_error(const ReplicaContext& context, ServerId source_id,
                                  const Error& error);

/// A store reports a lost slot as kRecovering, which between servers means that the whole copy of
/// the partition is unusable. Returns kCorrupted instead, which concerns one chunk.
Error convert_lost_slot_error(Error error);

}  // namespace kobalt
