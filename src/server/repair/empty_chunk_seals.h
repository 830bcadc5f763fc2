#pragma once

#include <vector>

#include "server/repair/chunk_merge.h"

namespace kobalt {

/// A client that reconciles a thin volume gives many empty chunks the same seal. Merging each of
/// them would take a request and a commit, although their digest says all about them.
///
/// The chunk of `merged` has just been merged from a source that has the same digest for it and for
/// each of `chunks`, which belong to the same volume and partition. If it is empty, this gives its
/// seal to those that are empty here too. `callback` gets the chunks that still need a merge.
void copy_empty_chunk_seal(const ReplicaContext& context, const ChunkMergeRequest& merged,
                           std::vector<ChunkSummary> chunks,
                           absl::AnyInvocable<void(std::vector<ChunkSummary>)> callback);

}  // namespace kobalt
