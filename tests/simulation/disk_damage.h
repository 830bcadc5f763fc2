#pragma once

#include "protocol/messages/membership.pb.h"
#include "simulation/server_node.h"
#include "storage/disk_store.h"

namespace kobalt {

enum class FlipTarget : std::uint8_t {
  kSuperblock,
  kLog,
  kIndexPage,
  kGuestData,
  /// The rest of the data area, such as the owner record and the archive.
  kOtherMetadata,
  kAnyBlock,
};

/// Flips one bit in each block of the target kind with `probability`, and returns their number.
///
/// With a second flipped bit in one log block, a disk's last commit can look unwritten, which
/// silently rolls the disk back. That is the boundary of the fault model of rule R10, so such
/// damage is undone. So is a second flipped bit in both superblocks, after which the disk can count
/// as foreign until an operator wipes it.
std::size_t flip_bits(SimulatedDisk& disk, const Parameters& parameters, Random& random,
                      FlipTarget target, double probability);

/// Changes every block of guest data so that its CRC32C stays the same.
void alter_guest_data(SimulatedDisk& disk);

/// Returns whether `disks`, the monitors' record of a server, has a later log position than
/// `store`.
bool is_behind_monitors(const DiskStore& store,
                        const google::protobuf::RepeatedPtrField<proto::DiskState>& disks);

/// Returns whether the monitors have heard of a later state of the disk than `image`, in which case
/// restoring the image is inside the fault model of rule R10.
bool is_rollback_detectable(const SimulatedDisk::Image& image, const Parameters& parameters,
                            const proto::Registration& registration);

}  // namespace kobalt
