#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "io/timer.h"
#include "protocol/rpc/inbound_connection.h"

namespace kobalt {

/// The accepted connections of an RpcServer on one event loop, with their keepalives and timeouts.
class ConnectionSet final : private InboundConnection::Owner {
 public:
  using Dispatcher = absl::AnyInvocable<void(MethodId, Message, Responder)>;

  ConnectionSet(const RpcContext& context, Dispatcher dispatcher);
  /// Closes the connections.
  ~ConnectionSet() override;

  void add_connection(std::uint64_t connection_id, std::unique_ptr<Stream> stream);

  [[nodiscard]] Duration get_keepalive_interval() const { return keepalive_interval_; }
  /// Has no effect if the interval is shorter already.
  void limit_keepalive_interval(Duration interval) {
    keepalive_interval_ = std::min(keepalive_interval_, interval);
  }

  [[nodiscard]] std::size_t get_count() const { return connections_.size(); }

 private:
  void remove_connection(std::uint64_t connection_id) override;
  void dispatch_request(MethodId method_id, Message request, Responder responder) override;
  void start_keepalives(std::shared_ptr<InboundConnection> connection) override;
  void schedule_keepalives();
  void schedule_liveness_check();

  RpcContext context_;
  Dispatcher dispatcher_;
  absl::btree_map<std::uint64_t, std::shared_ptr<InboundConnection>> connections_;
  /// The connections that had an unanswered request during the current keepalive interval.
  std::vector<std::shared_ptr<InboundConnection>> active_connections_;
  Duration keepalive_interval_ = std::chrono::seconds(1);
  Timer keepalive_timer_;
  Timer liveness_timer_;
};

}  // namespace kobalt
