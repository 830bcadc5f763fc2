#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "io/timer.h"
#include "monitor/commit/generation_log.h"
#include "monitor/servers/server_tracker.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

/// Pushes committed epochs and generations to the servers, one round at a time. A round stages the
/// update everywhere and only then activates it, so that a client that learns the epoch from one
/// server finds it on the others. Heartbeats fill in what it
/// misses. Activation is paced, so that the servers do not all stall at once to install the map; a
/// server that needs the staged epoch earlier activates it by itself.
class UpdateDistributor {
 public:
  /// The references outlive the distributor.
  UpdateDistributor(const RpcContext& context, const ClusterState& state,
                    const ServerTracker& tracker, GenerationLog& generation_log);

  /// Starts a round if the committed epoch is new, and sends any change of a volume with grants.
  void distribute_epoch();

  /// Runs `completion` once the servers that reply promptly hold the committed generations.
  void distribute_generations(Task completion);

  /// Returns whether the server may still accept a generation that `revision` of the generation
  /// table has superseded.
  [[nodiscard]] bool is_unfenced(ServerId server_id, std::uint64_t revision) const;
  [[nodiscard]] bool has_unfenced_server(std::uint64_t revision) const;

  /// Removes from `reply` the volumes whose new layer waits for its push, since the servers would
  /// refuse the holder's writes until then. The holder's next renewal gets them in any case.
  void withhold_unpushed_layers(proto::RenewLeasesReply& reply);

  /// Returns the last epoch whose staging has ended.
  [[nodiscard]] Epoch get_activated_epoch() const { return activated_epoch_; }

 private:
  /// Serialized StageUpdateRequests by the epoch and the revision that their recipients have.
  /// Nearly all servers share one of them.
  using RequestCache = absl::btree_map<std::pair<Epoch, std::uint64_t>, std::string>;

  void schedule_round();
  void start_round();
  void push_grants();
  void start_snapshot_interval();
  RpcChannel& get_channel(ServerId server_id, const std::string& address);
  /// Returns the highest revision of the generation table that the server is known to have.
  [[nodiscard]] std::uint64_t get_known_revision(ServerId server_id) const;
  /// With `epoch` 0, it sends only the generations. All users of `cache` pass the same `epoch`.
  void stage_update(ServerId server_id, Epoch epoch, RequestCache& cache, Task completion);
  void finish_round();
  void continue_activation();

  RpcContext context_;
  const ClusterState& state_;
  const ServerTracker& tracker_;
  GenerationLog& generation_log_;
  absl::btree_map<ServerId, std::unique_ptr<RpcChannel>> channels_;
  /// The highest revision of the generation table that each server has confirmed in a reply.
  absl::btree_map<ServerId, std::uint64_t> confirmed_revisions_;
  /// Likewise, the highest of which it has every change.
  absl::btree_map<ServerId, std::uint64_t> complete_revisions_;
  /// Counts rounds, so that late replies are ignored.
  std::uint64_t round_ = 0;
  Epoch committed_epoch_;
  Epoch staged_epoch_;
  Epoch activated_epoch_;
  std::vector<ServerId> round_servers_;
  /// The servers that have not been told to activate `activated_epoch_` yet.
  std::vector<ServerId> inactive_servers_;
  std::size_t pending_reply_count_ = 0;
  std::vector<Task> round_completions_;
  std::vector<Task> next_completions_;
  /// Pending from when a round is scheduled until it finishes.
  Timer timer_;
  Timer activation_timer_;
  std::uint64_t pushed_revision_;
  /// The ready snapshots up to this revision travel only in heartbeat replies.
  std::uint64_t skipped_snapshot_revision_ = 0;
  /// Pending for the minimum interval after a push.
  Timer push_timer_;
  /// The same for a next push that only the layers of restricted gateways need.
  Timer layer_push_timer_;
  /// The same for a next push that would carry only ready snapshots.
  Timer snapshot_push_timer_;
  absl::btree_set<VolumeId> withheld_volume_ids_;
};

}  // namespace kobalt
