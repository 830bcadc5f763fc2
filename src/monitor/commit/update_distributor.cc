#include "monitor/commit/update_distributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

/// How long a round waits for a server that has failed but is not known to be down yet.
constexpr Duration kRoundTimeout = std::chrono::milliseconds(300);
constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr std::size_t kActivationsPerStep = 5;
constexpr Duration kActivationInterval = std::chrono::milliseconds(1);
/// Bounds the leader's time for pushing grants, whatever the size of the cluster.
constexpr Duration kPushIntervalPerServer = std::chrono::microseconds(100);
/// In a series of snapshots, the holder learns of a new layer only after its push.
constexpr Duration kLayerPushIntervalPerServer = std::chrono::microseconds(500);
/// No I/O waits for a ready snapshot's push.
constexpr Duration kSnapshotPushIntervalPerServer = std::chrono::milliseconds(2);
/// From this many servers on, a server's next heartbeat is about as early, and does not occupy all
/// servers at once. So only the first snapshot of a series is pushed.
constexpr std::size_t kMinServerCountForSinglePush = 100;

/// A page omits an entry that has changed again since, so a partial table may lack a fence.
template <typename Report>
std::uint64_t get_complete_revision(const Report& report) {
  return report.has_complete_revision() ? report.complete_revision() : report.generation_revision();
}

}  // namespace

UpdateDistributor::UpdateDistributor(const RpcContext& context, const ClusterState& state,
                                     const ServerTracker& tracker, GenerationLog& generation_log)
    : context_(context),
      state_(state),
      tracker_(tracker),
      generation_log_(generation_log),
      committed_epoch_(state.get_map().epoch),
      staged_epoch_(committed_epoch_),
      activated_epoch_(staged_epoch_),
      timer_(context.loop),
      activation_timer_(context.loop),
      pushed_revision_(state.get_generation_revision()),
      push_timer_(context.loop),
      layer_push_timer_(context.loop),
      snapshot_push_timer_(context.loop) {}

void UpdateDistributor::distribute_epoch() {
  if (std::exchange(committed_epoch_, state_.get_map().epoch) != state_.get_map().epoch) {
    spdlog::info("committed epoch={}", committed_epoch_);
  }
  schedule_round();
  push_grants();
}

// A restricted gateway's I/O waits for its grant and generation, so they do not wait for a round.
void UpdateDistributor::push_grants() {
  bool has_new_snapshot =
      state_.get_snapshot_revision() > std::max(pushed_revision_, skipped_snapshot_revision_);
  if (has_new_snapshot && snapshot_push_timer_.is_pending()) {
    has_new_snapshot = false;
    if (state_.get_map().servers.size() >= kMinServerCountForSinglePush) {
      skipped_snapshot_revision_ = state_.get_snapshot_revision();
      start_snapshot_interval();
    }
  }
  const bool has_new_layer =
      state_.get_granted_layer_revision() > pushed_revision_ && !layer_push_timer_.is_pending();
  const bool is_due =
      state_.get_grant_revision() > pushed_revision_ || has_new_layer || has_new_snapshot;
  if (push_timer_.is_pending() || !is_due || is_mutated("grant_skip_push")) {
    return;
  }
  pushed_revision_ = state_.get_generation_revision();
  const ClusterMap& map = state_.get_map();
  RequestCache cache;
  for (const auto& [server_id, entry] : map.servers) {
    const ServerView& view = tracker_.get_view(server_id);
    // A server that has not reported to this leader gets the update with its first heartbeat.
    if (view.liveness != Liveness::kDown && view.heartbeat.epoch() != 0) {
      stage_update(server_id, 0, cache, [] {});
    }
  }
  push_timer_.start(kPushIntervalPerServer * std::ssize(map.servers), [this] { push_grants(); });
  layer_push_timer_.start(kLayerPushIntervalPerServer * std::ssize(map.servers),
                          [this] { push_grants(); });
  start_snapshot_interval();
}

void UpdateDistributor::withhold_unpushed_layers(proto::RenewLeasesReply& reply) {
  const auto is_withheld = [this](const proto::VolumeInfo& info) {
    const proto::VolumeRecord* volume = find_value(state_.get_volumes(), info.volume_id());
    const bool is_waiting = info.has_pending_snapshot() && volume != nullptr &&
                            !volume->grants().empty() && volume->revision() > pushed_revision_ &&
                            state_.get_grant_revision() <= pushed_revision_;
    return withheld_volume_ids_.erase(info.volume_id()) == 0 && is_waiting &&
           withheld_volume_ids_.insert(info.volume_id()).second;
  };
  auto& volumes = *reply.mutable_changed();
  volumes.erase(std::remove_if(volumes.begin(), volumes.end(), is_withheld), volumes.end());
}

void UpdateDistributor::start_snapshot_interval() {
  snapshot_push_timer_.start(kSnapshotPushIntervalPerServer * std::ssize(state_.get_map().servers),
                             [this] { push_grants(); });
}

void UpdateDistributor::distribute_generations(Task completion) {
  next_completions_.push_back(std::move(completion));
  schedule_round();
}

// A server that restarts gets the whole table before it serves.
std::uint64_t UpdateDistributor::get_known_revision(ServerId server_id) const {
  const std::uint64_t* confirmed = find_value(confirmed_revisions_, server_id);
  return std::max(tracker_.get_view(server_id).heartbeat.generation_revision(),
                  confirmed == nullptr ? 0 : *confirmed);
}

bool UpdateDistributor::is_unfenced(ServerId server_id, std::uint64_t revision) const {
  const ServerView& view = tracker_.get_view(server_id);
  const std::uint64_t* confirmed = find_value(complete_revisions_, server_id);
  // Until it hears from a server, a new leader's view has the revision of the election.
  const std::uint64_t reported_revision =
      view.contact_time == Duration::zero() ? 0 : get_complete_revision(view.heartbeat);
  return !view.is_stopped &&
         std::max(reported_revision, confirmed == nullptr ? 0 : *confirmed) < revision;
}

bool UpdateDistributor::has_unfenced_server(std::uint64_t revision) const {
  return std::ranges::any_of(state_.get_map().servers, [&](const auto& server) {
    return is_unfenced(server.first, revision);
  });
}

void UpdateDistributor::schedule_round() {
  if (!timer_.is_pending() &&
      (staged_epoch_ != state_.get_map().epoch || !next_completions_.empty())) {
    timer_.start(Duration::zero(), [this] { start_round(); });
  }
}

void UpdateDistributor::start_round() {
  staged_epoch_ = state_.get_map().epoch;
  round_completions_ = std::exchange(next_completions_, {});
  round_servers_.clear();
  RequestCache cache;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    if (tracker_.get_view(server_id).liveness != Liveness::kDown) {
      round_servers_.push_back(server_id);
      stage_update(server_id, staged_epoch_, cache, [this, round = round_] {
        if (round == round_ && --pending_reply_count_ == 0) {
          finish_round();
        }
      });
    }
  }
  pending_reply_count_ = round_servers_.size();
  timer_.start(round_servers_.empty() ? Duration::zero() : kRoundTimeout,
               [this] { finish_round(); });
}

RpcChannel& UpdateDistributor::get_channel(ServerId server_id, const std::string& address) {
  std::unique_ptr<RpcChannel>& channel = channels_[server_id];
  if (channel == nullptr || channel->get_address() != address) {
    channel = std::make_unique<RpcChannel>(context_, address);
  }
  return *channel;
}

void UpdateDistributor::stage_update(ServerId server_id, Epoch epoch, RequestCache& cache,
                                     Task completion) {
  const ClusterMap& map = state_.get_map();
  const Epoch known_epoch = epoch == 0 ? map.epoch : tracker_.get_view(server_id).heartbeat.epoch();
  const std::uint64_t known_revision = get_known_revision(server_id);
  const auto [cached, is_new] = cache.try_emplace({known_epoch, known_revision});
  if (is_new) {
    proto::StageUpdateRequest request;
    request.set_epoch(epoch);
    cached->second = generation_log_.encode_update(known_epoch, known_revision,
                                                   proto::StageUpdateRequest::kUpdateFieldNumber,
                                                   GenerationTable::kDefaultPageSize);
    request.AppendToString(&cached->second);
  }
  auto handle_reply = [this, server_id, completion = std::move(completion)](
                          const Result<proto::StageUpdateReply>& reply) mutable {
    if (reply) {
      std::uint64_t& revision = confirmed_revisions_[server_id];
      revision = std::max(revision, reply->generation_revision());
      std::uint64_t& complete_revision = complete_revisions_[server_id];
      complete_revision = std::max(complete_revision, get_complete_revision(*reply));
    }
    completion();
  };
  get_channel(server_id, map.servers.at(server_id).address)
      .send_request(kStageUpdate.id, {to_byte_span(cached->second)}, kRequestTimeout,
                    make_reply_parser<proto::StageUpdateReply>(std::move(handle_reply)));
}

void UpdateDistributor::finish_round() {
  timer_.cancel();
  ++round_;
  if (std::exchange(activated_epoch_, staged_epoch_) != staged_epoch_) {
    inactive_servers_ = round_servers_;
    continue_activation();
  }
  for (Task& completion : std::exchange(round_completions_, {})) {
    completion();
  }
  schedule_round();
}

void UpdateDistributor::continue_activation() {
  proto::ActivateEpochRequest request;
  request.set_epoch(activated_epoch_);
  for (std::size_t count = 0; count < kActivationsPerStep && !inactive_servers_.empty(); ++count) {
    channels_.at(inactive_servers_.back())
        ->call_method(kActivateEpoch, request, kRequestTimeout, [](const Result<proto::Empty>&) {});
    inactive_servers_.pop_back();
  }
  if (!inactive_servers_.empty()) {
    activation_timer_.start(kActivationInterval, [this] { continue_activation(); });
  }
}

}  // namespace kobalt
