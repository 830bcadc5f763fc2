#include "admin/accept_loss.h"

#include <tuple>

#include "admin/polling.h"
#include "admin/recovery.h"
#include "protocol/messages/given_up_servers.h"

namespace kobalt {
namespace {

/// How long a report, and a confirmed command, wait for servers that are starting.
constexpr Duration kReportTimeout = std::chrono::seconds(5);
constexpr Duration kStartTimeout = std::chrono::minutes(1);
/// Merging may copy whole partitions.
constexpr Duration kMergeTimeout = std::chrono::days(7);

/// Waits until no server is starting and no accepted loss is being carried out, and returns the
/// last dry run for all partitions.
Result<proto::AcceptLossReply> wait_until_quiescent(Session& session, Duration timeout) {
  proto::AcceptLossRequest request;
  request.set_is_dry_run(true);
  proto::AcceptLossReply last_reply;
  const auto describe_pending_work = [&](const proto::AcceptLossReply& reply) -> PendingWork {
    last_reply = reply;
    if (reply.merging_partition_count() > 0) {
      return fmt::format("merging the copies of {} partitions", reply.merging_partition_count());
    }
    if (reply.starting_server_count() > 0) {
      return fmt::format("{} servers are starting; see their logs", reply.starting_server_count());
    }
    return std::nullopt;
  };
  return poll_condition(session.get_front_end(), "the servers' copies", timeout,
                        [&](Duration probe_timeout) {
                          return session.call_monitor(kAcceptLoss, request, probe_timeout)
                              .map(describe_pending_work);
                        })
      .map([&] { return last_reply; });
}

/// Fails if a partition of `accepted` has no quorum once its copies have been merged.
Result<void> check_resumed(Session& session, const proto::AcceptLossReply& accepted) {
  return wait_until_quiescent(session, kMergeTimeout)
      .and_then([&](const proto::AcceptLossReply& remaining) -> Result<void> {
        const auto stalled_count = std::ranges::count_if(accepted.partition_ids(), [&](auto id) {
          return std::ranges::binary_search(remaining.partition_ids(), id);
        });
        // A partition without a copy resumes only when its new server has replaced a disk.
        if (stalled_count <= accepted.emptied_partition_count()) {
          return {};
        }
        return make_error(ErrorCode::kFailedPrecondition,
                          "{} of {} partitions still have no quorum or unmerged copies, because a "
                          "server or the leader "
                          "stopped, or no server has a working disk for them. Nothing was erased. "
                          "Start or add a server, and repeat the command",
                          stalled_count, accepted.partition_ids_size());
      });
}

/// The leader ends a merge before it has committed that, so one failed check is not conclusive.
Result<void> wait_until_resumed(Session& session, const proto::AcceptLossReply& accepted) {
  Result<void> result = check_resumed(session, accepted);
  if (get_error_code(result) == ErrorCode::kFailedPrecondition) {
    std::ignore = poll_condition(session.get_front_end(), "the merged partitions", kReportTimeout,
                                 [&](Duration /*probe_timeout*/) -> Result<PendingWork> {
                                   result = check_resumed(session, accepted);
                                   return result ? PendingWork() : "some have not resumed";
                                 });
  }
  return result;
}

/// A new leader needs some time to notice that servers are down.
bool has_stalled_partition(Session& session) {
  proto::AcceptLossRequest request;
  request.set_is_dry_run(true);
  const auto describe_pending_work = [](const proto::AcceptLossReply& reply) {
    return reply.partition_ids().empty() ? "no partition is stalled" : PendingWork();
  };
  return poll_condition(session.get_front_end(), "the servers' states", kReportTimeout,
                        [&](Duration probe_timeout) {
                          return session.call_monitor(kAcceptLoss, request, probe_timeout)
                              .map(describe_pending_work);
                        })
      .has_value();
}

/// Returns whether the commit quorum had to be overridden.
Result<bool> ensure_commit_quorum(Session& session, absl::FunctionRef<bool()> may_fence_guests) {
  return override_commit_quorum(session, may_fence_guests)
      .and_then([&](bool was_overridden) -> Result<bool> {
        // Servers may be waiting to register for a quorum whose loss the leader had not noticed
        // yet.
        if (was_overridden || wait_until_quiescent(session, kReportTimeout)) {
          return was_overridden;
        }
        return override_commit_quorum(session, may_fence_guests);
      });
}

proto::AcceptLossRequest make_dry_run(const AcceptLossOptions& options) {
  proto::AcceptLossRequest request;
  request.mutable_partition_ids()->Add(options.partition_ids.begin(), options.partition_ids.end());
  request.mutable_given_up_server_ids()->Add(options.given_up_server_ids.begin(),
                                             options.given_up_server_ids.end());
  request.set_is_dry_run(true);
  return request;
}

/// Sends a dry run, and confirms its result if the operator has agreed.
Result<proto::AcceptLossReply> send_loss_requests(Session& session,
                                                  const AcceptLossOptions& options) {
  proto::AcceptLossRequest request = make_dry_run(options);
  Result<proto::AcceptLossReply> dry_run = session.call_monitor(kAcceptLoss, request);
  if (!dry_run || dry_run->partition_ids().empty() || !options.is_confirmed) {
    return dry_run;
  }
  request.set_is_dry_run(false);
  request.set_outage_token(dry_run->outage_token());
  *request.mutable_partition_ids() = dry_run->partition_ids();
  // The leader marks many snapshots in steps, and answers each but the last with kUnavailable.
  constexpr std::uint32_t kSnapshotsPerRetry = 5000;
  constexpr std::uint32_t kMaxRetryCount = 20;
  Result<proto::AcceptLossReply> reply = session.call_monitor(kAcceptLoss, request);
  for (std::uint32_t retry_count =
           std::min(dry_run->altered_snapshot_count() / kSnapshotsPerRetry, kMaxRetryCount);
       retry_count > 0 && !reply && is_transient_error(reply.error()); --retry_count) {
    reply = session.call_monitor(kAcceptLoss, request);
  }
  return reply;
}

Result<proto::AcceptLossReply> send_when_quiescent(Session& session,
                                                   const AcceptLossOptions& options) {
  return retry_on_conflict([&] {
    const Result<proto::AcceptLossReply> quiescent =
        wait_until_quiescent(session, options.is_confirmed ? kStartTimeout : kReportTimeout);
    const bool may_report =
        !options.is_confirmed && get_error_code(quiescent) == ErrorCode::kTimeout;
    return quiescent || may_report ? send_loss_requests(session, options) : quiescent;
  });
}

std::string describe_dry_run(const proto::AcceptLossReply& reply) {
  if (reply.partition_ids().empty()) {
    return "no partition has lost a majority of its copies; see `kobalt status`";
  }
  if (reply.starting_server_count() > 0) {
    return fmt::format(
        "nothing was changed: {} partitions may lose acknowledged writes. {} servers "
        "cannot register, so their copies are not known yet. Start the missing "
        "servers and disks if you can; otherwise --confirm-data-loss registers them "
        "and salvages whatever their disks still hold",
        reply.partition_ids_size(), reply.starting_server_count());
  }
  return fmt::format(
      "nothing was changed: {} partitions may lose acknowledged writes. {} Start "
      "the missing servers and disks if you can; otherwise repeat the command with "
      "--confirm-data-loss{}{}",
      reply.partition_ids_size(), describe_loss(reply),
      reply.unreadable_server_ids().empty() ? "" : " --give-up ",
      fmt::join(reply.unreadable_server_ids(), ","));
}

/// Returns what to append to a dry run's description.
std::string describe_override(Session& session) {
  const Result<proto::RecoverClusterReply> preview = preview_quorum_override(session);
  return preview && preview->may_be_outdated() ? fmt::format(". {}", kOutdatedOverrideNotice) : "";
}

}  // namespace

Result<proto::AcceptLossReply> accept_loss(Session& session, const AcceptLossOptions& options) {
  // The override cannot be undone, so the named partitions and servers are validated before it.
  if (options.is_confirmed) {
    auto dry_run = session.call_monitor(kAcceptLoss, make_dry_run(options));
    if (get_error_code(dry_run) == ErrorCode::kFailedPrecondition) {
      // A new leader does not know yet which servers are down. Without a commit quorum, a starting
      // server cannot register, so a timeout is no error.
      std::ignore = wait_until_quiescent(session, kReportTimeout);
      dry_run = session.call_monitor(kAcceptLoss, make_dry_run(options));
    }
    if (!dry_run) {
      return forward_error(dry_run);
    }
    if (const Result<void> given_up = check_given_up(make_dry_run(options), *dry_run);
        !given_up && dry_run->starting_server_count() == 0) {
      return forward_error(given_up);
    }
  }
  // Every volume is spread over all partitions, so a stalled one has stopped the guests already.
  const auto may_fence_guests = [&] {
    return options.accepts_outdated_archive || has_stalled_partition(session);
  };
  // Servers whose disks have all failed are no commit quorum, and could not even register.
  const Result<bool> was_overridden =
      options.is_confirmed ? ensure_commit_quorum(session, may_fence_guests) : false;
  if (!was_overridden) {
    return forward_error(was_overridden);
  }
  Result<proto::AcceptLossReply> reply = send_when_quiescent(session, options);
  // The leader can know that servers are down before it knows that the commit quorum is lost.
  if (options.is_confirmed && !reply && is_transient_error(reply.error()) &&
      override_commit_quorum(session, may_fence_guests).value_or(false)) {
    reply = send_when_quiescent(session, options);
  }
  if (!reply) {
    return forward_error(reply);
  }
  if (!options.is_confirmed) {
    return make_error(ErrorCode::kFailedPrecondition, "{}{}", describe_dry_run(*reply),
                      describe_override(session));
  }
  if (reply->partition_ids().empty()) {
    return *was_overridden
               ? reply
               : make_error(ErrorCode::kFailedPrecondition, "{}", describe_dry_run(*reply));
  }
  return wait_until_resumed(session, *reply).and_then([&] { return reply; });
}

std::string describe_loss(const proto::AcceptLossReply& reply) {
  return fmt::format(
      "{} of them have no copy left and read as zeros, {} have only a copy that was still being "
      "filled and may lack data of any age, and {} are salvaged from failed disks or retained "
      "copies. {} snapshots may be altered.",
      reply.emptied_partition_count(), reply.incomplete_partition_count(),
      reply.salvaged_partition_count(), reply.altered_snapshot_count());
}

}  // namespace kobalt
