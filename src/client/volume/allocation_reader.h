#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/byte_range.h"
#include "base/lifetime.h"
#include "client/clone/clone_overlay.h"
#include "client/volume/admission_queue.h"
#include "client/volume/volume.h"

namespace kobalt {

/// Implements Volume::get_allocation at a cost that follows the data. It lists a range (rule R12),
/// and reads the versions of the first chunks that are not empty.
class AllocationReader {
 public:
  using Extents = std::vector<AllocationExtent>;

  AllocationReader(CloneOverlay& blocks, AdmissionQueue& admission)
      : blocks_(blocks), admission_(admission) {}

  void read_allocation(ByteRange range, Callback<Extents> callback);

 private:
  struct Answer {
    ByteRange range;
    TimePoint time;
    /// The answer holds while this is the attachment's last one. Unset if a write was pending.
    std::optional<std::uint64_t> last_sequence;
    Extents extents;
    /// The extent at which `range` starts.
    std::size_t first_index = 0;
  };

  void read_chunks(Answer answer, std::vector<ChunkIndex> chunk_indexes,
                   Callback<Extents> callback);
  /// While the chunk's seal waits for an absent member, any block of `piece` may yet get data, so
  /// all are reported as data.
  void read_versions(ByteRange piece, Callback<ChunkFragment> callback);
  /// Keeps `timer` pending until it cancels the read.
  void cancel_when_seal_waits(Timer& timer, const ChunkRead& request);
  /// Returns no extent unless `range` starts inside the last answer.
  Extents read_cache(ByteRange range);

  CloneOverlay& blocks_;
  AdmissionQueue& admission_;
  /// The range in which the next query is expected to find as many chunks as it may read.
  ChunkIndex search_chunk_count_ = kMaxListingChunkCount;
  /// QEMU uses only the first extent of an answer, and then asks for the rest.
  Answer last_answer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
