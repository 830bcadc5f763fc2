#pragma once

#include <atomic>
#include <cstdint>

#include "base/result.h"

namespace kobalt {

/// Identifies the submitter of reads, so that they can be cancelled when it has gone.
enum class ReaderId : std::uint64_t {
  /// Its reads are never cancelled.
  kNone = 0,
};

/// Thread-safe. No id is reused, so a late cancellation cannot reach another reader.
[[nodiscard]] inline ReaderId generate_reader_id() {
  static std::atomic<std::uint64_t> last_id;
  return ReaderId{++last_id};
}

[[nodiscard]] inline tl::unexpected<Error> make_cancellation_error() {
  return make_error(ErrorCode::kFailedPrecondition, "the read was cancelled");
}

}  // namespace kobalt
