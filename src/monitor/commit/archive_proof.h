#pragma once

#include "monitor/commit/commit_sets.h"

namespace kobalt {

// An archive is the latest if the servers that have reported intersect all of its quorums, and none
// of them knows a later change. See "Recovery" in docs/internals/control-plane.md and
// spec/archive_proof.pml.

/// Returns whether every quorum of the present and the previous sets has a server that `is_member`.
bool intersects_every_quorum(const proto::CommitHistory& commits, ServerPredicate is_member);

/// Returns whether `commit` may follow a change that `archived` lacks. `stale` is the history in
/// etcd, whose leaders may have had empty commits stored.
bool may_follow_later_change(const proto::CommitId& commit, const proto::CommitHistory& archived,
                             const proto::CommitHistory& stale);

}  // namespace kobalt
