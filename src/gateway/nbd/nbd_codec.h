#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <span>
#include <string_view>

#include "base/byte_codec.h"

namespace kobalt::nbd {

/// Converts between the host's byte order and NBD's, which is big-endian.
template <FixedWidth T>
T swap_bytes(T value) {
  auto bytes = std::bit_cast<std::array<std::byte, sizeof(T)>>(value);
  std::ranges::reverse(bytes);
  return std::bit_cast<T>(bytes);
}

template <FixedWidth T>
T read_field(ByteReader& reader) {
  return swap_bytes(reader.read_fixed<T>());
}

/// Reads a 32-bit length and that many bytes. Returns a view of the input.
inline std::string_view read_string(ByteReader& reader) {
  return to_string_view(reader.read_bytes(read_field<std::uint32_t>(reader)));
}

/// Returns the concatenation of `fields`, each with the width of its type.
template <FixedWidth... Fields>
auto encode_fields(Fields... fields) {
  std::array<std::byte, (sizeof(Fields) + ...)> bytes{};
  SpanWriter writer{std::span<std::byte>(bytes)};
  (writer.write_fixed(swap_bytes(fields)), ...);
  return bytes;
}

/// Moves bytes from the front of `input` to the front of `destination`, and shrinks both.
inline void transfer_bytes(ByteSpan& input, std::span<std::byte>& destination) {
  const std::size_t size_bytes = std::min(input.size(), destination.size());
  if (input.data() != destination.data()) {
    copy_bytes(input.first(size_bytes), destination.data());
  }
  input = input.subspan(size_bytes);
  destination = destination.subspan(size_bytes);
}

}  // namespace kobalt::nbd
