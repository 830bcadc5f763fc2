#pragma once

#include <absl/functional/function_ref.h>

#include "admin/session.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {

inline constexpr std::string_view kOutdatedOverrideNotice =
    "There is no commit quorum, and nothing proves that etcd is current. So the override fences "
    "every guest, leaves every volume unverified, and revokes every API token.";
inline constexpr std::string_view kOutdatedRecoveryNotice =
    "The volumes are unverified; see `kobalt status`. Create the API tokens again, and the backup "
    "policies, which keep every backup until then. Repeat any recent `kobalt gateway revoke`.";

struct RecoverOptions {
  Duration timeout = std::chrono::seconds(30);
  bool accepts_loss = false;
  bool accepts_outdated_archive = false;
};

/// Rebuilds a wiped or outdated etcd from the servers' copies of the monitors' state.
Result<proto::RecoverClusterReply> recover_cluster(Session& session, const RecoverOptions& options);

/// An empty `name` selects every unverified volume. Returns how many were unverified.
Result<std::uint64_t> accept_volumes(Session& session, const std::string& name);

/// Changes nothing. `may_be_outdated` says that an override is due, and would fence every guest.
Result<proto::RecoverClusterReply> preview_quorum_override(Session& session);

/// If there is no commit quorum, makes the servers that report the voters, and gives those that
/// waited time to register. Changes that only the other servers know of are lost. Returns
/// whether that was necessary. Fails if it would fence an attached volume, unless
/// `may_fence_guests`.
Result<bool> override_commit_quorum(Session& session, absl::FunctionRef<bool()> may_fence_guests);

}  // namespace kobalt
