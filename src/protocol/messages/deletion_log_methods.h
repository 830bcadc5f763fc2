#pragma once

#include "protocol/messages/common.pb.h"
#include "protocol/messages/deletion_log.pb.h"
#include "protocol/messages/message.h"

namespace kobalt {

/// A method of servers. Returns the tombstones and layer maps that the open disks have saved, in
/// the order of their revisions. After a partial reply, the caller continues from its `revision`.
inline constexpr Method<proto::ReadDeletionLogRequest, proto::GenerationUpdate> kReadDeletionLog{
    26};

}  // namespace kobalt
