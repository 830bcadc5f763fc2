#pragma once

#include <optional>
#include <span>
#include <vector>

#include "server/repair/chunk_image.h"

// Rule R10: which entries of which members replace those of a lost slot. Free of I/O.
namespace kobalt {

struct RestorationStep {
  /// An index into the members that were passed to the planning function.
  std::size_t member_index = 0;
  /// That member's versions of at most kMaxBlocksPerFetch blocks of one folded layer.
  ChunkFragment versions;
};

using RestorationPlan = std::vector<RestorationStep>;

/// Returns a plan if one of `members` has exactly the entries that complete the stored digest of
/// `own`. The chunk is then as it was before the loss, whenever the member was read.
std::optional<RestorationPlan> plan_restoration_by_digest(const ChunkInspection& own,
                                                          std::span<const ChunkVersions> members,
                                                          const LayerMap& layer_map);

/// Each block takes the highest content version above the seal of `own`; else the content of a
/// member with the same seal; else what counts highest by each member's own seal.
///
/// No acknowledged write is lost if `members` are all other members, none of them has lost one of
/// the same slots, and they were read in the epoch of an incarnation that followed the loss.
RestorationPlan plan_restoration_from_members(const ChunkInspection& own,
                                              std::span<const ChunkVersions> members,
                                              const LayerMap& layer_map);

/// Returns the member whose block replaces one that this server gives up: as above, but an intact
/// or absent block comes first, since two unknown copies would destroy it.
const ChunkImage& select_replacement(std::span<const ChunkImage> members, Version own_seal,
                                     LayerId layer_id, BlockIndex index);

}  // namespace kobalt
