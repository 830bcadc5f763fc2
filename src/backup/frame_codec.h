#pragma once

#include <string>

#include "base/result.h"
#include "security/secret.h"

namespace kobalt {

/// Compresses, encrypts and authenticates the frames of one object. A frame is valid only at its
/// offset in that object.
class FrameCodec {
 public:
  static constexpr std::size_t kMaxPlaintextBytes = 16 << 20;

  FrameCodec(const Secret& repository_key, std::string object_key);

  void append_frame(ByteSpan plaintext, std::string& object) const;
  /// Fails with kCorrupted.
  [[nodiscard]] Result<Buffer> decode_frame(ByteSpan frame, std::uint32_t offset_bytes) const;

 private:
  std::string object_key_;
  Secret cipher_key_;
};

}  // namespace kobalt
