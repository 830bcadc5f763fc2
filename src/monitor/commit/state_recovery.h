#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <string>
#include <utility>

#include "monitor/state/cluster_state.h"
#include "protocol/messages/archive.pb.h"

namespace kobalt {

/// The state with which a cluster continues. Its epoch, and the next generation, volume id and
/// revision, are far above those of the state that it derives from, and so above any that was lost.
struct RecoveryPlan {
  proto::StateChange snapshot;
  /// Every voter and the commit that it reported. Unset if changes may be lost, in which case the
  /// servers that store the new commit become the voters.
  std::optional<absl::btree_map<ServerId, proto::CommitId>> expected_commits;
};

/// Continues from `state` although later changes may have taken effect.
RecoveryPlan plan_lossy_recovery(const ClusterState& state, std::uint64_t random);

/// Collects what the servers offer to a leader whose state is stale, and derives from the latest
/// archive the state with which the cluster continues. Free of I/O.
class StateRecovery {
 public:
  /// `stale_commits` is the history of the state in etcd. `is_ahead` says that the server holds
  /// a change that this state lacks.
  proto::OfferArchiveReply handle_offer(proto::OfferArchiveRequest request,
                                        const proto::CommitHistory& stale_commits = {},
                                        bool is_ahead = false);

  /// Returns the reply to `request`, which has a refusal_reason unless plan_recovery may be
  /// called.
  [[nodiscard]] proto::RecoverClusterReply check_request(
      const proto::RecoverClusterRequest& request, std::uint64_t outage_token) const;

  /// `stale_state` is that in etcd. `random` makes the ids differ from those of any other recovery.
  [[nodiscard]] RecoveryPlan plan_recovery(const ClusterState& stale_state, std::uint64_t random);

 private:
  struct Offer {
    /// Without its content.
    proto::OfferArchiveRequest request;
    std::string received_content;
    /// The server has stored a commit that the state in etcd lacks.
    bool has_lost_commit = false;
  };

  /// Returns why the archive may not be the latest state, or an empty string.
  [[nodiscard]] std::string describe_uncertainty() const;
  /// Returns a partition that the server has left by a move that the archive lacks.
  [[nodiscard]] std::optional<PartitionId> find_moved_partition(ServerId server_id) const;
  [[nodiscard]] absl::btree_set<ServerId> list_voters() const;
  /// Returns the server's offer, or null if there is none or it has none of the archive's disks.
  [[nodiscard]] const Offer* find_known_offer(ServerId server_id) const;
  /// Returns a higher incarnation than the running one unless that is known to be registered here.
  [[nodiscard]] Incarnation select_incarnation(const ClusterState& stale_state,
                                               ServerId server_id) const;
  /// Deletes from the archive the volumes and snapshots whose data the servers have deleted.
  void repeat_lost_deletions();
  /// Ends the attachments that blank servers have allowed in a wiped etcd.
  void fence_foreign_volumes(const ClusterState& stale_state);
  /// Adds the disks of the registrations that the archive lacks.
  void adopt_disks(proto::StateChange& snapshot) const;

  absl::btree_map<std::uint32_t, Offer> offers_;
  /// Until this holds, all offers may come from a cluster that blank servers formed in a wiped
  /// etcd.
  bool has_offer_ahead_ = false;
  std::optional<ClusterState> archive_;
  /// Whether the archive ends at a commit that etcd lacks, and its last change. The higher wins.
  std::pair<bool, std::uint64_t> archive_rank_;
};

}  // namespace kobalt
