#include "transfer/backup_gpt.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <span>

namespace kobalt {
namespace {

/// A little-endian integer in a sector.
template <typename Value>
struct Field {
  std::size_t offset_bytes;

  [[nodiscard]] Value load_value(const Buffer& sector) const {
    return boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::little>(
        reinterpret_cast<const unsigned char*>(sector.data() + offset_bytes));
  }
  void store_value(const Buffer& sector, Value value) const {
    boost::endian::endian_store<Value, sizeof(Value), boost::endian::order::little>(
        reinterpret_cast<unsigned char*>(sector.data() + offset_bytes), value);
  }
  void add_value(const Buffer& sector, Value increment) const {
    store_value(sector, load_value(sector) + increment);
  }
};

// The GPT header of the UEFI specification.
constexpr std::string_view kSignature = "EFI PART";
constexpr std::uint32_t kMinHeaderBytes = 92;
constexpr Field<std::uint32_t> kHeaderSize{12};
constexpr Field<std::uint32_t> kHeaderChecksum{16};
constexpr Field<std::uint64_t> kOwnSector{24};
constexpr Field<std::uint64_t> kAlternateSector{32};
constexpr Field<std::uint64_t> kLastUsableSector{48};
constexpr Field<std::uint64_t> kEntriesSector{72};

// The first entry of the protective MBR.
constexpr std::uint8_t kProtectiveType = 0xEE;
constexpr Field<std::uint8_t> kPartitionType{450};
constexpr Field<std::uint32_t> kPartitionSectorCount{458};

std::uint32_t compute_checksum(const Buffer& header) {
  const Buffer copy = Buffer::copy_from(header.get_span());
  kHeaderChecksum.store_value(copy, 0);
  boost::crc_32_type checksum;
  checksum.process_bytes(copy.data(), kHeaderSize.load_value(copy));
  return checksum.checksum();
}

bool is_valid_header(const Buffer& header, std::uint64_t sector, std::uint64_t alternate_sector) {
  const std::uint32_t size_bytes = kHeaderSize.load_value(header);
  return std::ranges::equal(header.get_span().first(kSignature.size()), to_byte_span(kSignature)) &&
         size_bytes >= kMinHeaderBytes && size_bytes <= kSectorBytes &&
         kHeaderChecksum.load_value(header) == compute_checksum(header) &&
         kOwnSector.load_value(header) == sector &&
         kAlternateSector.load_value(header) == alternate_sector;
}

Result<Buffer> read_copy(const Transfer& transfer, Volume& volume, std::uint64_t offset_bytes,
                         std::uint32_t size_bytes) {
  return transfer.loop
      .wait_for_result<Buffer>(
          [&](auto callback) { volume.read_data(offset_bytes, size_bytes, std::move(callback)); })
      .map([](const Buffer& data) { return Buffer::copy_from(data.get_span()); });
}

Result<void> write_bytes(const Transfer& transfer, Volume& volume, std::uint64_t offset_bytes,
                         const Buffer& data) {
  return transfer.loop.wait_for_result<void>(
      [&](auto callback) { volume.write_data(offset_bytes, data, std::move(callback)); });
}

}  // namespace

Result<bool> move_backup_gpt(const Transfer& transfer, Volume& volume, std::uint64_t image_bytes) {
  const std::uint64_t volume_bytes = volume.get_size_bytes();
  if (image_bytes == volume_bytes || volume_bytes <= kBlockBytes ||
      volume_bytes - image_bytes >= kBlockBytes) {
    return false;
  }
  const auto tail_bytes = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(kTransferBytes, volume_bytes - kBlockBytes));
  const std::uint64_t tail_offset = volume_bytes - tail_bytes;
  const Result<Buffer> head = read_copy(transfer, volume, 0, kBlockBytes);
  const Result<Buffer> tail = read_copy(transfer, volume, tail_offset, tail_bytes);
  if (!head || !tail) {
    return forward_error(head ? tail : head);
  }
  const std::uint64_t tail_sector = tail_offset / kSectorBytes;
  const std::uint64_t backup_sector = image_bytes / kSectorBytes - 1;
  const Buffer primary = head->slice(kSectorBytes, kSectorBytes);
  if (backup_sector < tail_sector || !is_valid_header(primary, 1, backup_sector)) {
    return false;
  }
  const Buffer backup = tail->slice((backup_sector - tail_sector) * kSectorBytes, kSectorBytes);
  const std::uint64_t entries_sector = kEntriesSector.load_value(backup);
  if (!is_valid_header(backup, backup_sector, 1) || entries_sector < tail_sector ||
      entries_sector >= backup_sector || entries_sector <= kLastUsableSector.load_value(primary)) {
    return false;
  }

  const auto added_count =
      static_cast<std::uint32_t>(volume_bytes / kSectorBytes - 1 - backup_sector);
  kAlternateSector.add_value(primary, added_count);
  kOwnSector.add_value(backup, added_count);
  kEntriesSector.add_value(backup, added_count);
  for (const Buffer& header : {primary, backup}) {
    kLastUsableSector.add_value(header, added_count);
    kHeaderChecksum.store_value(header, compute_checksum(header));
  }
  if (kPartitionType.load_value(*head) == kProtectiveType &&
      kPartitionSectorCount.load_value(*head) == backup_sector) {
    kPartitionSectorCount.store_value(*head, static_cast<std::uint32_t>(std::min<std::uint64_t>(
                                                 backup_sector + added_count, UINT32_MAX)));
  }
  const std::span<std::byte> table =
      tail->get_span().subspan((entries_sector - tail_sector) * kSectorBytes);
  std::ranges::rotate(table, table.end() - std::ptrdiff_t{added_count} * kSectorBytes);
  return write_bytes(transfer, volume, tail_offset, *tail)
      .and_then([&] { return write_bytes(transfer, volume, 0, *head); })
      .map([] { return true; });
}

}  // namespace kobalt
