#include "client/cluster/cluster_model.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/random.h"

namespace kobalt {
namespace {

constexpr Duration kLinkTargetDelay = std::chrono::microseconds(1500);
constexpr std::uint64_t kMaxLinkWindowBytes = 256U << 20;
/// Delays reduce no window of a saturated thread below these, which hold several unsplit requests.
constexpr std::uint64_t kSaturatedLinkWindowBytes = 4U << 20;
constexpr std::uint64_t kSaturatedServerWindowBytes = 2U << 20;
constexpr std::uint64_t kPiecesPerWindow = 4;
constexpr std::uint64_t kMinPieceBytes = 64U << 10;
constexpr int kQueueTimeDivisor = 16;
constexpr std::uint32_t kMinDeepWork = 16;
/// What scheduling may add to the time of a server that has no queue.
constexpr Duration kMaxIdleServerDelay = std::chrono::milliseconds(4);
constexpr int kAverageWeight = 16;
/// A read goes to another site only if that is expected to save more than this.
constexpr Duration kOtherSitePenalty = std::chrono::milliseconds(1);
/// A read saves both ends their system calls and a wake-up by joining the batch's other requests to
/// a server. It accepts this much more pending work there, unless slow disks make that too costly.
constexpr std::uint32_t kBatchingWork = 4;
constexpr Duration kMaxBatchingDelay = std::chrono::milliseconds(1);

/// `copy_count` is the number of times that each piece passes through `window`.
std::uint64_t compute_piece_bytes(const CongestionWindow& window, std::uint64_t copy_count) {
  return window.is_reduced() ? window.get_capacity_bytes() / (copy_count * kPiecesPerWindow)
                             : kChunkBytes;
}

}  // namespace

ClusterModel::ClusterModel(const ClientTuning& tuning, std::uint64_t rank_seed)
    : tuning_(tuning),
      rank_seed_(rank_seed),
      link_windows_{{tuning.link_window_bytes, kMaxLinkWindowBytes, kLinkTargetDelay},
                    {tuning.link_window_bytes, kMaxLinkWindowBytes, kLinkTargetDelay}} {}

ServerHealth& ClusterModel::add_server(ServerId server_id) {
  servers_.resize(std::max<std::size_t>(servers_.size(), server_id + 1));
  servers_[server_id] = std::make_unique<ServerHealth>(tuning_);
  return *servers_[server_id];
}

void ClusterModel::update_sites() {
  is_in_other_site_.clear();
  if (tuning_.site.empty()) {
    return;
  }
  for (const auto& [server_id, entry] : get_map().servers) {
    is_in_other_site_.resize(std::size_t{server_id} + 1);
    is_in_other_site_[server_id] = entry.site != tuning_.site;
  }
}

bool ClusterModel::add_to_batch(ServerHealth& health) {
  health.set_batch_index(batch_index_);
  return std::exchange(is_batch_empty_, false);
}

void ClusterModel::end_batch() {
  ++batch_index_;
  is_batch_empty_ = true;
}

void ClusterModel::record_success(ServerHealth& health, const RequestRecord& request,
                                  Duration server_time, TimePoint now) {
  const bool is_window_sample = request.is_large();
  CongestionWindow& server_window = health.get_window(request.direction);
  CongestionWindow& link_window = link_windows_[request.direction];
  // A delay that the smallest window does not remove may be that of a longer route.
  const bool is_base_suspect =
      is_window_sample && (server_window.is_at_minimum() || link_window.is_at_minimum());
  const DelaySample sample = health.record_success(request, server_time, is_base_suspect, now);
  if (is_window_sample) {
    // Where requests wait far longer for the disk, a smaller window would only move them out of the
    // server's fair queue, and leave other disks idle.
    DelaySample discounted = sample;
    discounted.queueing_delay -= server_time / kQueueTimeDivisor;
    saturation_.update_state(now);
    const bool is_saturated = saturation_.is_saturated(request.direction, now);
    discounted.min_capacity_bytes = is_saturated ? kSaturatedServerWindowBytes : 0;
    server_window.record_delay(discounted, now);
    discounted.min_capacity_bytes = is_saturated ? kSaturatedLinkWindowBytes : 0;
    link_window.record_delay(discounted, now);
  }
  const Duration work_latency = (server_time + sample.queueing_delay) / request.queue_position;
  work_latency_ += (work_latency - work_latency_) / kAverageWeight;
  base_round_trip_ += (sample.base_delay - base_round_trip_) / kAverageWeight;
  if (is_window_sample && request.direction == Direction::kWrite) {
    write_server_time_ += (server_time - write_server_time_) / kAverageWeight;
    min_write_server_time_ = std::min(min_write_server_time_, server_time);
  }
}

bool ClusterModel::are_writes_limited_by_link() const {
  // Even on an idle server, a write may wait for the commit before its own.
  return link_windows_.write.has_steady_queue() &&
         (write_server_time_ - kMaxIdleServerDelay) / 3 < min_write_server_time_;
}

MemberMask ClusterModel::select_responsive(const ReplicaSet& replica_set, TimePoint now) {
  return replica_set.select_members(
      [&](ServerId server_id) { return get_health(server_id).is_responsive(now); });
}

MemberMask ClusterModel::select_healthy(const ReplicaSet& replica_set, TimePoint now) {
  return replica_set.select_members(
      [&](ServerId server_id) { return !get_health(server_id).is_suspect(now); });
}

MemberMask ClusterModel::select_writable(const ReplicaSet& replica_set, TimePoint now) {
  return replica_set.select_members(
      [&](ServerId server_id) { return !get_health(server_id).should_skip_write(now); });
}

bool ClusterModel::is_every_quorum_backlogged(const ReplicaSet& replica_set, Duration wait_time,
                                              TimePoint now) {
  const MemberMask backlogged = replica_set.select_members([&](ServerId server_id) {
    const ServerHealth& health = get_health(server_id);
    return health.get_queue_time(now) >= kMaxHedgeDelay &&
           kOverdueMultiplier * health.get_longest_wait(now) >= wait_time;
  });
  const MemberMask accepting = replica_set.select_members([&](ServerId server_id) {
    const std::optional<LatencySample>& sample = get_health(server_id).get_last_latency();
    return !sample || sample->latency != Duration::max() ||
           now - sample->reply_time >= kMaxPollInterval;
  });
  const MemberMask deep = backlogged & replica_set.select_members([&](ServerId server_id) {
    return get_health(server_id).get_pending_work() >= kMinDeepWork;
  });
  // A deep queue is not resent as a whole to a member that has just refused a request.
  return backlogged.any() &&
         !replica_set.has_quorum((deep.any() ? accepting : replica_set.get_all_members()) &
                                 ~backlogged);
}

MemberMask ClusterModel::select_fastest(const ReplicaSet& replica_set, MemberMask candidates,
                                        TimePoint now) {
  KOBALT_CHECK(candidates.any());
  // A light load that breaks ties by this client's own order stays on few servers, which then need
  // no wake-up, while the load of many clients spreads evenly.
  const auto get_rank = [&](std::size_t member_index) {
    const ServerId server_id = replica_set.get_server_id(member_index);
    return std::pair(!is_in_batch(get_health(server_id)), Random::mix_bits(rank_seed_ + server_id));
  };
  const Duration work_latency = work_latency_ + Duration(1);
  const Duration batching_delay = std::min(kBatchingWork * work_latency, kMaxBatchingDelay);
  std::size_t best_index = 0;
  Duration best_latency = Duration::max();
  replica_set.visit_members(candidates, [&](std::size_t member_index, ServerId server_id) {
    const ServerHealth& health = get_health(server_id);
    const bool is_in_other_site =
        server_id < is_in_other_site_.size() && is_in_other_site_[server_id];
    const Duration queue_delay = (health.get_pending_work() * work_latency) -
                                 (is_in_batch(health) ? batching_delay : Duration());
    const Duration latency = (is_in_other_site ? kOtherSitePenalty : Duration()) +
                             health.get_distance(now) + std::max(queue_delay, Duration());
    if (latency < best_latency ||
        (latency == best_latency && get_rank(member_index) < get_rank(best_index))) {
      best_index = member_index;
      best_latency = latency;
    }
  });
  return 1U << best_index;
}

std::uint32_t ClusterModel::get_piece_bytes(const ReplicaSet& replica_set, Direction direction,
                                            TimePoint now) {
  // Pieces would cost a saturated thread up to a third of its throughput.
  if (saturation_.is_saturated(direction, now)) {
    return kChunkBytes;
  }
  // A transfer does not wait for its slowest member, so that one does not determine the size.
  std::uint64_t smallest_bytes = kChunkBytes;
  std::uint64_t piece_bytes =
      compute_piece_bytes(link_windows_[direction], get_copy_count(direction, now));
  replica_set.visit_members(
      replica_set.get_all_members(), [&](std::size_t /*index*/, ServerId server_id) {
        const std::uint64_t member_bytes =
            compute_piece_bytes(get_health(server_id).get_window(direction), 1);
        piece_bytes = std::min(piece_bytes, std::max(smallest_bytes, member_bytes));
        smallest_bytes = std::min(smallest_bytes, member_bytes);
      });
  return static_cast<std::uint32_t>(std::bit_floor(std::max(piece_bytes, kMinPieceBytes)));
}

}  // namespace kobalt
