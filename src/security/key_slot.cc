#include "security/key_slot.h"

#include <fcntl.h>
#include <unistd.h>

#include <optional>
#include <utility>

#include "base/byte_codec.h"
#include "base/checksum.h"
#include "io/file_descriptor.h"

namespace kobalt {
namespace {

constexpr std::string_view kMagic = "KOBALTSK";

std::optional<proto::SealedKey> decode_key_slot(ByteSpan block) {
  ByteReader reader(block);
  const bool has_magic = to_string_view(reader.read_bytes(kMagic.size())) == kMagic;
  const ByteSpan message = reader.read_sized_bytes();
  proto::SealedKey sealed;
  const bool is_intact = has_magic &&
                         reader.read_fixed<std::uint32_t>() == compute_crc32c(message) &&
                         sealed.ParseFromString(std::string(to_string_view(message)));
  return is_intact ? std::optional(sealed) : std::nullopt;
}

}  // namespace

Buffer encode_key_slot(proto::SealedKey sealed) {
  sealed.clear_serial();
  const std::string message = sealed.SerializeAsString();
  Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  SpanWriter writer(block.get_span().first(kSectorBytes));
  writer.write_bytes(to_byte_span(kMagic));
  writer.write_string(message);
  writer.write_fixed(compute_crc32c(to_byte_span(message)));
  return block;
}

Result<std::vector<proto::SealedKey>> read_key_slots(const std::string& path) {
  const FileDescriptor device(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!device.is_open()) {
    return make_system_error(ErrorCode::kIoError, "cannot open " + path);
  }
  // A server's direct writes have bypassed the page cache.
  ::posix_fadvise(device.get_number(), 0, 0, POSIX_FADV_DONTNEED);
  std::vector<proto::SealedKey> sealed_keys;
  std::size_t error_count = 0;
  for (const std::uint64_t offset_bytes : kKeySlotOffsetsBytes) {
    std::array<std::byte, kSectorBytes> sector{};
    if (::pread(device.get_number(), sector.data(), sector.size(),
                static_cast<off_t>(offset_bytes)) < 0) {
      ++error_count;
    } else if (std::optional<proto::SealedKey> sealed = decode_key_slot(sector)) {
      sealed_keys.push_back(std::move(*sealed));
    }
  }
  if (error_count == kKeySlotOffsetsBytes.size()) {
    return make_system_error(ErrorCode::kIoError, "cannot read the key slots of " + path);
  }
  return sealed_keys;
}

}  // namespace kobalt
