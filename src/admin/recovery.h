#pragma once

#include "admin/session.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {

struct RecoverOptions {
  Duration timeout = std::chrono::seconds(30);
  bool accepts_loss = false;
  bool accepts_outdated_archive = false;
};

/// Rebuilds a wiped or outdated etcd from the servers' copies of the monitors' state.
Result<proto::RecoverClusterReply> recover_cluster(Session& session, const RecoverOptions& options);

/// An empty `name` selects every unverified volume. Returns how many were unverified.
Result<std::uint64_t> accept_volumes(Session& session, const std::string& name);

/// If there is no commit quorum, makes the servers that report the voters, and gives those that
/// waited time to register. Changes that only the other servers know of are lost. Returns
/// whether that was necessary.
Result<bool> override_commit_quorum(Session& session);

}  // namespace kobalt
