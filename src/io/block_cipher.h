#pragma once

#include <cstdint>
#include <span>

#include "base/buffer.h"

namespace kobalt {

/// Converts whole 4 KiB blocks between their content and what a device stores at `offset_bytes`.
/// `source` and `destination` have equal sizes, and are identical or disjoint.
class BlockCipher {
 public:
  virtual ~BlockCipher() = default;

  virtual void encrypt_blocks(std::uint64_t offset_bytes, ByteSpan source,
                              std::span<std::byte> destination) = 0;
  virtual void decrypt_blocks(std::uint64_t offset_bytes, ByteSpan source,
                              std::span<std::byte> destination) = 0;
};

}  // namespace kobalt
