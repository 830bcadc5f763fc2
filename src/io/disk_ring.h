#pragma once

#include <absl/container/flat_hash_map.h>
#include <liburing.h>

#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/slot_table.h"
#include "io/disk_operation.h"
#include "io/poller.h"

namespace kobalt {

/// The io_uring instance that all disks of one loop share. It submits once per iteration.
class DiskRing final : public DescriptorWatcher {
 public:
  using DescriptorWatcher::DescriptorWatcher;
  /// Waits for the operations in the kernel, which still use their buffers. After a timeout,
  /// it keeps those buffers until the process exits.
  ~DiskRing() override;

  Result<void> open_ring();
  void start_operation(DiskOperation operation);

 private:
  struct FileQueue {
    /// The operations whose next attempt is not in the submission queue yet.
    std::deque<std::size_t> waiting_indexes;
    /// The file's part of `attempt_count_`.
    std::size_t attempt_count = 0;
  };

  void handle_events(std::uint32_t events) override;
  void flush_output() override;

  [[nodiscard]] FileQueue& get_queue(std::size_t index);
  [[nodiscard]] bool can_submit(const FileQueue& queue) const;
  [[nodiscard]] bool can_submit_any() const;
  void queue_attempt(std::size_t index);
  void finish_attempt(std::size_t index, int attempt_result);

  io_uring ring_{};
  bool is_open_ = false;
  /// Indexed by the user data of the ring's entries.
  SlotTable<DiskOperation> operations_;
  /// By descriptor. A queue is empty when its descriptor is closed, so it can be reused.
  absl::flat_hash_map<int, FileQueue> queues_;
  /// The attempts in the submission queue, in the kernel or in the completion queue.
  std::size_t attempt_count_ = 0;
};

}  // namespace kobalt
