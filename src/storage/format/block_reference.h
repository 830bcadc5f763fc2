#pragma once

#include <algorithm>
#include <cstdint>

#include "base/checksum.h"
#include "base/content_hash.h"
#include "io/block_cipher.h"
#include "storage/format/layout.h"

namespace kobalt::storage {

/// Returns 32 bits of the XXH3-64 of `bytes`, and never 0. The disk's format id is the seed, so a
/// guest cannot compute a collision, and one on this disk is none on another replica's.
[[nodiscard]] inline std::uint32_t compute_block_hash(ByteSpan bytes, std::uint64_t format_id) {
  return std::max(static_cast<std::uint32_t>(compute_content_hash(bytes, format_id)), 1U);
}

/// Locates a block and verifies its content. Packed, because each layer has eight in memory.
struct [[gnu::packed, gnu::aligned(2)]] BlockReference {
  static constexpr int kAddressBits = 47;

  BlockAddress address : kAddressBits = 0;
  /// Whether `checksum` is compute_block_hash(). In format version 1 it is the CRC32C.
  bool is_hashed : 1 = false;
  std::uint32_t checksum = 0;

  [[nodiscard]] bool matches_block(ByteSpan block, std::uint64_t format_id) const {
    return checksum == (is_hashed ? compute_block_hash(block, format_id) : compute_crc32c(block));
  }

  friend bool operator==(const BlockReference&, const BlockReference&) = default;
};
static_assert(sizeof(BlockReference) == 10);

[[nodiscard]] inline ByteSpan get_block(const Buffer& blocks, std::size_t index) {
  return blocks.get_span().subspan(index * kBlockBytes, kBlockBytes);
}

/// Inverts the one bit of `block` that makes `is_valid()` hold. Returns false, with `block`
/// unchanged, if there is none. It tries 32,768 candidates, so a 32-bit check accepts a wrong one
/// too often, and the caller needs a second check.
template <typename Predicate>
[[nodiscard]] bool correct_flipped_bit(std::span<std::byte> block, Predicate is_valid) {
  for (std::byte& byte : block) {
    for (std::byte bit{1}; bit != std::byte{0}; bit <<= 1) {
      byte ^= bit;
      if (is_valid()) {
        return true;
      }
      byte ^= bit;
    }
  }
  return false;
}

/// How and where a block is stored.
struct StoredForm {
  /// Null on a device that does not encrypt.
  BlockCipher* cipher = nullptr;
  BlockAddress address = 0;
  /// The prefix of the ciphertext in which the flipped bit can be.
  std::size_t searched_bytes = kBlockBytes;
};

/// The same for one bit of the stored form. A flipped bit of ciphertext garbles 16 bytes.
template <typename Predicate>
[[nodiscard]] bool correct_flipped_bit(std::span<std::byte> block, StoredForm form,
                                       Predicate is_valid) {
  if (form.cipher == nullptr) {
    return correct_flipped_bit(block, is_valid);
  }
  const std::uint64_t offset_bytes = form.address * kBlockBytes;
  const Buffer stored = Buffer::allocate(block.size());
  form.cipher->encrypt_blocks(offset_bytes, block, stored.get_span());
  const auto decrypt_block = [&] {
    form.cipher->decrypt_blocks(offset_bytes, stored.get_span(), block);
  };
  const bool is_corrected = correct_flipped_bit(stored.get_span().first(form.searched_bytes), [&] {
    decrypt_block();
    return static_cast<bool>(is_valid());
  });
  decrypt_block();
  return is_corrected;
}

/// Returns a copy of `bytes`, padded with zeros to whole blocks.
[[nodiscard]] inline Buffer copy_to_blocks(ByteSpan bytes) {
  Buffer blocks = Buffer::allocate((bytes.size() + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
  copy_bytes(bytes, blocks.data());
  std::fill(blocks.data() + bytes.size(), blocks.data() + blocks.size(), std::byte{});
  return blocks;
}

}  // namespace kobalt::storage
