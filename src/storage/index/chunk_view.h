#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <span>

#include "storage/device/bad_block_set.h"
#include "storage/index/chunk_index.h"
#include "storage/index/page_cache.h"

namespace kobalt::storage {

/// The pages loaded for one operation, which it keeps whatever the cache evicts meanwhile.
using LoadedPages = std::span<const Page>;
using LayerList = absl::InlinedVector<const Layer*, 4>;

struct MissingPage {
  BlockReference reference;
  PageKind kind = PageKind::kIndex;
  /// The slots that are lost if the page is.
  SlotMask slots;
};

/// A current layer in one of `Chunk::paged_layers->pages`.
struct PagedLayer {
  const Layer* layer = nullptr;
  std::size_t page_index = 0;
  std::size_t index_in_page = 0;
};

/// A chunk at the instant that an operation runs. It notes the pages that the operation looks at
/// and that are not in memory. Layers are valid until the store changes. Those of a missing or
/// lost layer page appear not to exist.
class ChunkView {
 public:
  ChunkView(const Chunk* chunk, PageCache& cache, LoadedPages loaded_pages,
            const BadBlockSet& bad_blocks)
      : chunk_(chunk), cache_(cache), loaded_pages_(loaded_pages), bad_blocks_(bad_blocks) {}

  /// Both return null if there is none.
  [[nodiscard]] const Chunk* get_chunk() const { return chunk_; }
  const Layer* find_layer(LayerId layer_id);
  /// Both return the layers in ascending order.
  LayerList list_layers();
  [[nodiscard]] LayerList list_resident_layers() const;
  std::vector<PagedLayer> list_paged_layers();
  /// Calls `function` for the index pages of every layer, possibly repeatedly, and then for the
  /// layer pages.
  void visit_pages(absl::FunctionRef<void(BlockReference)> function);

  [[nodiscard]] const Geometry& get_geometry() const { return cache_.get_geometry(); }
  [[nodiscard]] bool is_bad(BlockReference block) const { return bad_blocks_.contains(block); }
  [[nodiscard]] bool is_damaged() const {
    return chunk_ != nullptr && chunk_->attributes.is_damaged();
  }
  [[nodiscard]] SlotMask find_slots_with_lost_page(const Layer& layer) const;
  /// Returns whether a lost layer page may hold a layer that find_layer does not find.
  [[nodiscard]] bool may_have_lost_layer(LayerId layer_id) const;

  /// Returns null if the page is not in memory.
  const Page* peek_page(BlockReference reference);
  /// Also notes such a page as missing. The page must not be bad.
  const Page* find_page(const MissingPage& page);
  /// If false, some lookups have returned placeholders.
  [[nodiscard]] bool is_complete() const { return missing_pages_.empty(); }
  [[nodiscard]] std::span<const MissingPage> get_missing_pages() const { return missing_pages_; }

 private:
  [[nodiscard]] std::span<const LayerPageReference> get_layer_pages(LayerId min_layer_id) const;

  const Chunk* chunk_;
  PageCache& cache_;
  LoadedPages loaded_pages_;
  const BadBlockSet& bad_blocks_;
  absl::InlinedVector<MissingPage, kSlotCount> missing_pages_;
};

enum class PageAccess : std::uint8_t { kLoad, kCachedOnly };

/// Looks up the blocks of one layer in ascending order. Valid until the store changes.
class LayerCursor {
 public:
  /// A null `layer` has only absent blocks.
  LayerCursor(ChunkView& view, const Layer* layer, PageAccess access = PageAccess::kLoad)
      : view_(view), layer_(layer), access_(access) {}

  /// Returns the entry that covers `block`. In place of an entry of a missing page it returns an
  /// unknown block with the layer's highest version. If the page is lost, or kCachedOnly skips it,
  /// it returns an absent block that is unresolved. The result is valid until the next call.
  const IndexEntry& find_block(std::uint32_t block);
  /// Like find_block, but ignores the overlay.
  const IndexEntry& find_block_in_page(std::uint32_t block);
  /// Returns whether `entry`, the last result, stands for one in a page that is lost or skipped.
  [[nodiscard]] bool is_skipped(const IndexEntry& entry) const {
    return &entry == &placeholder_ && entry.is_unresolved != 0;
  }

 private:
  void enter_page(BlockReference reference, std::uint32_t block);

  ChunkView& view_;
  const Layer* layer_;
  PageAccess access_;
  std::optional<std::span<const IndexEntry>> overlay_;
  /// The page of the last lookup, from the entry found on.
  BlockAddress page_address_ = 0;
  std::span<const IndexEntry> page_entries_;
  /// If set, it stands for `page_entries_`.
  const DensePage* dense_page_ = nullptr;
  IndexEntry placeholder_;
};

}  // namespace kobalt::storage
