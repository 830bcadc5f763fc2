#pragma once

#include "base/byte_range.h"
#include "base/lifetime.h"
#include "client/clone/clone_overlay.h"
#include "client/volume/admission_queue.h"
#include "client/volume/block_writer.h"
#include "client/volume/volume.h"

namespace kobalt {

/// Rule R12: a discard of blocks that hold no data, here or in an origin, is a read and stores
/// nothing. It lists the range, reads the versions of the listed chunks, and writes those with
/// data.
class Discarder {
 public:
  Discarder(CloneOverlay& blocks, BlockWriter& writer, AdmissionQueue& admission)
      : blocks_(blocks), writer_(writer), admission_(admission) {}

  void discard_range(ByteRange range, const DiscardObserver& observer, Callback<void> callback);

 private:
  /// `range` is part of one block, or whole blocks that one listing covers.
  void discard_listed_chunks(const DiscardObserver& observer, ByteRange range,
                             Callback<void> callback);
  void discard_piece(const DiscardObserver& observer, ByteRange piece, Callback<void> callback);
  void write_piece(const DiscardObserver& observer, ByteRange piece, Callback<void> callback);

  CloneOverlay& blocks_;
  BlockWriter& writer_;
  AdmissionQueue& admission_;
  Lifetime lifetime_;
};

}  // namespace kobalt
