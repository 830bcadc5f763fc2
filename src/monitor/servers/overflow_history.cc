#include "monitor/servers/overflow_history.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/map_lookup.h"

namespace kobalt {
namespace {

/// Indexed by the number of overflows.
constexpr std::array kRoomFractions{1.0, 1.0, 0.5, 0.25, 0.0};
/// The overflows are forgotten when this fraction of the capacity has been freed, or after this
/// time.
constexpr double kFreedFraction = 0.02;
constexpr Duration kOverflowLifetime = std::chrono::days(1);

}  // namespace

void OverflowHistory::record_sample(ServerId server_id, const Sample& sample) {
  Server& server = servers_[server_id];
  if (sample.is_overflowing && std::exchange(server.has_received, false)) {
    server.overflow_count = std::min<int>(server.overflow_count + 1, kRoomFractions.size() - 1);
    server.baseline_bytes = server.settled_bytes;
    server.overflow_time = sample.time;
  }
  if (sample.is_settled) {
    server.settled_bytes = sample.space.used_bytes;
  }
  if (sample.space.used_bytes + kFreedFraction * sample.space.capacity_bytes <
          server.baseline_bytes ||
      sample.time - server.overflow_time >= kOverflowLifetime) {
    server.overflow_count = 0;
  }
}

void OverflowHistory::forget_overflows() {
  for (auto& [server_id, server] : servers_) {
    server.overflow_count = 0;
  }
}

absl::btree_map<ServerId, int> OverflowHistory::list_counts() const {
  absl::btree_map<ServerId, int> counts;
  for (const auto& [server_id, server] : servers_) {
    if (server.overflow_count > 0) {
      counts[server_id] = server.overflow_count;
    }
  }
  return counts;
}

double OverflowHistory::get_room_fraction(ServerId server_id) const {
  const Server* server = find_value(servers_, server_id);
  return kRoomFractions.at(server == nullptr ? 0 : server->overflow_count);
}

}  // namespace kobalt
