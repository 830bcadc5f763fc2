#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "transfer/input.h"

namespace kobalt {

struct VmdkExtent {
  std::uint64_t size_bytes = 0;
  /// Without its directory.
  std::string file_name;

  bool operator==(const VmdkExtent&) const = default;
};

/// Fails unless the `extents` that QEMU reads are those that the descriptor of the VMDK image
/// `file` lists. QEMU silently skips or repeats some lines.
Result<void> check_vmdk_extents(const InputFile& file, std::span<const VmdkExtent> extents);

}  // namespace kobalt
