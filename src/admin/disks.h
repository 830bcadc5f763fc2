#pragma once

#include <string>

#include "admin/session.h"
#include "dashboard/status_json.h"
#include "protocol/messages/disk_methods.h"

namespace kobalt {

/// A disk id is written as 16 hexadecimal digits.
Result<std::uint64_t> parse_disk_id(const std::string& text);

/// A `server_id` of 0 selects all servers.
Result<proto::ListDisksReply> fetch_disks(Session& session, ServerId server_id);

/// Makes a running server use the blank device at `path` on its machine, and waits until it does.
Result<proto::ListedDisk> add_disk(Session& session, ServerId server_id, const std::string& path);

/// Starts or cancels a disk's drain, or starts its removal. Does not wait for the moves.
Result<void> set_disk_goal(Session& session, const std::string& disk_id, proto::DiskGoal goal,
                           bool is_data_loss_confirmed = false);

}  // namespace kobalt
