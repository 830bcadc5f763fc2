#include "storage/format/superblock.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/byte_codec.h"
#include "base/checksum.h"
#include "storage/format/block_reference.h"

namespace kobalt::storage {
namespace {

constexpr std::string_view kMagic = "KOBALTDS";
/// An encrypted store has the structures of version 2, and this number, which 0.2.0 refuses.
constexpr std::uint32_t kEncryptedVersion = 3;

/// A copy fits in one sector, so that it cannot tear. Its label has a checksum of its own.
struct DecodedCopy {
  bool has_magic = false;
  std::uint32_t format_version = 0;
  bool is_label_intact = false;
  bool is_intact = false;
  Superblock superblock;
};

DecodedCopy decode_copy(ByteSpan block) {
  ByteReader reader(block);
  const auto verify_checksum = [&] {
    const ByteSpan prefix = block.first(block.size() - reader.get_remaining_bytes());
    return reader.read_fixed<std::uint32_t>() == compute_crc32c(prefix);
  };
  DecodedCopy copy;
  Superblock& superblock = copy.superblock;
  copy.has_magic = to_string_view(reader.read_bytes(kMagic.size())) == kMagic;
  copy.format_version = reader.read_fixed<std::uint32_t>();
  superblock.label.is_encrypted = copy.format_version == kEncryptedVersion;
  superblock.format = superblock.label.is_encrypted
                          ? DiskFormat::kVersion2
                          : static_cast<DiskFormat>(copy.format_version & 0xffU);
  superblock.label.cluster_id = reader.read_fixed<ClusterId>();
  superblock.label.server_id = reader.read_fixed<ServerId>();
  superblock.label.disk_id = reader.read_fixed<std::uint64_t>();
  copy.is_label_intact = verify_checksum() && copy.has_magic;
  superblock.format_id = reader.read_fixed<std::uint64_t>();
  superblock.geometry.log_block_count = reader.read_fixed<std::uint64_t>();
  superblock.geometry.data_block_count = reader.read_fixed<std::uint64_t>();
  superblock.log_start.offset = reader.read_fixed<LogOffset>();
  superblock.log_start.commit_id = reader.read_fixed<CommitId>();
  superblock.checkpoint_end_id = reader.read_fixed<CommitId>();
  copy.is_intact = verify_checksum() && copy.is_label_intact;
  return copy;
}

/// Decodes a copy whose label has one flipped bit. Both checksums must accept the correction.
DecodedCopy decode_corrected_copy(ByteSpan block) {
  std::array<std::byte, kSectorBytes> sector;
  copy_bytes(block.first(sector.size()), sector.data());
  std::ignore = correct_flipped_bit(sector, [&] { return decode_copy(sector).is_intact; });
  return decode_copy(sector);
}

Result<Superblock> validate_geometry(const Superblock& superblock, std::uint64_t disk_bytes) {
  const Geometry& geometry = superblock.geometry;
  const std::uint64_t disk_blocks = disk_bytes / kBlockBytes;
  if (geometry.log_block_count < Geometry::kMinLogBlocks ||
      geometry.log_block_count > disk_blocks || geometry.data_block_count > disk_blocks ||
      geometry.data_block_count <= Geometry::kTailBlocks ||
      geometry.data_block_count % Geometry::kBlocksPerWord != 0 ||
      geometry.get_end_address() > disk_blocks) {
    return make_error(ErrorCode::kCorrupted,
                      "log_block_count={} and data_block_count={} do not fit size_bytes={}; the "
                      "disk may have been truncated",
                      geometry.log_block_count, geometry.data_block_count, disk_bytes);
  }
  return superblock;
}

/// The first copy is written first, so it is the older one only if the device lost that write.
bool is_later_state(const Superblock& second, const Superblock& first) {
  const auto get_progress = [](const Superblock& superblock) {
    return std::tuple(superblock.format, superblock.geometry.data_block_count,
                      superblock.log_start.commit_id);
  };
  return second.format_id == first.format_id && get_progress(second) > get_progress(first);
}

}  // namespace

Buffer encode_superblock(const Superblock& superblock) {
  Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  SpanWriter writer(block.get_span());
  const auto write_checksum = [&] {
    writer.write_fixed(compute_crc32c(block.get_span().first(writer.get_offset_bytes())));
  };
  writer.write_bytes(to_byte_span(kMagic));
  writer.write_fixed(superblock.label.is_encrypted ? kEncryptedVersion
                                                   : static_cast<std::uint32_t>(superblock.format));
  writer.write_fixed(superblock.label.cluster_id);
  writer.write_fixed(superblock.label.server_id);
  writer.write_fixed(superblock.label.disk_id);
  write_checksum();
  writer.write_fixed(superblock.format_id);
  writer.write_fixed(superblock.geometry.log_block_count);
  writer.write_fixed(superblock.geometry.data_block_count);
  writer.write_fixed(superblock.log_start.offset);
  writer.write_fixed(superblock.log_start.commit_id);
  writer.write_fixed(superblock.checkpoint_end_id);
  write_checksum();
  return block;
}

bool is_superblock_intact(ByteSpan block) { return decode_copy(block).is_intact; }

Result<Superblock> decode_superblock(ByteSpan header, std::uint64_t disk_bytes, DiskLabel& label) {
  std::array<DecodedCopy, kSuperblockAddresses.size()> copies;
  const auto get_copy_block = [&](BlockAddress address) {
    return header.subspan(address * kBlockBytes, kBlockBytes);
  };
  std::ranges::transform(kSuperblockAddresses, copies.begin(), decode_copy, get_copy_block);
  // Without a label the disk counts as foreign, so its server would neither open nor refill it.
  if (std::ranges::none_of(copies, &DecodedCopy::is_label_intact)) {
    std::ranges::transform(kSuperblockAddresses, copies.begin(), decode_corrected_copy,
                           get_copy_block);
  }
  if (copies[0].is_intact && copies[1].is_intact &&
      is_later_state(copies[1].superblock, copies[0].superblock)) {
    copies[0] = copies[1];
  }

  const auto* copy = std::ranges::find_if(copies, &DecodedCopy::is_label_intact);
  if (copy == copies.end()) {
    if (std::ranges::all_of(header, [](std::byte value) { return value == std::byte{0}; })) {
      return make_error(ErrorCode::kNotFound, "the disk is blank");
    }
    return make_error(ErrorCode::kFailedPrecondition, "{}",
                      std::ranges::any_of(copies, &DecodedCopy::has_magic)
                          ? "the labels in both superblocks fail their checksums"
                          : "the disk holds data that is not a Kobalt store");
  }
  if (copy->format_version < 1 || copy->format_version > kEncryptedVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the disk has format_version={}, and this program supports only 1 to 3",
                      copy->format_version);
  }
  label = copy->superblock.label;
  copy = std::ranges::find_if(copies, &DecodedCopy::is_intact);
  if (copy == copies.end()) {
    return make_error(ErrorCode::kCorrupted, "both superblocks fail their checksums");
  }
  label = copy->superblock.label;
  return validate_geometry(copy->superblock, disk_bytes);
}

}  // namespace kobalt::storage
