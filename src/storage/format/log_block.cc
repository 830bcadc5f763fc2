#include "storage/format/log_block.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "storage/format/block_reference.h"

namespace kobalt::storage {
namespace {

static_assert(std::has_unique_object_representations_v<LogBlockHeader>);
static_assert(offsetof(LogBlockHeader, format_id) / 16 != offsetof(LogBlockHeader, offset) / 16);

LogBlockHeader read_header(ByteSpan block) {
  LogBlockHeader header;
  std::memcpy(&header, block.data(), sizeof(header));
  return header;
}

}  // namespace

std::uint32_t compute_log_block_checksum(ByteSpan block) {
  const LogBlockHeader header = read_header(block);
  const ByteSpan bytes = block.subspan(sizeof(header.checksum));
  return header.is_hashed != 0 ? compute_block_hash(bytes, header.format_id)
                               : compute_crc32c(bytes);
}

std::uint32_t compute_commit_hash(const LogBlockHeader& header, ByteSpan payload,
                                  std::uint64_t metadata_hash) {
  // compute_block_hash() uses the low half.
  return (metadata_hash + compute_content_hash(payload, header.format_id + header.log_position)) >>
         32;
}

Buffer encode_commit(LogBlockHeader header, ByteSpan payload) {
  header.block_count = static_cast<std::uint32_t>(
      std::max<std::size_t>((payload.size() + kLogPayloadBytes - 1) / kLogPayloadBytes, 1));
  Buffer blocks = Buffer::allocate_zeroed(header.block_count * kBlockBytes);
  for (std::uint32_t index = 0; index < header.block_count; ++index, ++header.offset) {
    const ByteSpan piece = payload.first(std::min(payload.size(), kLogPayloadBytes));
    payload = payload.subspan(piece.size());
    header.payload_bytes = static_cast<std::uint16_t>(piece.size());
    header.block_index = index;
    const std::span<std::byte> block = blocks.get_span().subspan(index * kBlockBytes, kBlockBytes);
    std::memcpy(block.data(), &header, sizeof(header));
    copy_bytes(piece, block.data() + sizeof(header));
    const std::uint32_t checksum = compute_log_block_checksum(block);
    std::memcpy(block.data(), &checksum, sizeof(checksum));
  }
  return blocks;
}

std::optional<LogBlock> decode_log_block(ByteSpan block, std::uint64_t format_id,
                                         LogOffset offset) {
  const LogBlockHeader header = read_header(block);
  if (header.format_id != format_id || header.offset != offset ||
      header.payload_bytes > kLogPayloadBytes ||
      header.checksum != compute_log_block_checksum(block)) {
    return std::nullopt;
  }
  return LogBlock{header, block.subspan(sizeof(header), header.payload_bytes)};
}

std::optional<LogBlock> correct_log_block(std::span<std::byte> block, StoredForm form,
                                          std::uint64_t format_id, LogOffset offset) {
  const LogBlockHeader header = read_header(block);
  // The two fields lie in different units of the cipher, so one flipped bit spares one of them.
  const bool may_be_expected_block =
      form.cipher != nullptr
          ? header.format_id == format_id || header.offset == offset
          : std::popcount(header.format_id ^ format_id) + std::popcount(header.offset ^ offset) <=
                1;
  if (!may_be_expected_block || header.checksum == compute_log_block_checksum(block)) {
    return std::nullopt;
  }
  if (header.format_id != format_id || header.offset != offset) {
    form.searched_bytes = offsetof(LogBlockHeader, commit_id);
  }
  const auto decode_block = [&] { return decode_log_block(block, format_id, offset); };
  if (!correct_flipped_bit(block, form, decode_block) && header.payload_bytes <= kLogPayloadBytes) {
    std::ranges::fill(block.subspan(sizeof(header) + header.payload_bytes), std::byte{0});
  }
  return decode_block();
}

bool is_log_sector_damaged(ByteSpan block, std::uint64_t format_id, LogOffset offset,
                           CommitId commit_id) {
  const LogBlockHeader header = read_header(block);
  return header.format_id == format_id && header.offset == offset &&
         header.commit_id == commit_id && header.payload_bytes > 0 &&
         sizeof(header) + header.payload_bytes <= kSectorBytes;
}

}  // namespace kobalt::storage
