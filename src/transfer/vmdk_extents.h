#pragma once

#include <cstdint>
#include <span>

#include "transfer/input.h"

namespace kobalt {

/// Fails unless the extents that QEMU reads, whose sizes are `extent_bytes`, are those that the
/// descriptor of the VMDK image `file` lists. QEMU silently skips or repeats some lines.
Result<void> check_vmdk_extents(const InputFile& file, std::span<const std::uint64_t> extent_bytes);

}  // namespace kobalt
