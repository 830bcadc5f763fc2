#include "io/device_signatures.h"

#include <algorithm>
#include <bit>
#include <string_view>

namespace kobalt {
namespace {

constexpr std::uint32_t kLinearOffsetCount = 64;

struct Magic {
  std::uint64_t offset_bytes;
  std::string_view bytes;
};

/// libblkid does not export its table, and takes too long for the path of a write.
constexpr auto kCommonMagics = std::to_array<Magic>({
    {1080, "\x53\xef"},           // ext2, ext3 and ext4
    {0, "XFSB"},                  // XFS
    {65600, "_BHRfS_M"},          // Btrfs
    {1024, "\x10\x20\xf5\xf2"},   // F2FS
    {1024, "\xe2\xe1\xf5\xe0"},   // EROFS
    {0, "hsqs"},                  // SquashFS
    {65536, "\x01\x16\x19\x70"},  // GFS2
    {65588, "ReIsEr"},            // ReiserFS
    {3, "NTFS    "},
    {3, "EXFAT   "},
    {54, "FAT1"},
    {82, "FAT32"},
    {0, "LUKS\xba\xbe"},
    {512, "LABELONE"},        // LVM
    {0, "\xfc\x4e\x2b\xa9"},  // MD RAID with metadata 1.1
    {4086, "SWAPSPACE2"},
    {0, "bluestore block device"},
});

}  // namespace

std::uint64_t get_searched_offset(std::uint32_t index) {
  return index < kLinearOffsetCount ? (index + 1) * kMiB
                                    : kLinearOffsetCount * kMiB << (index + 1 - kLinearOffsetCount);
}

std::uint32_t find_searched_offset_index(std::uint64_t offset_bytes) {
  const std::uint64_t mebibyte_index = (std::max<std::uint64_t>(offset_bytes, 1) - 1) / kMiB;
  return mebibyte_index < kLinearOffsetCount
             ? mebibyte_index
             : kLinearOffsetCount - 1 + std::bit_width(mebibyte_index / kLinearOffsetCount);
}

bool has_common_magic(std::uint64_t block_offset_bytes, ByteSpan block) {
  return std::ranges::any_of(kCommonMagics, [&](const Magic& magic) {
    const std::uint64_t position = magic.offset_bytes - block_offset_bytes;
    return position < block.size() &&
           to_string_view(block).substr(position).starts_with(magic.bytes);
  });
}

}  // namespace kobalt
