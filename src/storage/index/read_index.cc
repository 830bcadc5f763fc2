#include "storage/index/read_index.h"

#include <algorithm>

#include "base/map_lookup.h"
#include "base/random.h"

namespace kobalt::storage {
namespace {

/// 1.5 GB per TB.
constexpr std::uint64_t kMaxBytesPerThousandBlocks = 6144;
/// A slot of a shard at its mean load, and the allocator's header.
constexpr std::uint64_t kOverheadBytes = 42;
constexpr std::uint64_t kTypicalPageBytes = 700;
/// Lets an almost empty disk index its few pages, which are sparse.
constexpr std::uint64_t kMinLimitBytes = 16 << 10;
constexpr std::uint64_t kBlocksPerShard = 1 << 17;
constexpr std::uint64_t kGrantBytes = 16 << 20;
constexpr std::uint32_t kSkippedRequestsPerRefusal = 1 << 16;
/// A full index encodes few of the pages that miss. Frequently read ones still get in.
constexpr std::uint64_t kOffersPerAdmission = 16;

}  // namespace

ReadIndex::ReadIndex(const StoreOptions& options, const SpaceAllocator& allocator)
    : allocator_(allocator),
      max_size_bytes_(options.read_index_bytes),
      has_spare_memory_(options.has_spare_memory),
      granted_bytes_(has_spare_memory_ != nullptr ? std::min(kGrantBytes, max_size_bytes_)
                                                  : max_size_bytes_),
      shards_(is_enabled() ? allocator.get_capacity_blocks() / kBlocksPerShard + 1 : 0) {}

const CompactPage* ReadIndex::find_page(BlockReference reference) const {
  if (size_bytes_ == 0) {
    return nullptr;
  }
  const BlockAddress address = reference.address;
  const CompactPage* page = find_value(shards_[get_shard_index(address)], address);
  return page != nullptr && page->get_page_checksum() == reference.checksum ? page : nullptr;
}

void ReadIndex::prefetch_lookup(BlockAddress address) const {
  if (size_bytes_ > 0) {
    shards_[get_shard_index(address)].prefetch(address);
  }
}

void ReadIndex::prefetch_page(BlockAddress address) const {
  if (const CompactPage* page =
          size_bytes_ > 0 ? find_value(shards_[get_shard_index(address)], address) : nullptr) {
    page->prefetch_header();
  }
}

bool ReadIndex::has_room() {
  const std::uint64_t needed_bytes = size_bytes_ + kTypicalPageBytes;
  if (needed_bytes > granted_bytes_ && granted_bytes_ < max_size_bytes_ &&
      skipped_request_count_-- == 0) {
    const bool is_granted = has_spare_memory_();
    granted_bytes_ = std::min(granted_bytes_ + (is_granted ? kGrantBytes : 0), max_size_bytes_);
    skipped_request_count_ = is_granted ? 0 : kSkippedRequestsPerRefusal;
  }
  return needed_bytes <= get_limit_bytes();
}

void ReadIndex::add_page(const Page& page) {
  if (has_room()) {
    insert_page(page);
  }
}

void ReadIndex::offer_page(const Page& page) {
  if (has_room() || (is_enabled() && Random::mix_bits(++offer_count_) % kOffersPerAdmission == 0)) {
    insert_page(page);
  }
}

void ReadIndex::replace_page(BlockReference old_page, const Page& page,
                             std::span<const IndexEntry> changes) {
  const BlockAddress old_address = old_page.address;
  const BlockAddress address = page.reference.address;
  erase_page(address);
  if (auto node = size_bytes_ > 0 ? shards_[get_shard_index(old_address)].extract(old_address)
                                  : Shard::node_type()) {
    CompactPage& compact_page = node.mapped();
    if (compact_page.get_page_checksum() == old_page.checksum &&
        compact_page.replace_entries(page.reference, changes)) {
      shards_[get_shard_index(address)].emplace(address, std::move(compact_page));
      return;
    }
    size_bytes_ -= compact_page.get_size_bytes() + kOverheadBytes;
  }
  add_page(page);
}

void ReadIndex::erase_page(BlockAddress address) {
  if (size_bytes_ == 0) {
    return;
  }
  if (const auto node = shards_[get_shard_index(address)].extract(address)) {
    size_bytes_ -= node.mapped().get_size_bytes() + kOverheadBytes;
  }
}

void ReadIndex::set_max_size(std::uint64_t max_size_bytes) {
  if (!shards_.empty()) {
    max_size_bytes_ = max_size_bytes;
    granted_bytes_ =
        has_spare_memory_ != nullptr ? std::min(granted_bytes_, max_size_bytes) : max_size_bytes;
  }
}

bool ReadIndex::evict_from_next_shard() {
  Shard& shard = shards_[++eviction_count_ % shards_.size()];
  std::vector<BlockAddress> addresses;
  for (const auto& [address, page] : shard) {
    addresses.push_back(address);
  }
  std::ranges::sort(addresses, {}, Random::mix_bits);
  for (; !addresses.empty() && size_bytes_ > max_size_bytes_; addresses.pop_back()) {
    erase_page(addresses.back());
  }
  shard.rehash(0);
  return size_bytes_ > max_size_bytes_;
}

std::size_t ReadIndex::get_shard_index(BlockAddress address) const {
  return Random::mix_bits(address) % shards_.size();
}

std::uint64_t ReadIndex::get_limit_bytes() const {
  const std::uint64_t proportional_bytes =
      allocator_.get_allocated_blocks() * kMaxBytesPerThousandBlocks / 1000;
  return std::min(granted_bytes_, std::max(proportional_bytes, kMinLimitBytes));
}

void ReadIndex::insert_page(const Page& page) {
  const auto* block = std::get_if<Buffer>(&page.content);
  if (block == nullptr || find_page(page.reference) != nullptr) {
    return;
  }
  std::optional<CompactPage> compact_page =
      CompactPage::encode_page(page.reference, get_index_page(*block));
  if (!compact_page) {
    return;
  }
  const BlockAddress address = page.reference.address;
  const std::uint64_t page_bytes = compact_page->get_size_bytes() + kOverheadBytes;
  erase_page(address);
  // After a deletion has lowered the limit, the index shrinks gradually.
  for (int count = 0; count < 4 && size_bytes_ > 0 && size_bytes_ + page_bytes > get_limit_bytes();
       ++count) {
    evict_page();
  }
  if (size_bytes_ + page_bytes <= get_limit_bytes()) {
    size_bytes_ += page_bytes;
    shards_[get_shard_index(address)].emplace(address, std::move(*compact_page));
  }
}

void ReadIndex::evict_page() {
  const std::uint64_t seed = Random::mix_bits(++eviction_count_);
  std::size_t shard_index = seed % shards_.size();
  while (shards_[shard_index].empty()) {
    shard_index = (shard_index + 1) % shards_.size();
  }
  // A random page. The order of a hash map differs between runs of the simulator.
  const auto victim = std::ranges::min_element(shards_[shard_index], {}, [seed](const auto& entry) {
    return Random::mix_bits(entry.first + seed);
  });
  erase_page(victim->first);
}

}  // namespace kobalt::storage
