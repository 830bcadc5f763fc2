#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/result.h"
#include "client/cluster/replica_backlog.h"
#include "client/cluster/server_clock.h"
#include "client/common/delays.h"
#include "client/common/direction.h"
#include "io/congestion_window.h"

namespace kobalt {

/// Requests that succeeded or timed out.
struct RoundTrips {
  std::uint64_t count = 0;
  Duration latency_sum{};
};

struct LatencySample {
  /// Duration::max() for a refusal.
  Duration latency;
  TimePoint reply_time;
  /// The latency without the wait for a window.
  Duration round_trip = Duration::max();
};

/// A read or write of blocks, as the health of its server accounts for it.
struct RequestRecord {
  Direction direction = Direction::kRead;
  std::uint32_t data_bytes = 0;
  /// ServerHealth::get_pending_work just after the submission.
  std::uint32_t queue_position = 1;
  TimePoint submit_time;
  /// Later than `submit_time` if the request waited for a window.
  TimePoint send_time;

  /// Returns the server's effort, in small requests.
  [[nodiscard]] std::uint32_t get_work() const { return 1 + data_bytes / kLargeRequestBytes; }
  [[nodiscard]] bool is_large() const { return data_bytes >= kLargeRequestBytes; }
};

/// What one Client has observed of one server. It steers requests, and only its clock affects
/// safety.
///
/// A late reply does not tell a stopped server from a busy one, so the client then sends a *probe*,
/// which a server answers without using a disk. The server is *silent* if it answers nothing.
class ServerHealth {
 public:
  /// `tuning` outlives this object.
  explicit ServerHealth(const ClientTuning& tuning);

  [[nodiscard]] ServerClock& get_clock() { return clock_; }

  /// Sets `request.queue_position`. Every request is later passed to remove_request.
  void add_request(RequestRecord& request) {
    request.queue_position = pending_work_ += request.get_work();
    pending_read_count_ += request.direction == Direction::kRead ? 1 : 0;
  }
  void remove_request(const RequestRecord& request, TimePoint now);

  /// The ClusterModel's batch that last had a request for this server, or 0.
  [[nodiscard]] std::uint64_t get_batch_index() const { return batch_index_; }
  void set_batch_index(std::uint64_t batch_index) { batch_index_ = batch_index; }

  /// `server_time` is the part of the round trip that the server reports as its own. If
  /// `is_base_suspect`, the lowest round trip is forgotten within seconds instead of minutes.
  DelaySample record_success(const RequestRecord& request, Duration server_time,
                             bool is_base_suspect, TimePoint now);
  void record_failure(const RequestRecord& request, ErrorCode error_code, TimePoint now);
  /// Records that another replica has completed a read that was submitted here at `submit_time`, or
  /// earlier, and is still pending.
  void record_overtaken_read(TimePoint submit_time);

  /// A late read or write calls this whenever it polls.
  void record_waiting_request(TimePoint request_time, TimePoint now) {
    if (now - request_time >= get_longest_wait(now)) {
      oldest_request_time_ = request_time;
      oldest_request_expiry_time_ = now + 2 * kMaxPollInterval;
    }
  }
  /// Returns the age of the oldest request that is late, or zero.
  [[nodiscard]] Duration get_longest_wait(TimePoint now) const {
    return now < oldest_request_expiry_time_ ? now - oldest_request_time_ : Duration();
  }

  /// Returns true, at a bounded rate, if the caller is to send a probe and then call finish_probe.
  bool start_probe(TimePoint now);
  void finish_probe(std::optional<ErrorCode> error_code, TimePoint now);

  /// Returns whether the last request found the server unreachable or not serving.
  [[nodiscard]] bool is_down() const { return is_down_; }
  /// Returns whether the server is neither down nor silent. It may be arbitrarily slow.
  [[nodiscard]] bool is_responsive(TimePoint now) const {
    return !is_down_ && now <= silence_time_;
  }
  /// Returns whether reads avoid the server: it is unresponsive, recovering or slower than others.
  [[nodiscard]] bool is_suspect(TimePoint now) const {
    return !is_responsive(now) || now < avoidance_end_ || has_late_request(now);
  }
  /// Returns whether a read or write that other replicas have completed is late here.
  [[nodiscard]] bool has_late_request(TimePoint now) const {
    return overtaken_time_ || backlog_.is_lagging(now);
  }
  /// Of the last reply to a request with data. Unset before the first.
  [[nodiscard]] const std::optional<LatencySample>& get_last_latency() const {
    return last_latency_;
  }
  [[nodiscard]] bool should_skip_write(TimePoint now) const {
    return is_down_ || backlog_.should_skip_write(now);
  }

  [[nodiscard]] std::uint32_t get_pending_work() const { return pending_work_; }
  [[nodiscard]] std::uint32_t get_pending_read_count() const { return pending_read_count_; }
  /// Returns by how much the lowest round trip exceeds that of a local network. It is zero while
  /// there are too few recent samples, so that the server gets a read that measures it.
  [[nodiscard]] Duration get_distance(TimePoint now) const;

  /// Returns how long requests have lately waited inside the server, where other clients' requests
  /// are too. It is zero for a short wait, and falls with time so that reads try the server again.
  [[nodiscard]] Duration get_queue_time(TimePoint now) const;
  /// Returns whether a request that has waited for `wait_time` is probably just in that queue.
  [[nodiscard]] bool explains_wait(Duration wait_time, TimePoint now) const {
    return wait_time <= kOverdueMultiplier * get_queue_time(now);
  }

  [[nodiscard]] ReplicaBacklog& get_backlog() { return backlog_; }
  [[nodiscard]] CongestionWindow& get_window(Direction direction) { return windows_[direction]; }

  /// Returns those since the previous call.
  RoundTrips take_round_trips() { return std::exchange(round_trips_, {}); }

 private:
  void record_contact(TimePoint now);
  void record_network_delay(Duration delay, TimePoint send_time);
  void record_round_trip(Duration latency);
  void extend_avoidance(TimePoint time) { avoidance_end_ = std::max(avoidance_end_, time); }
  [[nodiscard]] Duration get_base_delay() const {
    return std::min(min_delay_, previous_min_delay_);
  }

  bool is_down_ = false;
  bool is_probe_pending_ = false;
  std::uint32_t pending_work_ = 0;
  std::uint32_t pending_read_count_ = 0;
  std::uint64_t batch_index_ = 0;
  /// The server is silent from this time on. kNever unless a probe is pending.
  TimePoint silence_time_ = kNever;
  TimePoint avoidance_end_ = TimePoint::min();
  std::optional<TimePoint> overtaken_time_;
  std::optional<LatencySample> last_latency_;
  TimePoint oldest_request_time_;
  TimePoint oldest_request_expiry_time_ = TimePoint::min();

  /// A moving average, and when it was last updated.
  Duration queue_time_{};
  TimePoint queue_sample_time_;

  TimePoint contact_time_ = TimePoint::min();
  TimePoint probe_time_;
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint silence_end_time_ = TimePoint::min();
  AdaptiveDelay probe_delay_;

  /// The lowest network delays of the current and the previous period.
  Duration min_delay_ = Duration::max();
  Duration previous_min_delay_ = Duration::max();
  TimePoint period_start_time_ = TimePoint::min();
  std::uint64_t delay_sample_count_ = 0;

  ServerClock clock_;
  RoundTrips round_trips_;
  ReplicaBacklog backlog_;
  PerDirection<CongestionWindow> windows_;
};

}  // namespace kobalt
