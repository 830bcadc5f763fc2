#include "base/content_hash.h"

#include <xxhash.h>
#ifdef __x86_64__
// Redirects the call below to the variant for the processor's widest vectors.
#include <xxh_x86dispatch.h>
#endif

#include "base/vector_registers.h"

namespace kobalt {

std::uint64_t compute_content_hash(ByteSpan bytes, std::uint64_t seed) {
  const std::uint64_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  clear_upper_vector_registers();
  return hash;
}

}  // namespace kobalt
