#pragma once

#include <cstdint>
#include <list>
#include <string>

#include "client/cluster/server_pool.h"
#include "client/meter/client_statistics.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

class VolumeMeter;

/// Measures the I/O of one Client, for its metrics and for the reports in its lease renewals.
class ClientMeter {
 public:
  static constexpr int kMaxReportedServerCount = 16;

  explicit ClientMeter(ServerPool& servers);

  /// Counts operations that failed without having started.
  void record_refusals(std::uint64_t count) { error_count_ += count; }

  /// Returns the samples since the previous call.
  proto::ClientSamples take_samples();
  [[nodiscard]] ClientStatistics collect_statistics() const;

 private:
  friend class VolumeMeter;

  void list_unresponsive_servers(proto::ClientSamples& samples) const;
  void take_round_trips(proto::ClientSamples& samples);

  ServerPool& servers_;
  IoRecorder recorder_;
  std::uint64_t error_count_ = 0;
  std::list<VolumeMeter*> volumes_;
  std::size_t next_server_index_ = 0;
};

/// The part of a ClientMeter that exists while one volume is attached.
class VolumeMeter {
 public:
  VolumeMeter(ClientMeter& client, const proto::VolumeInfo& volume);
  VolumeMeter(const VolumeMeter&) = delete;
  VolumeMeter& operator=(const VolumeMeter&) = delete;
  ~VolumeMeter();

  void set_name(const std::string& name) { name_ = name; }

  /// Identifies the interval between two reports in which a request began.
  using IntervalIndex = std::uint32_t;

  /// The result is passed to end_request.
  IntervalIndex begin_request() {
    ++pending_intervals_.back().request_count;
    return first_interval_index_ + static_cast<IntervalIndex>(pending_intervals_.size() - 1);
  }
  void end_request(IntervalIndex index) {
    --pending_intervals_[index - first_interval_index_].request_count;
  }

  /// The rate limit delayed the operation from `submit_time` to `start_time`.
  void record_operation(Direction direction, std::uint64_t size_bytes, TimePoint submit_time,
                        TimePoint start_time, bool has_succeeded);
  /// Ends an interval, and adds the oldest pending request if it has waited for seconds.
  void sample_wait(proto::ClientSamples& samples);

 private:
  friend class ClientMeter;

  struct PendingInterval {
    std::uint32_t request_count = 0;
    TimePoint end_time;
  };

  /// Adds nothing if the volume was idle.
  void take_samples(proto::ClientSamples& samples);

  ClientMeter& client_;
  EventLoop& loop_;
  std::list<VolumeMeter*>::iterator position_;
  std::string name_;
  VolumeId volume_id_;
  Generation generation_;
  TimePoint interval_start_time_;
  VolumeCounters interval_;
  VolumeCounters earlier_intervals_;
  /// From that of the oldest pending request to the present one.
  std::vector<PendingInterval> pending_intervals_{1};
  IntervalIndex first_interval_index_ = 0;
};

}  // namespace kobalt
