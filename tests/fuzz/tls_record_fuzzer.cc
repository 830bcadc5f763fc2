// Arbitrary bytes, and authentic records of arbitrary content, must give the same result however
// the transport splits them.

#include <string>

#include "fuzz_target.h"
#include "security/tls/record_layer.h"
#include "security/tls/test_record.h"

namespace kobalt {
namespace {

/// Returns the application data, followed by the final alert.
std::string decrypt_in_pieces(ConnectionSide side, std::string_view ciphertext,
                              std::size_t piece_bytes) {
  RecordLayer records(side, {}, create_openssl_cipher);
  const Buffer space = Buffer::allocate(RecordLayer::kMinOutputBytes);
  std::string output;
  while (!ciphertext.empty()) {
    const std::string_view piece = ciphertext.substr(0, piece_bytes);
    ciphertext.remove_prefix(piece.size());
    for (ByteSpan input = to_byte_span(piece); !input.empty();) {
      output += to_string_view(records.decrypt_records(input, space.get_span()));
    }
  }
  return output.append(to_string_view(records.encrypt_final_alert().get_span()));
}

}  // namespace

void test_input(ByteReader& input) {
  const auto settings = input.read_fixed<std::uint8_t>();
  const ConnectionSide side =
      settings % 2 == 0 ? ConnectionSide::kCaller : ConnectionSide::kListener;
  TrafficKey key({}, create_openssl_cipher);
  std::string ciphertext;
  while (input.get_remaining_bytes() > 0) {
    const int step = input.read_fixed<std::uint8_t>() % 8;
    if (step == 0) {
      ciphertext += to_string_view(read_short_bytes(input));
    } else if (step == 1) {
      key.update_key();
    } else {
      ciphertext += encrypt_test_record(key, read_short_bytes(input));
    }
  }
  KOBALT_CHECK(decrypt_in_pieces(side, ciphertext, ciphertext.size()) ==
               decrypt_in_pieces(side, ciphertext, 1 + (settings / 2)));
}

}  // namespace kobalt
