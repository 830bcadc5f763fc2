#pragma once

#include <array>
#include <string>

#include "security/tls/traffic_key.h"

namespace kobalt {

/// Returns an authentic record of any `inner_plaintext`, which includes the content type.
inline std::string encrypt_test_record(TrafficKey& key, ByteSpan inner_plaintext,
                                       char minor_version = 3) {
  const std::size_t body_bytes = inner_plaintext.size() + RecordCipher::kTagBytes;
  const std::string header{'\x17', '\x03', minor_version, static_cast<char>(body_bytes >> 8),
                           static_cast<char>(body_bytes)};
  const Buffer body = Buffer::allocate(body_bytes);
  key.get_cipher().encrypt_record(key.take_nonce(), to_byte_span(header),
                                  std::array{inner_plaintext}, body.data());
  return header + std::string(to_string_view(body.get_span()));
}

}  // namespace kobalt
