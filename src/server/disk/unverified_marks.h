#pragma once

#include <cstdint>
#include <optional>

#include "base/types.h"
#include "server/disk_record.pb.h"

namespace kobalt {

// Rule R10: the marks of a disk's copies that may have lost their last commits, and the revisions
// of the generation table up to which they have lost nothing. Free of I/O.

/// Marks every listed copy. Those that are marked already keep their settled revision.
void mark_listed_copies(proto::DiskRecord& record);
/// Marks a copy that may lack writes of any age, which another disk of the server has acknowledged.
void mark_unsettled_copy(proto::DiskRecord& record, PartitionId partition_id);
void clear_unverified_mark(proto::DiskRecord& record, PartitionId partition_id);
void clear_unverified_marks(proto::DiskRecord& record);

/// Returns whether a registration that had to call mark_listed_copies did not take effect.
bool are_marks_pending(const proto::DiskRecord& record);

/// Returns the revision by which those attachments had ended whose writes an unverified copy has,
/// or nothing after mark_unsettled_copy.
std::optional<std::uint64_t> get_settled_revision(const proto::DiskRecord& record,
                                                  PartitionId partition_id);

/// Returns whether settle_revision would change `record`.
bool can_settle_revision(const proto::DiskRecord& record, std::uint64_t revision,
                         bool may_store_later_revision);
/// Requires that the log has every write that the server admitted before it learned `revision`.
void settle_revision(proto::DiskRecord& record, std::uint64_t revision);

}  // namespace kobalt
