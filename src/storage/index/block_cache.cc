#include "storage/index/block_cache.h"

#include <algorithm>

#include "base/random.h"

namespace kobalt::storage {
namespace {

constexpr std::uint32_t kCreditPerHit = 8;
constexpr std::uint32_t kMaxCredit = 32;

}  // namespace

std::optional<Buffer> BlockCache::find_block(const BlockId& id, Version version,
                                             absl::FunctionRef<bool(const Buffer&)> is_valid) {
  Slot* slot = find_slot(id);
  if (slot == nullptr || slot->version != version || !is_valid(slot->data)) {
    return std::nullopt;
  }
  slot->credit = std::min(slot->credit + kCreditPerHit, kMaxCredit);
  return slot->data;
}

void BlockCache::insert_block(const BlockId& id, Version version, const Buffer& data) {
  if (max_block_count_ == 0) {
    return;
  }
  slots_.resize(max_block_count_);
  if (Slot& slot = get_slot(id); slot.id == id || slot.credit == 0) {
    slot = {id, version, slot.credit, data};
  } else {
    --slot.credit;
  }
}

void BlockCache::update_block(const BlockId& id, Version version, ByteSpan data) {
  if (Slot* slot = find_slot(id)) {
    slot->version = version;
    slot->data = Buffer::copy_from(data);
  }
}

void BlockCache::erase_block(const BlockId& id) {
  if (Slot* slot = find_slot(id)) {
    *slot = {};
  }
}

BlockCache::Slot& BlockCache::get_slot(const BlockId& id) {
  // Not absl::Hash, whose seed differs between runs of the simulator.
  const std::uint64_t block = std::uint64_t{id.key.chunk_index} * kBlocksPerChunk + id.block_index;
  const std::uint64_t hash = Random::mix_bits(Random::mix_bits(id.key.volume_id) + block);
  return slots_[hash % slots_.size()];
}

BlockCache::Slot* BlockCache::find_slot(const BlockId& id) {
  Slot* slot = slots_.empty() ? nullptr : &get_slot(id);
  return slot != nullptr && slot->id == id && !slot->data.empty() ? slot : nullptr;
}

}  // namespace kobalt::storage
