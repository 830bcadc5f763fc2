#include "backup/block_index.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>

#include "backup/task_pipeline.h"

namespace kobalt {
namespace {

constexpr int kNumbersPerExtent = 4;
/// Bounds the memory of the leaves that one request reads. They are compressed.
constexpr std::uint64_t kMaxRunBytes = 16 << 10;

using ChildMap = std::map<std::uint32_t, proto::FrameLocation>;

/// The locations of one child in two directories. That of an absent child is unset.
using ChildPair = std::array<std::optional<proto::FrameLocation>, 2>;
using DecodedLeaf = Result<std::vector<BackupExtent>>;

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

DecodedLeaf decode_leaf(std::uint64_t leaf_index, const proto::FrameLocation& location,
                        const proto::BackupLeaf& leaf) {
  std::vector<BackupExtent> extents;
  std::uint64_t end_block = 0;
  for (int index = 0; index + kNumbersPerExtent <= leaf.extents_size();
       index += kNumbersPerExtent) {
    const std::uint64_t first_block = end_block + leaf.extents(index);
    const std::uint32_t block_count = leaf.extents(index + 1);
    const auto frame_index = static_cast<int>(leaf.extents(index + 2));
    end_block = first_block + block_count;
    if (end_block > kBlocksPerLeaf || frame_index < 0 || frame_index >= leaf.frames_size()) {
      return make_error(ErrorCode::kCorrupted, "object {} has an invalid extent",
                        get_pack_key(location));
    }
    extents.push_back({leaf_index * kBlocksPerLeaf + first_block, block_count,
                       leaf.frames(frame_index), leaf.extents(index + 3)});
  }
  return extents;
}

/// Splits `children` into runs that one request reads: adjacent frames of one pack.
std::vector<ChildMap> group_adjacent_children(const ChildMap& children) {
  std::vector<ChildMap> runs;
  FrameKey next_frame;
  std::uint64_t run_bytes = 0;
  for (const auto& [index, location] : children) {
    if (runs.empty() || get_frame_key(location) != next_frame || run_bytes >= kMaxRunBytes) {
      runs.emplace_back();
      run_bytes = 0;
    }
    runs.back().emplace(index, location);
    run_bytes += location.size_bytes();
    next_frame = get_frame_key(location);
    std::get<3>(next_frame) += location.size_bytes();
  }
  return runs;
}

std::vector<DecodedLeaf> read_leaves(const Repository& repository, std::uint64_t first_leaf_index,
                                     const ChildMap& run) {
  std::vector<proto::FrameLocation> locations;
  for (const auto& [index, location] : run) {
    locations.push_back(location);
  }
  const auto nodes = repository.read_nodes<proto::BackupLeaf>(locations);
  std::vector<DecodedLeaf> leaves;
  for (const auto& [index, location] : run) {
    if (nodes) {
      leaves.push_back(decode_leaf(first_leaf_index + index, location, (*nodes)[leaves.size()]));
    } else if (nodes.error().code == ErrorCode::kCorrupted && run.size() > 1) {
      // The damage may be in another leaf.
      leaves.push_back(read_leaf(repository, first_leaf_index + index, location));
    } else {
      leaves.emplace_back(forward_error(nodes));
    }
  }
  return leaves;
}

DecodedLeaf select_added_extents(const Repository& repository, std::uint64_t leaf_index,
                                 const ChildPair& leaves) {
  const auto& [old_leaf, new_leaf] = leaves;
  DecodedLeaf extents = new_leaf ? read_leaf(repository, leaf_index, *new_leaf) : DecodedLeaf();
  if (!extents || extents->empty() || !old_leaf) {
    return extents;
  }
  return read_leaf(repository, leaf_index, *old_leaf).map([&](const auto& old_extents) {
    absl::flat_hash_set<FrameKey> old_frames;
    for (const BackupExtent& extent : old_extents) {
      old_frames.insert(get_frame_key(*extent.frame));
    }
    std::erase_if(*extents, [&](const BackupExtent& extent) {
      return old_frames.contains(get_frame_key(*extent.frame));
    });
    return std::move(*extents);
  });
}

/// Calls `compare(repository, leaf_index, ChildPair)` for the leaves that two indexes do not share,
/// and `consume` for its values in ascending order.
template <typename Compare, typename Consume>
Result<void> compare_indexes(const Repository& repository, const proto::BackupDirectory& left_root,
                             const proto::BackupDirectory& right_root, Compare compare,
                             const Consume& consume) {
  const auto read_directory = [&](const std::optional<proto::FrameLocation>& location) {
    return location ? repository.read_node<proto::BackupDirectory>(*location)
                    : proto::BackupDirectory();
  };
  for (const auto& entry : pair_differing_children(left_root, right_root)) {
    const Result<proto::BackupDirectory> left = read_directory(entry.second[0]);
    const Result<proto::BackupDirectory> right = read_directory(entry.second[1]);
    if (!left || !right) {
      return forward_error(left ? right : left);
    }
    const std::uint64_t first_leaf_index = std::uint64_t{entry.first} * kLeavesPerDirectory;
    const auto compare_child = [&](const auto& child) {
      return compare(repository, first_leaf_index + child.first, child.second);
    };
    if (Result<void> result =
            process_in_parallel(pair_differing_children(*left, *right), compare_child, consume);
        !result) {
      return result;
    }
  }
  return {};
}

}  // namespace

Result<std::vector<BackupExtent>> read_leaf(const Repository& repository, std::uint64_t leaf_index,
                                            const proto::FrameLocation& location) {
  return repository.read_node<proto::BackupLeaf>(location).and_then(
      [&](const proto::BackupLeaf& leaf) { return decode_leaf(leaf_index, location, leaf); });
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
  for (const auto& entry : select_children(root, visitor)) {
    const auto directory = repository.read_node<proto::BackupDirectory>(entry.second);
    const std::uint64_t first_leaf_index = std::uint64_t{entry.first} * kLeavesPerDirectory;
    const auto read_run = [&](const ChildMap& run) {
      return Result<std::vector<DecodedLeaf>>(read_leaves(repository, first_leaf_index, run));
    };
    const auto visit_run = [&](std::vector<DecodedLeaf> leaves) {
      Result<void> visited;
      for (auto leaf = leaves.begin(); visited && leaf != leaves.end(); ++leaf) {
        visited =
            *leaf ? visitor.visit_leaf(std::move(**leaf)) : visitor.handle_error(leaf->error());
      }
      return visited;
    };
    Result<void> result =
        directory
            ? process_in_parallel(group_adjacent_children(select_children(*directory, visitor)),
                                  read_run, visit_run)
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
  const auto visit_ranges = [&](const std::vector<ByteRange>& ranges) {
    Result<void> result;
    for (const ByteRange range : ranges) {
      result = result.and_then([&] { return visitor(range); });
    }
    return result;
  };
  return compare_indexes(repository, left_root, right_root, compare_leaves, visit_ranges);
}

Result<void> visit_added_extents(const Repository& repository,
                                 const proto::BackupDirectory& old_root,
                                 const proto::BackupDirectory& new_root,
                                 const LeafVisitor& visitor) {
  return compare_indexes(repository, old_root, new_root, select_added_extents, visitor);
}

}  // namespace kobalt
