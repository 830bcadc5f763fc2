#pragma once

#include "protocol/messages/scrub.pb.h"

namespace kobalt {

/// The only copy of a write is damaged, and the reporting server may have acknowledged and lost a
/// second one. The chunk waits (rule R10). BlockFinding::Kind is an open enumeration.
inline constexpr auto kUndecidedWriteKind = static_cast<proto::BlockFinding::Kind>(4);

/// Returns whether `kobalt damage accept-loss` resolves a finding of `kind`.
inline bool awaits_accepted_loss(proto::BlockFinding::Kind kind) {
  return kind == proto::BlockFinding::INDEX_LOST || kind == kUndecidedWriteKind;
}

}  // namespace kobalt
