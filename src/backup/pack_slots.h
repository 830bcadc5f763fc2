#pragma once

#include <absl/cleanup/cleanup.h>

#include <cstddef>
#include <string>
#include <utility>

namespace kobalt {

/// Bounds the packs that one job has in memory, each of which takes twice its size. The jobs of a
/// process share kSharedCount slots for each target, so a silent target delays no other. Each job
/// also has a slot of its own, and so continues while others wait for a partition. Thread-safe.
class PackSlots {
 public:
  static constexpr std::size_t kSharedCount = 32;

  /// Jobs with the same `target_key` share their slots.
  explicit PackSlots(std::string target_key) : target_key_(std::move(target_key)) {}

  /// Waits for a slot, which is free again when the result is destroyed.
  [[nodiscard]] auto acquire_slot() {
    wait_for_slot();
    return absl::MakeCleanup([this] { release_slot(); });
  }

 private:
  void wait_for_slot();
  void release_slot();

  std::string target_key_;
  /// All but the first are shared slots.
  std::size_t used_count_ = 0;
};

}  // namespace kobalt
