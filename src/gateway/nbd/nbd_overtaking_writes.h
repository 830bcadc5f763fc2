#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <limits>

#include "base/byte_range.h"
#include "gateway/nbd/nbd_liveness_probe.h"

namespace kobalt::nbd {

/// The writes on a volume's Unix socket that may have been sent after its TCP client has closed.
///
/// TCP delivers a close only after the client's earlier requests, which must not revert these
/// writes. A write is forgotten once the TCP client has acknowledged a byte that was transmitted
/// after its start, because a closed socket acknowledges nothing.
class OvertakingWrites {
 public:
  static constexpr ByteRange kWholeVolume{0, std::numeric_limits<std::int64_t>::max()};

  [[nodiscard]] bool is_empty() const { return writes_.empty(); }

  void add_write(ByteRange range, const OutputProgress& progress) {
    remove_confirmed(progress);
    if (writes_.size() == kMaxWriteCount) {
      writes_.clear();
      range = kWholeVolume;
    }
    writes_.push_back({range, progress.transmitted_bytes});
  }

  void remove_confirmed(const OutputProgress& progress) {
    while (!writes_.empty() && writes_.front().transmitted_bytes < progress.acknowledged_bytes) {
      writes_.pop_front();
    }
  }

  [[nodiscard]] bool overlaps_range(ByteRange range) const {
    return std::ranges::any_of(writes_,
                               [&](const Write& write) { return has_overlap(write.range, range); });
  }

  /// Whether a write of `range` is confirmed only after further output.
  [[nodiscard]] bool needs_probe(ByteRange range, const OutputProgress& progress) const {
    return !progress.has_untransmitted_bytes &&
           std::ranges::any_of(writes_, [&](const Write& write) {
             return has_overlap(write.range, range) &&
                    write.transmitted_bytes >= progress.transmitted_bytes;
           });
  }

 private:
  static constexpr std::size_t kMaxWriteCount = 1024;

  struct Write {
    ByteRange range;
    /// The TCP connection's output when the write started.
    std::uint64_t transmitted_bytes = 0;
  };

  std::deque<Write> writes_;
};

}  // namespace kobalt::nbd
