#pragma once

#include "api/api_call.h"

namespace kobalt {

// Compares a volume with the sequence of a call. See sequences.h.

// Both checks succeed for a call that is not destructive, or whose target is a snapshot.

/// Fails with kConflict if a gateway has got `volume` after the call's sequence.
Result<void> check_no_later_session(const ApiCall& call, const proto::VolumeInfo& volume);
/// Fails with kConflict if any command has changed `volume` after the call's sequence.
Result<void> check_volume_unchanged(const ApiCall& call, const proto::VolumeInfo& volume);

/// Returns `error` of a forced attach, with kUnavailable in place of a kConflict that a repetition
/// may overcome.
Error classify_gateway_conflict(const ApiCall& call, Error error);

}  // namespace kobalt
