#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "gateway/block/executor.h"
#include "gateway/vhost_user/virtqueue.h"

namespace kobalt::vhost_user {

// The block device of the virtio specification, section 5.2.

enum class BlockStatus : std::uint8_t { kSuccess = 0, kIoError = 1, kUnsupported = 2 };

/// Precedes a write's data in the readable ranges. The status is the last writable byte.
inline constexpr std::size_t kBlockHeaderBytes = 16;

struct DiskIdentity {
  /// For the log.
  std::string name;
  std::string serial;
};

/// What a descriptor chain asks for.
struct BlockCommand {
  /// Unset if the command is complete, with `status`.
  std::optional<BlockAction> action;
  std::uint64_t offset_bytes = 0;
  /// The range's size, or the bytes that a complete command has written before its status.
  std::uint64_t size_bytes = 0;
  BlockStatus status = BlockStatus::kSuccess;
};

std::uint64_t get_device_features(const Volume& volume);
/// Returns the device's configuration space.
std::string encode_device_config(const Volume& volume);

/// Validates a request that has a status byte, and carries it out unless it needs I/O. The range of
/// an action is nonempty and lies within the volume.
BlockCommand decode_command(const DescriptorChain& chain, const GuestMemory& memory,
                            const Volume& volume, const DiskIdentity& identity);

}  // namespace kobalt::vhost_user
