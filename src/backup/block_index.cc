#include "backup/block_index.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <tuple>

#include "backup/task_pipeline.h"

namespace kobalt {
namespace {

constexpr int kNumbersPerExtent = 4;

using ChildMap = std::map<std::uint32_t, proto::FrameLocation>;

/// The locations of one child in two directories. That of an absent child is unset.
using ChildPair = std::array<std::optional<proto::FrameLocation>, 2>;
using FrameKey = std::tuple<std::uint64_t, std::uint64_t, std::uint32_t, std::uint32_t>;

FrameKey get_frame_key(const proto::FrameLocation& frame) {
  return {frame.family(), frame.sequence(), frame.pack_index(), frame.offset_bytes()};
}

std::map<std::uint32_t, ChildPair> pair_differing_children(const proto::BackupDirectory& left,
                                                           const proto::BackupDirectory& right) {
  std::map<std::uint32_t, ChildPair> pairs;
  for (const auto& [index, location] : left.children()) {
    pairs[index][0] = location;
  }
  for (const auto& [index, location] : right.children()) {
    ChildPair& pair = pairs[index];
    pair[1] = location;
    if (pair[0] && get_frame_key(*pair[0]) == get_frame_key(location)) {
      pairs.erase(index);
    }
  }
  return pairs;
}

Result<std::vector<ByteRange>> compare_leaves(const Repository& repository,
                                              std::uint64_t leaf_index, const ChildPair& leaves) {
  // For each block: its frame, and its index in that.
  std::array<std::vector<std::pair<FrameKey, std::uint32_t>>, 2> sources;
  for (std::size_t side = 0; side < leaves.size(); ++side) {
    const auto& location = leaves[side];
    const auto extents =
        location ? read_leaf(repository, 0, *location) : Result<std::vector<BackupExtent>>();
    if (!extents) {
      return forward_error(extents);
    }
    sources[side].resize(kBlocksPerLeaf);
    for (const BackupExtent& extent : *extents) {
      for (std::uint32_t block = 0; block < extent.block_count; ++block) {
        sources[side][extent.first_block + block] = {get_frame_key(*extent.frame),
                                                     extent.first_frame_block + block};
      }
    }
  }
  std::vector<ByteRange> ranges;
  for (std::uint64_t block = 0; block < kBlocksPerLeaf; ++block) {
    if (sources[0][block] == sources[1][block]) {
      continue;
    }
    const std::uint64_t offset_bytes = leaf_index * kLeafBytes + block * kBlockBytes;
    if (ranges.empty() || ranges.back().get_end() != offset_bytes) {
      ranges.push_back({offset_bytes, 0});
    }
    ranges.back().size_bytes += kBlockBytes;
  }
  return ranges;
}

ChildMap select_children(const proto::BackupDirectory& directory,
                         const BackupIndexVisitor& visitor) {
  ChildMap children;
  for (const auto& [index, location] : directory.children()) {
    if (visitor.enter_node(location)) {
      children.emplace(index, location);
    }
  }
  return children;
}

}  // namespace

Result<std::vector<BackupExtent>> read_leaf(const Repository& repository, std::uint64_t leaf_index,
                                            const proto::FrameLocation& location) {
  const Result<proto::BackupLeaf> leaf = repository.read_node<proto::BackupLeaf>(location);
  if (!leaf) {
    return forward_error(leaf);
  }
  std::vector<BackupExtent> extents;
  std::uint64_t end_block = 0;
  for (int index = 0; index + kNumbersPerExtent <= leaf->extents_size();
       index += kNumbersPerExtent) {
    const std::uint64_t first_block = end_block + leaf->extents(index);
    const std::uint32_t block_count = leaf->extents(index + 1);
    const auto frame_index = static_cast<int>(leaf->extents(index + 2));
    end_block = first_block + block_count;
    if (end_block > kBlocksPerLeaf || frame_index < 0 || frame_index >= leaf->frames_size()) {
      return make_error(ErrorCode::kCorrupted, "object {} has an invalid extent",
                        get_pack_key(location));
    }
    extents.push_back({leaf_index * kBlocksPerLeaf + first_block, block_count,
                       leaf->frames(frame_index), leaf->extents(index + 3)});
  }
  return extents;
}

proto::BackupLeaf build_leaf(std::span<const BackupExtent> extents) {
  std::vector<const BackupExtent*> owners(kBlocksPerLeaf);
  for (const BackupExtent& extent : extents) {
    std::ranges::fill(
        std::span(owners).subspan(extent.first_block % kBlocksPerLeaf, extent.block_count),
        extent.frame ? &extent : nullptr);
  }
  proto::BackupLeaf leaf;
  absl::flat_hash_map<FrameKey, int> frame_indexes;
  std::uint32_t previous_end = 0;
  for (std::uint32_t start = 0, end = 0; start < kBlocksPerLeaf; start = end) {
    const BackupExtent* owner = owners[start];
    while (end < kBlocksPerLeaf && owners[end] == owner) {
      ++end;
    }
    if (owner == nullptr) {
      continue;
    }
    const proto::FrameLocation& frame = *owner->frame;
    const auto [entry, is_new] =
        frame_indexes.try_emplace(get_frame_key(frame), leaf.frames_size());
    if (is_new) {
      *leaf.add_frames() = frame;
    }
    leaf.add_extents(start - previous_end);
    leaf.add_extents(end - start);
    leaf.add_extents(entry->second);
    leaf.add_extents(owner->first_frame_block + start - owner->first_block % kBlocksPerLeaf);
    previous_end = end;
  }
  return leaf;
}

Result<void> visit_index(const Repository& repository, const proto::BackupDirectory& root,
                         const BackupIndexVisitor& visitor) {
  using Leaf = Result<std::vector<BackupExtent>>;
  for (const auto& entry : select_children(root, visitor)) {
    const auto directory = repository.read_node<proto::BackupDirectory>(entry.second);
    const std::uint64_t first_leaf_index = std::uint64_t{entry.first} * kLeavesPerDirectory;
    const auto read_child = [&](const ChildMap::value_type& child) {
      return Result<Leaf>(tl::in_place,
                          read_leaf(repository, first_leaf_index + child.first, child.second));
    };
    const auto visit_child = [&](Leaf leaf) {
      return leaf ? visitor.visit_leaf(std::move(*leaf)) : visitor.handle_error(leaf.error());
    };
    Result<void> result = directory ? process_in_parallel(select_children(*directory, visitor),
                                                          read_child, visit_child)
                                    : visitor.handle_error(directory.error());
    if (!result) {
      return result;
    }
  }
  return {};
}

Result<void> visit_index_differences(const Repository& repository,
                                     const proto::BackupDirectory& left_root,
                                     const proto::BackupDirectory& right_root,
                                     const std::function<Result<void>(ByteRange)>& visitor) {
  const auto read_directory = [&](const std::optional<proto::FrameLocation>& location) {
    return location ? repository.read_node<proto::BackupDirectory>(*location)
                    : proto::BackupDirectory();
  };
  const auto visit_ranges = [&](const std::vector<ByteRange>& ranges) {
    Result<void> result;
    for (const ByteRange range : ranges) {
      result = result.and_then([&] { return visitor(range); });
    }
    return result;
  };
  for (const auto& entry : pair_differing_children(left_root, right_root)) {
    const Result<proto::BackupDirectory> left = read_directory(entry.second[0]);
    const Result<proto::BackupDirectory> right = read_directory(entry.second[1]);
    if (!left || !right) {
      return forward_error(left ? right : left);
    }
    const std::uint64_t first_leaf_index = std::uint64_t{entry.first} * kLeavesPerDirectory;
    const auto compare_child = [&](const auto& child) {
      return compare_leaves(repository, first_leaf_index + child.first, child.second);
    };
    if (Result<void> result = process_in_parallel(pair_differing_children(*left, *right),
                                                  compare_child, visit_ranges);
        !result) {
      return result;
    }
  }
  return {};
}

}  // namespace kobalt
