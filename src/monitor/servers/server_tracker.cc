#include "monitor/servers/server_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/servers/disk_records.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {
namespace {

/// A server that is registering repeats its request within this time.
constexpr Duration kMaxRegistrationInterval = std::chrono::seconds(20);
/// Longer than a server needs to take its disks back, replay their logs and register.
constexpr Duration kTakeoverRefusalDuration = std::chrono::seconds(60);
/// A pass over this many rows takes up to 50 ms during a rebuild.
constexpr std::size_t kRowsPerScanInterval = 131'072;

/// Replaces `stored` with the valid ids of `reported`, and returns whether it has gained one.
bool replace_partitions(PartitionIdSet& stored,
                        const google::protobuf::RepeatedField<PartitionId>& reported,
                        std::size_t partition_count) {
  const PartitionIdSet previous = std::exchange(stored, {});
  bool has_gained = false;
  for (const PartitionId partition_id : reported) {
    if (partition_id < partition_count) {
      stored.insert(partition_id);
      has_gained = has_gained || !previous.contains(partition_id);
    }
  }
  return has_gained;
}

void store_report(ServerView& view, const proto::PartitionReport& report,
                  std::size_t partition_count) {
  view.report_epoch = report.epoch();
  view.synchronized_partitions = {report.synchronized().begin(), report.synchronized().end()};
  replace_partitions(view.salvageable_partitions, report.salvageable(), partition_count);
  replace_partitions(view.unverified_partitions, report.unverified(), partition_count);
  replace_partitions(view.partitions_with_dropped_writes, report.with_dropped_writes(),
                     partition_count);
  const bool has_new_missing =
      replace_partitions(view.missing_partitions, report.missing(), partition_count);
  if (replace_partitions(view.draining_partitions, report.draining(), partition_count) ||
      has_new_missing) {
    view.vacating_report_sequence = view.report_sequence;
  }
  view.has_recovering_partition = !report.recovering().empty();
  view.copy_states = {};
  const auto mark_copies = [&](const auto& partition_ids, CopyState state) {
    for (const PartitionId partition_id : partition_ids) {
      view.copy_states[partition_id] = state;
    }
  };
  mark_copies(report.incomplete(), CopyState::kIncomplete);
  mark_copies(report.recovering(), CopyState::kRecovering);
  mark_copies(report.failed(), CopyState::kFailed);
}

void advance_round(std::uint64_t& sent_round, std::uint64_t completed_round,
                   std::uint64_t requested_round) {
  if (completed_round >= sent_round) {
    sent_round = requested_round;
  }
}

}  // namespace

bool ServerView::has_absent_disk() const {
  return std::ranges::any_of(get_disk_reports(), is_absent);
}

SpaceUsage sum_space(const DiskStates& disks) {
  SpaceUsage space;
  for (const proto::DiskState& disk : disks) {
    space.capacity_bytes += disk.capacity_bytes();
    space.used_bytes += disk.used_bytes();
  }
  return space;
}

void merge_disks(DiskStates& known, const DiskStates& reported) {
  for (proto::DiskState& disk : known) {
    const auto update = std::ranges::find(reported, disk.disk_id(), &proto::DiskState::disk_id);
    if (update != reported.end() && update->log_position() >= disk.log_position()) {
      const std::uint64_t nonce = disk.nonce();
      disk = *update;
      disk.set_nonce(nonce);
    }
  }
}

ServerTracker::ServerTracker(const ClusterState& state, const MonitorOptions& options,
                             TimePoint now)
    : state_(state),
      failure_timeout_(options.failure_timeout),
      rebuild_delay_(options.rebuild_delay),
      last_time_(now) {
  for (const auto& [server_id, entry] : state.get_map().servers) {
    inherit_outage_times(reset_view(server_id), state.get_servers().at(server_id).outage_times());
    if (state.get_servers().at(server_id).is_stopped_cleanly()) {
      record_stop(server_id);
    }
  }
}

void ServerTracker::inherit_outage_times(ServerView& view, const proto::OutageTimes& times) {
  ServerAssessment& assessment = view.assessment;
  view.inherited_silence = Duration(times.silence_nanoseconds());
  assessment.outage = OutageMeter(Duration(times.outage_nanoseconds()));
  assessment.disk_outage = OutageMeter(Duration(times.disk_outage_nanoseconds()));
  assessment.unreachable_time = OutageMeter(Duration(times.unreachable_nanoseconds()));
  // The saved times began after the last maintenance and mass failure.
  assessment.maintenance_time =
      -std::max(view.inherited_silence, assessment.disk_outage.get_total());
  mass_failure_time_ = std::min(mass_failure_time_, -view.inherited_silence);
}

proto::OutageTimes ServerTracker::build_outage_times(ServerId server_id) const {
  const proto::ServerRecord& record = state_.get_servers().at(server_id);
  const ServerView& view = get_view(server_id);
  if (view.liveness == Liveness::kUnknown) {
    return record.outage_times();
  }
  const ServerAssessment& assessment = view.assessment;
  proto::OutageTimes times;
  if (view.liveness == Liveness::kDown && !record.is_replaced()) {
    times.set_silence_nanoseconds(
        std::min(get_unexpected_silence(server_id), rebuild_delay_).count());
  }
  times.set_outage_nanoseconds(assessment.outage.get_total().count());
  times.set_disk_outage_nanoseconds(
      std::min(assessment.disk_outage.get_total(), get_time_since_maintenance(server_id)).count());
  times.set_unreachable_nanoseconds(assessment.unreachable_time.get_total().count());
  return times;
}

Duration ServerTracker::get_replacement_delay(ServerId server_id) const {
  return running_time_ < get_view(server_id).start_deadline
             ? std::max(rebuild_delay_, kMaxRegistrationInterval)
             : rebuild_delay_;
}

void ServerTracker::add_missing_views() {
  if (const auto& servers = state_.get_map().servers; !servers.empty()) {
    views_.resize(std::max(views_.size(), std::size_t{servers.rbegin()->first} + 1));
  }
}

ServerView& ServerTracker::reset_view(ServerId server_id) {
  views_.resize(std::max(views_.size(), std::size_t{server_id} + 1));
  ServerView& view = views_[server_id];
  ServerView fresh{
      .liveness = view.liveness, .up_time = view.up_time, .assessment = view.assessment};
  if (view.heartbeat.has_disk_heartbeat()) {
    *fresh.heartbeat.mutable_disk_heartbeat() = view.heartbeat.disk_heartbeat();
  }
  if (is_mutated("r9_keep_report_after_restart")) {
    fresh.report_epoch = view.report_epoch;
    fresh.synchronized_partitions = view.synchronized_partitions;
  }
  view = std::move(fresh);
  view.heartbeat.set_incarnation(state_.get_map().servers.at(server_id).incarnation);
  view.heartbeat.set_epoch(state_.get_map().epoch);
  view.heartbeat.set_generation_revision(state_.get_generation_revision());
  *view.heartbeat.mutable_disks() = state_.get_servers().at(server_id).disks();
  return view;
}

void ServerTracker::advance_time(TimePoint now) {
  const auto elapsed =
      std::min<Duration>(now - std::exchange(last_time_, now), failure_timeout_ / 4);
  running_time_ += elapsed;
  if (is_mass_failure_) {
    mass_failure_time_ = running_time_;
  }
  const Duration limit = std::max(rebuild_delay_, failure_timeout_);
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    ServerView& view = views_[server_id];
    ServerAssessment& assessment = view.assessment;
    const bool is_down = view.liveness == Liveness::kDown;
    const proto::ServerRecord& record = state_.get_servers().at(server_id);
    const bool is_expected = view.is_stopped || record.is_in_maintenance() || record.is_replaced();
    if (record.is_in_maintenance()) {
      assessment.maintenance_time = running_time_;
    }
    // What the restarts of a crash loop have added must remain between them.
    const Duration outage_limit = std::max(2 * std::max(limit, get_replacement_delay(server_id)),
                                           assessment.outage.get_total());
    // Until the failure timeout it is open whether the silence is an outage.
    if (is_down) {
      assessment.outage.add_time(is_mass_failure_ ? Duration{} : elapsed, !is_expected,
                                 outage_limit);
    } else if (get_silence(server_id) < failure_timeout_ / 3) {
      assessment.outage.add_time(elapsed, false, outage_limit);
    } else if (get_silence(server_id) >= failure_timeout_) {
      assessment.outage.add_time(failure_timeout_, !is_expected, outage_limit);
    }
    assessment.disk_outage.add_time(elapsed, !is_down && view.has_absent_disk(), limit);
    assessment.unreachable_time.add_time(
        elapsed, !is_down && assessment.reachability == Reachability::kUnreachable, limit);
    if (view.liveness != Liveness::kDown && get_silence(server_id) >= failure_timeout_) {
      spdlog::warn("server {} at {} is down", server_id, entry.address);
      view.liveness = Liveness::kDown;
      ++outage_revision_;
    }
  }
}

void ServerTracker::mark_up(ServerView& view) {
  if (std::exchange(view.liveness, Liveness::kUp) != Liveness::kUp) {
    view.up_time = running_time_;
    ++outage_revision_;
  }
  view.contact_time = running_time_;
  view.inherited_silence = view.start_deadline = {};
  view.opener_address.clear();
  view.refused_address.clear();
}

void ServerTracker::record_registration(ServerId server_id) {
  // A repeated registration must not discard what the incarnation has reported since.
  if (server_id >= views_.size() || views_[server_id].heartbeat.incarnation() !=
                                        state_.get_map().servers.at(server_id).incarnation) {
    mark_up(reset_view(server_id));
    ++outage_revision_;
  }
}

void ServerTracker::record_stop(ServerId server_id) {
  views_[server_id].is_stopped = true;
  views_[server_id].liveness = Liveness::kDown;
  ++outage_revision_;
}

void ServerTracker::record_release(std::uint32_t server_id, Incarnation incarnation) {
  if (server_id < views_.size()) {
    views_[server_id].released_incarnation = incarnation;
  }
}

void ServerTracker::record_rollback_check(std::uint32_t server_id) {
  if (server_id < views_.size()) {
    views_[server_id].is_checking_disks = true;
  }
}

bool ServerTracker::try_start_takeover(ServerId server_id) {
  ServerView& view = views_[server_id];
  view.is_takeover_running = running_time_ >= view.takeover_refusal_deadline;
  return view.is_takeover_running;
}

void ServerTracker::record_registered_machine_start(std::uint32_t server_id) {
  if (server_id < views_.size() && std::exchange(views_[server_id].is_takeover_running, false)) {
    views_[server_id].takeover_refusal_deadline = running_time_ + kTakeoverRefusalDuration;
  }
}

void ServerTracker::record_opener(std::uint32_t server_id, const std::string& address) {
  if (server_id < views_.size()) {
    views_[server_id].opener_address = address;
  }
}

void ServerTracker::record_refused_address(std::uint32_t server_id, const std::string& address) {
  if (server_id < views_.size()) {
    views_[server_id].refused_address = address;
  }
}

void ServerTracker::record_start(std::uint32_t server_id) {
  if (server_id < views_.size()) {
    views_[server_id].start_deadline = running_time_ + kMaxRegistrationInterval;
  }
}

void ServerTracker::record_registration_attempt(std::uint32_t server_id) {
  if (server_id < views_.size()) {
    views_[server_id].attempt_deadline = running_time_ + kMaxRegistrationInterval;
  }
}

std::uint32_t ServerTracker::count_starting_servers() const {
  return std::ranges::count_if(state_.get_map().servers, [&](const auto& server) {
    const ServerView& view = views_[server.first];
    return view.liveness == Liveness::kDown
               ? running_time_ < view.attempt_deadline
               : view.report_epoch == 0 || awaits_inventory(server.first) ||
                     spans_recovery(view.report_epoch, state_.get_map().epoch);
  });
}

void ServerTracker::record_heartbeat(proto::HeartbeatRequest request) {
  ServerView& view = views_[request.server_id()];
  if (view.is_stopped) {
    return;
  }
  if (view.liveness == Liveness::kDown) {
    spdlog::info("server {} is up again", request.server_id());
    view.is_report_outdated = true;
  } else if (request.has_report() && request.report_sequence() > view.report_sequence) {
    view.is_report_outdated = false;
  }
  mark_up(view);
  view.is_checking_disks = false;
  if (request.has_report() && request.report_sequence() >= view.report_sequence) {
    view.report_sequence = request.report_sequence();
    store_report(view, request.report(), state_.get_map().rows.size());
  }
  request.clear_report();
  merge_disks(*view.heartbeat.mutable_disks(), request.disks());
  request.mutable_disks()->Swap(view.heartbeat.mutable_disks());
  view.heartbeat = std::move(request);
  if (!view.has_absent_disk()) {
    ServerAssessment& assessment = view.assessment;
    assessment.are_absent_disks_lost = assessment.may_refill = assessment.is_release_forced = false;
  }
  advance_round(view.check_round, view.heartbeat.completed_check_round(), check_round_);
  advance_round(view.scrub_round, view.heartbeat.scrub().completed_round(), scrub_round_);
}

SpaceUsage ServerTracker::get_usable_space(ServerId server_id) const {
  SpaceUsage space = get_space(server_id);
  const proto::ServerRecord& record = state_.get_servers().at(server_id);
  for (const proto::DiskState& disk : get_view(server_id).heartbeat.disks()) {
    space.capacity_bytes -= is_draining(record, disk.disk_id()) ? disk.capacity_bytes() : 0;
  }
  return space;
}

bool ServerTracker::is_out_of_space(ServerId server_id) const {
  const DiskStates& disks = get_view(server_id).heartbeat.disks();
  return std::ranges::any_of(disks, &proto::DiskState::is_full) &&
         sum_space(disks).is_nearly_full();
}

int ServerTracker::get_scan_interval_factor() const {
  return std::max(1, static_cast<int>(state_.get_map().rows.size() / kRowsPerScanInterval));
}

CopyState ServerTracker::get_copy_state(ServerId server_id, PartitionId partition_id) const {
  const ServerView& view = views_[server_id];
  if (view.liveness == Liveness::kDown) {
    return CopyState::kDown;
  }
  if (view.report_epoch == 0) {
    return CopyState::kUnreported;
  }
  if (!view.copy_states.empty()) {
    if (const CopyState* state = find_value(view.copy_states, partition_id)) {
      return *state;
    }
  }
  return !view.is_report_outdated &&
                 view.report_epoch >= state_.get_membership_epoch(server_id, partition_id)
             ? CopyState::kComplete
             : CopyState::kIncomplete;
}

bool ServerTracker::is_synchronized(ServerId server_id, PartitionId partition_id) const {
  const ServerView& view = views_[server_id];
  // The report's epoch is not above the committed one, so its row had this very begin epoch.
  return view.synchronized_partitions.contains(partition_id) &&
         (view.report_epoch >= state_.get_map().rows[partition_id].begin_epoch ||
          is_mutated("r9_ignore_report_epoch"));
}

bool ServerTracker::is_fully_replicated(PartitionId partition_id) const {
  return std::ranges::count_if(
             state_.get_map().rows[partition_id].replicas, [&](ServerId server_id) {
               return get_copy_state(server_id, partition_id) == CopyState::kComplete;
             }) == kReplicaCount;
}

bool ServerTracker::are_other_replicas_at_least(ServerId server_id, PartitionId partition_id,
                                                CopyState state) const {
  const ServerSet& replicas = state_.get_map().rows[partition_id].replicas;
  return replicas.size() > 1 && std::ranges::all_of(replicas, [&](ServerId other_id) {
           const ServerView& view = views_[other_id];
           // A single heartbeat may be a delayed one from a process that has since died.
           return other_id == server_id ||
                  (!view.is_checking_disks && view.contact_time > view.up_time &&
                   get_copy_state(other_id, partition_id) >= state);
         });
}

bool ServerTracker::has_heard_majority() const {
  int balance = 0;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    if (state_.get_partition_count(server_id) > 0) {
      balance += is_up(server_id) ? 1 : -1;
    }
  }
  return balance > 0;
}

}  // namespace kobalt
