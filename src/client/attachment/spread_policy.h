#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"

namespace kobalt {

/// Chooses the threads that serve the chunks of one *home* thread's volumes. The chunks are divided
/// into slots. A saturated thread passes slots to a *helper*, and the home thread takes them back
/// once it has capacity, because more threads make smaller batches. For the same reason no further
/// thread is used while one of those in use has capacity. journal/gateway-balance.md has the
/// figures.
class SpreadPolicy {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(20);
  static constexpr std::size_t kSlotCount = 24;
  /// The intervals after a move until the mean loads show its effect.
  static constexpr std::int64_t kSettleCount = 3;
  /// The intervals without saturation until slots return. It is long, because each chunk that moves
  /// costs a comparison of digests.
  static constexpr std::int64_t kConsolidationDelayCount = 50;

  struct ThreadState {
    /// The share of the time that is its BusyTime.
    double load = 0;
    /// Otherwise it is a *spare* thread, which runs only as a helper.
    bool has_volumes = false;
  };

  /// `core_count` is that of the cores on which the threads may run.
  SpreadPolicy(std::size_t home_index, int core_count);

  /// The arguments describe the last interval. Spare threads have slots only while cores are idle,
  /// because they would displace other threads. `measure_idle_cores` returns the mean number since
  /// its previous call, and is not called under a light load.
  void update_slots(std::span<const ThreadState> threads,
                    absl::FunctionRef<double()> measure_idle_cores);

  [[nodiscard]] std::size_t select_thread(VolumeId volume_id, ChunkIndex chunk_index) const {
    constexpr std::size_t kVolumeStride = 7;
    return owners_[(kVolumeStride * volume_id + chunk_index) % kSlotCount];
  }

  [[nodiscard]] std::size_t count_slots(std::size_t thread_index) const;

 private:
  /// Moving means of a thread's load. The short one shows the effect of a move, and the long one
  /// tells a difference between threads from noise.
  struct MeanState {
    double load = 0;
    double long_term_load = 0;
    bool has_volumes = false;
  };

  void record_interval(std::span<const ThreadState> threads,
                       absl::FunctionRef<double()> measure_idle_cores);
  [[nodiscard]] double get_load(std::size_t index) const { return threads_[index].load; }
  /// Returns by how much both means of the first thread exceed those of the second.
  [[nodiscard]] double get_excess_load(std::size_t first_index, std::size_t second_index) const;
  [[nodiscard]] std::optional<std::size_t> find_target(std::size_t source_index) const;
  /// Takes a slot from a home thread that is as loaded as this one. Otherwise home threads would
  /// end up serving each other's chunks.
  void reclaim_slot();
  /// Moves some slots of one helper to the home thread or another helper, if that has capacity.
  void consolidate_slots();
  void move_slots(std::size_t source_index, std::size_t target_index, std::size_t slot_count);

  std::size_t home_index_;
  /// The idle cores from which a spare thread gets slots.
  double min_idle_core_count_;
  /// The thread of each slot.
  std::array<std::size_t, kSlotCount> owners_{};
  std::vector<MeanState> threads_;
  /// A moving mean that starts at 0, because the other programs' threads need some time to follow a
  /// new load. It has no value under a light load.
  std::optional<double> idle_core_count_;
  /// The intervals since the last move, and since an owner was saturated.
  std::int64_t stable_count_ = kSettleCount;
  std::int64_t unsaturated_count_ = 0;
};

}  // namespace kobalt
