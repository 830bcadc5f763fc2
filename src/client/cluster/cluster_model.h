#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/cluster/forwarding_policy.h"
#include "client/cluster/member_history.h"
#include "client/cluster/position_ledger.h"
#include "client/cluster/saturation_detector.h"
#include "client/cluster/server_health.h"
#include "client/quorum/replica_set.h"
#include "placement/map_history.h"

namespace kobalt {

/// What one Client knows of the cluster: the map, and its own observations of the servers and of
/// its link. It performs no I/O. ServerPool keeps it up to date, and the state machines consult it.
class ClusterModel {
 public:
  /// `rank_seed` determines this client's own random order of the servers.
  ClusterModel(const ClientTuning& tuning, std::uint64_t rank_seed);
  ClusterModel(const ClusterModel&) = delete;
  ClusterModel& operator=(const ClusterModel&) = delete;

  [[nodiscard]] const ClientTuning& get_tuning() const { return tuning_; }
  [[nodiscard]] MapHistory& get_map_history() { return map_history_; }
  [[nodiscard]] const ClusterMap& get_map() const { return map_history_.get_map(); }
  [[nodiscard]] Epoch get_epoch() const { return map_history_.get_epoch(); }
  /// The founding of the map. See protocol/messages/founding_id.h. Without one, it is 0 or the map
  /// has no server yet.
  [[nodiscard]] std::optional<std::uint64_t> get_founding_id() const { return founding_id_; }
  void set_founding_id(std::uint64_t founding_id) { founding_id_ = founding_id; }

  /// Follows each change of the map.
  void update_sites();

  /// Returns whether the row or a member's incarnation may differ from those in `epoch`, which is
  /// later than the current one after a return to the servers' epoch (rule R2).
  [[nodiscard]] bool have_members_changed(PartitionId partition_id, Epoch epoch) const {
    return epoch > get_epoch() || map_history_.get_member_change_epoch(partition_id) > epoch;
  }
  [[nodiscard]] MemberHistory& get_member_history() { return member_history_; }

  /// The result is never invalidated.
  [[nodiscard]] ServerHealth& get_health(ServerId server_id) {
    return server_id < servers_.size() && servers_[server_id] ? *servers_[server_id]
                                                              : add_server(server_id);
  }
  [[nodiscard]] CongestionWindow& get_link_window(Direction direction) {
    return link_windows_[direction];
  }

  [[nodiscard]] ForwardingPolicy& get_forwarding_policy() { return forwarding_policy_; }
  [[nodiscard]] SaturationDetector& get_saturation_detector() { return saturation_; }

  [[nodiscard]] const std::shared_ptr<PositionLedger>& get_ledger() const { return ledger_; }
  /// Returns the ledgers of all Clients that may write this one's volumes, including its own.
  [[nodiscard]] PositionLedger::List list_group_ledgers() const {
    return group_ledger_source_ ? group_ledger_source_() : PositionLedger::List{ledger_};
  }
  void set_group_ledger_source(std::function<PositionLedger::List()> source) {
    group_ledger_source_ = std::move(source);
  }

  /// Returns how often the data of a large transfer passes this client's link.
  [[nodiscard]] std::uint32_t get_copy_count(Direction direction, TimePoint now) const {
    return direction == Direction::kRead || forwarding_policy_.should_forward(now) ? 1
                                                                                   : kReplicaCount;
  }
  /// Returns whether large writes queue in the network and not in the servers.
  [[nodiscard]] bool are_writes_limited_by_link() const;
  /// Returns a moving average of the lowest round trips to the servers in use.
  [[nodiscard]] const Duration& get_base_round_trip() const { return base_round_trip_; }

  /// A *batch* is the requests of one loop iteration, which need one send call per server. Returns
  /// true if the request starts a batch. The caller must then defer a call of end_batch.
  bool add_to_batch(ServerHealth& health);
  void end_batch();

  /// See ServerHealth::record_success.
  void record_success(ServerHealth& health, const RequestRecord& request, Duration server_time,
                      TimePoint now);

  [[nodiscard]] MemberMask select_responsive(const ReplicaSet& replica_set, TimePoint now);
  /// Returns the members that are not suspect.
  [[nodiscard]] MemberMask select_healthy(const ReplicaSet& replica_set, TimePoint now);
  /// Returns the members that writes do not skip.
  [[nodiscard]] MemberMask select_writable(const ReplicaSet& replica_set, TimePoint now);
  /// Returns whether a request that has waited for `wait_time` would wait again if it were sent to
  /// `replica_set`, because every quorum includes a server with a long queue.
  [[nodiscard]] bool is_every_quorum_backlogged(const ReplicaSet& replica_set, Duration wait_time,
                                                TimePoint now);
  /// Returns the one of the nonempty `candidates` that is expected to answer a read first, or
  /// one that is nearly as fast and already in the batch.
  [[nodiscard]] MemberMask select_fastest(const ReplicaSet& replica_set, MemberMask candidates,
                                          TimePoint now);

  /// Returns the size into which transfers are split. It is a whole chunk unless a link is the
  /// bottleneck, where one large request would delay every small one behind it.
  [[nodiscard]] std::uint32_t get_piece_bytes(const ReplicaSet& replica_set, Direction direction,
                                              TimePoint now);

 private:
  ServerHealth& add_server(ServerId server_id);
  [[nodiscard]] bool is_in_batch(const ServerHealth& health) const {
    return health.get_batch_index() == batch_index_;
  }

  ClientTuning tuning_;
  std::uint64_t rank_seed_;
  std::uint64_t batch_index_ = 1;
  bool is_batch_empty_ = true;
  std::optional<std::uint64_t> founding_id_;
  MapHistory map_history_;
  MemberHistory member_history_{map_history_};
  /// Indexed by server id.
  std::vector<std::unique_ptr<ServerHealth>> servers_;
  /// Indexed by server id. Empty if the client has no site.
  std::vector<bool> is_in_other_site_;
  PerDirection<CongestionWindow> link_windows_;
  ForwardingPolicy forwarding_policy_;
  SaturationDetector saturation_;
  std::shared_ptr<PositionLedger> ledger_ = std::make_shared<PositionLedger>();
  std::function<PositionLedger::List()> group_ledger_source_;
  /// The moving average of the latency that one unit of pending work adds. It is common to all
  /// servers, because that of a server that reads avoid would never be updated.
  Duration work_latency_{};
  Duration base_round_trip_{};
  /// The moving average and the minimum of the time that servers take for a large write.
  Duration write_server_time_{};
  Duration min_write_server_time_ = Duration::max();
};

}  // namespace kobalt
