#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "protocol/messages/block_messages.h"

namespace kobalt {

/// Rule R10: the highest log position in one server's acknowledgements, per incarnation and disk.
class DiskPositions {
 public:
  static constexpr Incarnation kRetainedIncarnationCount = 16;

  /// Returns false if the incarnation's disk has no entry yet. May run beside add_positions_to.
  [[nodiscard]] bool try_advance_position(const DiskPosition& position) {
    for (DiskPosition& known : positions_) {
      if (known.incarnation == position.incarnation && known.disk_index == position.disk_index) {
        const std::atomic_ref log_position(known.log_position);
        log_position.store(std::max(log_position.load(), position.log_position),
                           std::memory_order_release);
        return true;
      }
    }
    return false;
  }

  void add_positions_to(DiskPositions& destination) const {
    for (DiskPosition& known : positions_) {
      destination.record_position(
          {known.incarnation, known.disk_index, std::atomic_ref(known.log_position).load()});
    }
  }

  void record_position(const DiskPosition& position) {
    if (try_advance_position(position)) {
      return;
    }
    std::erase_if(positions_, [&](const DiskPosition& known) {
      return known.incarnation + kRetainedIncarnationCount <= position.incarnation;
    });
    // The current incarnation comes first, because every acknowledgement searches for it.
    positions_.insert(positions_.begin(), position);
  }

  [[nodiscard]] const std::vector<DiskPosition>& get_positions() const { return positions_; }

 private:
  /// Mutable because std::atomic_ref needs that even for a load.
  mutable std::vector<DiskPosition> positions_;
};

}  // namespace kobalt
