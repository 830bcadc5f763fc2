#include "simulation/disk_damage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <climits>
#include <cstring>
#include <vector>

#include "simulation/disk_encryption.h"
#include "simulation/disk_inspector.h"
#include "simulation/volume_checker.h"
#include "storage/format/index_entry.h"

namespace kobalt {
namespace {

Result<LogPosition> read_log_position(const SimulatedDisk& disk, const Parameters& parameters) {
  const DiskInspector inspector(parameters, disk.take_snapshot());
  return inspector.get_open_result().map([&] { return inspector.get_store().get_log_position(); });
}

bool is_index_page(ByteSpan block) {
  storage::IndexEntry entry;
  std::memcpy(&entry, block.data(), sizeof(entry));
  // The random bytes of an owner record can pass the other tests.
  constexpr std::uint64_t kAddressLimit = std::uint64_t{1} << 32;
  return entry.address < kAddressLimit && entry.sequence != 0 && entry.generation != 0 &&
         entry.range.block_count > 0 && entry.range.get_end_block() <= kBlocksPerChunk &&
         entry.kind >= storage::EntryKind::kZero && entry.kind <= storage::EntryKind::kUnknown;
}

FlipTarget classify_block(const Parameters& parameters, std::uint64_t offset_bytes,
                          ByteSpan block) {
  const auto geometry = storage::Geometry::compute_for_disk(parameters.disk_size_bytes,
                                                            parameters.server.store.max_log_bytes);
  if (const std::uint64_t address = offset_bytes / kBlockBytes;
      address < geometry.get_data_address()) {
    return address < storage::Geometry::kHeaderBlocks ? FlipTarget::kSuperblock : FlipTarget::kLog;
  }
  if (VolumeChecker::is_payload(block)) {
    return FlipTarget::kGuestData;
  }
  return is_index_page(block) ? FlipTarget::kIndexPage : FlipTarget::kOtherMetadata;
}

}  // namespace

std::size_t flip_bits(SimulatedDisk& disk, const Parameters& parameters, Random& random,
                      FlipTarget target, double probability) {
  std::vector<std::uint64_t> offsets;
  const std::shared_ptr<BlockCipher> cipher = find_cipher(disk, parameters);
  std::array<std::byte, kBlockBytes> block;
  for (const std::uint64_t offset_bytes : disk.list_written_offsets()) {
    if (random.generate_bool(probability)) {
      disk.read_contents(offset_bytes, block);
      if (cipher != nullptr) {
        cipher->decrypt_blocks(offset_bytes, block, block);
      }
      if (target == FlipTarget::kAnyBlock ||
          target == classify_block(parameters, offset_bytes, block)) {
        // Metadata tends to occupy only the beginning of its block.
        offsets.push_back(offset_bytes +
                          random.generate_below(random.choose_value({64U, kBlockBytes})));
      }
    }
  }
  if (offsets.empty()) {
    return 0;
  }
  const auto invert_offsets = [&] {
    for (const std::uint64_t offset_bytes : offsets) {
      disk.flip_bit(offset_bytes);
    }
  };
  const auto is_in_log = [&](std::uint64_t offset_bytes) {
    return classify_block(parameters, offset_bytes, block) == FlipTarget::kLog;
  };
  const Result<LogPosition> old_position = read_log_position(disk, parameters);
  const bool has_earlier_flips = disk.get_counters().flipped_bit_count > 0;
  invert_offsets();
  const DiskInspector inspector(parameters, disk.take_snapshot());
  if (const Result<void>& result = inspector.get_open_result();
      result ? has_earlier_flips &&
                   inspector.get_store().get_log_position() < old_position.value_or(0) &&
                   std::ranges::any_of(offsets, is_in_log)
             : result.error().code == ErrorCode::kFailedPrecondition) {
    invert_offsets();
    return 0;
  }
  spdlog::info("flipped a bit in {} blocks", offsets.size());
  return offsets.size();
}

void alter_guest_data(SimulatedDisk& disk) {
  // The generator polynomial, in the bit order of the checksum. Adding it changes no remainder.
  constexpr std::bitset<33> kPolynomial(0x105ec76f1);
  constexpr std::size_t kFirstByte = 64;
  std::array<std::byte, kBlockBytes> block;
  for (const std::uint64_t offset_bytes : disk.list_written_offsets()) {
    disk.read_contents(offset_bytes, block);
    for (int bit = 0; bit < std::ssize(kPolynomial) && VolumeChecker::is_payload(block); ++bit) {
      if (kPolynomial[bit]) {
        disk.flip_bit(offset_bytes + kFirstByte + bit / CHAR_BIT, bit % CHAR_BIT);
      }
    }
  }
}

bool is_behind_monitors(const DiskStore& store,
                        const google::protobuf::RepeatedPtrField<proto::DiskState>& disks) {
  const auto state =
      std::ranges::find(disks, store.get_label().disk_id, &proto::DiskState::disk_id);
  return state != disks.end() && state->log_position() > store.get_log_position();
}

bool is_rollback_detectable(const SimulatedDisk::Image& image, const Parameters& parameters,
                            const proto::Registration& registration) {
  const DiskInspector inspector(parameters, image);
  return !inspector.get_open_result() ||
         is_behind_monitors(inspector.get_store(), registration.disks());
}

}  // namespace kobalt
