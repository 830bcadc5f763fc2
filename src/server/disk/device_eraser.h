#pragma once

#include <cstdint>

#include "base/lifetime.h"
#include "io/block_device.h"
#include "io/event_loop.h"

namespace kobalt {

/// Overwrites with zeros whatever a device has, so that it is blank. The first MiB comes last, so
/// an interrupted erasure leaves the label, and is repeated. Destroying the object stops it.
class DeviceEraser {
 public:
  /// `device` outlives the eraser.
  DeviceEraser(BlockDevice& device, Callback<void> callback);

 private:
  void erase_previous_piece();
  void write_zeros(std::size_t size_bytes);
  Callback<void> continue_with(Task next);

  BlockDevice& device_;
  Callback<void> callback_;
  /// Of the piece that is being erased.
  std::uint64_t offset_bytes_;
  Buffer zeros_;
  Lifetime lifetime_;
};

}  // namespace kobalt
