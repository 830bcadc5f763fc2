#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "api/api_call.h"

namespace kobalt {

// The volumes and snapshots that a request selects by their names.

struct ResolvedTarget {
  VolumeReference reference;
  /// The name has selected nothing else after this StateSequence.
  std::uint64_t name_sequence = 0;
};

/// `name` is VOLUME or VOLUME@SNAPSHOT. The session's later requests about it select the same ids.
Result<ResolvedTarget> resolve_target(Session& session, const std::string& name);

/// Returns the names that an operation selects, unless it is always destructive or selects none.
std::vector<std::string> list_target_names(const std::string& operation_id, const ApiCall& call);

}  // namespace kobalt
