#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "api/api_call.h"

namespace kobalt {

// What makes a late request harmless. See "Sequences" in docs/integrate/api.md.

/// Runs `operation`, and adds the header Kobalt-Sequence to its response. A destructive operation
/// needs that header in its request, and runs with it as the session's known sequence. With it, any
/// other change is refused if a name that it selects has been reused since.
HttpResponse run_with_sequence(const std::string& operation_id, const ApiCall& call,
                               absl::FunctionRef<Result<HttpResponse>()> operation);

// Both checks succeed for a call that is not destructive, or whose target is a snapshot.

/// Fails with kConflict if a gateway has got `volume` after the call's sequence.
Result<void> check_no_later_session(const ApiCall& call, const proto::VolumeInfo& volume);
/// Fails with kConflict if any command has changed `volume` after the call's sequence.
Result<void> check_volume_unchanged(const ApiCall& call, const proto::VolumeInfo& volume);

/// Returns `error` of a forced attach, with kUnavailable in place of a kConflict that a repetition
/// may overcome.
Error classify_gateway_conflict(const ApiCall& call, Error error);

}  // namespace kobalt
