#include "monitor/status/activity_table.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/map_lookup.h"

namespace kobalt {
namespace {

/// A report counts for this long. Clients send one every second.
constexpr Duration kReportLifetime = std::chrono::seconds(3);
constexpr std::size_t kMaxListedVolumeCount = 1000;

double compute_rate(std::uint64_t count, std::uint64_t interval_nanoseconds) {
  return interval_nanoseconds == 0
             ? 0
             : static_cast<double>(count) * 1e9 / static_cast<double>(interval_nanoseconds);
}

std::uint64_t compute_mean(std::uint64_t sum, std::uint64_t count) {
  return count == 0 ? 0 : sum / count;
}

void add_rates(proto::IoRates& rates, const proto::VolumeSamples& samples) {
  const std::uint64_t interval = samples.interval_nanoseconds();
  rates.set_read_iops(rates.read_iops() + compute_rate(samples.read_count(), interval));
  rates.set_write_iops(rates.write_iops() + compute_rate(samples.write_count(), interval));
  rates.set_read_bytes_per_second(rates.read_bytes_per_second() +
                                  compute_rate(samples.read_bytes(), interval));
  rates.set_written_bytes_per_second(rates.written_bytes_per_second() +
                                     compute_rate(samples.written_bytes(), interval));
}

double compute_load(const proto::VolumeSamples& samples, proto::VolumeOrder order) {
  return compute_rate(order == proto::ORDER_BY_BANDWIDTH
                          ? samples.read_bytes() + samples.written_bytes()
                          : samples.read_count() + samples.write_count(),
                      samples.interval_nanoseconds());
}

proto::LatencySummary summarize_latency(const Histogram& histogram) {
  proto::LatencySummary summary;
  summary.set_p50_nanoseconds(histogram.get_percentile(50).count());
  summary.set_p99_nanoseconds(histogram.get_percentile(99).count());
  summary.set_max_nanoseconds(histogram.get_max().count());
  return summary;
}

std::uint64_t get_ranking_latency(const proto::ServerActivity& server) {
  return std::max(server.latency().p99_nanoseconds(), server.mean_round_trip_nanoseconds());
}

}  // namespace

void ActivityTable::record_heartbeat(ServerId server_id, const proto::IoSamples& samples) {
  ServerWindow& server = servers_[server_id];
  server.interval_nanoseconds += samples.interval_nanoseconds();
  merge_buckets(server.latency, samples.reads());
  merge_buckets(server.latency, samples.writes());
}

void ActivityTable::record_renewal(const proto::RenewLeasesRequest& request, TimePoint now) {
  const auto is_current = [this](const auto& attachment) {
    const proto::VolumeRecord* volume = find_value(state_.get_volumes(), attachment.volume_id());
    return volume != nullptr && volume->is_attached() &&
           volume->generation() == attachment.generation();
  };
  for (const proto::Attachment& attachment : request.attachments()) {
    if (volumes_.contains(attachment.volume_id()) && is_current(attachment)) {
      volumes_.erase(attachment.volume_id());
    }
  }
  const proto::ClientSamples& samples = request.samples();
  for (const proto::VolumeSamples& volume : samples.volumes()) {
    if (is_current(volume)) {
      volumes_[volume.volume_id()] = {now, volume};
    }
  }
  merge_buckets(guest_latency_.reads, samples.operations().reads());
  merge_buckets(guest_latency_.writes, samples.operations().writes());
  for (const proto::RoundTripSamples& round_trips : samples.servers()) {
    const auto server_id = static_cast<ServerId>(round_trips.server_id());
    if (state_.get_map().servers.contains(server_id)) {
      ServerWindow& server = servers_[server_id];
      server.round_trip_count += round_trips.count();
      server.round_trip_sum_nanoseconds += round_trips.latency_sum_nanoseconds();
    }
  }
}

void ActivityTable::advance_time(TimePoint now) {
  if (now - window_start_time_ < kWindowDuration) {
    return;
  }
  summarize_window();
  window_start_time_ = now;
  guest_latency_ = {};
  servers_.clear();
  absl::erase_if(volumes_, [now](const auto& volume) {
    return now - volume.second.report_time > kReportLifetime;
  });
}

void ActivityTable::summarize_window() {
  summary_.Clear();
  *summary_.mutable_read_latency() = summarize_latency(guest_latency_.reads);
  *summary_.mutable_write_latency() = summarize_latency(guest_latency_.writes);
  for (const auto& [server_id, window] : servers_) {
    if (window.latency.get_count() == 0 && window.round_trip_count == 0) {
      continue;
    }
    proto::ServerActivity& server = *summary_.add_servers();
    server.set_server_id(server_id);
    server.set_iops(compute_rate(window.latency.get_count(), window.interval_nanoseconds));
    *server.mutable_latency() = summarize_latency(window.latency);
    server.set_mean_round_trip_nanoseconds(
        compute_mean(window.round_trip_sum_nanoseconds, window.round_trip_count));
  }
  auto& servers = *summary_.mutable_servers();
  std::sort(servers.pointer_begin(), servers.pointer_end(),
            [](const auto* left, const auto* right) {
              return std::pair(get_ranking_latency(*left), right->server_id()) >
                     std::pair(get_ranking_latency(*right), left->server_id());
            });
}

proto::ClusterActivity ActivityTable::build_activity(
    const proto::GetOverviewRequest& request) const {
  proto::ClusterActivity activity = summary_;
  std::vector<std::pair<double, VolumeId>> loads;
  for (const auto& [volume_id, entry] : volumes_) {
    add_rates(*activity.mutable_rates(), entry.samples);
    loads.emplace_back(compute_load(entry.samples, request.volume_order()), volume_id);
  }
  std::vector<std::pair<double, VolumeId>> busiest(
      std::min<std::size_t>({request.volume_limit(), kMaxListedVolumeCount, loads.size()}));
  std::ranges::partial_sort_copy(loads, busiest, std::greater());
  for (const auto& [load, volume_id] : busiest) {
    if (std::optional<proto::VolumeActivity> volume = describe_activity(volume_id)) {
      *activity.add_volumes() = std::move(*volume);
    }
  }
  return activity;
}

std::optional<proto::VolumeActivity> ActivityTable::describe_activity(VolumeId volume_id) const {
  const proto::VolumeRecord* record = find_value(state_.get_volumes(), volume_id);
  const VolumeEntry* entry = find_value(volumes_, volume_id);
  if (record == nullptr || entry == nullptr) {
    return std::nullopt;
  }
  const proto::VolumeSamples& samples = entry->samples;
  proto::VolumeActivity volume;
  volume.set_name(record->name());
  volume.set_holder(record->holder());
  add_rates(*volume.mutable_rates(), samples);
  const std::uint64_t operation_count = samples.read_count() + samples.write_count();
  volume.set_mean_latency_nanoseconds(
      compute_mean(samples.latency_sum_nanoseconds(), operation_count));
  volume.set_mean_limit_delay_nanoseconds(
      compute_mean(samples.limit_delay_sum_nanoseconds(), operation_count));
  return volume;
}

}  // namespace kobalt
