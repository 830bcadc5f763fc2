#pragma once

#include "storage/commit/store_state.h"
#include "storage/index/chunk_view.h"

// The writes of a commit that recovery has dropped. See DiskStore::has_dropped_writes.
namespace kobalt::storage {

/// Adds the writes and the new seals in `payload`, a dropped commit's, to `state.dropped_writes`.
void record_dropped_commit(ByteSpan payload, StoreState& state);

/// Returns whether each block of `write` has its version in the chunk, or one that replaces it. The
/// result is valid only if the view is complete afterwards.
[[nodiscard]] bool contains_write(ChunkView& view, const DroppedWrite& write);

}  // namespace kobalt::storage
