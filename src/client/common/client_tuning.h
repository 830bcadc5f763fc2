#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/types.h"

namespace kobalt {

/// Thresholds that affect latency and never correctness. The simulator shrinks them, so that the
/// paths behind them run often. docs/internals/client.md explains each.
struct ClientTuning {
  Duration min_hedge_delay = std::chrono::milliseconds(2);
  Duration min_write_stall_delay = std::chrono::milliseconds(10);
  /// A connection that is silent for this long is closed. Other timeouts are proportional.
  Duration request_timeout = std::chrono::seconds(3);
  /// Above this backlog, a replica that keeps up delays the completion of writes. The backlogs
  /// above which a replica is skipped are proportional.
  std::uint64_t backpressure_bytes = 4U << 20;
  /// The longest that backpressure delays one write.
  Duration max_backpressure_delay = std::chrono::seconds(10);
  /// The most bytes of large reads, and of large writes, that may be in flight to one server.
  std::uint64_t read_window_bytes = 2U << 20;
  std::uint64_t write_window_bytes = 8U << 20;
  /// The initial window of each direction of the client's own link, for all servers together.
  std::uint64_t link_window_bytes = 8U << 20;
  /// Forwards writes of any size, whatever ForwardingPolicy decides. It only adds latency.
  bool forwards_every_write = false;
  /// The operations that one volume may have in flight at any latency; see DepthLimit.
  std::uint32_t max_volume_depth = 256;
  /// For the blocks that clones read from their origins.
  std::uint64_t origin_cache_bytes = std::uint64_t{256} << 20;
  /// Offsets and sizes need not be multiples of 512 bytes.
  bool allows_unaligned_io = false;
  /// Reads prefer the servers with this site label. May be empty.
  std::string site;
  /// For backups, which a customer's rate limits must not slow.
  bool ignores_limits = false;
};

}  // namespace kobalt
