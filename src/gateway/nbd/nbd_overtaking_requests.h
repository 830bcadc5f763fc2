#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <limits>

#include "base/byte_range.h"
#include "gateway/nbd/nbd_liveness_probe.h"

namespace kobalt::nbd {

/// The requests on a volume's Unix socket that may have been sent after its TCP client has closed.
///
/// TCP delivers a close only after the client's earlier writes, which must not follow these
/// requests. A request is forgotten once the TCP client has acknowledged a byte that was
/// transmitted after its start, because a closed socket acknowledges nothing.
class OvertakingRequests {
 public:
  static constexpr ByteRange kWholeVolume{0, std::numeric_limits<std::int64_t>::max()};

  [[nodiscard]] bool is_empty() const { return requests_.empty() && merged_bytes_ == 0; }

  void add_request(ByteRange range, const OutputProgress& progress) {
    remove_confirmed(progress);
    if (requests_.size() == kMaxRequestCount) {
      merge_request(requests_.front());
      requests_.pop_front();
    }
    requests_.push_back({range, progress.transmitted_bytes});
  }

  /// Returns the OutputProgress::acknowledged_bytes that confirm every request that overlaps
  /// `range`, or 0 if there is none.
  [[nodiscard]] std::uint64_t find_confirmation_bytes(ByteRange range,
                                                      const OutputProgress& progress) {
    remove_confirmed(progress);
    const auto last = std::find_if(requests_.rbegin(), requests_.rend(), [&](const Entry& entry) {
      return has_overlap(entry.range, range);
    });
    if (last != requests_.rend()) {
      return last->transmitted_bytes + 1;
    }
    std::uint64_t confirmation_bytes = whole_volume_bytes_;
    const std::uint64_t first_index = range.offset_bytes / kChunkBytes;
    for (auto chunk = chunk_bytes_.lower_bound(first_index);
         chunk != chunk_bytes_.end() && chunk->first < first_index + count_chunks(range); ++chunk) {
      confirmation_bytes = std::max(confirmation_bytes, chunk->second);
    }
    return confirmation_bytes;
  }

 private:
  static constexpr std::size_t kMaxRequestCount = 1024;
  static constexpr std::size_t kMaxChunkCount = 65536;

  struct Entry {
    ByteRange range;
    /// The TCP connection's output when the request started.
    std::uint64_t transmitted_bytes = 0;
  };

  static std::uint64_t count_chunks(ByteRange range) {
    return (range.offset_bytes % kChunkBytes + range.size_bytes + kChunkBytes - 1) / kChunkBytes;
  }

  /// Widens `entry` only to its chunks, so that requests to healthy chunks do not make the writes
  /// to a chunk without a quorum use up the probe bytes.
  void merge_request(const Entry& entry) {
    merged_bytes_ = entry.transmitted_bytes + 1;
    const std::uint64_t chunk_count = count_chunks(entry.range);
    if (chunk_bytes_.size() + chunk_count > kMaxChunkCount) {
      chunk_bytes_.clear();
      whole_volume_bytes_ = merged_bytes_;
      return;
    }
    for (std::uint64_t index = 0; index < chunk_count; ++index) {
      chunk_bytes_[(entry.range.offset_bytes / kChunkBytes) + index] = merged_bytes_;
    }
  }

  void remove_confirmed(const OutputProgress& progress) {
    if (merged_bytes_ <= progress.acknowledged_bytes) {
      chunk_bytes_.clear();
      whole_volume_bytes_ = merged_bytes_ = 0;
    }
    while (!requests_.empty() &&
           requests_.front().transmitted_bytes < progress.acknowledged_bytes) {
      requests_.pop_front();
    }
  }

  std::deque<Entry> requests_;
  /// The acknowledged_bytes that confirm the requests before `requests_`: by chunk index, for those
  /// that exceeded kMaxChunkCount, and for all of them.
  absl::btree_map<std::uint64_t, std::uint64_t> chunk_bytes_;
  std::uint64_t whole_volume_bytes_ = 0;
  std::uint64_t merged_bytes_ = 0;
};

}  // namespace kobalt::nbd
