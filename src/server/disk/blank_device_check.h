#pragma once

#include <cstdint>

#include "base/lifetime.h"
#include "io/block_device.h"

namespace kobalt {

/// Tells whether a device with a blank header has data from an earlier use, which an encrypted
/// store would leave readable. Reading a whole drive takes hours, so it reads samples. If they are
/// blank, it discards the device, which removes what they have missed. Destroying the object stops
/// it.
class BlankDeviceCheck {
 public:
  /// `device` outlives the check. `callback` gets whether the device needs an erasure.
  BlankDeviceCheck(BlockDevice& device, Callback<bool> callback);

 private:
  void read_samples();
  void discard_from(std::uint64_t offset_bytes);

  BlockDevice& device_;
  Callback<bool> callback_;
  std::uint64_t size_bytes_;
  std::uint64_t sample_count_;
  std::uint64_t next_sample_index_ = 0;
  bool has_data_ = false;
  Lifetime lifetime_;
};

}  // namespace kobalt
