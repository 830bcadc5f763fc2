#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"

namespace kobalt {

// A file system without a partition table may start behind a device's header. The *searched
// offsets* for that are each MiB up to 64 MiB, and the powers of two from there on.

/// The blocks after a searched offset in which common programs have their signature.
inline constexpr std::array<std::uint64_t, 2> kSignatureBlockOffsetsBytes = {0, 64 * kKiB};

/// Requires an `index` of at most 100.
[[nodiscard]] std::uint64_t get_searched_offset(std::uint32_t index);
/// Returns the index of the first searched offset that is at least `offset_bytes`.
[[nodiscard]] std::uint32_t find_searched_offset_index(std::uint64_t offset_bytes);
/// Returns whether `block`, which is at one of kSignatureBlockOffsetsBytes, has the magic number of
/// a common file system or volume manager. Each lies within one sector, so no torn write forms one.
[[nodiscard]] bool has_common_magic(std::uint64_t block_offset_bytes, ByteSpan block);

/// What one searched offset holds.
struct EmbeddedSignature {
  /// As libblkid names it, or empty.
  std::string type;
  bool has_common_magic = false;
};

/// What other programs have stored on a device, such as "a partition table of type gpt". Both are
/// empty if there is nothing.
struct DeviceSignatures {
  /// In the first MiB, where a Kobalt disk never has a guest's data.
  std::string in_header;
  /// On a disk of format version 1 this may belong to a guest.
  std::string anywhere;
  /// The inode number if the device is a regular file, and otherwise 0.
  std::uint64_t file_id = 0;
  /// See read_disk_serial.
  std::string serial;
  /// One for each searched offset of the device. On an unencrypted disk they may be a guest's.
  /// Empty if an offset could not be read.
  std::vector<EmbeddedSignature> embedded;
};

/// The block of a Kobalt disk's header that has its SignatureRecord.
inline constexpr std::uint64_t kSignatureRecordOffsetBytes = 12 * kKiB;

}  // namespace kobalt
