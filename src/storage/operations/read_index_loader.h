#pragma once

#include "io/timer.h"
#include "storage/operations/operation_scheduler.h"

namespace kobalt::storage {

/// Refills the ReadIndex after a store has opened: it reads the index pages of one chunk at a time
/// as background work, for at most a quarter of the time, until the index is complete or full.
class ReadIndexLoader {
 public:
  ReadIndexLoader(StoreContext& context, OperationScheduler& scheduler);

 private:
  void load_next_chunk();
  void load_pages(ChunkView& view);

  StoreContext& context_;
  OperationScheduler& scheduler_;
  ChunkKey last_key_;
  /// The pause that the loads so far have earned, which is taken in pieces that a timer can keep.
  Duration pending_pause_{};
  Timer timer_;
};

}  // namespace kobalt::storage
