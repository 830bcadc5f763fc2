#include "simulation/disk_encryption.h"

#include <tuple>

#include "base/map_lookup.h"
#include "security/disk_key.h"
#include "security/xts_cipher.h"
#include "simulation/volume_checker.h"
#include "storage/format/superblock.h"

namespace kobalt {

Parameters enable_encryption(Parameters parameters) {
  parameters.monitor.recovery_public_key = derive_recovery_public_key(kSimulatedRecoveryKey);
  return parameters;
}

Parameters choose_encryption(Random random, Parameters parameters) {
  constexpr double kProbability = 0.3;
  const bool is_encrypted = Random(~random.generate_uint64()).generate_bool(kProbability) &&
                            is_enabled(parameters.initial_release, Feature::kDiskEncryption);
  return is_encrypted ? enable_encryption(std::move(parameters)) : parameters;
}

std::shared_ptr<BlockCipher> find_cipher(const SimulatedDisk& disk, const Parameters& parameters) {
  if (parameters.disk_keys->empty()) {
    return nullptr;
  }
  const Buffer header = Buffer::allocate(storage::Geometry::kHeaderBlocks * kBlockBytes);
  disk.read_contents(0, header.get_span());
  DiskLabel label;
  std::ignore = storage::decode_superblock(header.get_span(), UINT64_MAX, label);
  const Secret* disk_key = find_value(*parameters.disk_keys, label.disk_id);
  return disk_key == nullptr ? nullptr : std::make_shared<XtsCipher>(*disk_key);
}

bool shows_guest_data(const SimulatedDisk& disk) {
  std::array<std::byte, kBlockBytes> block;
  return std::ranges::any_of(disk.list_written_offsets(), [&](std::uint64_t offset_bytes) {
    disk.read_contents(offset_bytes, block);
    return VolumeChecker::is_payload(block);
  });
}

}  // namespace kobalt
