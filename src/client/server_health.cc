#include "client/server_health.h"

#include <algorithm>
#include <utility>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 50ms;
constexpr Duration kAvoidanceAfterError = 100ms;
constexpr Duration kMaxAvoidance = 2000ms;
constexpr Duration kMinFarSlowerLatency = 100ms;
/// A late reply makes reads avoid the server for this multiple of its latency, which is long enough
/// for the next probe of a server that stays slow to extend the period.
constexpr int kAvoidanceMultiplier = 4;

// The backlogs above which a server is skipped, relative to the one that applies backpressure. A
// far slower server gets a short queue, so that its latency shows when it has become fast again. A
// silent one gets a long queue, so that a scheduling delay causes no repair.
constexpr std::uint64_t kSlowBacklogDivisor = 4;
constexpr std::uint64_t kSilentBacklogMultiplier = 4;
constexpr std::uint64_t kMaxBacklogMultiplier = 64;

}  // namespace

void ServerHealth::Traffic::add_request(TimePoint now) {
  if (pending_count++ == 0) {
    round_start_time = progress_time = now;
  }
  if (now <= round_start_time) {
    ++round_pending_count;
  }
}

bool ServerHealth::Traffic::remove_request(TimePoint send_time, TimePoint now) {
  --pending_count;
  if (send_time > round_start_time) {
    return false;
  }
  progress_time = now;
  if (--round_pending_count > 0) {
    return false;
  }
  round_start_time = now;
  round_pending_count = pending_count;
  return true;
}

void ServerHealth::record_request(RequestKind kind, TimePoint now) {
  get_traffic(kind).add_request(now);
}

void ServerHealth::record_reply(RequestKind kind, TimePoint send_time, TimePoint now,
                                std::optional<ErrorCode> error_code) {
  is_down_ = error_code == ErrorCode::kUnavailable || error_code == ErrorCode::kTimeout;
  // A request that timed out may still be queued at the disk, and a refused one never reached it.
  const bool is_latency_sample = !error_code || error_code == ErrorCode::kTimeout;
  if (is_latency_sample) {
    ++round_trips_.count;
    round_trips_.latency_sum += now - send_time;
    record_latency(kind, now - send_time, now);
  } else if (error_code == ErrorCode::kRecovering || error_code == ErrorCode::kOverloaded ||
             error_code == ErrorCode::kIoError) {
    extend_avoidance(now + kAvoidanceAfterError);
  }
  if (get_traffic(kind).remove_request(send_time, now) && kind == RequestKind::kWrite &&
      is_latency_sample) {
    is_far_slower_ = std::exchange(has_slow_write_in_round_, false);
  }
}

void ServerHealth::record_latency(RequestKind kind, Duration latency, TimePoint now) {
  const bool is_write = kind == RequestKind::kWrite;
  const Duration limit = latency_model_.get_limit(kind).get_delay();
  if (latency > 2 * limit) {
    extend_avoidance(now + std::min(kAvoidanceMultiplier * latency, kMaxAvoidance));
  }
  if (is_write && latency > std::max(kMinFarSlowerLatency, 2 * limit)) {
    is_far_slower_ = has_slow_write_in_round_ = true;
  }
}

bool ServerHealth::is_suspect(TimePoint now) const {
  return is_down_ || now < avoidance_end_ || reads_.is_silent(now, latency_model_.hedge) ||
         large_reads_.is_silent(now, latency_model_.large_hedge) ||
         writes_.is_silent(now, latency_model_.write_stall);
}

bool ServerHealth::should_skip_write(TimePoint now) const {
  return is_down_ || backlog_bytes_ > backpressure_bytes_ * kMaxBacklogMultiplier ||
         (backlog_bytes_ > backpressure_bytes_ / kSlowBacklogDivisor && is_far_slower_) ||
         (backlog_bytes_ > backpressure_bytes_ * kSilentBacklogMultiplier &&
          writes_.is_silent(now, latency_model_.write_stall));
}

bool ServerHealth::should_delay_write(TimePoint now) const {
  return backlog_bytes_ > backpressure_bytes_ && !is_down_ && !is_far_slower_ &&
         !writes_.is_silent(now, latency_model_.write_stall);
}

bool ServerHealth::claim_probe(TimePoint now) {
  if (is_down_ || reads_.pending_count + large_reads_.pending_count > 0 || now < next_probe_time_) {
    return false;
  }
  next_probe_time_ = now + kProbeInterval;
  return true;
}

}  // namespace kobalt
