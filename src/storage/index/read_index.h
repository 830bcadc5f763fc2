#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "storage/index/compact_page.h"
#include "storage/index/page_cache.h"
#include "storage/space/space_allocator.h"

namespace kobalt::storage {

/// A CompactPage for as many index pages as fit, so that a read that needs no versions takes one
/// device operation. Its limit is the lowest of StoreOptions::read_index_bytes, 1.5 GB per TB that
/// `allocator` has allocated, and what StoreOptions::has_spare_memory has allowed.
class ReadIndex {
 public:
  ReadIndex(const StoreOptions& options, const SpaceAllocator& allocator);

  [[nodiscard]] bool is_enabled() const { return max_size_bytes_ > 0; }
  /// Returns null on a miss. The result is valid until the index changes.
  [[nodiscard]] const CompactPage* find_page(BlockReference reference) const;
  /// These start to load into the processor's cache what find_page needs, and then its result.
  void prefetch_lookup(BlockAddress address) const;
  void prefetch_page(BlockAddress address) const;
  /// Returns whether the limit leaves room for another page.
  [[nodiscard]] bool has_room();

  /// Adds an index page, as the device has it, if there is room. Ignores other pages.
  void add_page(const Page& page);
  /// Like add_page, for a page that a request has waited for. It may displace others.
  void offer_page(const Page& page);
  /// Like add_page, for a page that is `old_page` with the `changes`.
  void replace_page(BlockReference old_page, const Page& page, std::span<const IndexEntry> changes);
  /// Has no effect unless the page is present.
  void erase_page(BlockAddress address);

  /// Has no effect on a disabled index.
  void set_max_size(std::uint64_t max_size_bytes);
  /// Evicts a bounded part of what exceeds that size. Returns true if it should be called again.
  bool evict_excess() { return size_bytes_ > max_size_bytes_ && evict_from_next_shard(); }

  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  using Shard = absl::flat_hash_map<BlockAddress, CompactPage>;

  [[nodiscard]] std::size_t get_shard_index(BlockAddress address) const;
  [[nodiscard]] std::uint64_t get_limit_bytes() const;
  void insert_page(const Page& page);
  void evict_page();
  bool evict_from_next_shard();

  const SpaceAllocator& allocator_;
  std::uint64_t max_size_bytes_;
  bool (*has_spare_memory_)();
  std::uint64_t granted_bytes_ = 0;
  /// The calls of has_room until `has_spare_memory_` is asked again after a refusal.
  std::uint32_t skipped_request_count_ = 0;
  std::uint64_t size_bytes_ = 0;
  /// Many, so that growing one does not stall the disk's requests.
  std::vector<Shard> shards_;
  std::uint64_t offer_count_ = 0;
  std::uint64_t eviction_count_ = 0;
};

}  // namespace kobalt::storage
