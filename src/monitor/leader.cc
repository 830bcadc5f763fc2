#include "monitor/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"
#include "monitor/reconfiguration.h"
#include "monitor/registration.h"
#include "monitor/status_report.h"

namespace kobalt {
namespace {

constexpr Duration kSurveyInterval = std::chrono::seconds(1);
/// Servers process the list in one step.
constexpr int kMaxDeletionsPerHeartbeat = 4096;
/// The parts of a change that exceeds one epoch follow each other this many times faster.
constexpr int kContinuationSpeedup = 10;

}  // namespace

Leader::Leader(const RpcContext& context, const KeyValueContext& store_context, ChangeLog& log,
               ClusterState state, Task restart_handler)
    : loop_(context.loop),
      options_(store_context.options),
      tick_interval_(std::min(store_context.get_keepalive_interval(), options_.epoch_interval)),
      state_(std::move(state)),
      tracker_(state_, options_, loop_.get_time()),
      leases_(options_.lease_duration, loop_.get_time()),
      activity_(state_, loop_.get_time()),
      watches_(loop_, state_, leases_),
      membership_(tracker_, options_),
      plans_(loop_, state_, tracker_),
      map_sender_(loop_, state_.get_history()),
      distributor_(context, state_, tracker_),
      archiver_(context, state_, tracker_, store_context.get_keepalive_interval()),
      pipeline_(loop_, log, state_, archiver_, options_.epoch_interval,
                [this] { handle_commit(); }),
      restart_handler_(std::move(restart_handler)),
      last_round_(log.get_term() << 32),
      first_outage_token_(loop_.generate_random()),
      tick_timer_(loop_) {
  handle_tick();
}

void Leader::handle_tick() {
  tick_timer_.start(tick_interval_, [this] { handle_tick(); });
  tracker_.advance_time(loop_.get_time());
  activity_.advance_time(loop_.get_time());
  const Duration now = tracker_.get_running_time();
  // The servers get a chance to show that the state is stale before anything is issued from it.
  if (now >= options_.failure_timeout / 2 || tracker_.has_heard_majority()) {
    pipeline_.admit_operations();
  } else if (state_.get_map().servers.empty()) {
    pipeline_.admit_map_operations();
  }
  if (now - survey_time_ >= kSurveyInterval) {
    survey_time_ = now;
    if (const Assignment* assignment = plans_.get_assignment()) {
      progress_.record_sample(survey_partitions(state_.get_map(), tracker_, assignment).busy_count,
                              now);
    }
  }
  if (pending_stale_reason_.empty() && state_.get_stale_reason().empty()) {
    archiver_.update_holders();
  }
  pipeline_.submit_policy([this](ChangeDraft& draft) { run_policies(draft); });
}

void Leader::handle_commit() {
  if (std::exchange(has_uncommitted_drop_, false)) {
    plans_.invalidate_plan();
  }
  distributor_.distribute_epoch();
  watches_.handle_commit();
}

void Leader::run_policies(ChangeDraft& draft) {
  if (!pending_stale_reason_.empty() && draft.get_stale_reason().empty()) {
    draft.set_stale_reason(pending_stale_reason_);
  }
  if (!draft.get_stale_reason().empty()) {
    return;
  }
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    save_deletions(draft, tracker_, server_id);
  }
  // Plans in the background while the epoch is not due yet.
  plans_.get_assignment();
  if (pipeline_.admits_map_operations() && pipeline_.is_epoch_due()) {
    edit_map(draft);
  }
  // A commit relies on what its servers have stored, so a disk that loses that must fail its check.
  const Duration now = tracker_.get_running_time();
  if (draft.has_row_edits() || now - position_time_ >= options_.position_interval) {
    position_time_ = now;
    for (const auto& [server_id, entry] : state_.get_map().servers) {
      save_positions(draft, tracker_, server_id);
    }
  }
}

void Leader::edit_map(ChangeDraft& draft) {
  membership_.update_members(draft);
  const Assignment* assignment = plans_.get_assignment();
  if (assignment == nullptr) {
    return;
  }
  Reconfiguration reconfiguration(draft, tracker_, *assignment);
  // While servers keep joining, each assignment would be outdated by its own epoch.
  if (!pipeline_.has_map_operations()) {
    reconfiguration.assign_empty_rows();
  }
  // An epoch costs each client a round trip, so rebalances, which are not urgent, cause fewer.
  const Duration now = tracker_.get_running_time();
  const bool includes_rebalances = now >= next_rebalance_time_;
  reconfiguration.advance_moves(includes_rebalances);
  if (reconfiguration.is_truncated()) {
    const Duration delay = options_.epoch_interval / kContinuationSpeedup;
    pipeline_.expedite_epoch(delay);
    tick_timer_.start(std::min(delay, tick_interval_), [this] { handle_tick(); });
  } else if (includes_rebalances && draft.has_row_edits()) {
    next_rebalance_time_ = now + 2 * options_.epoch_interval;
  }
  has_uncommitted_drop_ = reconfiguration.has_dropped_move();
  deletable_copies_ = reconfiguration.select_deletable_copies();
}

Result<proto::HeartbeatReply> Leader::handle_heartbeat(proto::HeartbeatRequest request) {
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
  if (detect_stale_state(*server_id, known)) {
    return make_error(ErrorCode::kUnavailable, "monitor {} holds an outdated state at epoch={}",
                      options_.address, state_.get_map().epoch);
  }
  if (const Result<void> validity = validate_incarnation(
          find_value(state_.get_map().servers, *server_id), *server_id, request.incarnation());
      !validity) {
    return forward_error(validity);
  }
  proto::HeartbeatReply reply;
  // A server that installed an epoch during its staging would pass it to clients, whose requests
  // the other servers could not serve yet.
  const Epoch known_epoch = request.epoch() < distributor_.get_activated_epoch()
                                ? request.epoch()
                                : state_.get_map().epoch;
  if (known_epoch < state_.get_map().epoch ||
      request.generation_revision() < state_.get_generation_revision()) {
    *reply.mutable_update() =
        state_.build_server_update(known_epoch, request.generation_revision());
  }
  activity_.record_heartbeat(*server_id, request.samples());
  tracker_.record_heartbeat(std::move(request));
  const ServerView& view = tracker_.get_view(*server_id);
  reply.set_report_sequence(view.report_sequence);
  reply.set_check_round(view.check_round);
  reply.set_scrub_round(view.scrub_round);
  add_deletable_copies(*server_id, reply);
  return reply;
}

void Leader::add_deletable_copies(ServerId server_id, proto::HeartbeatReply& reply) const {
  for (const ReplicaKey& key :
       std::ranges::equal_range(deletable_copies_, server_id, {}, &ReplicaKey::server_id)) {
    const Epoch* leave_epoch = find_value(state_.get_retained_copies(), key);
    if (leave_epoch != nullptr && reply.copies_to_delete_size() < kMaxDeletionsPerHeartbeat) {
      proto::RetainedCopy& copy = *reply.add_copies_to_delete();
      copy.set_partition_id(key.partition_id);
      copy.set_leave_epoch(*leave_epoch);
    }
  }
}

Result<proto::OfferArchiveReply> Leader::handle_offer(proto::OfferArchiveRequest request) {
  if (state_.get_stale_reason().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "the monitors' state is current");
  }
  return recovery_.handle_offer(std::move(request));
}

void Leader::recover_state(const proto::RecoverClusterRequest& request,
                           Callback<proto::RecoverClusterReply> callback) {
  proto::RecoverClusterReply reply;
  if (!state_.get_stale_reason().empty()) {
    reply = recovery_.check_request(request, get_outage_token());
  } else if (!tracker_.has_heard_majority() || state_.get_map().servers.empty() ||
             !pending_stale_reason_.empty()) {
    reply.set_refusal_reason(
        "too few servers have reported to tell whether etcd is current; start them");
  }
  if (!reply.was_recovered()) {
    callback(reply);
    return;
  }
  spdlog::warn("replacing the state in etcd with the servers' copy");
  pipeline_.replace_state(recovery_.build_snapshot(),
                          [this, reply, callback = std::move(callback)]() mutable {
                            callback(reply);
                            restart_handler_();
                          });
}

bool Leader::detect_stale_state(std::uint32_t server_id, proto::KnownState known) {
  // A server stores a change before this leader has applied it.
  if (known.archive_sequence() <= archiver_.get_sequence()) {
    known.clear_archive_sequence();
  }
  if (!state_.is_behind(known)) {
    return false;
  }
  if (pending_stale_reason_.empty()) {
    pending_stale_reason_ = fmt::format(
        "server {} has epoch={} generation_revision={} sequence={}, but etcd has epoch={} "
        "generation_revision={} sequence={}",
        server_id, known.epoch(), known.generation_revision(), known.archive_sequence(),
        state_.get_map().epoch, state_.get_generation_revision(), state_.get_sequence());
    spdlog::error("monitor {} is behind: {}", options_.address, pending_stale_reason_);
    pipeline_.submit_policy([this](ChangeDraft& draft) { run_policies(draft); });
  }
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
  proto::ClusterStatus status =
      build_cluster_status({state_, tracker_, plans_.get_assignment(), membership_,
                            options_.rebuild_delay, check_round});
  status.set_leader_address(options_.address);
  if (const auto progress = progress_.get_progress();
      progress && status.health() != proto::HEALTH_OK) {
    *status.mutable_rebuild() = *progress;
  }
  return status;
}

proto::ScrubStatus Leader::get_scrub_status(std::uint64_t round) {
  if (round > tracker_.get_scrub_round()) {
    start_scrub();
  }
  return build_scrub_status(state_, tracker_, round);
}

}  // namespace kobalt
