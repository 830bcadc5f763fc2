#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>

#include "metrics/io_recorder.h"

namespace kobalt {

/// A discard counts as a write of zero bytes. Only `error_count` includes failed operations.
struct VolumeCounters {
  void merge_from(const VolumeCounters& other);

  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t error_count = 0;
  Duration latency_sum{};
  /// The part of `latency_sum` that the volume's rate limit caused.
  Duration limit_delay_sum{};
};

/// A copy of the totals of one or more Clients. It may be passed to another thread.
struct ClientStatistics {
  void merge_from(const ClientStatistics& other);
  /// Returns the Prometheus text format.
  [[nodiscard]] std::string format_metrics() const;

  IoLatency latency;
  /// Includes the volumes that have been detached.
  std::uint64_t error_count = 0;
  Epoch epoch = 0;
  /// The attached volumes, by name.
  absl::btree_map<std::string, VolumeCounters> volumes;
};

}  // namespace kobalt
