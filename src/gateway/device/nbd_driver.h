#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

// The generic netlink interface of Linux's NBD driver. It needs CAP_SYS_ADMIN. The kernel runs one
// request at a time, and a request may wait for the I/O of its device, so only check_nbd_driver
// may be called on a thread that serves a device.

namespace kobalt::device {

/// The udev rule and LVM's filter recognize the devices by the indexes from this one on, before
/// they are configured.
inline constexpr std::uint32_t kFirstIndex = 10'000;

struct DeviceSettings {
  /// The kernel shows it in /sys/block/nbdN/backend, and refuses a change under another one.
  std::string identifier;
  std::uint64_t size_bytes = 0;
  bool is_read_only = false;
};

/// Fails with kFailedPrecondition unless the driver is loaded, supports kFirstIndex, and this
/// process may configure it.
Result<void> check_nbd_driver();

/// Returns how many indexes from kFirstIndex on the driver's `max_part` leaves.
std::uint32_t count_supported_indexes();

/// If this process may configure the driver, keeps the memory allocations of this thread and of
/// those that it starts from waiting for the write-back of a device that they serve. It needs
/// CAP_SYS_RESOURCE.
void avoid_reclaim_deadlock();

/// Creates /dev/nbd`index` on `socket`, which is in the transmission phase. Its requests wait while
/// it has no socket. Fails with kInUse if that device is configured or open.
Result<void> create_device(std::uint32_t index, const DeviceSettings& settings, int socket);
/// If the kernel has not yet seen the end of the previous socket, it succeeds and drops `socket`.
Result<void> replace_device_socket(std::uint32_t index, const DeviceSettings& settings, int socket);
/// Only DeviceResizer may call it.
Result<void> resize_device(std::uint32_t index, const DeviceSettings& settings);
/// Fails the device's pending and later requests. It disappears at its last close.
Result<void> disconnect_device(std::uint32_t index);

}  // namespace kobalt::device
