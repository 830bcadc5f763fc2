#pragma once

#include <cstdint>
#include <vector>

#include "monitor/state/monitor_state.pb.h"

namespace kobalt {

// The ancestry of a state. See "The commit quorum" in docs/internals/control-plane.md.

bool is_same_commit(const proto::CommitId& left, const proto::CommitId& right);

/// Returns an id of sequence 0 if the history has no commit.
proto::CommitId get_last_commit(const proto::CommitHistory& history);

/// Returns whether `commit` is of one of the terms that the history lists.
bool lists_commit(const proto::CommitHistory& history, const proto::CommitId& commit);

/// Returns whether a server may replace `commit` by the last one of the history: it is listed, or
/// precedes a listed commit that has taken effect. No commit of an earlier founding is replaced.
bool supersedes_commit(const proto::CommitHistory& history, const proto::CommitId& commit);

/// Adds `change`, which registers the disks `new_disk_ids`. Requires a nonzero sequence.
void append_commit(proto::CommitHistory& history, const proto::StateChange& change,
                   const std::vector<std::uint64_t>& new_disk_ids);

}  // namespace kobalt
