#pragma once

#include "base/units.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Returns whether an edit of many volumes must continue in a later batch. A whole catalog in one
/// change would occupy the leader for longer than the election timeout.
inline bool is_draft_full(const ChangeDraft& draft) {
  constexpr std::uint64_t kMaxVolumeBytes = 6 * kMiB;
  return draft.get_volume_bytes() >= kMaxVolumeBytes;
}

}  // namespace kobalt
