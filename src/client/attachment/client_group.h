#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "client/cluster/position_ledger.h"
#include "io/event_loop.h"

namespace kobalt {

class ShardHost;

enum class SpreadMode : std::uint8_t {
  kByLoad,
  /// The control in benchmarks. See journal/client-threads.md.
  kNever,
  /// For fault tests, whose loads saturate no thread: the helpers change in every interval.
  kRotating,
};

/// The Clients of one process, each on its own thread, which take over chunks of each other's busy
/// volumes. Thread-safe. It outlives its members, which end together: work on one that has left
/// never completes.
class ClientGroup {
 public:
  /// The first two functions may be called from any thread.
  struct Thread {
    /// Queues a task for the member's loop. Tasks run in order.
    std::function<void(Task)> post_task;
    /// Returns the total of the thread's BusyTime.
    std::function<Duration()> read_busy_time;
    /// Only SpreadMode::kByLoad needs these two. See MachineLoad.
    std::function<double(TimePoint)> measure_idle_cores;
    int core_count = 0;
  };

  struct Sample {
    Duration busy_time{};
    bool has_volumes = false;
  };

  explicit ClientGroup(SpreadMode mode) : mode_(mode) {}

  /// Returns the member's index.
  std::size_t add_member(Thread thread, ShardHost& host,
                         std::shared_ptr<const PositionLedger> ledger);
  void remove_member(std::size_t member_index);
  void set_has_volumes(std::size_t member_index, bool has_volumes);

  /// Runs `task` on the member's thread, unless the member leaves first.
  void post_task(std::size_t member_index, absl::AnyInvocable<void(ShardHost&)> task);
  /// By member index. A member that has left has no value.
  [[nodiscard]] std::vector<std::optional<Sample>> sample_members();
  /// Includes those of the members that have left.
  [[nodiscard]] PositionLedger::List list_ledgers();
  [[nodiscard]] SpreadMode get_mode() const { return mode_; }

 private:
  struct Member {
    Thread thread;
    /// Null after the member has left.
    ShardHost* host = nullptr;
    bool has_volumes = false;
  };

  const SpreadMode mode_;
  std::shared_mutex mutex_;
  std::vector<Member> members_;
  PositionLedger::List ledgers_;
};

}  // namespace kobalt
