#pragma once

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

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }

  void add_request(ByteRange range, const OutputProgress& progress) {
    remove_confirmed(progress);
    if (requests_.size() == kMaxRequestCount) {
      requests_.clear();
      range = kWholeVolume;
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
    return last == requests_.rend() ? 0 : last->transmitted_bytes + 1;
  }

 private:
  static constexpr std::size_t kMaxRequestCount = 1024;

  struct Entry {
    ByteRange range;
    /// The TCP connection's output when the request started.
    std::uint64_t transmitted_bytes = 0;
  };

  void remove_confirmed(const OutputProgress& progress) {
    while (!requests_.empty() &&
           requests_.front().transmitted_bytes < progress.acknowledged_bytes) {
      requests_.pop_front();
    }
  }

  std::deque<Entry> requests_;
};

}  // namespace kobalt::nbd
