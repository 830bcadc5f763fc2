#pragma once

#include <algorithm>

#include "base/chunk_fragment.h"

// Rule R8: the reply to a single-replica read may omit the versions of its blocks.
namespace kobalt {

/// Stands for a version that the replica has not looked up. No write has it, and no store takes it.
/// The `seal` of such a fragment is an upper bound of the versions in its chunk.
inline constexpr Version kOmittedVersion{};

/// The `layer_id` of the empty fragment of a kReadBlocks request that allows kOmittedVersion.
/// Release 0.2.0 sends 0 there, and ignores the value.
inline constexpr LayerId kOptionalVersionsFlag = 1;

[[nodiscard]] inline bool has_omitted_versions(const ChunkFragment& fragment) {
  return std::ranges::count(fragment.extents, kOmittedVersion, &BlockExtent::version) > 0;
}

}  // namespace kobalt
