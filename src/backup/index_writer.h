#pragma once

#include <map>
#include <optional>

#include "backup/block_index.h"
#include "backup/pack_builder.h"

namespace kobalt {

/// Applies ascending changes to the index of a base, and holds only a few leaves at a time.
class BackupIndexWriter {
 public:
  /// `root` is that of the base, or empty.
  BackupIndexWriter(const Repository& repository, BackupId id, proto::BackupDirectory root)
      : repository_(repository), id_(id), root_(std::move(root)) {}

  /// Data and index packs share these indexes.
  std::uint32_t allocate_pack_index() { return pack_count_++; }
  [[nodiscard]] std::uint64_t get_uploaded_bytes() const { return uploaded_bytes_; }

  Result<void> add_extent(BackupExtent extent);
  /// Uploads the remaining nodes, and returns the new root.
  Result<proto::BackupDirectory> finish_index();

 private:
  Result<void> open_directory(std::uint32_t directory_index);
  Result<void> close_directory();
  Result<void> write_leaves();
  /// Removes the child if `node` is empty.
  Result<void> replace_child(proto::BackupDirectory& parent, std::uint32_t index,
                             const std::string& node);
  Result<void> upload_pack();

  const Repository& repository_;
  BackupId id_;
  proto::BackupDirectory root_;
  std::optional<std::uint32_t> directory_index_;
  proto::BackupDirectory directory_;
  /// By leaf index. All of the leaves are in `directory_`.
  std::map<std::uint64_t, std::vector<BackupExtent>> changes_;
  std::optional<PackBuilder> pack_;
  std::uint32_t pack_count_ = 0;
  std::uint64_t uploaded_bytes_ = 0;
};

}  // namespace kobalt
