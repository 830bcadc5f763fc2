// Damages a disk image and opens it. The store may refuse the disk or fail, but it must not crash
// or hang. Unless the damage comes with forged checksums, it must also never return wrong data.

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "fuzz_target.h"
#include "sim/simulated_disk.h"
#include "sim/test_support.h"
#include "storage/disk_store.h"
#include "storage/format/log_block.h"

namespace kobalt {
namespace {

constexpr std::uint32_t kChunkCount = 3;
constexpr PartitionId kPartitionId = 1;
constexpr BlockRange kWrittenRange{0, 160};

/// Every byte of a block identifies the write, so that a read shows misplaced or stale data.
std::byte get_fill_byte(Version version) { return static_cast<std::byte>(version.sequence); }

class StoreProcess {
 public:
  explicit StoreProcess(const SimulatedDisk::Image& image) { disk_.restore_snapshot(image); }

  /// Returns a disk with a checkpoint, later commits, a seal and an owner record, in both format
  /// versions.
  static SimulatedDisk::Image build_image() {
    StoreProcess process({});
    DiskStore& store = *process.store_;
    KOBALT_CHECK(process.wait_for_result<void>([&](auto callback) {
      store.format_disk({1, 1, 1}, DiskFormat::kVersion1, std::move(callback));
    }));
    KOBALT_CHECK(process.wait_for_result<void>(
        [&](auto callback) { store.write_owner_record("owner", std::move(callback)); }));
    KOBALT_CHECK(process.wait_for_result<void>([&](auto callback) {
      store.seal_chunk(kPartitionId, {1, 0}, {1, 0}, 0, std::move(callback));
    }));
    for (std::uint64_t sequence = 1; sequence <= 24; ++sequence) {
      KOBALT_CHECK(process.write_blocks(sequence));
      if (sequence == 20) {
        store.upgrade_format([](Result<void>) {});
      }
    }
    return process.disk_.take_snapshot();
  }

  void exercise_store(bool expects_correct_data) {
    if (!wait_for_result<void>([&](auto callback) { store_->open_disk(std::move(callback)); })) {
      return;
    }
    read_chunks(expects_correct_data);
    if (write_blocks(100)) {
      read_chunks(expects_correct_data);
    }
    static_cast<void>(wait_for_result<CollectionProgress>(
        [&](auto callback) { store_->collect_chunks({1}, std::nullopt, std::move(callback)); }));
  }

 private:
  template <typename T>
  Result<T> wait_for_result(absl::FunctionRef<void(Callback<T>)> start_operation) {
    return run_until_result<T>(scheduler_, start_operation);
  }

  Result<void> write_blocks(std::uint64_t sequence) {
    const bool is_discard = sequence % 5 == 4;
    const BlockExtent extent{{static_cast<std::uint16_t>(sequence * 53 % 150), 2},
                             is_discard ? BlockContent::kZero : BlockContent::kData,
                             {1, sequence}};
    ChunkFragment fragment{.extents = {extent},
                           .data = Buffer::allocate(is_discard ? 0 : 2 * kBlockBytes)};
    std::ranges::fill(fragment.data.get_span(), get_fill_byte(extent.version));
    compute_checksums(fragment);
    const ChunkKey key{1, static_cast<ChunkIndex>(sequence % kChunkCount)};
    return wait_for_result<void>([&](auto callback) {
      store_->merge_fragment(kPartitionId, key, fragment, SpacePolicy::kKeepReserve,
                             std::move(callback));
    });
  }

  void read_chunks(bool expects_correct_data) {
    for (ChunkIndex chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
      const auto fragment = wait_for_result<ChunkFragment>([&](auto callback) {
        store_->read_fragment({1, chunk_index}, LayerSet(0), kWrittenRange, ReadMode::kWithData,
                              std::move(callback));
      });
      if (fragment && expects_correct_data) {
        check_data(*fragment);
      }
    }
  }

  static void check_data(const ChunkFragment& fragment) {
    KOBALT_CHECK(verify_checksums(fragment));
    std::size_t offset_bytes = 0;
    for (const BlockExtent& extent : fragment.extents) {
      if (extent.content == BlockContent::kData) {
        KOBALT_CHECK(fragment.data.get_span()[offset_bytes] == get_fill_byte(extent.version));
        offset_bytes += extent.range.block_count * kBlockBytes;
      }
    }
  }

  Scheduler scheduler_{1};
  SimulatedLoop loop_{scheduler_};
  SimulatedDisk disk_{scheduler_, storage::Geometry::kMinDiskBytes};
  std::unique_ptr<BlockDevice> device_ = disk_.open_device(loop_);
  std::unique_ptr<DiskStore> store_ =
      DiskStore::create(loop_, *device_, {.checkpoint_interval_bytes = 16 * kBlockBytes},
                        [](const Error& /*error*/) {});
};

/// A log block starts with the checksum of its other bytes. Returns whether `block` has one.
bool has_leading_checksum(ByteSpan block) {
  return ByteReader(block).read_fixed<std::uint32_t>() ==
         storage::compute_log_block_checksum(block);
}

}  // namespace

void test_input(ByteReader& input) {
  static const SimulatedDisk::Image original_image = StoreProcess::build_image();
  std::vector<std::uint64_t> offsets;
  for (const auto& [offset_bytes, block] : original_image) {
    offsets.push_back(offset_bytes);
  }
  std::ranges::sort(offsets);
  const auto read_offset = [&] {
    return offsets[input.read_fixed<std::uint8_t>() % offsets.size()];
  };

  SimulatedDisk::Image image = original_image;
  const bool forges_checksums = input.read_fixed<std::uint8_t>() % 2 == 1;
  while (input.get_remaining_bytes() > 0) {
    const std::uint64_t offset_bytes = read_offset();
    // A source other than the destination models a misdirected write.
    const bool is_misdirected = input.read_fixed<std::uint8_t>() >= 224;
    const Buffer block = Buffer::copy_from(
        image.at(is_misdirected ? read_offset() : offset_bytes).durable.get_span());
    const bool had_checksum = has_leading_checksum(block.get_span());
    const std::size_t patch_offset_bytes = input.read_varint() % (kBlockBytes - 8);
    std::ranges::copy(input.read_bytes(input.read_fixed<std::uint8_t>() % 9),
                      block.data() + patch_offset_bytes);
    if (forges_checksums && had_checksum) {
      SpanWriter(block.get_span())
          .write_fixed(storage::compute_log_block_checksum(block.get_span()));
    }
    image[offset_bytes] = {block, block};
  }
  StoreProcess(image).exercise_store(!forges_checksums);
}

}  // namespace kobalt
