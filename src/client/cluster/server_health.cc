#include "client/cluster/server_health.h"

#include <algorithm>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAvoidanceAfterError = 100ms;
constexpr Duration kMaxAvoidance = 2s;
/// After an overtaken read, reads avoid the server for this multiple of its latency.
constexpr int kAvoidanceMultiplier = 4;
/// The first probe may have to wait for the connection's handshakes.
constexpr int kInitialProbeDelayMultiplier = 5;
/// A server that has answered within this time needs no probe.
constexpr Duration kRecentContactAge = 500us;
constexpr Duration kDownProbeInterval = 2ms;

/// Above the target of the client's own link, whose queue delays the requests to every server.
constexpr Duration kServerLinkTargetDelay = 2500us;
constexpr Duration kBasePeriod = 5min;
constexpr Duration kSuspectBasePeriod = 10s;

/// Differences below this round trip are mostly scheduling noise.
constexpr Duration kLocalRoundTrip = 1ms;
constexpr std::uint64_t kMinDistanceSampleCount = 3;
constexpr Duration kMaxDistanceAge = 10s;

/// A server may take this long without a queue.
constexpr Duration kMaxServiceTime = 2ms;
constexpr int kQueueTimeDecayDivisor = 16;

bool is_unreachable(std::optional<ErrorCode> error_code) {
  return error_code == ErrorCode::kUnavailable || error_code == ErrorCode::kTimeout;
}

}  // namespace

ServerHealth::ServerHealth(const ClientTuning& tuning)
    : probe_delay_(tuning.min_hedge_delay, kInitialProbeDelayMultiplier * tuning.min_hedge_delay),
      backlog_(tuning),
      windows_{{tuning.read_window_bytes, tuning.read_window_bytes, kServerLinkTargetDelay},
               {tuning.write_window_bytes, tuning.write_window_bytes, kServerLinkTargetDelay}} {}

void ServerHealth::remove_request(const RequestRecord& request, TimePoint now) {
  pending_work_ -= request.get_work();
  pending_read_count_ -= request.direction == Direction::kRead ? 1 : 0;
  if (overtaken_time_ && request.direction == Direction::kRead &&
      request.submit_time <= *overtaken_time_) {
    overtaken_time_.reset();
    extend_avoidance(now +
                     std::min(kAvoidanceMultiplier * (now - request.submit_time), kMaxAvoidance));
  }
}

DelaySample ServerHealth::record_success(const RequestRecord& request, Duration server_time,
                                         bool is_base_suspect, TimePoint now) {
  const Duration latency = now - request.send_time;
  // The two clocks may run at different rates.
  const Duration delay = std::max(latency - server_time, Duration::zero());
  if (now >= period_start_time_ + (is_base_suspect ? kSuspectBasePeriod : kBasePeriod)) {
    period_start_time_ = now;
    previous_min_delay_ = std::exchange(min_delay_, Duration::max());
  }
  if (request.data_bytes > 0) {
    last_latency_ = {now - request.submit_time, now, latency};
    queue_time_ = (get_queue_time(now) + server_time - kMaxServiceTime) / 2;
    queue_sample_time_ = now;
  }
  record_round_trip(latency);
  record_network_delay(delay, request.send_time);
  record_contact(now);
  return {request.send_time, get_base_delay(), delay - get_base_delay()};
}

void ServerHealth::record_failure(const RequestRecord& request, ErrorCode error_code,
                                  TimePoint now) {
  if (error_code == ErrorCode::kTimeout) {
    record_round_trip(now - request.send_time);
  }
  if (is_unreachable(error_code)) {
    is_down_ = true;
    return;
  }
  record_contact(now);
  if (error_code == ErrorCode::kOverloaded) {
    windows_[request.direction].record_refusal(request.send_time, now);
  }
  if (error_code == ErrorCode::kRecovering || error_code == ErrorCode::kOverloaded ||
      error_code == ErrorCode::kIoError) {
    extend_avoidance(now + kAvoidanceAfterError);
    last_latency_ = {Duration::max(), now};
  }
}

void ServerHealth::record_overtaken_read(TimePoint submit_time) {
  overtaken_time_ = std::min(overtaken_time_.value_or(submit_time), submit_time);
}

bool ServerHealth::start_probe(TimePoint now) {
  if (is_probe_pending_ || now < next_probe_time_ ||
      (!is_down_ && now < contact_time_ + kRecentContactAge)) {
    return false;
  }
  is_probe_pending_ = true;
  next_probe_time_ = now + (is_down_ ? kDownProbeInterval : kMaxPollInterval);
  probe_time_ = now;
  silence_time_ = now + probe_delay_.get_delay();
  return true;
}

void ServerHealth::finish_probe(std::optional<ErrorCode> error_code, TimePoint now) {
  if (is_unreachable(error_code)) {
    is_down_ = true;
  } else if (!error_code) {
    record_network_delay(now - probe_time_, probe_time_);
    record_contact(now);
  }
  is_probe_pending_ = false;
  silence_time_ = kNever;
}

Duration ServerHealth::get_distance(TimePoint now) const {
  if (get_base_delay() <= kLocalRoundTrip || delay_sample_count_ < kMinDistanceSampleCount ||
      now > contact_time_ + kMaxDistanceAge) {
    return {};
  }
  return get_base_delay() - kLocalRoundTrip;
}

Duration ServerHealth::get_queue_time(TimePoint now) const {
  return std::max(queue_time_ - (now - queue_sample_time_) / kQueueTimeDecayDivisor, Duration());
}

void ServerHealth::record_contact(TimePoint now) {
  is_down_ = false;
  contact_time_ = now;
  if (is_probe_pending_) {
    silence_end_time_ = now > silence_time_ ? now : silence_end_time_;
    silence_time_ = now + probe_delay_.get_delay();
  }
}

void ServerHealth::record_network_delay(Duration delay, TimePoint send_time) {
  ++delay_sample_count_;
  min_delay_ = std::min(min_delay_, delay);
  // A silence contributes one truncated sample, so only a lasting delay raises the limit.
  if (send_time >= silence_end_time_) {
    probe_delay_.add_sample(std::min(delay, 2 * probe_delay_.get_delay()));
  }
}

void ServerHealth::record_round_trip(Duration latency) {
  ++round_trips_.count;
  round_trips_.latency_sum += latency;
}

}  // namespace kobalt
