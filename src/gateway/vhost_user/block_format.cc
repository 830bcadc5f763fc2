#include "gateway/vhost_user/block_format.h"

#include <linux/virtio_blk.h>

#include <bit>
#include <limits>

namespace kobalt::vhost_user {
namespace {

static_assert(sizeof(virtio_blk_outhdr) == kBlockHeaderBytes);

constexpr std::uint32_t kSectorsPerBlock = kBlockBytes / kSectorBytes;
/// With the header and the status, such a request fits QEMU's default queue of 128 descriptors.
constexpr std::uint32_t kMaxSegmentCount = 126;
constexpr std::uint32_t kMaxDiscardSectorCount = 2 * kGiB / kSectorBytes;
constexpr BlockCommand kFailedCommand{.status = BlockStatus::kIoError};

template <typename T>
bool read_field(const DescriptorChain& chain, const GuestMemory& memory, std::size_t offset_bytes,
                T& field) {
  return memory.read_bytes(chain.readable_ranges, offset_bytes,
                           std::as_writable_bytes(std::span(&field, 1)));
}

BlockCommand make_range_command(const Volume& volume, BlockAction action, std::uint64_t sector,
                                std::uint64_t size_bytes) {
  const std::uint64_t sector_count = volume.get_size_bytes() / kSectorBytes;
  if (size_bytes % kSectorBytes != 0 || size_bytes >= std::numeric_limits<std::uint32_t>::max() ||
      sector > sector_count || size_bytes / kSectorBytes > sector_count - sector ||
      (action != BlockAction::kRead && volume.is_read_only())) {
    return kFailedCommand;
  }
  return size_bytes == 0 ? BlockCommand() : BlockCommand{action, sector * kSectorBytes, size_bytes};
}

/// Zeros are stored as a discard too: allocating them would reserve nothing for later writes.
BlockCommand decode_discard(const DescriptorChain& chain, const GuestMemory& memory,
                            const Volume& volume, std::uint32_t permitted_flags) {
  virtio_blk_discard_write_zeroes range{};
  if (chain.readable_bytes != kBlockHeaderBytes + sizeof(range) ||
      !read_field(chain, memory, kBlockHeaderBytes, range)) {
    return kFailedCommand;
  }
  if ((range.flags & ~permitted_flags) != 0) {
    return {.status = BlockStatus::kUnsupported};
  }
  return make_range_command(volume, BlockAction::kDiscard, range.sector,
                            std::uint64_t{range.num_sectors} * kSectorBytes);
}

BlockCommand write_serial(const DescriptorChain& chain, const GuestMemory& memory,
                          std::string serial) {
  serial.resize(std::min<std::uint64_t>(VIRTIO_BLK_ID_BYTES, chain.writable_bytes - 1));
  return memory.write_bytes(chain.writable_ranges, 0, to_byte_span(serial))
             ? BlockCommand{.size_bytes = serial.size()}
             : kFailedCommand;
}

}  // namespace

std::uint64_t get_device_features(const Volume& volume) {
  return kVersion1Feature | kIndirectDescriptorsFeature | kEventIndexFeature |
         make_feature(VIRTIO_BLK_F_SEG_MAX) | make_feature(VIRTIO_BLK_F_BLK_SIZE) |
         make_feature(VIRTIO_BLK_F_TOPOLOGY) | make_feature(VIRTIO_BLK_F_FLUSH) |
         make_feature(VIRTIO_BLK_F_MQ) |
         (volume.is_read_only()
              ? make_feature(VIRTIO_BLK_F_RO)
              : make_feature(VIRTIO_BLK_F_DISCARD) | make_feature(VIRTIO_BLK_F_WRITE_ZEROES));
}

std::string encode_device_config(const Volume& volume) {
  virtio_blk_config config{};
  config.capacity = volume.get_size_bytes() / kSectorBytes;
  config.seg_max = kMaxSegmentCount;
  config.blk_size = kSectorBytes;
  config.physical_block_exp = std::countr_zero(kSectorsPerBlock);
  config.min_io_size = kSectorsPerBlock;
  config.num_queues = kMaxQueueCount;
  config.max_discard_sectors = config.max_write_zeroes_sectors = kMaxDiscardSectorCount;
  config.max_discard_seg = config.max_write_zeroes_seg = 1;
  config.discard_sector_alignment = kSectorsPerBlock;
  config.write_zeroes_may_unmap = 1;
  return encode_struct(config);
}

BlockCommand decode_command(const DescriptorChain& chain, const GuestMemory& memory,
                            const Volume& volume, const DiskIdentity& identity) {
  virtio_blk_outhdr header{};
  if (!read_field(chain, memory, 0, header)) {
    return kFailedCommand;
  }
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return make_range_command(volume, BlockAction::kRead, header.sector,
                                chain.writable_bytes - 1);
    case VIRTIO_BLK_T_OUT:
      return make_range_command(volume, BlockAction::kWrite, header.sector,
                                chain.readable_bytes - kBlockHeaderBytes);
    case VIRTIO_BLK_T_FLUSH:
      // Every completed write is durable already.
      if (volume.is_fenced()) {
        return kFailedCommand;
      }
      return volume.may_be_fenced() ? BlockCommand{BlockAction::kCheckFence} : BlockCommand();
    case VIRTIO_BLK_T_GET_ID:
      return write_serial(chain, memory, identity.serial);
    case VIRTIO_BLK_T_DISCARD:
      return decode_discard(chain, memory, volume, 0);
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return decode_discard(chain, memory, volume, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP);
    default:
      return {.status = BlockStatus::kUnsupported};
  }
}

}  // namespace kobalt::vhost_user
