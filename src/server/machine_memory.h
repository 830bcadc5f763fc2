#pragma once

#include <cstdint>
#include <filesystem>

namespace kobalt {

/// The memory of the machine, or of the tightest cgroup that contains this process.
struct MachineMemory {
  std::uint64_t total_bytes = 0;
  /// Includes the page cache that can be reclaimed.
  std::uint64_t available_bytes = 0;
};

/// Reads /proc and /sys/fs/cgroup under `root`. Both values are 0 if /proc is unreadable.
[[nodiscard]] MachineMemory measure_machine_memory(const std::filesystem::path& root = "/");

/// Returns the default of --read-index: half of the memory that the other budgets leave.
[[nodiscard]] std::uint64_t compute_read_index_bytes(const MachineMemory& memory,
                                                     std::uint64_t other_budget_bytes);

/// Returns whether over a quarter of the memory is available. Servers that share a machine each
/// have the default budget, and this keeps their sum from exhausting it.
[[nodiscard]] bool has_spare_memory();

}  // namespace kobalt
