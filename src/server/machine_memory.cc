#include "server/machine_memory.h"

#include <algorithm>
#include <fstream>
#include <optional>
#include <sstream>
#include <string>

namespace kobalt {
namespace {

struct CgroupFiles {
  /// Precedes the process's cgroup in /proc/self/cgroup.
  const char* marker;
  const char* mount_path;
  const char* limit_name;
  /// The limit beyond which the kernel throttles the cgroup, or null.
  const char* throttle_name;
  const char* usage_name;
  const char* cache_key;
};

constexpr CgroupFiles kVersion2Files{"0::/",        "sys/fs/cgroup",  "memory.max",
                                     "memory.high", "memory.current", "inactive_file"};
constexpr CgroupFiles kVersion1Files{":memory:/", "sys/fs/cgroup/memory",  "memory.limit_in_bytes",
                                     nullptr,     "memory.usage_in_bytes", "total_inactive_file"};

/// Returns the number after `key` in a file of such lines, or the first number if `key` is empty.
std::optional<std::uint64_t> read_number(const std::filesystem::path& path,
                                         std::string_view key = {}) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::string name;
    if (std::uint64_t value = 0;
        (key.empty() || (fields >> name && name == key)) && fields >> value) {
      return value;
    }
  }
  return std::nullopt;
}

void apply_cgroup_limit(const std::filesystem::path& directory, const CgroupFiles& files,
                        MachineMemory& memory) {
  std::optional<std::uint64_t> limit_bytes = read_number(directory / files.limit_name);
  if (const auto throttle_bytes = files.throttle_name != nullptr
                                      ? read_number(directory / files.throttle_name)
                                      : std::nullopt) {
    limit_bytes = std::min(*throttle_bytes, limit_bytes.value_or(*throttle_bytes));
  }
  if (!limit_bytes) {
    return;
  }
  std::uint64_t used_bytes = read_number(directory / files.usage_name).value_or(0);
  used_bytes -=
      std::min(used_bytes, read_number(directory / "memory.stat", files.cache_key).value_or(0));
  memory.total_bytes = std::min(memory.total_bytes, *limit_bytes);
  memory.available_bytes =
      std::min(memory.available_bytes, *limit_bytes - std::min(*limit_bytes, used_bytes));
}

}  // namespace

MachineMemory measure_machine_memory(const std::filesystem::path& root) {
  MachineMemory memory{read_number(root / "proc/meminfo", "MemTotal:").value_or(0) * 1024,
                       read_number(root / "proc/meminfo", "MemAvailable:").value_or(0) * 1024};
  std::ifstream cgroups(root / "proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    for (const CgroupFiles& files : {kVersion2Files, kVersion1Files}) {
      const std::string_view marker = files.marker;
      const std::size_t position = line.find(marker);
      if (position == std::string::npos) {
        continue;
      }
      // The limits of the ancestors apply too. In a container, the mount is the process's cgroup.
      std::filesystem::path directory = root / files.mount_path;
      apply_cgroup_limit(directory, files, memory);
      for (const auto& name : std::filesystem::path(line.substr(position + marker.size()))) {
        apply_cgroup_limit(directory /= name, files, memory);
      }
    }
  }
  return memory;
}

std::uint64_t compute_read_index_bytes(const MachineMemory& memory,
                                       std::uint64_t other_budget_bytes) {
  return (memory.total_bytes - std::min(memory.total_bytes, other_budget_bytes)) / 2;
}

bool has_spare_memory() {
  const MachineMemory memory = measure_machine_memory();
  return memory.available_bytes > memory.total_bytes / 4;
}

}  // namespace kobalt
