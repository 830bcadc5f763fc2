#pragma once

#include <optional>

#include "base/result.h"
#include "storage/index/chunk_view.h"
#include "storage/index/layer_change.h"

// Decides which blocks of one chunk a mutation replaces. A plan is valid only if the view is
// complete afterwards.
namespace kobalt::storage {

/// Returns the range that the extents of `fragment` span, or kInvalidArgument if it is malformed.
[[nodiscard]] Result<BlockRange> validate_fragment(const ChunkFragment& fragment);
/// Returns the number of data blocks in `layers`, or kInvalidArgument.
[[nodiscard]] Result<std::uint64_t> validate_layers(std::span<const ChunkFragment> layers);

/// Returns the kRecovering with which a damaged chunk refuses an operation.
[[nodiscard]] tl::unexpected<Error> make_damage_error(const Chunk& chunk);

/// Replaces the seal, and updates the digest and the highest version.
void set_seal(ChunkAttributes& attributes, Version seal);

struct MergeOptions {
  /// If set, rule R6 applies.
  Version adopted_seal;
  /// If any are set, only these slots are merged, and neither the seal nor lost entries count.
  SlotMask restored_slots;
  /// kCachedOnly requires that no stored version is higher than the fragment's.
  PageAccess page_access = PageAccess::kLoad;
  /// If set, a data block is stored as unknown unless it replaces a data block.
  bool omits_new_data = false;
  /// This block is replaced whatever its version.
  std::optional<std::uint32_t> reverted_block;
};

/// Rule R1 for the blocks of `range`. Fails with kConflict if the fragment omits data that is
/// needed, and with kRecovering if it could hide a lost entry of a higher version.
[[nodiscard]] Result<void> plan_merge(ChunkView& view, const ChunkFragment& fragment,
                                      BlockRange range, const MergeOptions& options,
                                      LayerChange& change);

/// Returns how many data blocks of `change` have older data in a higher layer. That happens only if
/// the higher layer is about to be folded into that of `change`, which then frees the older data.
[[nodiscard]] std::uint32_t count_blocks_replaced_by_fold(ChunkView& view,
                                                          const LayerChange& change);

/// Plans the removal of `source`. Its blocks move to the layer of `target_change`, unless that
/// is null or has a higher version.
void plan_fold(ChunkView& view, const Layer& source, LayerChange& source_change,
               LayerChange* target_change);

/// Plans to account for the entries that the unresolved entries of `layer` hide, except in lost
/// pages.
void plan_resolution(ChunkView& view, const Layer& layer, LayerChange& change);

}  // namespace kobalt::storage
