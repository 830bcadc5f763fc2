#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "base/lifetime.h"
#include "io/timer.h"
#include "server/repair/rate_controller.h"
#include "storage/common/store_types.h"

namespace kobalt {

enum class Urgency : std::uint8_t {
  /// A guest request waits for the work, which is therefore never paced.
  kGuest,
  /// A quorum or a last copy depends on the work.
  kUrgent,
  kBackground,
};

/// Guest work uses its volume's share of a disk.
inline IoContext get_io_context(Urgency urgency) {
  return {.is_background = urgency != Urgency::kGuest};
}

/// Admits all of a server's background work at the rate of a RateController: repair, comparisons,
/// the scrub, folds, deletions of volumes and the balancing of disks. The callers bound the number
/// of waiting tasks, and each of them gets an equal share of the bytes, or a larger one if it is
/// urgent. A small task therefore overtakes large ones.
class BackgroundScheduler {
 public:
  BackgroundScheduler(EventLoop& loop, bool is_enabled, std::size_t disk_count = 1)
      : loop_(loop), is_enabled_(is_enabled), controller_(disk_count), timer_(loop) {}

  /// Records a guest operation whose request was read at `arrival_time`, and has just finished.
  void record_guest_operation(TimePoint arrival_time, std::size_t size_bytes);
  void record_epoch() { controller_.record_epoch(loop_.get_time()); }

  /// Runs `task` when the rate allows it. It costs as much as transferring `block_count` blocks.
  void submit_work(Urgency urgency, std::size_t block_count, Task task);
  /// Like submit_work, for a peer's fetch. It gets a smaller share, because the peer has other
  /// sources, whereas only this server can fill its own copies.
  void submit_peer_work(Urgency urgency, std::size_t block_count, Task task);

 private:
  struct Work {
    std::size_t block_count;
    Task task;
  };

  /// A caller's share is inversely proportional to `cost_factor`.
  void enqueue_work(Urgency urgency, std::uint64_t cost_factor, Work work);
  void schedule_work();
  void run_due_work();

  EventLoop& loop_;
  bool is_enabled_;
  RateController controller_;
  /// By virtual finish time, as in self-clocked fair queueing.
  absl::btree_multimap<std::uint64_t, Work> queue_;
  /// The virtual finish time of the last admitted task.
  std::uint64_t virtual_time_ = 0;
  /// When the work admitted so far is paid for.
  TimePoint next_admission_ = TimePoint::min();
  Timer timer_;
  TimePoint timer_due_time_;
  /// From when `timer_` was due until it ran, the last time that it was late. A request waits in
  /// its socket as a timer does.
  std::pair<TimePoint, TimePoint> last_stall_;
  Lifetime lifetime_;
};

}  // namespace kobalt
