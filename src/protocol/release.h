#pragma once

#include <cstdint>

namespace kobalt {

/// The releases that work together in one cluster. The value numbers the release in the negotiation
/// of a connection, and is the schema version of its state in etcd. See docs/upgrading.md.
enum class Release : std::uint8_t {
  /// Release 0.1.0.
  kPrevious = 1,
  kCurrent = 2,
};

}  // namespace kobalt
