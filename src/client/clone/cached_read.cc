#include "client/clone/cached_read.h"

#include <cstring>

#include "base/fragment_blocks.h"

namespace kobalt {

CachedRead::CachedRead(OriginCache& cache, const OriginKey& origin, ChunkIndex chunk_index,
                       BlockRange range, const ChunkFragment& own_blocks)
    : cache_(cache),
      origin_(origin),
      chunk_index_(chunk_index),
      range_(range),
      output_(Buffer::allocate(range.block_count * kBlockBytes)),
      missing_count_(range.block_count) {
  visit_fragment_blocks(own_blocks, [this](std::uint32_t block, const FragmentBlock& own) {
    set_block(block, own.data);
  });
}

const BlockMask& CachedRead::claim_missing_blocks(bool ignores_other_claims) {
  KOBALT_CHECK(fetching_.none());
  for (std::uint32_t block = range_.first_block; block < range_.get_end_block(); ++block) {
    if (present_[block]) {
      continue;
    }
    const OriginCache::Lookup lookup = cache_.look_up_block(get_key(block), get_output(block));
    if (lookup == OriginCache::Lookup::kClaimed) {
      claimed_.set(block);
      fetching_.set(block);
    } else if (lookup == OriginCache::Lookup::kPending) {
      fetching_[block] = ignores_other_claims;
    } else {
      set_block(block, lookup == OriginCache::Lookup::kData ? get_output(block) : nullptr);
    }
  }
  return fetching_;
}

void CachedRead::add_fetched_blocks(const ChunkFragment& blocks) {
  FragmentCursor cursor(blocks);
  for (std::uint32_t block = range_.first_block; block < range_.get_end_block(); ++block) {
    const std::byte* data = cursor.read_block(block).data;
    if (claimed_[block]) {
      cache_.store_block(get_key(block), data);
    }
    if (fetching_[block]) {
      set_block(block, data);
    }
  }
  claimed_.reset();
  fetching_.reset();
}

ChunkFragment CachedRead::take_result() {
  KOBALT_CHECK(is_complete());
  if (!has_data_) {
    return {};
  }
  return {.extents = {{range_, BlockContent::kData}}, .data = std::move(output_)};
}

void CachedRead::set_block(std::uint32_t block, const std::byte* data) {
  present_.set(block);
  --missing_count_;
  has_data_ |= data != nullptr;
  if (data == nullptr) {
    std::memset(get_output(block), 0, kBlockBytes);
  } else if (data != get_output(block)) {
    std::memcpy(get_output(block), data, kBlockBytes);
  }
}

void CachedRead::release_claims() {
  for (std::uint32_t block = range_.first_block; block < range_.get_end_block(); ++block) {
    if (claimed_[block]) {
      cache_.release_claim(get_key(block));
    }
  }
}

}  // namespace kobalt
