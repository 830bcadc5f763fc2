#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "api/api_call.h"

namespace kobalt {

// What makes a late request harmless. See "Sequences" in docs/integrate/api.md.

/// Runs `operation`, and adds the header Kobalt-Sequence to its response. A destructive operation
/// needs that header in its request, and runs with it as the session's known sequence. With it, any
/// other change is refused if a name that it selects has been reused since.
HttpResponse run_with_sequence(const std::string& operation_id, const ApiCall& call,
                               absl::FunctionRef<Result<HttpResponse>()> operation);

}  // namespace kobalt
