#include "monitor/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/trash.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/keys/key_status.h"
#include "monitor/servers/abandoned_copies.h"
#include "monitor/servers/reconfiguration.h"
#include "monitor/servers/registration.h"
#include "monitor/status/blocking_snapshots.h"
#include "monitor/status/loss_advice.h"
#include "monitor/status/scrub_status.h"
#include "monitor/status/status_report.h"
#include "monitor/upgrade/finalization.h"
#include "protocol/messages/founding_id.h"

namespace kobalt {
namespace {

/// Servers process the list in one step.
constexpr int kMaxDeletionsPerHeartbeat = 4096;

}  // namespace

Leader::Leader(const RpcContext& context, const KeyValueContext& store_context, ChangeLog& log,
               ReplayedLog content, Task restart_handler)
    : loop_(context.loop),
      log_(log),
      options_(store_context.options),
      tick_interval_(std::min(store_context.get_keepalive_interval(), options_.epoch_interval)),
      state_(std::move(content.state)),
      tracker_(state_, options_, loop_.get_time()),
      leases_(options_.lease_duration, loop_.get_time()),
      expiry_checks_(state_, tracker_, leases_, loop_.get_time()),
      releases_(state_, tracker_, options_),
      activity_(state_, loop_.get_time()),
      watches_(loop_, state_, leases_),
      gateways_(tracker_, options_.lease_duration),
      command_relay_(loop_, state_, gateways_, options_.lease_duration),
      membership_(tracker_, options_),
      disk_policy_(state_, tracker_, options_),
      row_confirmation_(state_, tracker_),
      loss_acceptance_(state_, tracker_, loop_.generate_random()),
      plans_(loop_, state_, tracker_),
      map_sender_(loop_, state_.get_history()),
      distributor_(context, state_, tracker_, generation_log_),
      quorum_(loop_, state_, std::move(content.recent_changes)),
      pipeline_(loop_, {log, quorum_}, state_, options_.epoch_interval,
                [this] { handle_commit(); }),
      recovery_(loop_, state_, quorum_, pipeline_, std::move(restart_handler)),
      status_(context, store_context,
              {state_, tracker_, membership_, plans_, quorum_, gateways_, releases_}),
      space_meter_(context, state_, tracker_),
      lost_changes_(context, state_, tracker_, space_meter_),
      retained_sources_(context, state_, tracker_),
      events_({state_, tracker_, status_, options_, [this] { return get_status(0); }}, pipeline_,
              store_context.leader_token + log.get_term()),
      snapshot_groups_(state_, tracker_, pipeline_),
      trash_time_(state_.get_trash_time()),
      last_round_(log.get_term() << 32),
      first_outage_token_(loop_.generate_random()),
      tick_timer_(loop_) {
  handle_tick();
}

void Leader::handle_tick() {
  tick_timer_.start(tick_interval_, [this] { handle_tick(); });
  const Duration previous_time = tracker_.get_running_time();
  tracker_.advance_time(loop_.get_time());
  activity_.advance_time(loop_.get_time());
  expiry_checks_.advance_time(loop_.get_time(), [this] { return start_check(); });
  status_.advance_time();
  events_.advance_time();
  quorum_.expire_polls();
  if (pipeline_.is_marked_stale() || lost_changes_.has_pending_archive()) {
    log_.extend_election_timeout(offered_archive_bytes_);
  }
  // A retention runs only while `volume restore` could commit.
  if (quorum_.is_reachable() && !pipeline_.is_marked_stale()) {
    trash_time_ += tracker_.get_running_time() - previous_time;
  }
  pipeline_.submit_policy([this](ChangeDraft& draft) { run_policies(draft); });
}

void Leader::handle_commit() {
  tracker_.add_missing_views();
  if (std::exchange(has_uncommitted_drop_, false)) {
    plans_.invalidate_plan();
  }
  distributor_.distribute_epoch();
  watches_.handle_commit();
  snapshot_groups_.handle_commit();
}

void Leader::run_policies(ChangeDraft& draft) {
  draft.set_author(events_.make_cluster_author());
  lost_changes_.restore_lost_changes(draft, leases_);
  // It visits every retained copy, which would delay the epochs of a large change.
  if (!draft.has_edits() && tracker_.get_running_time() >= next_copy_scan_time_) {
    next_copy_scan_time_ = tracker_.get_running_time() +
                           tracker_.get_scan_interval_factor() * tick_interval_ -
                           tick_interval_ / 2;
    record_superseding_servers(draft, tracker_);
  }
  purge_expired_volumes(draft, leases_, get_trash_time());
  release_hidden_origins(draft, leases_);
  snapshot_groups_.advance_groups(draft, leases_, loop_.get_time());
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    save_deletions(draft, tracker_, server_id);
  }
  content_findings_.record_alterations(draft, tracker_);
  key_custody_.update_records(draft);
  if (releases_.advance_delay()) {
    finalize_upgrade(draft);
  }
  status_.update_reachability();
  // Plans in the background while the epoch is not due yet.
  plans_.get_assignment();
  if (pipeline_.is_epoch_due()) {
    edit_map(draft);
  }
  // A commit relies on what its servers have stored, so a disk that loses that must fail its check.
  const Duration now = tracker_.get_running_time();
  if (draft.has_row_edits()) {
    save_all_positions(draft);
  } else if (now - position_time_ >= options_.position_interval || status_.has_unsaved_progress()) {
    pipeline_.submit_operation(TransactionPipeline::Scope::kPositions,
                               [this](ChangeDraft& later_draft) -> Task {
                                 save_all_positions(later_draft);
                                 return [] {};
                               });
  }
}

void Leader::save_all_positions(ChangeDraft& draft) {
  position_time_ = tracker_.get_running_time();
  save_trash_time(draft, get_trash_time());
  status_.save_progress(draft);
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    save_positions(draft, tracker_, server_id);
    save_outage_times(draft, tracker_, server_id);
  }
}

void Leader::edit_map(ChangeDraft& draft) {
  abandon_unsalvaged_copies(draft);
  if (row_confirmation_.apply_inventories(draft)) {
    has_uncommitted_drop_ = true;
    return;
  }
  membership_.update_members(
      draft, loss_acceptance_.is_salvaging() || state_.get_history().get_unconfirmed_count() > 0);
  disk_policy_.update_disks(draft);
  if (loss_acceptance_.advance_salvage(draft,
                                       salvage_fence_.fence_holders(draft, loop_.get_time()))) {
    has_uncommitted_drop_ = true;
    return;
  }
  const Assignment* assignment = plans_.get_assignment();
  if (assignment == nullptr) {
    return;
  }
  Reconfiguration reconfiguration(
      draft, tracker_, *assignment,
      std::bind_front(&HolderTable::may_request_wait_for, &status_.get_holders()));
  // While servers keep joining, each assignment would be outdated by its own epoch.
  if (!pipeline_.has_map_operations()) {
    reconfiguration.assign_empty_rows();
  }
  // An epoch costs each client a round trip, so rebalances, which are not urgent, cause fewer.
  const Duration now = tracker_.get_running_time();
  const bool includes_rebalances = now >= next_rebalance_time_;
  reconfiguration.advance_moves(includes_rebalances);
  if (const auto delay = reconfiguration.get_continuation_delay(options_.epoch_interval)) {
    pipeline_.expedite_epoch(*delay);
    tick_timer_.start(std::min(*delay, tick_interval_), [this] { handle_tick(); });
  }
  if (!reconfiguration.is_truncated() && includes_rebalances && draft.has_row_edits()) {
    next_rebalance_time_ = now + 2 * options_.epoch_interval;
  }
  has_uncommitted_drop_ = reconfiguration.has_dropped_move();
  deletable_copies_ = reconfiguration.is_truncated() ? std::vector<ReplicaKey>()
                                                     : reconfiguration.select_deletable_copies();
}

Result<std::string> Leader::handle_heartbeat(proto::HeartbeatRequest request,
                                             ClusterVersion version) {
  const Result<ServerId> server_id = parse_server_id(request.server_id());
  if (!server_id) {
    return forward_error(server_id);
  }
  if (const Result<void> current = check_not_stale(state_.get_stale_reason()); !current) {
    return forward_error(current);
  }
  proto::KnownState known;
  known.set_epoch(request.epoch());
  known.set_generation_revision(request.generation_revision());
  known.set_archive_sequence(request.archive_sequence());
  store_founding_id(find_founding_id(request), known);
  if (detect_stale_state(*server_id, known)) {
    return make_error(ErrorCode::kUnavailable, "monitor {} holds an outdated state at epoch={}",
                      options_.address, state_.get_map().epoch);
  }
  if (request.founding_id() > state_.get_founding_id()) {
    return make_error(ErrorCode::kConflict,
                      "server_id={} belongs to a second cluster with founding_id={}", *server_id,
                      request.founding_id());
  }
  if (const Result<void> validity = validate_incarnation(
          find_value(state_.get_map().servers, *server_id), *server_id, request.incarnation());
      !validity) {
    return forward_error(validity);
  }
  if (const Result<void> supported =
          check_server_version(pipeline_.get_logged_version(), version, ErrorCode::kConflict);
      !supported) {
    return forward_error(supported);
  }
  proto::HeartbeatReply reply;
  std::string reply_bytes;
  // A server that installed an epoch during its staging would pass it to clients, whose requests
  // the other servers could not serve yet.
  const Epoch known_epoch = request.epoch() < distributor_.get_activated_epoch()
                                ? request.epoch()
                                : state_.get_map().epoch;
  const bool is_behind = known_epoch < state_.get_map().epoch ||
                         decode_version(request.cluster_version()) < state_.get_version() ||
                         request.generation_revision() < state_.get_generation_revision();
  if (is_behind && (pipeline_.is_established() || is_mutated("commit_send_unconfirmed_update"))) {
    reply_bytes = generation_log_.encode_update(known_epoch, request.generation_revision(),
                                                proto::HeartbeatReply::kUpdateFieldNumber);
  }
  activity_.record_heartbeat(*server_id, request.samples());
  lost_changes_.record_heartbeat(*server_id, request.archive_sequence());
  row_confirmation_.handle_heartbeat(request, reply);
  key_custody_.record_heartbeat(*server_id, request.disk_heartbeat().keys());
  tracker_.record_heartbeat(std::move(request));
  retained_sources_.offer_sources(*server_id);
  const ServerView& view = tracker_.get_view(*server_id);
  reply.set_report_sequence(view.report_sequence);
  reply.set_check_round(view.check_round);
  reply.set_scrub_round(view.scrub_round);
  reply.set_was_down(view.is_report_outdated);
  add_deletable_copies(*server_id, reply);
  disk_policy_.add_forgotten_copies(*server_id, reply);
  *reply.mutable_disk_orders() = disk_policy_.build_orders(
      *server_id, view.draining_partitions.empty() ? nullptr : plans_.get_assignment());
  if (std::optional<proto::KeyOrders> orders =
          key_custody_.build_orders(*server_id, pipeline_.is_established())) {
    *reply.mutable_disk_orders()->mutable_keys() = std::move(*orders);
  }
  loss_acceptance_.amend_orders(*server_id, *reply.mutable_disk_orders());
  reply.AppendToString(&reply_bytes);
  return reply_bytes;
}

void Leader::add_deletable_copies(ServerId server_id, proto::HeartbeatReply& reply) const {
  for (const ReplicaKey& key :
       std::ranges::equal_range(deletable_copies_, server_id, {}, &ReplicaKey::server_id)) {
    const Epoch* leave_epoch = find_value(state_.get_retained_copies(), key);
    if (leave_epoch != nullptr && !state_.is_abandoned(key) &&
        state_.get_map().rows[key.partition_id].is_serving() &&
        reply.copies_to_delete_size() < kMaxDeletionsPerHeartbeat) {
      proto::RetainedCopy& copy = *reply.add_copies_to_delete();
      copy.set_partition_id(key.partition_id);
      copy.set_leave_epoch(*leave_epoch);
    }
  }
}

void Leader::handle_commit_poll(const proto::CommitReport& report, Responder responder) {
  if (recovery_.is_running()) {
    responder.send_result(recovery_.handle_poll(report));
  } else if (const Result<void> related = check_commit_related(report.known_state());
             !related && select_intact_disks(state_, report, true).empty()) {
    responder.send_error(related.error());
  } else if (detect_stale_state(report.server_id(), report.known_state())) {
    responder.send_error({ErrorCode::kConflict, "this monitor holds an outdated state"});
  } else if (const Result<void> replaceable = lost_changes_.check_archive_replaceable(report);
             !replaceable) {
    responder.send_error(replaceable.error());
  } else {
    quorum_.handle_poll(report, std::move(responder));
  }
}

Result<proto::OfferArchiveReply> Leader::handle_archive_offer(proto::OfferArchiveRequest offer) {
  offered_archive_bytes_ = std::max(offered_archive_bytes_, offer.size_bytes());
  log_.extend_election_timeout(offered_archive_bytes_);
  return state_.get_stale_reason().empty() ? lost_changes_.handle_offer(offer)
                                           : recovery_.handle_offer(std::move(offer));
}

void Leader::run_long_step(Task task) {
  log_.extend_election_timeout(state_.get_catalog_totals().record_bytes);
  if (log_.has_timeout_extension()) {
    // Each batch of queries ends with a transaction.
    pipeline_.submit_operation(
        TransactionPipeline::Scope::kQuery,
        [task = std::move(task)](ChangeDraft& /*draft*/) mutable { return std::move(task); });
  } else {
    task();
  }
}

Result<void> Leader::check_commit_related(const proto::KnownState& known) const {
  if (pipeline_.get_logged_version() >= kMinPeerVersion || pipeline_.is_marked_stale() ||
      !known.has_commit() || known.commit().sequence() > state_.get_sequence() ||
      state_.is_behind(known)) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "the server's disks were used with a later state than this one of release 0.1.0; "
      "wipe them if they were formatted while etcd was lost, or start the other servers");
}

bool Leader::detect_stale_state(std::uint32_t server_id, const proto::KnownState& known) {
  if (pipeline_.is_marked_stale()) {
    return true;
  }
  if (!quorum_.is_behind(known)) {
    quorum_.record_consistent_server(static_cast<ServerId>(server_id));
    return false;
  }
  std::string reason = fmt::format(
      "server {} has epoch={} generation_revision={} sequence={} term_id={:016x}, but etcd has "
      "epoch={} "
      "generation_revision={} sequence={}",
      server_id, known.epoch(), known.generation_revision(),
      std::max(known.archive_sequence(), known.commit().sequence()), known.commit().term_id(),
      state_.get_map().epoch, state_.get_generation_revision(), state_.get_sequence());
  spdlog::error("monitor {} is behind: {}", options_.address, reason);
  pipeline_.mark_stale(std::move(reason));
  return true;
}

std::uint64_t Leader::start_check() {
  tracker_.request_check(++last_round_);
  return last_round_;
}

std::uint64_t Leader::start_scrub() {
  tracker_.request_scrub(++last_round_);
  return last_round_;
}

proto::ClusterStatus Leader::get_status(std::uint64_t check_round) {
  if (check_round > tracker_.get_check_round()) {
    start_check();
  }
  proto::ClusterStatus status = status_.build_status(check_round);
  if (status.partitions().stalled() > 0) {
    add_loss_advice(loss_acceptance_.preview_loss(), tracker_, status);
  }
  expiry_checks_.add_to_status(status);
  lost_changes_.add_to_status(status);
  row_confirmation_.add_to_status(status);
  add_blocking_snapshots(state_, distributor_, status);
  add_key_status(state_, tracker_, key_custody_, status);
  backup_survey_.add_to_status(state_, backups_, options_.read_unix_milliseconds(), status);
  return status;
}

proto::ScrubStatus Leader::get_scrub_status(std::uint64_t round) {
  if (round > tracker_.get_scrub_round()) {
    start_scrub();
  }
  return build_scrub_status(state_, tracker_, round);
}

}  // namespace kobalt
