#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <string>
#include <utility>

#include "monitor/commit/archive_download.h"
#include "monitor/state/cluster_state.h"
#include "protocol/messages/archive.pb.h"

namespace kobalt {

/// What shows that a recovery continues from the latest state.
enum class RecoveryEvidence : std::uint8_t {
  kAllVoters,
  /// See archive_proof.h. A disk that rolled back undetected could invalidate it.
  kQuorum,
  kNone,
};

/// The state with which a cluster continues. Its epoch, and the next generation, volume id and
/// revision, are far above those of the state that it derives from, and so above any that was lost.
struct RecoveryPlan {
  proto::StateChange snapshot;
  RecoveryEvidence evidence = RecoveryEvidence::kNone;
  /// The reported commits on which the evidence rests. Unset if it rests on none.
  std::optional<absl::btree_map<ServerId, proto::CommitId>> expected_commits;
  /// Of the state from which `snapshot` derives.
  proto::CommitHistory source_commits;
};

/// Continues from `state` without its commit quorum. `is_current` says that this term had one.
RecoveryPlan plan_quorum_override(const ClusterState& state, bool is_current, std::uint64_t random,
                                  const AuditAuthor& author = {});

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

  /// `random` makes the ids differ from those of any other recovery.
  [[nodiscard]] RecoveryPlan plan_recovery(const ClusterState& stale_state, std::uint64_t random,
                                           const AuditAuthor& author = {});

 private:
  struct Offer {
    /// Without its content.
    proto::OfferArchiveRequest request;
    ArchiveDownload download;
  };

  /// Each returns an empty string if there is nothing to describe.
  [[nodiscard]] std::string describe_missing_voters() const;
  [[nodiscard]] std::string describe_later_state(bool includes_commits) const;
  [[nodiscard]] std::string describe_uncertainty() const;
  [[nodiscard]] RecoveryEvidence assess_evidence() const;
  [[nodiscard]] bool has_intact_offer(ServerId server_id) const;
  [[nodiscard]] absl::btree_set<ServerId> list_voters() const;
  /// Returns the server's offer, or null if there is none or it has none of the archive's disks.
  [[nodiscard]] const Offer* find_known_offer(ServerId server_id) const;
  /// Deletes from the archive the volumes and snapshots whose data the servers have deleted.
  void repeat_lost_deletions();
  /// If `stale_state` is of a second founding, makes the requests of its guests fail.
  void delete_second_cluster(const ClusterState& stale_state);
  /// Adds the disks of the registrations that the archive lacks.
  void adopt_disks(proto::StateChange& snapshot) const;

  absl::btree_map<std::uint32_t, Offer> offers_;
  proto::CommitHistory stale_commits_;
  /// Until this holds, the server that has shown etcd to be stale has not reported, and all offers
  /// may be of a second founding.
  bool has_offer_ahead_ = false;
  std::optional<ClusterState> archive_;
};

}  // namespace kobalt
