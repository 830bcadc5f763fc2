#include "transfer/vhdx_blocks.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "transfer/image_truncation.h"

namespace kobalt {
namespace {

// These values are from Microsoft's specification MS-VHDX.
constexpr std::uint64_t kRegionTableOffsetBytes = 192 << 10;
constexpr std::uint64_t kTableBytes = 64 << 10;
constexpr std::size_t kTableEntryBytes = 32;
constexpr std::size_t kGuidBytes = 16;
constexpr std::string_view kAllocationTableGuid{
    "\x66\x77\xc2\x2d\x23\xf6\x00\x42\x9d\x64\x11\x5e\x9b\xfd\x4a\x08", kGuidBytes};
constexpr std::string_view kMetadataGuid{
    "\x06\xa2\x7c\x8b\x90\x47\x9a\x4b\xb8\xfe\x57\x5f\x05\x0f\x88\x6e", kGuidBytes};
constexpr std::string_view kFileParametersGuid{
    "\x37\x67\xa1\xca\x36\xfa\x43\x4d\xb3\xb6\x33\xf0\xaa\x44\xe7\x6b", kGuidBytes};
/// The entry of a sector bitmap follows those for this many bytes. QEMU opens only images with
/// sectors of 512 bytes.
constexpr std::uint64_t kBitmapRangeBytes = 512ULL << 23;
constexpr std::uint64_t kMinBlockBytes = 1 << 20;
constexpr std::uint64_t kStateMask = 7;
constexpr std::uint64_t kFirstStoredState = 6;

template <typename Value>
Value decode_number(const Buffer& bytes, std::size_t offset_bytes) {
  return boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::little>(
      reinterpret_cast<const unsigned char*>(bytes.data()) + offset_bytes);
}

/// Returns the field after `guid` in the region table or the metadata table at `table_offset`.
template <typename Value>
Result<std::uint64_t> find_table_field(const InputFile& file, std::uint64_t table_offset,
                                       std::size_t header_bytes, std::string_view guid) {
  const Result<Buffer> table = file.read_bytes({table_offset, kTableBytes});
  if (!table) {
    return forward_error(table);
  }
  for (std::size_t offset = header_bytes; offset + kTableEntryBytes <= kTableBytes;
       offset += kTableEntryBytes) {
    if (to_string_view(table->get_span()).substr(offset).starts_with(guid)) {
      return decode_number<Value>(*table, offset + kGuidBytes);
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "{} lacks a VHDX table entry", file.get_name());
}

Result<std::uint64_t> find_region(const InputFile& file, std::string_view guid) {
  return find_table_field<std::uint64_t>(file, kRegionTableOffsetBytes, kGuidBytes, guid);
}

Result<std::uint64_t> read_block_size(const InputFile& file) {
  return find_region(file, kMetadataGuid).and_then([&](std::uint64_t region_offset) {
    return find_table_field<std::uint32_t>(file, region_offset, kTableEntryBytes,
                                           kFileParametersGuid)
        .and_then([&](std::uint64_t item_offset) {
          return file.read_bytes({region_offset + item_offset, sizeof(std::uint32_t)});
        })
        .map([](const Buffer& item) -> std::uint64_t {
          return decode_number<std::uint32_t>(item, 0);
        });
  });
}

}  // namespace

Result<VhdxBlocks> VhdxBlocks::read_table(const InputFile& file, std::uint64_t disk_size_bytes) {
  const Result<std::uint64_t> block_bytes = read_block_size(file);
  const Result<std::uint64_t> table_offset = find_region(file, kAllocationTableGuid);
  if (!block_bytes || !table_offset) {
    return forward_error(block_bytes ? table_offset : block_bytes);
  }
  if (*block_bytes < kMinBlockBytes || kBitmapRangeBytes % *block_bytes != 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} has the invalid block size {}",
                      file.get_name(), *block_bytes);
  }
  VhdxBlocks blocks;
  blocks.block_bytes_ = *block_bytes;
  const std::uint64_t chunk_entry_bytes =
      (kBitmapRangeBytes / *block_bytes + 1) * sizeof(std::uint64_t);
  for (std::uint64_t chunk_offset = 0; chunk_offset < disk_size_bytes;
       chunk_offset += kBitmapRangeBytes) {
    const Result<Buffer> entries = file.read_bytes(
        {*table_offset + chunk_offset / kBitmapRangeBytes * chunk_entry_bytes, chunk_entry_bytes});
    if (!entries) {
      return forward_error(entries);
    }
    const std::uint64_t chunk_bytes = std::min(kBitmapRangeBytes, disk_size_bytes - chunk_offset);
    for (std::uint64_t offset = 0; offset < chunk_bytes; offset += *block_bytes) {
      const auto entry =
          decode_number<std::uint64_t>(*entries, offset / *block_bytes * sizeof(std::uint64_t));
      const bool is_stored = (entry & kStateMask) >= kFirstStoredState;
      const std::uint64_t end_offset =
          entry / kMinBlockBytes * kMinBlockBytes + std::min(*block_bytes, chunk_bytes - offset);
      if (is_stored && end_offset > file.get_size_bytes()) {
        return make_truncation_error(file, end_offset);
      }
      blocks.is_stored_.push_back(is_stored);
    }
  }
  return blocks;
}

std::uint64_t VhdxBlocks::find_data(std::uint64_t offset_bytes) const {
  std::uint64_t index = offset_bytes / block_bytes_;
  while (index < is_stored_.size() && !is_stored_[index]) {
    ++index;
  }
  return std::max(offset_bytes, index * block_bytes_);
}

}  // namespace kobalt
