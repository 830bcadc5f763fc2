#include "base/checksum.h"

#include <isa-l/crc.h>

#include <utility>

#include "base/vector_registers.h"

namespace kobalt {

std::uint32_t compute_crc32c(ByteSpan bytes, std::uint32_t previous_checksum) {
  KOBALT_CHECK(std::in_range<int>(bytes.size()));
  // ISA-L only reads the bytes, and leaves the initial and final inversions to its caller.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  const std::uint32_t checksum =
      ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous_checksum);
  clear_upper_vector_registers();
  return checksum;
}

}  // namespace kobalt
