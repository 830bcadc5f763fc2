#pragma once

#include <vector>

#include "storage/disk_store.h"

namespace kobalt {

/// Returns those of another copy's `chunks` whose digest differs in `store`, possibly at once.
inline void select_differing_chunks(DiskStore& store, std::vector<ChunkSummary> chunks,
                                    Callback<std::vector<ChunkSummary>> callback) {
  if (chunks.empty()) {
    callback(std::move(chunks));
    return;
  }
  std::vector<ChunkKey> keys;
  keys.reserve(chunks.size());
  for (const ChunkSummary& chunk : chunks) {
    keys.push_back(chunk.key);
  }
  store.summarize_chunks(std::move(keys),
                         [chunks = std::move(chunks), callback = std::move(callback)](
                             const Result<std::vector<ChunkSummary>>& result) mutable {
                           callback(result.map([&](const std::vector<ChunkSummary>& own_chunks) {
                             std::vector<ChunkSummary> differing_chunks;
                             for (std::size_t index = 0; index < chunks.size(); ++index) {
                               if (chunks[index].digest != own_chunks[index].digest) {
                                 differing_chunks.push_back(chunks[index]);
                               }
                             }
                             return differing_chunks;
                           }));
                         });
}

}  // namespace kobalt
