#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>

#include "base/buffer.h"

namespace kobalt {

/// AES-128-GCM under one key.
class RecordCipher {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr std::size_t kTagBytes = 16;

  virtual ~RecordCipher() = default;

  /// Stores the ciphertext of the concatenated `pieces`, and then the tag, at `output`.
  virtual void encrypt_record(const Nonce& nonce, ByteSpan header, std::span<const ByteSpan> pieces,
                              std::byte* output) = 0;
  /// `ciphertext` ends with the tag. Returns false, and leaves `output` unusable, if that is wrong.
  [[nodiscard]] virtual bool decrypt_record(const Nonce& nonce, ByteSpan header,
                                            ByteSpan ciphertext, std::byte* output) = 0;
};

/// Fetches the memory that a cipher will write 4 KiB after `output`. A cipher that stores to
/// uncached memory otherwise waits for each cache line.
inline void prefetch_output(const std::byte* output, std::size_t size_bytes) {
  constexpr std::size_t kCacheLineBytes = 64;
  constexpr std::size_t kDistanceBytes = 4096;
  for (std::size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(output + kDistanceBytes + offset, /*rw=*/0, /*locality=*/2);
  }
}

std::unique_ptr<RecordCipher> create_openssl_cipher(const RecordCipher::Key& key);

/// Uses libipsec-mb on a processor with VAES, for which OpenSSL 3.0 has no code, and otherwise
/// OpenSSL. See journal/tls-record-layer.md.
std::unique_ptr<RecordCipher> create_fastest_cipher(const RecordCipher::Key& key);

}  // namespace kobalt
