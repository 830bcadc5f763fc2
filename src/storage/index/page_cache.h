#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <variant>

#include "storage/index/chunk_index.h"
#include "storage/index/dense_page.h"

namespace kobalt::storage {

enum class PageKind : std::uint8_t { kIndex, kLayers };

/// An index page or a layer page in memory.
struct Page {
  using Entries = std::vector<IndexEntry>;
  using Layers = std::shared_ptr<const std::vector<Layer>>;

  BlockReference reference;
  /// An index page is a Buffer as the device has it, and in the cache one of the next two.
  std::variant<Buffer, DensePage, Entries, Layers> content;

  [[nodiscard]] PageKind get_kind() const {
    return std::holds_alternative<Layers>(content) ? PageKind::kLayers : PageKind::kIndex;
  }
};

/// Returns nothing if `block` is malformed. The entries of an index page with a hash are not
/// checked, because that would cost a fifth of a cold read. LayerCursor checks those that it uses.
[[nodiscard]] std::optional<Page> decode_page(PageKind kind, BlockReference reference, Buffer block,
                                              const Geometry& geometry);

/// Pages by address, with second-chance eviction. Beside those, it holds the pages that the device
/// may not have yet.
class PageCache {
 public:
  PageCache(const Geometry& geometry, std::uint64_t max_size_bytes);

  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }

  /// Returns null on a miss. The result is valid until the cache changes.
  const Page* find_page(BlockReference reference);
  [[nodiscard]] bool is_cached(BlockAddress address) const {
    return shards_[get_shard_index(address)].contains(address);
  }
  /// Starts to load what find_page needs into the processor's cache.
  void prefetch_lookup(BlockAddress address) const;

  /// `page` is a result of decode_page.
  void insert_page(const Page& page);
  /// Like insert_page, but a full cache takes an index page only at its second recent miss. Most
  /// pages of a large disk are read once.
  void offer_page(const Page& page);
  /// Holds the page until `commit_id`, which writes it, is durable.
  void hold_unwritten_page(const Page& page, CommitId commit_id);
  void set_durable_commit_id(CommitId commit_id);

  /// Has no effect unless the page is cached.
  void evict_page(BlockAddress address);
  void set_max_size(std::uint64_t size_bytes);
  [[nodiscard]] bool is_nearly_full() const {
    return size_bytes_ + 2 * kSlotCount * kBlockBytes > max_size_bytes_;
  }

 private:
  struct Entry {
    Page page;
    bool is_referenced = false;
  };

  [[nodiscard]] std::size_t get_shard_index(BlockAddress address) const;
  void evict_pages();

  const Geometry& geometry_;
  std::uint64_t max_size_bytes_;
  std::uint64_t size_bytes_ = 0;
  std::deque<Entry> entries_;
  /// The indexes in `entries_`. Rehashing one table of them all would block the event loop. The
  /// number of shards is a power of two.
  std::vector<absl::flat_hash_map<BlockAddress, std::size_t>> shards_;
  /// The next candidate for eviction in `entries_`.
  std::size_t clock_index_ = 0;
  /// The check values of the pages that offer_page has refused, direct-mapped.
  std::vector<std::uint32_t> refused_checksums_;
  absl::node_hash_map<BlockAddress, Page> unwritten_pages_;
  std::deque<std::pair<CommitId, BlockAddress>> unwritten_addresses_;
};

}  // namespace kobalt::storage
