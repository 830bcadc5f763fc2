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
    const TimePoint* report_time = find_value(previous, write);
    sources[source_id][write] = report_time != nullptr ? *report_time : now + kReportDelay;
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

MemberList UndecidedWrites::list_sources(const ChunkKey& key) const {
  MemberList source_ids;
  for (const auto& [source_id, writes] : chunks_.at(key)) {
    source_ids.push_back(source_id);
  }
  return source_ids;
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
    for (const auto& [write, report_time] : writes) {
      if (report_time <= now) {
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
