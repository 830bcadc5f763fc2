#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/types.h"
#include "protocol/messages/disk_keys.pb.h"

namespace kobalt {

/// A *key slot* is a block of an encrypted disk's header with the disk's own sealed key. See
/// docs/reference/disk-format.md.
inline constexpr std::array<std::uint64_t, 2> kKeySlotOffsetsBytes = {2 * kBlockBytes,
                                                                      30 * kBlockBytes};

/// Returns one block, whose content fits in its first sector. The serial number is omitted.
Buffer encode_key_slot(proto::SealedKey sealed);

/// Returns the sealed keys of the device's intact slots. Fails if no slot can be read. Blocks.
Result<std::vector<proto::SealedKey>> read_key_slots(const std::string& path);

}  // namespace kobalt
