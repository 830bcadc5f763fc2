#pragma once

#include <cstddef>

#include "base/lifetime.h"
#include "io/block_device.h"

namespace kobalt {

/// Makes each key slot of a device durably equal to one block. It writes only the slots that
/// differ, one at a time, so that a crash leaves an intact one. Destroying the object stops it.
class KeySlotWriter {
 public:
  /// `device` outlives the writer. `callback` fails only if no slot has `block`, so that one bad
  /// sector stops no disk.
  KeySlotWriter(BlockDevice& device, Buffer block, Callback<void> callback);

 private:
  void compare_slot();
  void write_slot();
  void finish_slot(Result<void> result);

  BlockDevice& device_;
  Buffer block_;
  Callback<void> callback_;
  std::size_t slot_index_ = 0;
  bool has_written_slot_ = false;
  Lifetime lifetime_;
};

}  // namespace kobalt
