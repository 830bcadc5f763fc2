#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"

namespace kobalt::storage {

/// The data of frequently read blocks. A version of a block has only one content, so the cache
/// needs no invalidation. It is direct-mapped, and each hit lets a block survive some conflicts.
class BlockCache {
 public:
  struct BlockId {
    ChunkKey key;
    std::uint32_t block_index = 0;

    friend bool operator==(const BlockId&, const BlockId&) = default;
  };

  explicit BlockCache(std::uint64_t max_block_count) : max_block_count_(max_block_count) {}

  /// Returns nothing unless the block is cached with `version` and `is_valid` accepts its data.
  std::optional<Buffer> find_block(const BlockId& id, Version version,
                                   absl::FunctionRef<bool(const Buffer&)> is_valid);
  /// Call it after a miss. It may share `data`, which is one block that nothing modifies.
  void insert_block(const BlockId& id, Version version, const Buffer& data);
  /// Copies `data` if some version of the block is cached.
  void update_block(const BlockId& id, Version version, ByteSpan data);
  void erase_block(const BlockId& id);

 private:
  struct Slot {
    BlockId id;
    Version version;
    /// The number of conflicts that the block survives.
    std::uint32_t credit = 0;
    Buffer data;
  };

  [[nodiscard]] Slot& get_slot(const BlockId& id);
  /// Returns null unless some version of the block is cached.
  [[nodiscard]] Slot* find_slot(const BlockId& id);

  std::uint64_t max_block_count_;
  /// Empty until the first insertion.
  std::vector<Slot> slots_;
};

}  // namespace kobalt::storage
