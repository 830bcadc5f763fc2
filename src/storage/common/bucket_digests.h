#pragma once

#include <cstddef>
#include <numeric>
#include <span>
#include <vector>

#include "base/chunk_fragment.h"

namespace kobalt {

// A *bucket* is the level of the digest tree between a partition and its chunks. Its digest is the
// sum of hash_chunk_digest() of its chunks.

inline std::size_t get_bucket_index(const ChunkKey& key, std::size_t bucket_count) {
  return hash_chunk_digest(key, 1) % bucket_count;
}

/// Returns the differences of two copies' bucket digests, in the most buckets that both divide
/// into. Neither argument is empty.
inline std::vector<Digest> subtract_bucket_digests(std::span<const Digest> left,
                                                   std::span<const Digest> right) {
  std::vector<Digest> differences(std::gcd(left.size(), right.size()));
  for (std::size_t index = 0; index < left.size(); ++index) {
    differences[index % differences.size()] += left[index];
  }
  for (std::size_t index = 0; index < right.size(); ++index) {
    differences[index % differences.size()] -= right[index];
  }
  return differences;
}

}  // namespace kobalt
