#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/types.h"

namespace kobalt::storage {

/// Device time, in units of the time to transfer one sector.
using IoCost = std::int64_t;
inline constexpr IoCost kBlockCost = kBlockBytes / kSectorBytes;

/// Returns the cost of a request that transfers `data_blocks` and looks up `indexed_blocks`.
[[nodiscard]] constexpr IoCost estimate_cost(std::uint64_t data_blocks,
                                             std::uint64_t indexed_blocks) {
  // An NVMe disk reaches about 80% of its bandwidth with single blocks.
  constexpr IoCost kOperationCost = 2;
  constexpr std::uint64_t kEntriesPerSector = 16;
  return kOperationCost +
         static_cast<IoCost>(data_blocks * kBlockCost + indexed_blocks / kEntriesPerSector);
}

/// The time that the device took for a read, or for a write and its commit.
struct LatencySample {
  bool is_write = false;
  Duration latency{};
};

/// Chooses how much work may be in flight on a device: enough to keep it busy, and so little that a
/// new request finds a short queue. Free of I/O.
///
/// After each round trip, the window scales with the ratio of the allowed latency to the measured
/// one. The allowed latency is twice the lowest one measured, plus a fixed queueing delay.
/// Occasional *probes* run one request at a time, so that the window's own queue does not inflate
/// the lowest latency, which rises toward theirs. If even the smallest window is too large, the
/// device has become slower, and a probe measures that latency anew.
class DeviceWindow {
 public:
  static constexpr IoCost kMinSize = 32 * kBlockCost;
  static constexpr IoCost kMaxSize = 8192 * kBlockCost;

  [[nodiscard]] IoCost get_size() const { return size_; }
  [[nodiscard]] bool has_room(IoCost running_cost) const {
    return running_cost < (is_probing() ? 1 : size_);
  }

  /// `running_cost` is all that was in flight, including this request's `cost`. A window that is
  /// not enforced makes no probes, and grows at most to its initial size.
  void record_sample(TimePoint time, LatencySample sample, IoCost cost, IoCost running_cost,
                     bool is_enforced);
  /// For a request that has transferred no data. A probe does not wait long for one that does.
  void record_missing_sample() {
    if (is_probing() && ++round_.missing_sample_count % kMaxMissingSampleCount == 0) {
      ++round_index_;
    }
  }

 private:
  struct Round {
    TimePoint start_time;
    IoCost peak_cost = 0;
    /// Both are weighted by cost.
    double allowed_time = 0;
    double measured_time = 0;
    std::uint32_t missing_sample_count = 0;
  };

  static constexpr IoCost kInitialSize = 6 * kMinSize;
  static constexpr std::uint32_t kProbeRounds = 2;
  static constexpr std::uint32_t kMaxMissingSampleCount = 2;
  static constexpr std::uint32_t kRoundsPerCycle = 256;

  [[nodiscard]] bool is_probing() const { return round_index_ < kProbeRounds; }

  IoCost size_ = kInitialSize;
  /// For reads and for writes.
  std::array<std::optional<Duration>, 2> lowest_latencies_;
  Round round_;
  std::uint32_t round_index_ = kProbeRounds;
  /// The rounds that have exceeded the allowed latency since the window became nearly the smallest.
  std::uint32_t small_round_count_ = 0;
};

}  // namespace kobalt::storage
