#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "base/types.h"

namespace kobalt {

/// The helpers of one volume in SpreadMode::kRotating. It gains one in each step until it uses all
/// threads, and then starts again in another order.
class HelperRotation {
 public:
  /// `home_index` is the volume's own thread. `seed` orders the helpers.
  HelperRotation(std::size_t home_index, std::size_t seed) : home_index_(home_index), seed_(seed) {}

  void rotate_helpers(std::size_t thread_count) {
    for (std::size_t offset = 0; offset < thread_count; ++offset) {
      const std::size_t index = (seed_ + offset) % thread_count;
      if (index != home_index_ && std::ranges::count(helpers_, index) == 0) {
        helpers_.push_back(index);
        return;
      }
    }
    helpers_.clear();
    ++seed_;
  }

  /// The home thread keeps chunks only beside a single helper.
  [[nodiscard]] std::size_t select_thread(ChunkIndex chunk_index) const {
    if (helpers_.size() > 1) {
      return helpers_[chunk_index % helpers_.size()];
    }
    return helpers_.empty() || chunk_index % 3 == 0 ? home_index_ : helpers_.front();
  }

 private:
  std::size_t home_index_;
  std::size_t seed_;
  std::vector<std::size_t> helpers_;
};

}  // namespace kobalt
