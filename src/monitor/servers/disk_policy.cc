#include "monitor/servers/disk_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "base/units.h"
#include "monitor/commit/commit_sets.h"
#include "monitor/servers/disk_records.h"
#include "monitor/servers/registration.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// A disk is slow once its latency has exceeded this and kMinSlowLatency for kSlowDelay longer than
/// it has not. Busy cores delay single operations as much, but not most of those of one disk.
constexpr int kSlowFactorOverMedian = 10;
constexpr Duration kSlowDelay = 8s;
/// A suspicion ends after this time without evidence.
constexpr Duration kSuspicionTimeout = 5s;
/// A common cause shows on the other disks within this time, or within the rebuild delay.
constexpr Duration kMaxDrainDelay = 30s;
/// Below kNearlyFullFraction, at which an automatic drain is cancelled.
constexpr double kMaxFillForAutomaticDrain = 0.8;
/// How long a disk that was missing at its server's start is awaited before its rebuild.
constexpr Duration kUnseenDiskDelay = 30s;
constexpr std::size_t kMaxImpairedServers = 256;
/// The shortest uninterrupted absence after which an offline disk is refilled on its own server.
constexpr Duration kMinRefillDelay = 60s;
/// A smaller change of a server's capacity is not worth moving partitions.
constexpr double kWeightTolerance = 0.02;

void put_directive(ChangeDraft& draft, ServerId server_id, std::uint64_t disk_id,
                   proto::DiskGoal goal, const std::string& reason,
                   bool is_data_loss_confirmed = false) {
  auto& directives = *draft.edit_record(server_id).mutable_disk_directives();
  const auto found = std::ranges::find(directives, disk_id, &proto::DiskDirective::disk_id);
  proto::DiskDirective& directive = found == directives.end() ? *directives.Add() : *found;
  directive.set_disk_id(disk_id);
  directive.set_goal(goal);
  directive.set_sequence(draft.get_next_sequence());
  directive.set_reason(reason);
  directive.set_is_data_loss_confirmed(is_data_loss_confirmed);
}

/// A heartbeat always has the inventory of a key store that fails.
bool can_save_keys(const ServerView& view) {
  const proto::KeyHeartbeat& keys = view.heartbeat.disk_heartbeat().keys();
  return keys.inventory_hash() != 0 && keys.inventory().error().empty();
}

}  // namespace

void DiskPolicy::update_disks(ChangeDraft& draft) {
  assess_absent_disks();
  const std::size_t disk_count = update_suspects();
  impaired_server_ids_.clear();
  given_up_server_ids_.clear();
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    const ServerView& view = tracker_.get_view(server_id);
    if (state_.get_servers().at(server_id).is_data_loss_confirmed() && !tracker_.is_up(server_id)) {
      given_up_server_ids_.push_back(server_id);
    }
    const bool is_impaired = !tracker_.is_up(server_id) || view.has_recovering_partition ||
                             view.assessment.reachability == Reachability::kUnreachable;
    if (is_impaired && state_.get_partition_count(server_id) > 0 &&
        impaired_server_ids_.size() < kMaxImpairedServers) {
      impaired_server_ids_.push_back(server_id);
    }
    if (tracker_.is_up(server_id) && view.report_epoch != 0 &&
        draft.find_entry(server_id) != nullptr) {
      update_record(draft, server_id);
    }
  }
  update_automatic_drains(draft, disk_count);
  start_conversion(draft, disk_count);
}

void DiskPolicy::assess_absent_disks() {
  std::vector<ServerId> affected_servers;
  // A refill runs on two replicas for a moment, so it waits for a server that might take over.
  bool is_server_awaited = false;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    is_server_awaited |= entry.weight > 0 && !tracker_.is_up(server_id) &&
                         tracker_.get_silence(server_id) < options_.rebuild_delay;
    if (tracker_.is_up(server_id) && tracker_.get_view(server_id).has_absent_disk()) {
      affected_servers.push_back(server_id);
    }
  }
  const Duration now = tracker_.get_running_time();
  const auto previous_start_times = std::exchange(absence_start_times_, {});
  // So many disks have a common cause, and will probably return.
  const bool is_mass_outage =
      affected_servers.size() > std::max<std::size_t>(2, state_.get_map().servers.size() / 10);
  for (const ServerId server_id : affected_servers) {
    const proto::ServerRecord& record = state_.get_servers().at(server_id);
    const ServerView& view = tracker_.get_view(server_id);
    ServerAssessment& assessment = tracker_.edit_assessment(server_id);
    const Duration absence = assessment.disk_outage.get_total();
    const auto may_return = [&](const proto::DiskReport& disk) {
      const Duration delay = disk.is_unseen() ? std::min(options_.rebuild_delay, kUnseenDiskDelay)
                                              : options_.rebuild_delay;
      return is_absent(disk) && disk.condition() != proto::DISK_FAILED &&
             !is_draining(record, disk.disk_id()) &&
             (std::min(absence, tracker_.get_time_since_maintenance(server_id)) < delay ||
              is_mass_outage || record.is_in_maintenance());
    };
    // By the failure timeout, the servers that failed at the same moment are known to have.
    assessment.are_absent_disks_lost =
        std::min(absence, tracker_.get_running_time()) >= options_.failure_timeout &&
        std::ranges::none_of(view.get_disk_reports(), may_return);
    // A refill leaves two members for a moment, so a transient error must not start one.
    assessment.has_awaited_disk = false;
    for (const proto::DiskReport& disk : view.get_disk_reports()) {
      if (is_absent(disk)) {
        const std::pair key(server_id, disk.disk_id());
        const auto previous = previous_start_times.find(key);
        const Duration start_time = previous == previous_start_times.end() ? now : previous->second;
        absence_start_times_[key] = start_time;
        assessment.has_awaited_disk |=
            now - start_time < kMinRefillDelay && disk.condition() != proto::DISK_FAILED &&
            get_directive(record, disk.disk_id()).goal() != proto::DISK_GOAL_REMOVE;
      }
    }
    // The server joins its rows again only after the release, so it leaves all of them or none.
    const auto can_leave_row = [&](PartitionId partition_id) {
      const ServerSet& replicas = state_.get_map().rows[partition_id].replicas;
      return (replicas.size() == kReplicaCount || !replicas.contains(server_id)) &&
             tracker_.are_other_replicas_at_least(server_id, partition_id, CopyState::kComplete);
    };
    assessment.may_refill = assessment.are_absent_disks_lost && !assessment.has_awaited_disk &&
                            !is_server_awaited && view.heartbeat.disk_heartbeat().can_refill() &&
                            std::ranges::all_of(view.missing_partitions, can_leave_row) &&
                            are_retained_copies_unneeded(server_id);
  }
}

std::size_t DiskPolicy::update_suspects() {
  std::vector<std::pair<ServerId, const proto::DiskReport*>> disks;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    tracker_.edit_assessment(server_id).slow_disk_ids.clear();
    for (const proto::DiskReport& disk : tracker_.get_view(server_id).get_disk_reports()) {
      if (tracker_.is_up(server_id) && disk.condition() == proto::DISK_UP) {
        disks.emplace_back(server_id, &disk);
      }
    }
  }
  const auto get_latency = [](const auto& disk) -> Duration {
    return std::chrono::microseconds(
        static_cast<std::uint32_t>(disk.second->latency_microseconds()));
  };
  const auto median = disks.begin() + std::ssize(disks) / 2;
  std::ranges::nth_element(disks, median, {}, get_latency);
  const Duration now = tracker_.get_running_time();
  const Duration elapsed = now - std::exchange(suspect_update_time_, now);
  for (const auto& entry : disks) {
    const auto& [server_id, disk] = entry;
    const bool is_slow = get_latency(entry) >
                         std::max(kMinSlowLatency, kSlowFactorOverMedian * get_latency(*median));
    const auto previous = suspects_.find(disk->disk_id());
    if (!is_slow && disk->defect().empty()) {
      if (previous != suspects_.end()) {
        previous->second.evidence_time =
            std::max(previous->second.evidence_time - elapsed, Duration());
      }
      continue;
    }
    const Duration added_time = previous == suspects_.end() ? Duration() : elapsed;
    Suspect& suspect = suspects_.try_emplace(disk->disk_id(), Suspect{server_id}).first->second;
    suspect.evidence_time += added_time;
    suspect.last_time = now;
    suspect.defect = disk->defect();
  }
  absl::erase_if(suspects_, [&](const auto& entry) {
    return now - entry.second.last_time > kSuspicionTimeout ||
           !state_.get_map().servers.contains(entry.second.server_id);
  });
  for (const auto& [disk_id, suspect] : suspects_) {
    if (suspect.defect.empty() && suspect.evidence_time >= kSlowDelay) {
      tracker_.edit_assessment(suspect.server_id).slow_disk_ids.insert(disk_id);
    }
  }
  return disks.size();
}

void DiskPolicy::update_automatic_drains(ChangeDraft& draft, std::size_t disk_count) {
  // Many suspects at once have a common cause, which a drain would only make worse.
  const std::size_t max_count = std::max<std::size_t>(disk_count < 8 ? 1 : 2, disk_count / 20);
  const std::size_t confirmed_count = std::ranges::count_if(
      suspects_, [](const auto& entry) { return entry.second.evidence_time >= kSlowDelay; });
  if (confirmed_count > max_count) {
    next_drain_time_ = tracker_.get_running_time() + kSlowDelay;
  }
  if (suspects_.size() > max_count || tracker_.get_running_time() < next_drain_time_) {
    return;
  }
  const Duration drain_delay = kSlowDelay + std::min(options_.rebuild_delay, kMaxDrainDelay);
  std::size_t running_count = 0;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    running_count += tracker_.get_view(server_id).draining_partitions.empty() ? 0 : 1;
  }
  for (const auto& [disk_id, suspect] : suspects_) {
    if (running_count <= disk_count / 100 && suspect.evidence_time >= drain_delay &&
        suspect.last_time == tracker_.get_running_time() &&
        draft.find_entry(suspect.server_id) != nullptr &&
        !is_draining(*draft.find_record(suspect.server_id), disk_id) &&
        validate_drain(draft, suspect.server_id, disk_id, kMaxFillForAutomaticDrain)) {
      const std::string reason =
          suspect.defect.empty() ? "it was far slower than the other disks" : suspect.defect;
      spdlog::warn("draining disk_id={:016x} of server {}: {}", disk_id, suspect.server_id, reason);
      put_directive(draft, suspect.server_id, disk_id, proto::DISK_GOAL_DRAIN, reason);
      ++running_count;
    }
  }
}

void DiskPolicy::start_conversion(ChangeDraft& draft, std::size_t disk_count) const {
  const proto::DiskEncryption& encryption = state_.get_disk_encryption();
  if (encryption.recovery_public_key().empty() || encryption.is_paused() ||
      !impaired_server_ids_.empty()) {
    return;
  }
  std::size_t running_count = 0;
  std::vector<std::pair<ServerId, std::uint64_t>> candidates;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    if (!tracker_.is_up(server_id) || draft.find_entry(server_id) == nullptr) {
      continue;
    }
    const proto::ServerRecord& record = *draft.find_record(server_id);
    const ServerView& view = tracker_.get_view(server_id);
    const bool is_busy = view.has_absent_disk() || view.heartbeat.disk_heartbeat().is_balancing() ||
                         std::ranges::count(record.disk_directives(), proto::DISK_GOAL_ENCRYPT,
                                            &proto::DiskDirective::goal) > 0;
    running_count += is_busy ? 1 : 0;
    for (const proto::DiskReport& disk : view.get_disk_reports()) {
      if (!is_busy && can_save_keys(view) && disk.condition() == proto::DISK_UP &&
          !disk.is_encrypted() && !is_draining(record, disk.disk_id()) &&
          !suspects_.contains(disk.disk_id()) && record.membership() == proto::MEMBERSHIP_ACTIVE &&
          !record.is_in_maintenance()) {
        candidates.emplace_back(server_id, disk.disk_id());
      }
    }
  }
  if (running_count > disk_count / 100) {
    return;
  }
  // A validation visits every disk, so a cluster without room tries only a few at a time.
  constexpr std::size_t kMaxValidationCount = 16;
  for (std::size_t count = 0; count < std::min(candidates.size(), kMaxValidationCount); ++count) {
    const auto [server_id, disk_id] =
        candidates[(count + tracker_.get_running_time() / 1min) % candidates.size()];
    if (validate_drain(draft, server_id, disk_id, kMaxFillForAutomaticDrain)) {
      spdlog::info("draining disk_id={:016x} of server {} to encrypt it", disk_id, server_id);
      put_directive(draft, server_id, disk_id, proto::DISK_GOAL_ENCRYPT, "it is being encrypted");
      return;
    }
  }
}

void DiskPolicy::update_record(ChangeDraft& draft, ServerId server_id) const {
  const ServerView& view = tracker_.get_view(server_id);
  const proto::ServerRecord& record = state_.get_servers().at(server_id);
  const auto is_obsolete = [&](const proto::DiskDirective& directive) {
    // A poor disk is better than none.
    return std::ranges::count(view.get_disk_reports(), directive.disk_id(),
                              &proto::DiskReport::disk_id) == 0 ||
           (directive.goal() == proto::DISK_GOAL_ENCRYPT && !can_save_keys(view)) ||
           (!directive.reason().empty() &&
            !validate_drain(draft, server_id, directive.disk_id(), kNearlyFullFraction));
  };
  if (const auto obsolete = std::ranges::find_if(record.disk_directives(), is_obsolete);
      obsolete != record.disk_directives().end()) {
    draft.edit_record(server_id).mutable_disk_directives()->DeleteSubrange(
        static_cast<int>(obsolete - record.disk_directives().begin()), 1);
  }
  for (const proto::DiskReport& disk : view.get_disk_reports()) {
    if (disk.condition() == proto::DISK_UP &&
        get_directive(record, disk.disk_id()).is_data_loss_confirmed()) {
      // The confirmation does not cover the writes that the disk acknowledges from now on.
      put_directive(draft, server_id, disk.disk_id(), proto::DISK_GOAL_REMOVE, "");
    }
  }
  // Until the server names a draining disk's partitions, a lower weight would move other ones.
  const bool is_drain_unreported =
      view.draining_partitions.empty() &&
      std::ranges::any_of(view.get_disk_reports(), [&](const proto::DiskReport& disk) {
        return disk.partition_count() > 0 && is_draining(record, disk.disk_id());
      });
  const double weight = draft.find_entry(server_id)->weight;
  if (!is_drain_unreported && std::abs(compute_weight(*draft.find_record(server_id)) - weight) >
                                  kWeightTolerance * weight) {
    update_weight(draft, server_id);
  }
}

Result<void> DiskPolicy::validate_drain(const ChangeDraft& draft, ServerId server_id,
                                        std::uint64_t disk_id, double max_fill) const {
  absl::btree_map<std::string_view, SpaceUsage> hosts;
  SpaceUsage total;
  for (const auto& [other_id, entry] : state_.get_map().servers) {
    const proto::ServerRecord& record = *draft.find_record(other_id);
    const bool is_active = record.membership() == proto::MEMBERSHIP_ACTIVE &&
                           !record.is_replaced() &&
                           tracker_.get_silence(other_id) < options_.rebuild_delay;
    SpaceUsage& host = hosts[entry.host];
    for (const proto::DiskState& disk : tracker_.get_view(other_id).heartbeat.disks()) {
      const bool is_usable =
          is_active && disk.disk_id() != disk_id && !is_draining(record, disk.disk_id());
      for (SpaceUsage* space : {&host, &total}) {
        space->capacity_bytes += is_usable ? disk.capacity_bytes() : 0;
        space->used_bytes += state_.get_partition_count(other_id) > 0 ? disk.used_bytes() : 0;
      }
    }
  }
  SpaceUsage own_host = hosts.at(state_.get_map().servers.at(server_id).host);
  absl::erase_if(hosts, [](const auto& host) { return host.second.capacity_bytes == 0; });
  if (hosts.size() < kReplicaCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "only {} hosts would remain for {} replicas; add a disk or a server",
                      hosts.size(), kReplicaCount);
  }
  // Each of three hosts holds every partition, so none can take over another's. A host may
  // still be receiving its copy from a server that leaves.
  own_host.used_bytes =
      std::max<std::uint64_t>(own_host.used_bytes, total.used_bytes / kReplicaCount);
  const SpaceUsage& space =
      hosts.size() == kReplicaCount && own_host.capacity_bytes > 0 ? own_host : total;
  if (space.is_fuller_than(max_fill)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} of data would fill over {:.0f}% of the remaining {}; add a disk first",
                      format_size(space.used_bytes), 100 * max_fill,
                      format_size(space.capacity_bytes));
  }
  return {};
}

bool DiskPolicy::are_retained_copies_unneeded(ServerId server_id) const {
  // The state may lack copies that an unconfirmed row needs.
  if (state_.get_history().get_unconfirmed_count() > 0 || tracker_.awaits_inventory(server_id)) {
    return false;
  }
  const auto& copies = state_.get_retained_copies();
  for (auto copy = copies.lower_bound({server_id, 0});
       copy != copies.end() && copy->first.server_id == server_id; ++copy) {
    const PartitionId partition_id = copy->first.partition_id;
    const auto has_state = [&](CopyState lowest, CopyState highest) {
      return [=, this](ServerId replica_id) {
        const CopyState state = tracker_.get_copy_state(replica_id, partition_id);
        return lowest <= state && state <= highest;
      };
    };
    // A replica that is down or missing may need this server to replace it, so it cannot be
    // awaited.
    const ServerSet& replicas = state_.get_map().rows[partition_id].replicas;
    if (state_.is_abandoned(copy->first) || !state_.get_map().rows[partition_id].is_serving() ||
        !replicas.has_majority(has_state(CopyState::kComplete, CopyState::kComplete)) ||
        std::ranges::any_of(replicas, has_state(CopyState::kRecovering, CopyState::kIncomplete))) {
      return false;
    }
  }
  return true;
}

proto::DiskOrders DiskPolicy::build_orders(ServerId server_id, const Assignment* assignment) {
  const proto::ServerRecord& record = state_.get_servers().at(server_id);
  const ServerView& view = tracker_.get_view(server_id);
  ServerAssessment& assessment = tracker_.edit_assessment(server_id);
  proto::DiskOrders orders;
  *orders.mutable_directives() = record.disk_directives();
  orders.mutable_impaired_server_ids()->Add(impaired_server_ids_.begin(),
                                            impaired_server_ids_.end());
  orders.mutable_given_up_server_ids()->Add(given_up_server_ids_.begin(),
                                            given_up_server_ids_.end());
  orders.set_was_duplicate_refused(std::exchange(assessment.was_duplicate_refused, false));
  orders.set_must_drain_locally(
      assignment != nullptr && !view.draining_partitions.empty() &&
      std::ranges::all_of(view.draining_partitions, [&](PartitionId partition_id) {
        return (*assignment)[partition_id].contains(server_id);
      }));
  const bool has_no_data = state_.get_last_volume_id() == 0 && assessment.are_absent_disks_lost &&
                           view.heartbeat.disk_heartbeat().can_refill();
  // A drained server is about to lose its vote. Until then, commits may need its disks.
  const bool is_leaving_voter = compute_weight(record) == 0 &&
                                state_.get_partition_count(server_id) == 0 &&
                                (is_voter(state_.get_commits().sets(), server_id) ||
                                 is_voter(state_.get_commits().previous_sets(), server_id));
  for (const proto::DiskReport& disk : view.get_disk_reports()) {
    if (is_leaving_voter && disk.condition() == proto::DISK_UP) {
      continue;
    }
    const proto::DiskGoal goal = get_directive(record, disk.disk_id()).goal();
    const bool is_leaving = (is_absent(disk) && assessment.are_absent_disks_lost) ||
                            goal == proto::DISK_GOAL_REMOVE || goal == proto::DISK_GOAL_ENCRYPT;
    if ((is_absent(disk) && (assessment.is_release_forced || has_no_data)) ||
        (is_leaving && disk.is_registered() &&
         (disk.partition_count() == 0 || is_mutated("r10_release_needed_disk")) &&
         are_retained_copies_unneeded(server_id))) {
      orders.add_released_disk_ids(disk.disk_id());
    }
  }
  return orders;
}

void DiskPolicy::add_forgotten_copies(ServerId server_id, proto::HeartbeatReply& reply) const {
  const ServerView& view = tracker_.get_view(server_id);
  if (view.has_absent_disk()) {
    return;
  }
  for (const PartitionId partition_id : absl::btree_set<PartitionId>(
           view.salvageable_partitions.begin(), view.salvageable_partitions.end())) {
    if (!state_.get_map().rows[partition_id].has_member(server_id) &&
        !state_.get_retained_copies().contains({server_id, partition_id}) &&
        tracker_.is_fully_replicated(partition_id)) {
      reply.add_copies_to_delete()->set_partition_id(partition_id);
    }
  }
}

Result<proto::Empty> DiskPolicy::set_goal(ChangeDraft& draft,
                                          const proto::SetDiskGoalRequest& request) {
  if (!proto::DiskGoal_IsValid(request.goal()) || request.goal() == proto::DISK_GOAL_ENCRYPT) {
    return make_error(ErrorCode::kInvalidArgument, "goal={} is unknown",
                      static_cast<int>(request.goal()));
  }
  const std::string subject = fmt::format("disk {:016x}", request.disk_id());
  for (const auto& server : state_.get_map().servers) {
    const ServerId server_id = server.first;
    const auto& disks = tracker_.get_view(server_id).get_disk_reports();
    const auto disk = std::ranges::find(disks, request.disk_id(), &proto::DiskReport::disk_id);
    if (disk == disks.end()) {
      continue;
    }
    const proto::DiskDirective& previous =
        get_directive(*draft.find_record(server_id), request.disk_id());
    const bool is_given_up =
        request.is_data_loss_confirmed() && request.goal() == proto::DISK_GOAL_REMOVE;
    if (is_given_up && disk->condition() == proto::DISK_UP) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} was last reported as up; remove it without --confirm-data-loss",
                        subject);
    }
    const bool needs_room =
        request.goal() != proto::DISK_GOAL_USE && disk->partition_count() > 0 && !is_given_up;
    return check_not_superseded(subject, previous.sequence(), request.known_sequence())
        .and_then([&] {
          return needs_room
                     ? validate_drain(draft, server_id, request.disk_id(), kNearlyFullFraction)
                     : Result<void>();
        })
        .map([&] {
          suspects_.erase(request.disk_id());
          put_directive(draft, server_id, request.disk_id(), request.goal(), "", is_given_up);
          return proto::Empty();
        });
  }
  return make_error(ErrorCode::kNotFound, "no running server reports {}; see `kobalt disk list`",
                    subject);
}

}  // namespace kobalt
