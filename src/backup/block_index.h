#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "backup/repository.h"
#include "base/types.h"

// A backup's index is a tree: the manifest's root, directories and leaves. A backup shares the
// unchanged nodes of its base.

namespace kobalt {

inline constexpr std::uint32_t kBlocksPerLeaf = 16384;
inline constexpr std::uint64_t kLeafBytes = std::uint64_t{kBlocksPerLeaf} * kBlockBytes;
inline constexpr std::uint32_t kLeavesPerDirectory = 256;

/// The family, the sequence, the pack's index and the offset.
using FrameKey = std::tuple<std::uint64_t, std::uint64_t, std::uint32_t, std::uint32_t>;

inline FrameKey get_frame_key(const proto::FrameLocation& frame) {
  return {frame.family(), frame.sequence(), frame.pack_index(), frame.offset_bytes()};
}

/// Consecutive blocks within one leaf.
struct BackupExtent {
  /// Counts from the start of the volume.
  std::uint64_t first_block = 0;
  std::uint32_t block_count = 0;
  /// Unset for zeros.
  std::optional<proto::FrameLocation> frame;
  std::uint32_t first_frame_block = 0;
};

/// Returns the ascending extents with data.
Result<std::vector<BackupExtent>> read_leaf(const Repository& repository, std::uint64_t leaf_index,
                                            const proto::FrameLocation& location);

/// Returns a leaf of `extents`, of which later ones replace earlier ones.
proto::BackupLeaf build_leaf(std::span<const BackupExtent> extents);

using LeafVisitor = std::function<Result<void>(std::vector<BackupExtent>)>;

struct BackupIndexVisitor {
  /// Returns whether to read the directory or leaf.
  std::function<bool(const proto::FrameLocation&)> enter_node;
  LeafVisitor visit_leaf;
  /// Receives each failure to read a node. If it succeeds, the node is skipped.
  std::function<Result<void>(const Error&)> handle_error;
};

/// Visits the leaves in ascending order, on the calling thread.
Result<void> visit_index(const Repository& repository, const proto::BackupDirectory& root,
                         const BackupIndexVisitor& visitor);

/// Visits, in ascending order, the blocks that two indexes store in different locations. It reads
/// only the nodes that they do not share.
Result<void> visit_index_differences(const Repository& repository,
                                     const proto::BackupDirectory& left_root,
                                     const proto::BackupDirectory& right_root,
                                     const std::function<Result<void>(ByteRange)>& visitor);

/// Visits, leaf by leaf, the extents of `new_root` in frames to which `old_root` does not refer.
Result<void> visit_added_extents(const Repository& repository,
                                 const proto::BackupDirectory& old_root,
                                 const proto::BackupDirectory& new_root,
                                 const LeafVisitor& visitor);

}  // namespace kobalt
