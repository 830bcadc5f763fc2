#include "client/meter/client_meter.h"

#include <utility>

namespace kobalt {

ClientMeter::ClientMeter(ServerPool& servers)
    : servers_(servers), recorder_(servers.get_loop().get_time()) {}

proto::ClientSamples ClientMeter::take_samples() {
  proto::ClientSamples samples;
  *samples.mutable_operations() = recorder_.take_samples(servers_.get_loop().get_time());
  for (VolumeMeter* volume : volumes_) {
    volume->take_samples(samples);
    volume->sample_wait(samples);
  }
  take_round_trips(samples);
  list_unresponsive_servers(samples);
  return samples;
}

void ClientMeter::list_unresponsive_servers(proto::ClientSamples& samples) const {
  const TimePoint now = servers_.get_loop().get_time();
  const auto& connections = servers_.get_connections();
  for (std::size_t step = 0; step < connections.size() &&
                             samples.unresponsive_server_ids_size() < kMaxReportedServerCount;
       ++step) {
    const auto& connection = connections[(next_server_index_ + step) % connections.size()];
    if (connection && !connection->get_health().is_responsive(now)) {
      samples.add_unresponsive_server_ids(connection->get_server_id());
    }
  }
}

// Reporting the slowest servers instead would bias the monitor's means toward single outliers.
void ClientMeter::take_round_trips(proto::ClientSamples& samples) {
  const auto& connections = servers_.get_connections();
  for (std::size_t step = 0;
       step < connections.size() && samples.servers_size() < kMaxReportedServerCount; ++step) {
    const auto& connection = connections[next_server_index_++ % connections.size()];
    const RoundTrips round_trips =
        connection ? connection->get_health().take_round_trips() : RoundTrips();
    if (round_trips.count > 0) {
      proto::RoundTripSamples& server = *samples.add_servers();
      server.set_server_id(connection->get_server_id());
      server.set_count(round_trips.count);
      server.set_latency_sum_nanoseconds(round_trips.latency_sum.count());
    }
  }
}

ClientStatistics ClientMeter::collect_statistics() const {
  ClientStatistics statistics{recorder_.compute_totals(), error_count_, servers_.get_map().epoch};
  for (const VolumeMeter* volume : volumes_) {
    VolumeCounters& counters = statistics.volumes[volume->name_];
    counters.merge_from(volume->earlier_intervals_);
    counters.merge_from(volume->interval_);
  }
  return statistics;
}

VolumeMeter::VolumeMeter(ClientMeter& client, const proto::VolumeInfo& volume)
    : client_(client),
      loop_(client.servers_.get_loop()),
      position_(client.volumes_.insert(client.volumes_.end(), this)),
      name_(volume.name()),
      volume_id_(volume.volume_id()),
      generation_(volume.generation()),
      interval_start_time_(loop_.get_time()) {}

VolumeMeter::~VolumeMeter() { client_.volumes_.erase(position_); }

void VolumeMeter::record_operation(Direction direction, std::uint64_t size_bytes,
                                   TimePoint submit_time, TimePoint start_time,
                                   bool has_succeeded) {
  if (!has_succeeded) {
    ++interval_.error_count;
    ++client_.error_count_;
    return;
  }
  const Duration latency = loop_.get_time() - start_time;
  const Duration limit_delay = start_time - submit_time;
  interval_.latency_sum += limit_delay + latency;
  interval_.limit_delay_sum += limit_delay;
  if (direction == Direction::kRead) {
    ++interval_.read_count;
    interval_.read_bytes += size_bytes;
    client_.recorder_.record_read(latency);
  } else {
    ++interval_.write_count;
    interval_.written_bytes += size_bytes;
    client_.recorder_.record_write(latency);
  }
}

void VolumeMeter::sample_wait(proto::ClientSamples& samples) {
  constexpr Duration kMinReportedWait = std::chrono::seconds(2);
  const TimePoint now = loop_.get_time();
  if (pending_intervals_.back().request_count > 0) {
    pending_intervals_.back().end_time = now;
    pending_intervals_.emplace_back();
  }
  while (pending_intervals_.size() > 1 && pending_intervals_.front().request_count == 0) {
    pending_intervals_.erase(pending_intervals_.begin());
    ++first_interval_index_;
  }
  if (const Duration wait = now - pending_intervals_.front().end_time;
      pending_intervals_.size() > 1 && wait >= kMinReportedWait) {
    proto::WaitSample& sample = *samples.add_waits();
    sample.set_volume_id(volume_id_);
    sample.set_generation(generation_);
    sample.set_wait_nanoseconds(wait.count());
  }
}

void VolumeMeter::take_samples(proto::ClientSamples& samples) {
  const TimePoint now = loop_.get_time();
  const Duration interval = now - std::exchange(interval_start_time_, now);
  const VolumeCounters counters = std::exchange(interval_, {});
  earlier_intervals_.merge_from(counters);
  if (counters.read_count + counters.write_count == 0) {
    return;
  }
  proto::VolumeSamples& volume = *samples.add_volumes();
  volume.set_volume_id(volume_id_);
  volume.set_generation(generation_);
  volume.set_interval_nanoseconds(interval.count());
  volume.set_read_count(counters.read_count);
  volume.set_write_count(counters.write_count);
  volume.set_read_bytes(counters.read_bytes);
  volume.set_written_bytes(counters.written_bytes);
  volume.set_latency_sum_nanoseconds(counters.latency_sum.count());
  volume.set_limit_delay_sum_nanoseconds(counters.limit_delay_sum.count());
}

}  // namespace kobalt
