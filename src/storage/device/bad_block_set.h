#pragma once

#include <absl/container/btree_set.h>

#include <utility>

#include "storage/format/block_reference.h"

namespace kobalt::storage {

/// The references whose blocks were wrong or unreadable in every attempt. Only memory knows them.
/// The index keeps such a reference, so the block is good again once it reads correctly.
class BadBlockSet {
 public:
  [[nodiscard]] bool contains(BlockReference block) const {
    return !blocks_.empty() && blocks_.contains(make_key(block));
  }
  [[nodiscard]] bool contains_address(BlockAddress address) const {
    return !blocks_.empty() &&
           blocks_.lower_bound({address, 0}) != blocks_.lower_bound({address + 1, 0});
  }
  [[nodiscard]] bool empty() const { return blocks_.empty(); }
  [[nodiscard]] std::size_t size() const { return blocks_.size(); }

  /// Returns whether the block is new.
  bool insert_block(BlockReference block) { return blocks_.insert(make_key(block)).second; }
  void erase_block(BlockReference block) { blocks_.erase(make_key(block)); }
  void erase_run(BlockRun run) {
    if (!blocks_.empty()) {
      blocks_.erase(blocks_.lower_bound({run.address, 0}),
                    blocks_.lower_bound({run.get_end_address(), 0}));
    }
  }

 private:
  using Key = std::pair<BlockAddress, std::uint32_t>;

  static Key make_key(BlockReference block) {
    return {BlockAddress{block.address}, std::uint32_t{block.checksum}};
  }

  absl::btree_set<Key> blocks_;
};

}  // namespace kobalt::storage
