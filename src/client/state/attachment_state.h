#pragma once

#include <string>

#include "base/layers.h"
#include "base/mutation.h"
#include "base/result.h"
#include "base/types.h"

namespace kobalt {

inline ChunkIndex count_chunks(std::uint64_t size_bytes) {
  return static_cast<ChunkIndex>((size_bytes + kChunkBytes - 1) / kChunkBytes);
}

/// What all chunks of one attachment have in common. The state machines only read it.
struct AttachmentState {
  std::string name;
  VolumeId volume_id = 0;
  /// 0 for a snapshot.
  Generation generation = 0;
  /// Rule R3: the attachment sends no request in an earlier epoch.
  Epoch first_epoch = 0;
  /// Writes go to the top layer.
  LayerSet layers{0};
  /// When the last renewal was requested.
  TimePoint lease_start_time = TimePoint::min();
  TimePoint lease_expiry_time = TimePoint::min();
  bool is_fenced = false;
  /// Rule R13: a quorum of an earlier epoch may consist of copies that were given up.
  Epoch min_epoch = 0;
  /// Rule R14: above every sequence that an earlier process has used in this generation.
  std::uint64_t base_sequence = 0;
  /// Of the monitors that issued the attachment. Servers of another founding refuse its requests.
  std::uint64_t founding_id = 0;

  [[nodiscard]] bool is_read_only() const { return generation == 0; }

  /// Rule R8.
  [[nodiscard]] bool has_lease(TimePoint now) const {
    return now < lease_expiry_time || is_mutated("r8_ignore_lease_expiry");
  }

  /// Rule R3: returns whether a stored version of `stored_generation` fences the attachment.
  [[nodiscard]] bool is_superseded_by(Generation stored_generation) const {
    return stored_generation > generation && !is_read_only();
  }

  [[nodiscard]] tl::unexpected<Error> make_fenced_error() const {
    if (is_read_only()) {
      return make_error(ErrorCode::kFenced, "snapshot '{}' was deleted or detached", name);
    }
    return make_error(ErrorCode::kFenced,
                      "generation={} of volume '{}' is fenced: the volume was attached again or "
                      "deleted",
                      generation, name);
  }
};

}  // namespace kobalt
