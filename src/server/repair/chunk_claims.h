#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "io/event_loop.h"
#include "storage/common/store_types.h"

namespace kobalt {

/// Divides the chunks of one copy of a partition among its merges from several sources, so that no
/// chunk is fetched twice and the faster source supplies more of them. Free of I/O.
class ChunkClaims {
 public:
  enum class Outcome : std::uint8_t {
    /// The caller merges the chunk, and then calls release_chunk.
    kClaimed,
    /// Another merge has claimed the chunk.
    kBusy,
    /// The chunk was merged from a source that had listed the same digest.
    kMerged,
  };

  /// `chunk` is what the caller's source has listed.
  Outcome claim_chunk(const ChunkSummary& chunk);
  void release_chunk(const ChunkSummary& chunk, bool is_merged);
  /// Runs `task` inside the next call of release_chunk.
  void wait_for_release(Task task) { waiters_.push_back(std::move(task)); }

 private:
  /// Unset while the chunk is claimed.
  absl::btree_map<ChunkKey, std::optional<Digest>> merged_digests_;
  std::vector<Task> waiters_;
};

}  // namespace kobalt
