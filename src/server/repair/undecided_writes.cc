#include "server/repair/undecided_writes.h"

#include <algorithm>
#include <bitset>

#include "base/check.h"
#include "base/map_lookup.h"

namespace kobalt {

void UndecidedWrites::record_writes(const ChunkKey& key, ServerId source_id,
                                    const std::vector<DamagedWrite>& writes, TimePoint now) {
  if (writes.empty() && !contains(key)) {
    return;
  }
  auto& sources = chunks_[key];
  const Writes previous = std::exchange(sources[source_id], {});
  for (const DamagedWrite& write : writes) {
    const Decision* decision = find_value(previous, write);
    sources[source_id][write] = decision != nullptr ? *decision : Decision{now + kReportDelay};
  }
  if (writes.empty()) {
    sources.erase(source_id);
  }
  if (sources.empty()) {
    chunks_.erase(key);
  }
  check_invariants(key);
}

void UndecidedWrites::retain_sources(const ChunkKey& key, const MemberList& member_ids) {
  const auto chunk = chunks_.find(key);
  if (chunk == chunks_.end()) {
    return;
  }
  absl::erase_if(chunk->second, [&](const auto& source) {
    return std::ranges::count(member_ids, source.first) == 0;
  });
  if (chunk->second.empty()) {
    chunks_.erase(chunk);
  }
  check_invariants(key);
}

bool UndecidedWrites::accept_loss(const ChunkKey& key, TimePoint now) {
  if (list_ranges(key, now).empty()) {
    return false;
  }
  for (auto& [source_id, writes] : chunks_.at(key)) {
    for (auto& [write, decision] : writes) {
      decision.is_given_up |= decision.report_time <= now;
    }
  }
  return true;
}

bool UndecidedWrites::is_given_up(const ChunkKey& key, ServerId source_id,
                                  const DamagedWrite& write) const {
  const auto* sources = find_value(chunks_, key);
  const Writes* writes = sources != nullptr ? find_value(*sources, source_id) : nullptr;
  const Decision* decision = writes != nullptr ? find_value(*writes, write) : nullptr;
  return decision != nullptr && decision->is_given_up;
}

std::vector<ChunkKey> UndecidedWrites::list_chunks() const {
  std::vector<ChunkKey> keys;
  keys.reserve(chunks_.size());
  for (const auto& [key, sources] : chunks_) {
    keys.push_back(key);
  }
  return keys;
}

std::vector<BlockRange> UndecidedWrites::list_ranges(const ChunkKey& key, TimePoint now) const {
  if (!contains(key)) {
    return {};
  }
  std::bitset<kBlocksPerChunk> blocks;
  for (const auto& [source_id, writes] : chunks_.at(key)) {
    for (const auto& [write, decision] : writes) {
      if (!decision.is_given_up && decision.report_time <= now) {
        blocks.set(write.block_index);
      }
    }
  }
  std::vector<BlockRange> ranges;
  for (BlockIndex index = 0; index < kBlocksPerChunk; ++index) {
    if (blocks[index] && index > 0 && blocks[index - 1]) {
      ++ranges.back().block_count;
    } else if (blocks[index]) {
      ranges.push_back({index, 1});
    }
  }
  return ranges;
}

void UndecidedWrites::check_invariants(const ChunkKey& key) const {
  if (const auto* sources = find_value(chunks_, key)) {
    KOBALT_CHECK(!sources->empty() && std::ranges::none_of(*sources, [](const auto& source) {
      return source.second.empty();
    }));
  }
}

}  // namespace kobalt
