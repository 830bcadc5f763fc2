#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "client/attachment/spread_policy.h"
#include "client/cluster/position_ledger.h"
#include "io/event_loop.h"

namespace kobalt {

class ShardHost;

/// The Clients of one process, each on its own thread, which take over chunks of each other's busy
/// volumes. Thread-safe. It outlives its members, which end together: work on one that has left
/// never completes.
class ClientGroup {
 public:
  /// Both functions may be called from any thread.
  struct Thread {
    /// Queues a task for the member's loop. Tasks run in order.
    std::function<void(Task)> post_task;
    /// Returns the total time that the loop has not spent waiting.
    std::function<Duration()> read_busy_time;
  };

  explicit ClientGroup(SpreadMode mode) : mode_(mode) {}

  /// Returns the member's index.
  std::size_t add_member(Thread thread, ShardHost& host,
                         std::shared_ptr<const PositionLedger> ledger);
  void remove_member(std::size_t member_index);

  /// Runs `task` on the member's thread, unless the member leaves first.
  void post_task(std::size_t member_index, absl::AnyInvocable<void(ShardHost&)> task);
  /// By member index. A member that has left has no value.
  [[nodiscard]] std::vector<std::optional<Duration>> read_busy_times();
  /// Includes those of the members that have left.
  [[nodiscard]] PositionLedger::List list_ledgers();
  [[nodiscard]] SpreadMode get_mode() const { return mode_; }

 private:
  struct Member {
    Thread thread;
    /// Null after the member has left.
    ShardHost* host = nullptr;
  };

  const SpreadMode mode_;
  std::shared_mutex mutex_;
  std::vector<Member> members_;
  PositionLedger::List ledgers_;
};

}  // namespace kobalt
