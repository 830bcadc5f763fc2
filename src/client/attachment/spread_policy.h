#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"

namespace kobalt {

enum class SpreadMode : std::uint8_t {
  kByLoad,
  /// The control in benchmarks. See journal/client-threads.md.
  kNever,
  /// For fault tests, whose loads saturate no thread: the helpers change in every interval.
  kRotating,
};

/// Chooses the threads that serve one volume. A volume gets a *helper* when a thread of its own has
/// no idle time left, because below that point more threads only make smaller batches. It loses one
/// when the others could do all the work. All volumes prefer the same helpers, for the same reason.
class SpreadPolicy {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(100);
  static constexpr std::size_t kMaxHelperCount = 4;
  /// A volume with fewer operations per second gets no helper. A thread that many such volumes
  /// saturate sends large batches, which halve the cost of a request in the gateway.
  static constexpr double kMinOperationRate = 25000;

  /// Returns the number of operations that a request counts as. A large one gains most from a
  /// helper, because passing it to another thread costs no more than passing a small one.
  [[nodiscard]] static constexpr std::size_t count_operations(std::size_t block_count) {
    constexpr std::size_t kMinLargeBlockCount = 4;
    return 1 + (block_count >= kMinLargeBlockCount ? 2 * block_count : 0);
  }

  /// `home_index` is the volume's own thread. `seed` orders the helpers of SpreadMode::kRotating.
  SpreadPolicy(std::size_t home_index, SpreadMode mode, std::size_t seed)
      : home_index_(home_index), mode_(mode), seed_(seed) {}

  /// `loads` has each thread's busy fraction of the last interval. Returns any new helper.
  /// `may_add_helper` is false if `loads` does not yet show the effect of another volume's helper.
  std::optional<std::size_t> update_helpers(std::span<const double> loads, double operation_rate,
                                            bool may_add_helper);

  [[nodiscard]] std::size_t get_helper_count() const { return helpers_.size(); }

  /// Returns the thread that should serve a chunk. The home thread handles every request's guest
  /// side, so it keeps chunks only beside a single helper.
  [[nodiscard]] std::size_t select_thread(ChunkIndex chunk_index) const {
    if (helpers_.size() > 1) {
      return helpers_[chunk_index % helpers_.size()];
    }
    return helpers_.empty() || chunk_index % 3 == 0 ? home_index_ : helpers_.front();
  }

 private:
  std::optional<std::size_t> rotate_helpers(std::size_t thread_count);
  [[nodiscard]] std::optional<std::size_t> find_idle_thread(std::span<const double> loads,
                                                            std::size_t first_index) const;

  std::size_t home_index_;
  SpreadMode mode_;
  std::size_t seed_;
  std::vector<std::size_t> helpers_;
};

}  // namespace kobalt
