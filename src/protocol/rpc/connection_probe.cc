#include "protocol/rpc/connection_probe.h"

#include <algorithm>
#include <utility>

#include "protocol/rpc/negotiation.h"
#include "protocol/rpc/outbound_stream.h"

namespace kobalt {
namespace {

/// A listener that has just resumed may answer the probe first, and then needs up to two intervals
/// for a keepalive on the first connection.
constexpr int kGraceIntervalCount = 3;
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(250);

}  // namespace

ConnectionProbe::ConnectionProbe(const RpcContext& context, const std::string& address,
                                 PeerRole listener_role, Duration attempt_timeout,
                                 ReplacementHandler handler)
    : context_(context),
      address_(address),
      listener_role_(listener_role),
      handler_(std::move(handler)),
      attempt_timeout_(attempt_timeout),
      timer_(context.loop) {
  // After a stall of this process, the loop first delivers what has arrived meanwhile.
  timer_.start(std::chrono::milliseconds(1), [this] { start_attempt(); });
}

void ConnectionProbe::start_attempt() {
  stream_ = open_outbound_stream(context_, address_, listener_role_, *this);
  timer_.start(attempt_timeout_, [this] {
    attempt_timeout_ *= 2;
    start_attempt();
  });
}

void ConnectionProbe::handle_frame(Frame& frame) {
  if (complete_negotiation(context_, *stream_, frame)) {
    timer_.start(kGraceIntervalCount * get_keepalive_interval(listener_role_),
                 [this] { std::exchange(handler_, nullptr)(std::move(stream_)); });
  }
}

void ConnectionProbe::handle_failure(const Error& /*error*/) {
  stream_.reset();
  timer_.start(std::exchange(retry_delay_, std::min(2 * retry_delay_, kMaxRetryDelay)),
               [this] { start_attempt(); });
}

}  // namespace kobalt
