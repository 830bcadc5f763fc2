#pragma once

#include <cstdint>

#include "client/volume/volume.h"
#include "transfer/transfer.h"

namespace kobalt {

/// `volume` holds an image of `image_bytes`, padded to a whole block. If that has an intact GPT
/// with its backup at the image's end, moves the backup to the volume's end, where a guest expects
/// it. Returns whether it has.
Result<bool> move_backup_gpt(const Transfer& transfer, Volume& volume, std::uint64_t image_bytes);

}  // namespace kobalt
