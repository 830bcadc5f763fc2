#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/result.h"
#include "client/delays.h"

namespace kobalt {

/// Requests that succeeded or timed out.
struct RoundTrips {
  std::uint64_t count = 0;
  Duration latency_sum{};
};

/// What one Client has observed of one server. It steers requests and never affects safety.
///
/// The *backlog* is the cost of the writes that have a quorum and still await this server.
class ServerHealth {
 public:
  ServerHealth(const LatencyModel& latency_model, std::uint64_t backpressure_bytes)
      : latency_model_(latency_model), backpressure_bytes_(backpressure_bytes) {}

  void record_request(RequestKind kind, TimePoint now);
  void record_reply(RequestKind kind, TimePoint send_time, TimePoint now,
                    std::optional<ErrorCode> error_code);
  void mark_reachable() { is_down_ = false; }

  void add_backlog(std::uint64_t cost_bytes) { backlog_bytes_ += cost_bytes; }
  void remove_backlog(std::uint64_t cost_bytes) { backlog_bytes_ -= cost_bytes; }

  [[nodiscard]] std::uint32_t get_pending_count() const {
    return reads_.pending_count + large_reads_.pending_count + writes_.pending_count;
  }
  /// Returns whether the last request found the server unreachable or not serving.
  [[nodiscard]] bool is_down() const { return is_down_; }
  /// Returns whether reads avoid the server, because it is down, silent, slow or recovering.
  [[nodiscard]] bool is_suspect(TimePoint now) const;
  [[nodiscard]] bool should_skip_write(TimePoint now) const;
  [[nodiscard]] bool should_delay_write(TimePoint now) const;

  /// Returns true, at a bounded rate, if a suspect server is due a read that nothing waits for.
  bool claim_probe(TimePoint now);

  /// Returns those since the previous call.
  RoundTrips take_round_trips() { return std::exchange(round_trips_, {}); }

 private:
  /// The requests of one kind. A *round* consists of those pending at its start, and the next one
  /// starts when they have all been answered. Only their replies count as progress, so that the
  /// quick disks of a server do not hide a stopped one.
  struct Traffic {
    std::uint32_t pending_count = 0;
    std::uint32_t round_pending_count = 0;
    TimePoint round_start_time;
    TimePoint progress_time;

    void add_request(TimePoint now);
    /// Returns true if the reply ends the round.
    bool remove_request(TimePoint send_time, TimePoint now);
    [[nodiscard]] bool is_silent(TimePoint now, const AdaptiveDelay& limit) const {
      return pending_count > 0 && now - progress_time > limit.get_delay();
    }
  };

  [[nodiscard]] Traffic& get_traffic(RequestKind kind) {
    return kind == RequestKind::kWrite ? writes_
                                       : (kind == RequestKind::kRead ? reads_ : large_reads_);
  }
  void record_latency(RequestKind kind, Duration latency, TimePoint now);
  void extend_avoidance(TimePoint time) { avoidance_end_ = std::max(avoidance_end_, time); }

  const LatencyModel& latency_model_;
  std::uint64_t backpressure_bytes_;
  Traffic reads_;
  Traffic large_reads_;
  Traffic writes_;
  RoundTrips round_trips_;
  std::uint64_t backlog_bytes_ = 0;
  TimePoint avoidance_end_;
  TimePoint next_probe_time_;
  bool is_down_ = false;
  /// A write of the current or the previous round took far longer than a quorum does.
  bool is_far_slower_ = false;
  bool has_slow_write_in_round_ = false;
};

}  // namespace kobalt
