#include "server/repair/chunk_claims.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

/// Some pages. A merge that is further behind finds the chunks in the store.
constexpr std::size_t kMaxChunkCount = 1024;

}  // namespace

ChunkClaims::Outcome ChunkClaims::claim_chunk(const ChunkSummary& chunk) {
  const auto [entry, is_new] = merged_digests_.try_emplace(chunk.key);
  if (!is_new && !entry->second) {
    return Outcome::kBusy;
  }
  if (!is_new && (entry->second == chunk.digest || is_mutated("r11_claim_ignores_digest"))) {
    return Outcome::kMerged;
  }
  entry->second.reset();
  return Outcome::kClaimed;
}

void ChunkClaims::release_chunk(const ChunkSummary& chunk, bool is_merged) {
  const auto entry = merged_digests_.find(chunk.key);
  KOBALT_CHECK(entry != merged_digests_.end() && !entry->second);
  if (!is_merged) {
    merged_digests_.erase(entry);
  } else if (entry->second = chunk.digest; merged_digests_.size() > kMaxChunkCount) {
    merged_digests_.erase(std::ranges::find_if(
        merged_digests_, [](const auto& element) { return element.second.has_value(); }));
  }
  for (Task& task : std::exchange(waiters_, {})) {
    task();
  }
}

}  // namespace kobalt
