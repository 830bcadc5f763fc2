#include "protocol/rpc/connection_set.h"

#include <utility>

namespace kobalt {

ConnectionSet::ConnectionSet(const RpcContext& context, Dispatcher dispatcher)
    : context_(context),
      dispatcher_(std::move(dispatcher)),
      keepalive_timer_(context.loop),
      liveness_timer_(context.loop) {}

ConnectionSet::~ConnectionSet() {
  for (const auto& [connection_id, connection] : connections_) {
    connection->close_stream();
  }
}

void ConnectionSet::add_connection(std::uint64_t connection_id, std::unique_ptr<Stream> stream) {
  InboundConnection::Owner& owner = *this;
  connections_.emplace(connection_id, std::make_shared<InboundConnection>(
                                          context_, owner, connection_id, std::move(stream)));
  schedule_liveness_check();
}

void ConnectionSet::remove_connection(std::uint64_t connection_id) {
  connections_.extract(connection_id).mapped()->close_stream();
}

void ConnectionSet::dispatch_request(MethodId method_id, Message request, Responder responder) {
  dispatcher_(method_id, std::move(request), std::move(responder));
}

void ConnectionSet::start_keepalives(std::shared_ptr<InboundConnection> connection) {
  active_connections_.push_back(std::move(connection));
  schedule_keepalives();
}

void ConnectionSet::schedule_keepalives() {
  if (keepalive_timer_.is_pending() || active_connections_.empty()) {
    return;
  }
  // Intervals end at multiples of their length, so that one wake-up serves all of a process's sets.
  const Duration elapsed = context_.loop.get_time().time_since_epoch() % keepalive_interval_;
  keepalive_timer_.start(keepalive_interval_ - elapsed, [this] {
    std::erase_if(active_connections_,
                  [](const auto& connection) { return !connection->maintain_keepalive(); });
    schedule_keepalives();
  });
}

void ConnectionSet::schedule_liveness_check() {
  if (liveness_timer_.is_pending() || connections_.empty()) {
    return;
  }
  liveness_timer_.start(InboundConnection::kLivenessInterval, [this] {
    for (auto iterator = connections_.begin(); iterator != connections_.end();) {
      if (iterator->second->check_liveness()) {
        ++iterator;
      } else {
        iterator->second->close_stream();
        iterator = connections_.erase(iterator);
      }
    }
    schedule_liveness_check();
  });
}

}  // namespace kobalt
