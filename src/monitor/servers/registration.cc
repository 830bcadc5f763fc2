#include "monitor/servers/registration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/label.h"
#include "base/map_lookup.h"
#include "base/mutation.h"
#include "base/units.h"
#include "monitor/servers/disk_records.h"
#include "monitor/servers/sites.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {
namespace {

constexpr int kMaxDiskCount = 256;

bool has_equal_position(const proto::DiskState& first, const proto::DiskState& second) {
  return first.disk_id() == second.disk_id() && first.log_position() == second.log_position() &&
         first.nonce() == second.nonce();
}

bool have_equal_positions(const DiskStates& left, const DiskStates& right) {
  return std::ranges::equal(left, right, has_equal_position);
}

Result<void> validate_description(const proto::RegisterServerRequest& request) {
  if (request.address().empty() || request.host().empty() || !is_valid_label(request.address()) ||
      !is_valid_label(request.host()) || !is_valid_label(request.rack()) ||
      !is_valid_label(request.site()) || !is_valid_label(request.machine_id()) ||
      request.disks_size() > kMaxDiskCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "server_id={} needs an address and a host, labels of at most {} bytes "
                      "without control characters, and at most {} disks",
                      request.server_id(), kMaxLabelBytes, kMaxDiskCount);
  }
  return {};
}

Result<void> validate_checked_disks(const proto::ServerRecord& record,
                                    const DiskStates& checked_disks) {
  for (const proto::DiskState& disk : checked_disks) {
    const auto known =
        std::ranges::find(record.disks(), disk.disk_id(), &proto::DiskState::disk_id);
    if (known != record.disks().end() && disk.log_position() < known->log_position()) {
      return make_error(ErrorCode::kConflict,
                        "disk_id={:016x} was checked at log_position={}, but had reached {}",
                        disk.disk_id(), disk.log_position(), known->log_position());
    }
  }
  return {};
}

/// Returns whether a recovery may have lost all registrations of the server.
bool may_registration_be_lost(const ChangeDraft& draft, ServerId server_id) {
  return draft.find_entry(server_id) == nullptr &&
         spans_recovery(0, draft.get_state().get_map().epoch);
}

bool is_live(const ServerTracker& tracker, ServerId server_id) {
  return tracker.get_view(server_id).liveness != Liveness::kDown &&
         !is_mutated("identity_copy_evicts_live_server");
}

/// Returns the server's committed entry if `request` comes from another address or machine. While
/// the server is live, another network namespace counts too, because it can bind the same address.
template <typename Request>
const ServerEntry* find_other_machine(const ClusterState& state, const Request& request,
                                      const ServerTracker& tracker) {
  const auto server_id = static_cast<ServerId>(request.server_id());
  const ServerEntry* entry = find_value(state.get_map().servers, server_id);
  if (entry == nullptr || !entry->is_registered() || request.address().empty()) {
    return nullptr;
  }
  const auto select_id = [&](std::string_view machine_id) {
    return is_live(tracker, server_id) ? machine_id : machine_id.substr(0, machine_id.find('/'));
  };
  const std::string_view registered_id = select_id(state.get_servers().at(server_id).machine_id());
  const std::string_view requested_id = select_id(request.machine_id());
  const bool has_other_id =
      !registered_id.empty() && !requested_id.empty() && registered_id != requested_id;
  return has_other_id || entry->address != request.address() ? entry : nullptr;
}

/// Returns the request's address, followed by its hardware id if it has one.
std::string get_opener_name(const proto::GetRegistrationRequest& request) {
  return request.address() + "\n" + request.machine_id().substr(0, request.machine_id().find('/'));
}

/// `cluster join` sends no hardware id, so that counts only if both names have one.
bool is_same_opener(std::string_view first, std::string_view second) {
  return first == second || (first.ends_with('\n') && second.starts_with(first)) ||
         (second.ends_with('\n') && first.starts_with(second));
}

/// No timeout bounds a write that has left a process, so only its own report excludes one. That
/// must have reached this leader, because an earlier one may have let a process open the disks
/// since. It could not record that: a commit may need the vote on those disks.
bool may_other_machine_write(const ClusterState& state, const ServerTracker& tracker,
                             const proto::GetRegistrationRequest& request) {
  const auto server_id = static_cast<ServerId>(request.server_id());
  const ServerView& view = tracker.get_view(server_id);
  const proto::ServerRecord& record = state.get_servers().at(server_id);
  // A report that a later process has retracted may still arrive (rule R15).
  const bool is_released =
      state.is_enabled(Feature::kAwaitedMembers) && !is_mutated("identity_new_leader_trusts_stop")
          ? view.released_incarnation == state.get_map().servers.at(server_id).incarnation &&
                view.released_incarnation >= record.min_stop_incarnation()
          : record.is_stopped_cleanly();
  return !is_released || (!view.opener_address.empty() &&
                          !is_same_opener(view.opener_address, get_opener_name(request)));
}

/// Keeps the hardware id of an opener that `request` names without it.
void record_opener(const ClusterState& state, ServerTracker& tracker,
                   const proto::GetRegistrationRequest& request) {
  const auto server_id = static_cast<ServerId>(request.server_id());
  const std::string name = get_opener_name(request);
  if (state.get_map().servers.contains(server_id) &&
      !tracker.get_view(server_id).opener_address.starts_with(name)) {
    tracker.record_opener(server_id, name);
  }
}

/// A copy of a server's disks passes the rollback check, so only silence shows that they moved.
Result<void> validate_uniqueness(const ClusterState& state, const ServerTracker& tracker,
                                 const proto::RegisterServerRequest& request) {
  const auto server_id = static_cast<ServerId>(request.server_id());
  const ServerEntry* entry = find_other_machine(state, request, tracker);
  if (entry == nullptr) {
    return {};
  }
  if (is_live(tracker, server_id)) {
    return make_error(ErrorCode::kConflict,
                      "server_id={} is in use by the server at {}; stop it or choose another id",
                      server_id, entry->address);
  }
  const DiskStates& known_disks = state.get_servers().at(server_id).disks();
  if (entry->address != request.address() && !known_disks.empty() &&
      std::ranges::find_first_of(known_disks, request.disks(), {}, &proto::DiskState::disk_id,
                                 &proto::DiskState::disk_id) == known_disks.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server_id={} belongs to the server at {}, and none of its disks is at {}",
                      server_id, entry->address, request.address());
  }
  return {};
}

/// A server that names no rack, as after a reinstallation, has not moved. Without its rack, it
/// could be given replicas of the same partitions as its neighbours.
std::string select_rack(const ServerEntry* previous, const proto::RegisterServerRequest& request) {
  return request.rack().empty() && previous != nullptr ? previous->rack : request.rack();
}

/// Returns the server's record with its latest positions, or an empty one for a new server.
Result<proto::ServerRecord> read_record(ChangeDraft& draft, const ServerTracker& tracker,
                                        std::uint32_t raw_server_id) {
  const Result<ServerId> server_id = parse_server_id(raw_server_id);
  if (!server_id) {
    return forward_error(server_id);
  }
  save_positions(draft, tracker, *server_id);
  const proto::ServerRecord* record = draft.find_record(*server_id);
  if (record != nullptr && record->is_removed()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "server_id={} was removed from the cluster; wipe its disks and use a new id",
                      *server_id);
  }
  return record == nullptr ? proto::ServerRecord() : *record;
}

/// Records the disks of `previous_disks` that `record` lacks, so that `disk erase` accepts them.
void record_removed_disks(proto::ServerRecord& record, const DiskStates& previous_disks) {
  auto& disk_ids = *record.mutable_removed_disk_ids();
  for (const proto::DiskState& disk : previous_disks) {
    if (std::ranges::count(record.disks(), disk.disk_id(), &proto::DiskState::disk_id) == 0) {
      disk_ids.Add(disk.disk_id());
    }
  }
  disk_ids.erase(disk_ids.begin(), disk_ids.end() - std::min(disk_ids.size(), kMaxDiskCount));
}

/// A disk stays stopped while it is absent. An open one has a new nonce or a later position.
void retain_stopped_disks(proto::ServerRecord& record, const DiskStates& previous_disks) {
  const auto is_open = [&](std::uint64_t disk_id) {
    const auto previous = std::ranges::find(previous_disks, disk_id, &proto::DiskState::disk_id);
    return previous == previous_disks.end() ||
           std::ranges::none_of(record.disks(), std::bind_front(has_equal_position, *previous));
  };
  auto& disk_ids = *record.mutable_stopped_disk_ids();
  disk_ids.erase(std::remove_if(disk_ids.begin(), disk_ids.end(), is_open), disk_ids.end());
}

void record_stopped_disks(proto::ServerRecord& record, const DiskStates& stopped_disks) {
  for (const proto::DiskState& disk : record.disks()) {
    if (std::ranges::count(stopped_disks, disk.disk_id(), &proto::DiskState::disk_id) > 0 &&
        std::ranges::count(record.stopped_disk_ids(), disk.disk_id()) == 0) {
      record.add_stopped_disk_ids(disk.disk_id());
    }
  }
}

/// A recovery from an outdated state has lost the reservations of the lowest free ids, or of those
/// that follow an earlier recovery's first id. So each continues from a high, random id.
ServerId select_first_server_id(const ClusterState& state) {
  constexpr ServerId kMinRecoveredId = 10'000;
  constexpr ServerId kRecoveredIdCount = 45'000;
  const proto::CommitHistory& commits = state.get_commits();
  return commits.lost_changes().ranges().empty()
             ? 1
             : kMinRecoveredId + (commits.history_id().recovery_id() % kRecoveredIdCount);
}

}  // namespace

Result<ServerId> parse_server_id(std::uint32_t server_id) {
  if (server_id == 0 || server_id > std::numeric_limits<ServerId>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "server_id={} is not between 1 and {}",
                      server_id, std::numeric_limits<ServerId>::max());
  }
  return static_cast<ServerId>(server_id);
}

Result<void> validate_incarnation(const ServerEntry* entry, std::uint32_t server_id,
                                  Incarnation incarnation) {
  if (entry == nullptr || entry->incarnation != incarnation) {
    return make_error(ErrorCode::kConflict, "server_id={} is not registered with incarnation={}",
                      server_id, incarnation);
  }
  return {};
}

void save_positions(ChangeDraft& draft, const ServerTracker& tracker, ServerId server_id) {
  const ServerEntry* entry = draft.find_entry(server_id);
  if (entry == nullptr || !draft.get_state().get_map().servers.contains(server_id) ||
      is_mutated("r10_ignore_heartbeat_positions")) {
    return;
  }
  const proto::HeartbeatRequest& heartbeat = tracker.get_view(server_id).heartbeat;
  if (heartbeat.incarnation() != entry->incarnation) {
    return;
  }
  const DiskStates& saved_disks = draft.find_record(server_id)->disks();
  DiskStates disks = saved_disks;
  merge_disks(disks, heartbeat.disks());
  if (!have_equal_positions(disks, saved_disks)) {
    draft.edit_record(server_id).mutable_disks()->Swap(&disks);
  }
}

void save_outage_times(ChangeDraft& draft, const ServerTracker& tracker, ServerId server_id) {
  if (const proto::OutageTimes times = tracker.build_outage_times(server_id);
      times.SerializeAsString() !=
      draft.find_record(server_id)->outage_times().SerializeAsString()) {
    *draft.edit_record(server_id).mutable_outage_times() = times;
  }
}

void save_deletions(ChangeDraft& draft, const ServerTracker& tracker, ServerId server_id) {
  bool has_deletion = false;
  for (const proto::RetainedCopy& copy : tracker.get_view(server_id).heartbeat.deleted_copies()) {
    const ReplicaKey key{server_id, copy.partition_id()};
    const Epoch* leave_epoch = find_value(draft.get_state().get_retained_copies(), key);
    if (leave_epoch != nullptr && *leave_epoch == copy.leave_epoch()) {
      draft.erase_retained_copy(key);
      has_deletion = true;
    }
  }
  if (has_deletion) {
    save_positions(draft, tracker, server_id);
  }
}

Result<proto::ReserveServerIdReply> reserve_server_id(ChangeDraft& draft) {
  for (ServerId server_id = select_first_server_id(draft.get_state()); server_id != 0;
       ++server_id) {
    if (draft.find_record(server_id) == nullptr) {
      proto::ReserveServerIdReply reply;
      reply.set_server_id(draft.edit_record(server_id).server_id());
      return reply;
    }
  }
  return make_error(ErrorCode::kNoSpace, "every server id has been used");
}

Result<proto::Registration> get_registration(ChangeDraft& draft, ServerTracker& tracker,
                                             const proto::GetRegistrationRequest& request) {
  return read_record(draft, tracker, request.server_id())
      .map([&](const proto::ServerRecord& record) {
        proto::Registration registration;
        if (const ServerEntry* entry = draft.find_entry(request.server_id())) {
          registration.set_incarnation(entry->incarnation);
        }
        registration.set_may_be_lost(may_registration_be_lost(draft, request.server_id()));
        if (record.has_recovered_incarnation() ||
            (registration.may_be_lost() && draft.is_enabled(Feature::kStoredRows))) {
          registration.set_recovered_incarnation(record.recovered_incarnation());
        }
        *registration.mutable_disks() = record.disks();
        *registration.mutable_stopped_disk_ids() = record.stopped_disk_ids();
        *registration.mutable_disk_paths() = record.disk_paths();
        // A process asks without a known state before it opens any disk.
        const bool is_start = !request.has_known_state() && !request.address().empty();
        if (const ServerEntry* other = find_other_machine(draft.get_state(), request, tracker)) {
          registration.set_other_machine_address(other->address);
          registration.set_is_other_machine_live(
              is_live(tracker, request.server_id()) ||
              (is_start && !tracker.try_start_takeover(request.server_id())));
          registration.set_may_other_machine_write(
              may_other_machine_write(draft.get_state(), tracker, request));
        } else if (is_start) {
          tracker.record_registered_machine_start(request.server_id());
        }
        if (is_start && !registration.is_other_machine_live() &&
            !registration.may_other_machine_write()) {
          record_opener(draft.get_state(), tracker, request);
        }
        if (is_start && !registration.is_other_machine_live() &&
            is_valid_label(request.address())) {
          tracker.record_refused_address(
              request.server_id(), registration.may_other_machine_write() ? request.address() : "");
        }
        if (registration.is_other_machine_live()) {
          tracker.edit_assessment(request.server_id()).was_duplicate_refused = true;
        } else if (request.has_known_state()) {
          tracker.record_rollback_check(request.server_id());
        }
        return registration;
      });
}

Result<proto::RegisterServerReply> register_server(ChangeDraft& draft, const ServerTracker& tracker,
                                                   const proto::RegisterServerRequest& request) {
  const Result<proto::ServerRecord> previous = validate_description(request).and_then(
      [&] { return read_record(draft, tracker, request.server_id()); });
  if (!previous) {
    return forward_error(previous);
  }
  const auto server_id = static_cast<ServerId>(request.server_id());
  const ServerEntry* entry = draft.find_entry(server_id);
  const Incarnation registered = entry == nullptr ? 0 : entry->incarnation;
  proto::RegisterServerReply reply;
  if (entry != nullptr && request.incarnation() == registered &&
      request.address() == entry->address &&
      have_equal_positions(request.disks(), previous->disks())) {
    // The reply to the first request was lost.
    reply.set_was_stopped_cleanly(previous->was_stopped_cleanly());
    return reply;
  }
  const bool may_be_lost =
      may_registration_be_lost(draft, server_id) || previous->has_recovered_incarnation();
  if (may_be_lost ? request.incarnation() <= registered : request.incarnation() != registered + 1) {
    return make_error(ErrorCode::kConflict,
                      "server_id={} cannot register incarnation={} after incarnation={}", server_id,
                      request.incarnation(), registered);
  }
  if (const Result<void> validity =
          validate_checked_disks(*previous, request.checked_disks()).and_then([&] {
            return validate_uniqueness(draft.get_state(), tracker, request);
          });
      !validity) {
    return forward_error(validity);
  }
  const Result<std::string> site = select_site(draft, request);
  if (!site) {
    return forward_error(site);
  }
  spdlog::info("server {} registers incarnation={} at {} with disk_count={}", server_id,
               request.incarnation(), request.address(), request.disks_size());
  reply.set_was_stopped_cleanly(registered == 0 || previous->is_stopped_cleanly());
  proto::ServerRecord& record = draft.edit_record(server_id);
  record.clear_recovered_incarnation();
  if (may_be_lost && draft.is_enabled(Feature::kStoredRows)) {
    record.set_needs_inventory(true);
  }
  *record.mutable_disks() = request.disks();
  // Disks that kept serving have been heard of since the request was built.
  for (proto::DiskState& disk : *record.mutable_disks()) {
    const auto seen =
        std::ranges::find(previous->disks(), disk.disk_id(), &proto::DiskState::disk_id);
    if (seen != previous->disks().end() &&
        std::ranges::count(request.reinstated_disk_ids(), disk.disk_id()) == 0) {
      disk.set_log_position(std::max(disk.log_position(), seen->log_position()));
    }
  }
  if (draft.is_enabled(Feature::kResumption)) {
    record.set_min_stop_incarnation(request.incarnation());
  }
  record.set_machine_id(request.machine_id());
  *record.mutable_disk_paths() = request.disk_paths();
  record_removed_disks(record, previous->disks());
  if (!is_mutated("r10_keep_stopped_disks")) {
    retain_stopped_disks(record, previous->disks());
  }
  record.set_was_stopped_cleanly(reply.was_stopped_cleanly());
  record.set_is_stopped_cleanly(record.is_stopped_cleanly() && is_mutated("r10_keep_stop_mark"));
  draft.put_entry(server_id, {.address = request.address(),
                              .host = request.host(),
                              .rack = select_rack(draft.find_entry(server_id), request),
                              .site = *site,
                              .incarnation = request.incarnation()});
  update_weight(draft, server_id);
  return reply;
}

Result<proto::Empty> stop_server(ChangeDraft& draft, const ServerTracker& tracker,
                                 const proto::StopServerRequest& request) {
  return parse_server_id(request.server_id()).and_then([&](ServerId server_id) {
    return validate_incarnation(draft.find_entry(server_id), server_id, request.incarnation())
        .map([&] {
          if (request.is_probe() ||
              request.incarnation() < draft.find_record(server_id)->min_stop_incarnation()) {
            return proto::Empty();
          }
          save_positions(draft, tracker, server_id);
          proto::ServerRecord& record = draft.edit_record(server_id);
          if (request.is_retraction()) {
            record.set_min_stop_incarnation(request.incarnation() + 1);
            record.clear_is_stopped_cleanly();
            record.clear_stopped_disk_ids();
          } else if (!request.are_disks_released()) {
            merge_disks(*record.mutable_disks(), request.disks());
            record.set_is_stopped_cleanly(!request.is_recovering());
            if (draft.is_enabled(Feature::kStoppedDisks)) {
              record_stopped_disks(record, request.disks());
            }
          }
          return proto::Empty();
        });
  });
}

std::uint32_t compute_weight(const proto::ServerRecord& record) {
  if (record.membership() != proto::MEMBERSHIP_ACTIVE || record.is_replaced()) {
    return 0;
  }
  std::uint64_t capacity_bytes = 0;
  for (const proto::DiskState& disk : record.disks()) {
    capacity_bytes += is_draining(record, disk.disk_id()) ? 0 : disk.capacity_bytes();
  }
  return std::min<std::uint64_t>((capacity_bytes + kMiB - 1) / kMiB,
                                 std::numeric_limits<std::uint32_t>::max());
}

void update_weight(ChangeDraft& draft, ServerId server_id) {
  ServerEntry entry = *draft.find_entry(server_id);
  entry.weight = compute_weight(*draft.find_record(server_id));
  draft.put_entry(server_id, entry);
}

}  // namespace kobalt
