#include "admin/recovery.h"

#include <thread>

#include "admin/monitors.h"
#include "admin/polling.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {
namespace {

/// A recovery of a full catalog occupies the leader's thread, and then every monitor loads it.
constexpr Duration kRecoveryTimeout = std::chrono::minutes(2);

}  // namespace

Result<proto::RecoverClusterReply> recover_cluster(Session& session,
                                                   const RecoverOptions& options) {
  proto::RecoverClusterRequest request;
  request.set_request_token(session.take_request_token());
  proto::RecoverClusterReply outcome;
  const auto try_recovery = [&](Duration timeout) {
    const bool has_leader = !outcome.refusal_reason().empty();
    return session
        .call_monitor(kRecoverCluster, request,
                      has_leader ? kRecoveryTimeout : std::max(timeout, Session::kMonitorTimeout))
        .map([&](const auto& reply) {
          outcome = reply;
          return reply.refusal_reason().empty() ? PendingWork() : reply.refusal_reason();
        });
  };
  Result<void> result =
      poll_condition(session.get_front_end(), "the servers' copies", options.timeout, try_recovery);
  if (!result && outcome.has_outage_token() && options.accepts_loss) {
    request.set_accepts_outdated_archive(options.accepts_outdated_archive);
    result =
        poll_condition(session.get_front_end(), "the recovery",
                       std::max(options.timeout, Session::kMonitorTimeout), [&](Duration timeout) {
                         request.set_outage_token(outcome.outage_token());
                         return try_recovery(timeout);
                       });
  }
  if (!result && outcome.refusal_reason() == kRunningRecoveryReason) {
    result =
        poll_condition(session.get_front_end(), "the recovery", kRecoveryTimeout, try_recovery);
  }
  if (!result && outcome.has_outage_token()) {
    if (outcome.may_be_outdated() && !options.accepts_outdated_archive) {
      return make_error(result.error().code,
                        "{}. Nothing was changed, because the best copy is not proven to be the "
                        "latest. If no other server can be started, repeat the command with "
                        "--confirm-data-loss --from-outdated-archive, which fences every guest",
                        result.error().message);
    }
    if (!options.accepts_loss) {
      return make_error(result.error().code,
                        "{}. Nothing was changed. If no other server can be started, repeat the "
                        "command with --confirm-data-loss",
                        result.error().message);
    }
  }
  // An earlier command may have ended between the recovery and this step.
  if (result) {
    result = exclude_absent_monitors(session);
  }
  return result.map([&] { return outcome; });
}

Result<std::uint64_t> accept_volumes(Session& session, const std::string& name) {
  // The leader accepts a large catalog in steps.
  for (std::uint64_t total_count = 0;;) {
    const Result<proto::AcceptVolumesReply> reply = session.call_monitor(
        kAcceptVolumes, session.make_request<proto::AcceptVolumesRequest>(name));
    if (!reply) {
      return forward_error(reply);
    }
    total_count += reply->accepted_count();
    if (!name.empty() || reply->accepted_count() == 0) {
      return total_count;
    }
  }
}

Result<proto::RecoverClusterReply> preview_quorum_override(Session& session) {
  return session.call_monitor(kOverrideQuorum, {});
}

Result<bool> override_commit_quorum(Session& session, absl::FunctionRef<bool()> may_fence_guests) {
  constexpr Duration kRegistrationDelay = std::chrono::seconds(5);
  proto::RecoverClusterRequest request;
  request.set_request_token(session.take_request_token());
  return retry_on_conflict([&]() -> Result<bool> {
           const Result<proto::RecoverClusterReply> reply = session.call_monitor(
               kOverrideQuorum, request,
               request.has_outage_token() ? kRecoveryTimeout : Session::kMonitorTimeout);
           if (reply && reply->has_outage_token()) {
             if (reply->may_be_outdated() && reply->volume_count() > 0 && !may_fence_guests()) {
               return make_error(ErrorCode::kFailedPrecondition,
                                 "nothing was changed: no partition is known to have lost a "
                                 "majority of its copies, and {} volumes are attached. {} "
                                 "Start the missing servers if you can; otherwise stop the guests, "
                                 "and repeat the command with --from-outdated-archive",
                                 reply->volume_count(), kOutdatedOverrideNotice);
             }
             request.set_outage_token(reply->outage_token());
             return make_error(ErrorCode::kConflict,
                               "the servers' states keep changing; try again");
           }
           if (reply && reply->may_be_outdated()) {
             session.get_front_end().show_warning(std::string(kOutdatedRecoveryNotice));
           }
           return reply.map(&proto::RecoverClusterReply::was_recovered);
         })
      .map([&](bool was_overridden) {
        if (was_overridden) {
          std::this_thread::sleep_for(kRegistrationDelay);
        }
        return was_overridden;
      });
}

}  // namespace kobalt
