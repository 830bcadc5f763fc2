#include "backup/index_writer.h"

#include <utility>

#include "backup/task_pipeline.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxChangedLeafCount = 16;

}  // namespace

Result<void> BackupIndexWriter::add_extent(BackupExtent extent) {
  const std::uint64_t leaf_index = extent.first_block / kBlocksPerLeaf;
  KOBALT_CHECK(extent.first_block % kBlocksPerLeaf + extent.block_count <= kBlocksPerLeaf);
  const auto directory_index = static_cast<std::uint32_t>(leaf_index / kLeavesPerDirectory);
  Result<void> result;
  if (directory_index != directory_index_) {
    result = close_directory().and_then([&] { return open_directory(directory_index); });
  } else if (changes_.size() == kMaxChangedLeafCount && !changes_.contains(leaf_index)) {
    result = write_leaves();
  }
  changes_[leaf_index].push_back(std::move(extent));
  return result;
}

Result<proto::BackupDirectory> BackupIndexWriter::finish_index() {
  return close_directory().and_then([&] { return upload_pack(); }).map([&] { return root_; });
}

Result<void> BackupIndexWriter::open_directory(std::uint32_t directory_index) {
  KOBALT_CHECK(directory_index > directory_index_);
  directory_index_ = directory_index;
  directory_.Clear();
  const auto child = root_.children().find(directory_index);
  if (child == root_.children().end()) {
    return {};
  }
  return repository_.read_node<proto::BackupDirectory>(child->second)
      .map([&](proto::BackupDirectory directory) { directory_ = std::move(directory); });
}

Result<void> BackupIndexWriter::close_directory() {
  if (!directory_index_) {
    return {};
  }
  return write_leaves().and_then(
      [&] { return replace_child(root_, *directory_index_, directory_.SerializeAsString()); });
}

Result<void> BackupIndexWriter::write_leaves() {
  using EncodedLeaf = std::pair<std::uint32_t, std::string>;
  const proto::BackupDirectory previous = directory_;
  const auto merge_leaf = [&](const auto& change) -> Result<EncodedLeaf> {
    const std::uint32_t index = change.first % kLeavesPerDirectory;
    const auto child = previous.children().find(index);
    return (child == previous.children().end()
                ? Result<std::vector<BackupExtent>>()
                : read_leaf(repository_, change.first, child->second))
        .map([&](std::vector<BackupExtent> extents) {
          extents.insert(extents.end(), change.second.begin(), change.second.end());
          return EncodedLeaf(index, build_leaf(extents).SerializeAsString());
        });
  };
  return process_in_parallel(std::exchange(changes_, {}), merge_leaf, [&](const EncodedLeaf& leaf) {
    return replace_child(directory_, leaf.first, leaf.second);
  });
}

Result<void> BackupIndexWriter::replace_child(proto::BackupDirectory& parent, std::uint32_t index,
                                              const std::string& node) {
  if (node.empty()) {
    parent.mutable_children()->erase(index);
    return {};
  }
  if (!pack_) {
    pack_.emplace(repository_, id_, allocate_pack_index());
  }
  (*parent.mutable_children())[index] = pack_->append_frame(to_byte_span(node));
  return pack_->get_size_bytes() < kPackBytes ? Result<void>() : upload_pack();
}

Result<void> BackupIndexWriter::upload_pack() {
  if (!pack_) {
    return {};
  }
  uploaded_bytes_ += pack_->get_size_bytes();
  return pack_->upload_pack().map([&] { pack_.reset(); });
}

}  // namespace kobalt
