#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "monitor/cluster_state.h"
#include "monitor/monitor_options.h"
#include "protocol/membership.pb.h"

namespace kobalt {

enum class Liveness {
  /// Not heard from by this leader, which is younger than the failure timeout.
  kUnknown,
  kUp,
  kDown,
};

/// What is known of one server's copy of one partition, from worst to best.
enum class CopyState : std::uint8_t {
  kDown,
  /// The server has sent this leader no report in its present incarnation.
  kUnreported,
  /// Its disk failed. It counts in no quorum, and needs every other member to catch up.
  kFailed,
  /// It counts in no quorum.
  kRecovering,
  /// It may lack acknowledged writes, or its report predates the row.
  kIncomplete,
  kComplete,
};

/// The leader's volatile knowledge of one server.
struct ServerView {
  Liveness liveness = Liveness::kUnknown;
  /// Readings of ServerTracker::get_running_time.
  Duration contact_time{};
  Duration up_time{};
  /// The last heartbeat of the present incarnation, without its report. Its disks hold the highest
  /// positions seen, and its deleted copies may be awaiting their commit.
  proto::HeartbeatRequest heartbeat;
  /// 0 until a report arrives.
  Epoch report_epoch = 0;
  std::uint64_t report_sequence = 0;
  /// Lacks the complete copies.
  absl::flat_hash_map<PartitionId, CopyState> copy_states;
  absl::flat_hash_set<PartitionId> synchronized_partitions;
  /// The last rounds that this leader sent.
  std::uint64_t check_round = 0;
  std::uint64_t scrub_round = 0;
  bool is_stopped = false;
  /// It has begun a rollback check since its last heartbeat, so its report may be obsolete.
  bool is_checking_disks = false;
};

struct SpaceUsage {
  /// Returns whether so much is used that no partition may move here.
  [[nodiscard]] bool is_nearly_full() const { return used_bytes > capacity_bytes / 100 * 85; }

  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
};

using DiskStates = google::protobuf::RepeatedPtrField<proto::DiskState>;

SpaceUsage sum_space(const DiskStates& disks);

/// Updates the disks of `known` from those of `reported`. Log positions never decrease.
void merge_disks(DiskStates& known, const DiskStates& reported);

/// Detects failures and collects the servers' reports.
class ServerTracker {
 public:
  /// `state` outlives the tracker.
  ServerTracker(const ClusterState& state, const MonitorOptions& options, TimePoint now);

  /// Called periodically. A gap far longer than the period means that the monitor was not running;
  /// it is not held against the servers.
  void advance_time(TimePoint now);
  [[nodiscard]] Duration get_running_time() const { return running_time_; }

  /// The following are called right after the corresponding commit.
  void record_registration(ServerId server_id);
  void record_stop(ServerId server_id);

  /// Increases when a server goes down, returns or restarts, and with each accepted loss.
  [[nodiscard]] std::uint64_t get_outage_revision() const { return outage_revision_; }
  void record_accepted_loss() { ++outage_revision_; }

  /// Ignores an id that is not in the committed map.
  void record_rollback_check(std::uint32_t server_id);

  /// Requires the request to be of the server's registered incarnation.
  void record_heartbeat(proto::HeartbeatRequest request);

  /// `round` is higher than all earlier ones. A server gets it once it has finished its current
  /// one, so that a stream of new rounds cannot keep it from finishing any.
  void request_check(std::uint64_t round) { check_round_ = round; }
  void request_scrub(std::uint64_t round) { scrub_round_ = round; }
  [[nodiscard]] std::uint64_t get_check_round() const { return check_round_; }
  [[nodiscard]] std::uint64_t get_scrub_round() const { return scrub_round_; }

  /// The following require the server to be in the committed map.
  [[nodiscard]] const ServerView& get_view(ServerId server_id) const { return views_[server_id]; }
  [[nodiscard]] bool is_up(ServerId server_id) const {
    return get_view(server_id).liveness == Liveness::kUp;
  }
  [[nodiscard]] Duration get_silence(ServerId server_id) const {
    return running_time_ - get_view(server_id).contact_time;
  }
  [[nodiscard]] SpaceUsage get_space(ServerId server_id) const {
    return sum_space(get_view(server_id).heartbeat.disks());
  }
  /// Requires the server to be a member of the partition.
  [[nodiscard]] CopyState get_copy_state(ServerId server_id, PartitionId partition_id) const;
  /// Returns whether the server has reported it for the row's begin epoch (rule R9).
  [[nodiscard]] bool is_synchronized(ServerId server_id, PartitionId partition_id) const;

  /// Returns whether the partition has three live, complete replicas.
  [[nodiscard]] bool is_fully_replicated(PartitionId partition_id) const;
  /// Returns whether the server is a replica of a partition whose other replicas are all down,
  /// restarting or without their copies.
  [[nodiscard]] bool may_hold_last_copy(ServerId server_id) const;
  /// Returns whether most of the servers that hold partitions are up.
  [[nodiscard]] bool has_heard_majority() const;

 private:
  ServerView& reset_view(ServerId server_id);
  void mark_up(ServerView& view);

  const ClusterState& state_;
  Duration failure_timeout_;
  TimePoint last_time_;
  Duration running_time_{};
  /// Indexed by server id.
  std::vector<ServerView> views_;
  std::uint64_t outage_revision_ = 0;
  std::uint64_t check_round_ = 0;
  std::uint64_t scrub_round_ = 0;
};

}  // namespace kobalt
