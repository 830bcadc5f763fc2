#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "monitor/state/cluster_state.h"
#include "protocol/messages/commit.pb.h"

namespace kobalt {

// Who makes up the commit quorum. See "The commit quorum" in docs/internals/control-plane.md.

inline constexpr std::size_t kWitnessCount = 5;

using ServerPredicate = absl::FunctionRef<bool(ServerId)>;

bool is_voter(const proto::CommitSets& sets, ServerId server_id);
bool is_witness(const proto::CommitSets& sets, ServerId server_id);

/// Returns whether `is_member` holds for over half of the counted voters, or with `accepts_half`
/// for half.
bool has_voter_majority(const proto::CommitSets& sets, ServerPredicate is_member,
                        bool accepts_half = false);

/// A quorum is all witnesses, or a majority of the voters that includes one witness. A witness
/// counts as such only with its archive. Sets without voters need no acknowledgement. With
/// `accepts_half`, half of the voters replace the majority: they intersect every quorum, but not
/// every other half.
bool has_commit_quorum(const proto::CommitSets& sets, ServerPredicate has_stored,
                       ServerPredicate has_archived, bool accepts_half = false);

/// Returns the sets that `state` should have. They keep the witnesses that are responsive, unless
/// others are spread better over sites and racks. A server without registered disks cannot vote, so
/// it is no voter; `loses_disks` names those that the next change leaves without any.
proto::CommitSets select_commit_sets(
    const ClusterState& state, const proto::CommitSets& present_sets, ServerPredicate is_responsive,
    ServerPredicate loses_disks = [](ServerId) { return false; });

/// Returns the reported disks that pass the rollback check against `record`.
std::vector<std::uint64_t> select_intact_disks(const proto::ServerRecord& record,
                                               const proto::CommitReport& report);
/// The same for the record in `state`. The disks that its last
/// change registered are left out unless that is known to have taken effect.
std::vector<std::uint64_t> select_intact_disks(const ClusterState& state,
                                               const proto::CommitReport& report,
                                               bool has_taken_effect);

}  // namespace kobalt
