#include "server/repair/comparison_pacer.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/check.h"
#include "base/host_port.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// A timer on an idle machine is this late.
constexpr Duration kIdleLateness = 100us;
/// Bounds the effect of a single stall.
constexpr Duration kMaxLateness = 4ms;
constexpr std::int64_t kAveragedSampleCount = 8;
/// At this lateness, the interval after a handshake is as long per server. A handshake costs its
/// two ends about that much CPU time, so the machine's handshakes then occupy one core.
constexpr Duration kReferenceLateness = 2ms;
/// Each such delay of a heartbeat's reply adds the interval once more.
constexpr Duration kReferenceHeartbeatDelay = 20ms;
constexpr Duration kMaxHeartbeatDelay = 1s;
constexpr Duration kMaxInterval = 2s;
constexpr std::int64_t kRequestsPerHandshake = 8;

std::string get_ip_address(const ServerEntry& server) {
  return parse_host_port(server.address).value_or(HostPort{.host = server.address}).host;
}

}  // namespace

std::size_t count_colocated_servers(const ClusterMap& map, ServerId server_id) {
  const auto own_entry = map.servers.find(server_id);
  if (own_entry == map.servers.end()) {
    return 0;
  }
  const std::string ip_address = get_ip_address(own_entry->second);
  return std::ranges::count_if(map.servers, [&](const auto& entry) {
    return entry.second.host == own_entry->second.host ||
           get_ip_address(entry.second) == ip_address;
  });
}

ComparisonPacer::ComparisonPacer(EventLoop& loop, Duration heartbeat_interval,
                                 std::function<bool(TimePoint)> has_spare_cores,
                                 Task resume_handler)
    : loop_(loop),
      heartbeat_interval_(heartbeat_interval),
      has_spare_cores_(std::move(has_spare_cores)),
      heartbeat_reply_time_(loop.get_time()),
      resume_handler_(std::move(resume_handler)),
      timer_(loop) {}

void ComparisonPacer::record_heartbeat_reply() {
  last_heartbeat_delay_ = get_pending_heartbeat_delay();
  heartbeat_reply_time_ = loop_.get_time();
}

Duration ComparisonPacer::get_pending_heartbeat_delay() const {
  return std::max(loop_.get_time() - heartbeat_reply_time_ - heartbeat_interval_, Duration());
}

void ComparisonPacer::record_comparison(std::size_t colocated_server_count, bool needs_handshake) {
  KOBALT_CHECK(is_ready());
  if (colocated_server_count <= kMaxUnpacedServers) {
    return;
  }
  Duration heartbeat_delay =
      std::min(std::max(last_heartbeat_delay_, get_pending_heartbeat_delay()), kMaxHeartbeatDelay);
  if (heartbeat_delay == kMaxHeartbeatDelay && has_spare_cores_(loop_.get_time())) {
    heartbeat_delay = {};
  }
  const Duration interval_per_server = lateness_ * lateness_.count() / kReferenceLateness.count() *
                                       (1 + heartbeat_delay / kReferenceHeartbeatDelay);
  const Duration interval =
      std::min(interval_per_server *
                   static_cast<std::int64_t>(colocated_server_count - kMaxUnpacedServers),
               kMaxInterval) /
      (needs_handshake ? 1 : kRequestsPerHandshake);
  timer_.start(interval, [this, due_time = loop_.get_time() + interval] {
    const Duration sample =
        std::clamp(loop_.get_time() - due_time - kIdleLateness, Duration(), kMaxLateness);
    lateness_ += (sample - lateness_) / kAveragedSampleCount;
    resume_handler_();
  });
}

}  // namespace kobalt
