#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/server.pb.h"
#include "server/disk_record.pb.h"

namespace kobalt {

// A log position in a reply has an authentication tag in its low bits, so that a client can report
// only what the server sent. Tagged positions keep their order, which is all that clients use. The
// key is in the disk's record. An incarnation from before the upgrade was finalized has none.

enum class PositionVerdict : std::uint8_t {
  /// The disk has reached the position, or the position says nothing about this disk.
  kPassed,
  /// The server acknowledged the position, and the disk lacks it.
  kRolledBack,
  kForged,
};

/// SipHash-2-4 of 16 bytes. Both arguments are little-endian.
std::uint64_t compute_siphash(std::array<std::uint64_t, 2> key, std::array<std::uint64_t, 2> words);

/// Returns the form of `position` that the replies of `incarnation` carry. Its disk index is the
/// one at the registration, which a process that continues the incarnation may not share (rule
/// R15).
DiskPosition tag_position(const proto::DiskRecord& record, Incarnation incarnation,
                          LogPosition position);

/// Once `is_finalized`, a position without a tag is no evidence.
PositionVerdict check_reported_position(const proto::DiskRecord& record,
                                        const proto::DiskPosition& position, bool is_finalized);

}  // namespace kobalt
