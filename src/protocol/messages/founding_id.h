#pragma once

#include <cstdint>
#include <optional>

namespace kobalt {

// A second cluster that is founded in an erased etcd has the first one's cluster id, and repeats
// its epochs and server ids. Only the founding ids of proto::HistoryId differ, and the lower one
// prevails. See docs/internals/control-plane.md.

/// Reads the optional field of `message`.
template <typename Proto>
std::optional<std::uint64_t> find_founding_id(const Proto& message) {
  return message.has_founding_id() ? std::optional(message.founding_id()) : std::nullopt;
}

/// Sets the optional field of `message`, unless `founding_id` is empty.
template <typename Proto>
void store_founding_id(std::optional<std::uint64_t> founding_id, Proto& message) {
  if (founding_id) {
    message.set_founding_id(*founding_id);
  }
}

}  // namespace kobalt
