#pragma once

#include <cstdint>
#include <stop_token>
#include <string_view>

#include "base/result.h"

// What precedes the detach of a device.

namespace kobalt::device {

/// `kobalt-gateway kFlushChildOption INDEX` calls run_flush_child.
inline constexpr std::string_view kFlushChildOption = "--flush-device";

/// Fails with kInUse if sysfs or procfs show that the device or one of its partitions is mounted,
/// or is part of another device. It does not open the device, so it does not block.
Result<void> check_device_unused(std::uint32_t index);

/// Writes the dirty pages of the device and its partitions, and then fails with kInUse if anything
/// has opened one exclusively, as every file system does. Blocks until the export has served the
/// requests, a timeout, or a request to stop. If this process may not open the device, it writes
/// all dirty pages of the machine, and notices neither a failed write nor an exclusive open.
Result<void> flush_device(std::uint32_t index, const std::stop_token& stop_token);

/// Returns the exit status.
int run_flush_child(std::string_view index_text);

}  // namespace kobalt::device
