#include "base/chunk_fragment.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "base/checksum.h"

namespace kobalt {
namespace {

std::uint32_t compute_block_checksum(const Buffer& data, std::size_t block_index) {
  return compute_crc32c(data.get_span().subspan(block_index * kBlockBytes, kBlockBytes));
}

/// Digests are stored and exchanged, so this function is part of the disk and wire formats.
[[gnu::flatten]] Digest hash_words(const std::array<std::uint64_t, 3>& words) {
  return XXH64(words.data(), sizeof(words), 0);
}

}  // namespace

void compute_checksums(ChunkFragment& fragment) {
  fragment.checksums.resize(fragment.data.size() / kBlockBytes);
  for (std::size_t index = 0; index < fragment.checksums.size(); ++index) {
    fragment.checksums[index] = compute_block_checksum(fragment.data, index);
  }
}

bool verify_checksums(const ChunkFragment& fragment) {
  if (fragment.data.size() != fragment.checksums.size() * kBlockBytes) {
    return false;
  }
  for (std::size_t index = 0; index < fragment.checksums.size(); ++index) {
    if (fragment.checksums[index] != compute_block_checksum(fragment.data, index)) {
      return false;
    }
  }
  return true;
}

Digest hash_block_version(std::uint32_t block_index, Version version) {
  return hash_words({block_index, version.generation, version.sequence});
}

Digest hash_seal(Version seal) {
  // No block has the index kBlocksPerChunk, so a seal never hashes like a block.
  return seal == Version{} ? 0 : hash_block_version(kBlocksPerChunk, seal);
}

Digest hash_chunk_digest(const ChunkKey& key, Digest chunk_digest) {
  if (chunk_digest == 0) {
    return 0;
  }
  return hash_words({key.volume_id, std::uint64_t{key.chunk_index} << 32, chunk_digest});
}

}  // namespace kobalt
