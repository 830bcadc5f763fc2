#include "client/meter/client_statistics.h"

#include <algorithm>

#include "base/units.h"

namespace kobalt {

void VolumeCounters::merge_from(const VolumeCounters& other) {
  read_count += other.read_count;
  write_count += other.write_count;
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
  error_count += other.error_count;
  latency_sum += other.latency_sum;
  limit_delay_sum += other.limit_delay_sum;
}

void ClientStatistics::merge_from(const ClientStatistics& other) {
  latency.merge_from(other.latency);
  error_count += other.error_count;
  epoch = std::max(epoch, other.epoch);
  for (const auto& [name, counters] : other.volumes) {
    volumes[name].merge_from(counters);
  }
}

std::string ClientStatistics::format_metrics() const {
  MetricsWriter writer;
  writer.add_gauge("kobalt_client_epoch", "The epoch of the client's map.", epoch);
  writer.add_gauge("kobalt_client_attached_volumes", "Attached volumes.", volumes.size());
  writer.add_counter("kobalt_client_errors_total", "Failed reads and writes.", error_count);
  write_latency(writer, "kobalt_client_latency_seconds",
                "The latency of guest operations, without the delays of rate limits.", latency);

  writer.begin_family("kobalt_volume_operations_total", MetricType::kCounter,
                      "Completed operations.");
  for (const auto& [name, counters] : volumes) {
    writer.add_sample({{"volume", name}, {"operation", "read"}}, counters.read_count)
        .add_sample({{"volume", name}, {"operation", "write"}}, counters.write_count);
  }
  writer.begin_family("kobalt_volume_bytes_total", MetricType::kCounter, "Transferred bytes.");
  for (const auto& [name, counters] : volumes) {
    writer.add_sample({{"volume", name}, {"operation", "read"}}, counters.read_bytes)
        .add_sample({{"volume", name}, {"operation", "write"}}, counters.written_bytes);
  }
  writer.begin_family("kobalt_volume_latency_seconds_total", MetricType::kCounter,
                      "The sum of the latencies of the completed operations.");
  for (const auto& [name, counters] : volumes) {
    writer.add_sample({{"volume", name}}, convert_to_seconds(counters.latency_sum));
  }
  writer.begin_family("kobalt_volume_limit_delay_seconds_total", MetricType::kCounter,
                      "The part of those latencies that the volume's rate limit caused.");
  for (const auto& [name, counters] : volumes) {
    writer.add_sample({{"volume", name}}, convert_to_seconds(counters.limit_delay_sum));
  }
  writer.begin_family("kobalt_volume_errors_total", MetricType::kCounter,
                      "Failed reads and writes.");
  for (const auto& [name, counters] : volumes) {
    writer.add_sample({{"volume", name}}, counters.error_count);
  }
  return writer.get_text();
}

}  // namespace kobalt
