#pragma once

#include <memory>

#include "simulation/parameters.h"

namespace kobalt {

inline constexpr Secret kSimulatedRecoveryKey{std::byte{1}, std::byte{2}, std::byte{3}};

Parameters enable_encryption(Parameters parameters);
/// Encrypts the disks in some runs. It draws from a copy of `random`, so the others are unchanged.
Parameters choose_encryption(Random random, Parameters parameters);

/// Returns the cipher of the disk's contents, even if the cluster has erased its key, or null if
/// the disk is not encrypted.
std::shared_ptr<BlockCipher> find_cipher(const SimulatedDisk& disk, const Parameters& parameters);

/// Whether any block of the disk is a guest's, as the guest wrote it.
bool shows_guest_data(const SimulatedDisk& disk);

}  // namespace kobalt
