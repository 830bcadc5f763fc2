#include "monitor/snapshot_group_coordinator.h"

#include <algorithm>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/snapshot_groups.h"

namespace kobalt {
namespace {

/// A holder learns of an attempt with its next lease renewal, within a second.
constexpr Duration kAttemptTimeout = std::chrono::seconds(4);
/// Long enough for a gateway to restart, and shorter than the timeout of a command that waits for
/// the group.
constexpr Duration kGroupTimeout = std::chrono::seconds(11);

Error make_ended_error(std::uint64_t attempt_id) {
  return {ErrorCode::kFailedPrecondition,
          fmt::format("attempt_id={} of the snapshot group has ended", attempt_id)};
}

bool is_in_attempt(const proto::VolumeRecord* volume, std::uint64_t attempt_id) {
  return volume != nullptr && volume->has_snapshot_group() &&
         volume->snapshot_group().attempt_id() == attempt_id;
}

}  // namespace

bool SnapshotGroupCoordinator::Attempt::has_reached(proto::GroupStage stage) const {
  return std::ranges::all_of(members,
                             [stage](const auto& member) { return member.second.stage >= stage; });
}

SnapshotGroupCoordinator::Attempt& SnapshotGroupCoordinator::get_attempt(
    const proto::VolumeRecord& volume) {
  const proto::SnapshotGroupRecord& group = volume.snapshot_group();
  const auto [entry, is_new] = attempts_.try_emplace(group.volume_ids(0));
  Attempt& attempt = entry->second;
  if (attempt.attempt_id == group.attempt_id()) {
    return attempt;
  }
  const std::uint64_t group_id = volume.snapshots().rbegin()->info().group_id();
  const Duration now = tracker_.get_running_time();
  const bool is_restart = !is_new && attempt.group_id == group_id;
  attempt = {group_id, group.attempt_id(), is_restart ? attempt.group_start_time : now, now};
  for (const VolumeId volume_id : group.volume_ids()) {
    if (state_.get_volumes().at(volume_id).snapshot_group().is_attached()) {
      attempt.members.try_emplace(volume_id);
    }
  }
  return attempt;
}

void SnapshotGroupCoordinator::handle_report(const proto::GroupStageReport& report,
                                             Responder responder) {
  const proto::VolumeRecord* volume = find_value(state_.get_volumes(), report.volume_id());
  if (!is_in_attempt(volume, report.attempt_id()) || !volume->snapshot_group().is_attached() ||
      volume->snapshot_group().generation() != report.generation() ||
      !proto::GroupStage_IsValid(report.stage()) ||
      !is_group_intact(ChangeDraft(state_), report.volume_id())) {
    responder.send_error(make_ended_error(report.attempt_id()));
    return;
  }
  Attempt& attempt = get_attempt(*volume);
  Member& reporter = attempt.members.at(report.volume_id());
  // A late copy of an earlier report, for which nobody waits any more.
  if (report.stage() != proto::STAGE_ABANDONED &&
      (reporter.stage == proto::STAGE_ABANDONED || reporter.stage > report.stage())) {
    return;
  }
  reporter = {report.stage(), std::move(responder)};
  if (attempt.has_reached(proto::STAGE_RELEASED)) {
    submit_completion(report.volume_id(), report.attempt_id());
  }
  for (const proto::GroupStage stage : {proto::STAGE_PREPARED, proto::STAGE_HOLDING}) {
    if (!attempt.has_reached(stage) && !is_mutated("group_skip_barrier")) {
      break;
    }
    for (auto& [volume_id, member] : attempt.members) {
      if (member.stage == stage && member.responder) {
        std::exchange(member.responder, std::nullopt)->send_reply(proto::Empty());
      }
    }
  }
}

void SnapshotGroupCoordinator::submit_completion(VolumeId volume_id, std::uint64_t attempt_id) {
  if (!pipeline_.check_admission(TransactionPipeline::Scope::kRecords)) {
    return;
  }
  pipeline_.submit_operation(TransactionPipeline::Scope::kRecords, [=](ChangeDraft& draft) -> Task {
    if (draft.get_stale_reason().empty() &&
        is_in_attempt(draft.find_volume(volume_id), attempt_id) &&
        is_attempt_valid(draft, volume_id)) {
      complete_snapshot_group(draft, volume_id);
    }
    return [] {};
  });
}

void SnapshotGroupCoordinator::advance_groups(ChangeDraft& draft, LeaseTable& leases,
                                              TimePoint time) {
  const Duration now = tracker_.get_running_time();
  abort_broken_groups(draft);
  for (const VolumeId volume_id : state_.get_open_snapshot_groups()) {
    if (!is_group_intact(draft, volume_id)) {
      continue;
    }
    const Attempt& attempt = get_attempt(state_.get_volumes().at(volume_id));
    const bool is_abandoned = std::ranges::any_of(attempt.members, [](const auto& member) {
      return member.second.stage == proto::STAGE_ABANDONED;
    });
    if (now - attempt.group_start_time >= kGroupTimeout) {
      abort_snapshot_group(draft, volume_id, describe_failure(attempt, leases, time));
    } else if (is_abandoned || now - attempt.start_time >= kAttemptTimeout ||
               !is_attempt_valid(draft, volume_id)) {
      restart_snapshot_group(draft, volume_id);
    }
  }
}

std::string SnapshotGroupCoordinator::describe_failure(const Attempt& attempt, LeaseTable& leases,
                                                       TimePoint time) const {
  const bool are_reports_due =
      tracker_.get_running_time() - attempt.start_time >= kAttemptTimeout / 3;
  for (const auto& [volume_id, member] : attempt.members) {
    if (!member.stage && are_reports_due) {
      const proto::VolumeRecord& volume = state_.get_volumes().at(volume_id);
      return fmt::format(
          "{}, which holds volume '{}', {}", volume.holder(), volume.name(),
          leases.is_holder_silent(volume, time)
              ? "did not answer"
              : "runs but could not prepare it, perhaps because a partition is stalled");
    }
  }
  return "the holders did not reach the leading monitor quickly enough to pause together";
}

void SnapshotGroupCoordinator::handle_commit() {
  for (auto entry = attempts_.begin(); entry != attempts_.end();) {
    auto& [first_volume_id, attempt] = *entry;
    if (!is_in_attempt(find_value(state_.get_volumes(), first_volume_id), attempt.attempt_id)) {
      for (auto& [volume_id, member] : std::exchange(attempt.members, {})) {
        if (member.responder) {
          member.responder->send_error(make_ended_error(attempt.attempt_id));
        }
      }
    }
    entry = state_.get_open_snapshot_groups().contains(first_volume_id) ? std::next(entry)
                                                                        : attempts_.erase(entry);
  }
}

}  // namespace kobalt
