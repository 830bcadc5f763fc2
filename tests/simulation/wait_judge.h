#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/workload.h"

namespace kobalt {

/// Checks that a copy waits for an absent member only under the conditions that
/// docs/reference/guarantees.md states. The causes come from the injected faults, and not from the
/// marks on the disks.
///
/// It has no effect on the run. It excuses every wait of a server whose disk was silently damaged.
class WaitJudge {
 public:
  /// In this time without a fault, a server makes the state of its copies durable.
  static constexpr Duration kSettlingTime = std::chrono::seconds(3);

  WaitJudge(Environment& environment, Cluster& cluster, Workload& workload);
  WaitJudge(const WaitJudge&) = delete;
  WaitJudge& operator=(const WaitJudge&) = delete;
  ~WaitJudge() { environment_.scheduler.cancel_event(event_id_); }

  /// Returns whether another member of a partition of `member_id` may have lost or torn a write,
  /// and has not recovered since.
  [[nodiscard]] bool has_cause_to_await(ServerId member_id) const;

 private:
  using Generations = absl::btree_map<VolumeId, Generation>;

  struct CopyHistory {
    /// The last check at which the server had a fault, or the copy was recovering.
    Duration unsettled_time{};
    /// The server or a disk has had a fault, and the copy has not settled since.
    bool was_interrupted = false;
    /// The last check at which the server was no member.
    Duration absent_time{};
    /// Set from a power loss until the copy has settled: the generations that were attached
    /// kSettlingTime before it.
    std::optional<Generations> crash_generations;
  };

  struct ServerHistory {
    std::uint64_t power_loss_count = 0;
    std::vector<std::uint64_t> disk_ids;
    /// The issued generations at `sample_time`, unless a fault has followed.
    std::optional<Generations> sampled_generations;
    Duration sample_time{};
    /// The last sample that kSettlingTime without a fault has followed.
    Generations settled_generations;
    std::vector<CopyHistory> copies;
  };

  void check_servers();
  void record_power_loss(const ServerNode& server, ServerHistory& history) const;
  void record_progress(ServerNode& server, ServerHistory& history) const;
  void check_copies(const ServerNode& server, const ServerHistory& history) const;

  Environment& environment_;
  Cluster& cluster_;
  Workload& workload_;
  absl::btree_map<ServerId, ServerHistory> servers_;
  Scheduler::EventId event_id_ = 0;
};

}  // namespace kobalt
