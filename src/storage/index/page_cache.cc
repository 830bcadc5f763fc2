#include "storage/index/page_cache.h"

#include <bit>
#include <utility>

#include "base/map_lookup.h"
#include "base/random.h"
#include "storage/format/log_record.h"

namespace kobalt::storage {
namespace {

/// The entries in the two containers, and the allocator's header.
constexpr std::uint64_t kOverheadBytes = sizeof(Page) + 56;
constexpr std::uint64_t kMinRefusedCount = 32;
constexpr std::uint64_t kBytesPerShard = 2 << 20;

std::uint64_t estimate_memory_bytes(const Page& page) {
  if (const auto* dense_page = std::get_if<DensePage>(&page.content)) {
    return kOverheadBytes + dense_page->get_size_bytes();
  }
  if (const auto* entries = std::get_if<Page::Entries>(&page.content)) {
    return kOverheadBytes + entries->size() * sizeof(IndexEntry);
  }
  return kBlockBytes + std::get<Page::Layers>(page.content)->size() * sizeof(Layer);
}

Page compress_page(const Page& page) {
  const auto* block = std::get_if<Buffer>(&page.content);
  if (block == nullptr) {
    return page;
  }
  if (std::optional<DensePage> dense_page = DensePage::pack_page(get_index_page(*block))) {
    return {page.reference, std::move(*dense_page)};
  }
  const std::span<const IndexEntry> entries = get_used_entries(get_index_page(*block));
  return {page.reference, Page::Entries(entries.begin(), entries.end())};
}

}  // namespace

std::optional<Page> decode_page(PageKind kind, BlockReference reference, Buffer block,
                                const Geometry& geometry) {
  if (kind == PageKind::kIndex) {
    const bool is_valid = reference.is_hashed || is_page_valid(get_index_page(block), geometry);
    return is_valid ? std::optional(Page{reference, std::move(block)}) : std::nullopt;
  }
  const auto layers = std::make_shared<std::vector<Layer>>();
  const bool is_valid =
      decode_layer_page(block.get_span(), geometry, [&](const LayerUpdate& update) {
        layers->emplace_back(Layer{update.layer_id}).apply_update(update);
      });
  layers->shrink_to_fit();
  return is_valid ? std::optional(Page{reference, layers}) : std::nullopt;
}

PageCache::PageCache(const Geometry& geometry, std::uint64_t max_size_bytes)
    : geometry_(geometry),
      max_size_bytes_(max_size_bytes),
      shards_(std::bit_ceil(max_size_bytes / kBytesPerShard)),
      refused_checksums_(std::max(max_size_bytes / kBlockBytes / 4, kMinRefusedCount)) {}

const Page* PageCache::find_page(BlockReference reference) {
  const BlockAddress address = reference.address;
  const Page* page = nullptr;
  if (const std::size_t* index = find_value(shards_[get_shard_index(address)], address)) {
    Entry& entry = entries_[*index];
    entry.is_referenced = true;
    page = &entry.page;
  } else if (!unwritten_pages_.empty()) {
    page = find_value(unwritten_pages_, address);
  }
  // A salvaged store can hold outdated references to an address that was reused.
  return page != nullptr && page->reference == reference ? page : nullptr;
}

void PageCache::prefetch_lookup(BlockAddress address) const {
  shards_[get_shard_index(address)].prefetch(address);
}

void PageCache::insert_page(const Page& page) {
  const BlockAddress address = page.reference.address;
  evict_page(address);
  shards_[get_shard_index(address)][address] = entries_.size();
  size_bytes_ += estimate_memory_bytes(entries_.emplace_back(Entry{compress_page(page)}).page);
  evict_pages();
}

void PageCache::offer_page(const Page& page) {
  const std::uint32_t checksum = page.reference.checksum;
  if (size_bytes_ + kBlockBytes <= max_size_bytes_ || page.get_kind() == PageKind::kLayers ||
      std::exchange(refused_checksums_[checksum % refused_checksums_.size()], checksum) ==
          checksum) {
    insert_page(page);
  }
}

void PageCache::hold_unwritten_page(const Page& page, CommitId commit_id) {
  const BlockAddress address = page.reference.address;
  unwritten_pages_.emplace(address, page);
  unwritten_addresses_.emplace_back(commit_id, address);
}

void PageCache::set_durable_commit_id(CommitId commit_id) {
  for (; !unwritten_addresses_.empty() && unwritten_addresses_.front().first <= commit_id;
       unwritten_addresses_.pop_front()) {
    unwritten_pages_.erase(unwritten_addresses_.front().second);
  }
}

void PageCache::evict_page(BlockAddress address) {
  const auto node = shards_[get_shard_index(address)].extract(address);
  if (!node) {
    return;
  }
  Entry& entry = entries_[node.mapped()];
  size_bytes_ -= estimate_memory_bytes(entry.page);
  if (&entry != &entries_.back()) {
    entry = std::move(entries_.back());
    const BlockAddress moved_address = entry.page.reference.address;
    shards_[get_shard_index(moved_address)][moved_address] = node.mapped();
  }
  entries_.pop_back();
}

void PageCache::set_max_size(std::uint64_t size_bytes) {
  max_size_bytes_ = size_bytes;
  evict_pages();
}

std::size_t PageCache::get_shard_index(BlockAddress address) const {
  return Random::mix_bits(address) & (shards_.size() - 1);
}

void PageCache::evict_pages() {
  for (; size_bytes_ > max_size_bytes_; ++clock_index_) {
    clock_index_ = clock_index_ < entries_.size() ? clock_index_ : 0;
    if (Entry& entry = entries_[clock_index_]; !std::exchange(entry.is_referenced, false)) {
      // The newest page takes its index, and so is the last one that the clock reaches.
      evict_page(entry.page.reference.address);
    }
  }
}

}  // namespace kobalt::storage
