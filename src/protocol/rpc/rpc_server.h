#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "protocol/messages/control_message.h"
#include "protocol/messages/message.h"
#include "protocol/rpc/connection_set.h"
#include "protocol/rpc/responder.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

struct ConnectionLoop;
class RemoteConnectionSet;

/// Accepts connections and dispatches the requests that the access policy allows. It stops reading
/// from a connection whose unanswered requests or unsent replies exceed a bound, and closes one
/// whose peer is dead or stalled; InboundConnection has the limits. Beyond the context's
/// MemoryBudget, requests fail with kOverloaded before they reach a handler.
class RpcServer {
 public:
  using Handler = absl::AnyInvocable<void(Message, Responder)>;
  /// Depends on nothing but the request, so any thread may run it.
  using Validator = Result<void> (*)(const Message&);

  explicit RpcServer(const RpcContext& context);
  ~RpcServer();

  /// Later connections are divided among the added loops, while handlers still run on the context's
  /// loop. Requires a SocketNetwork. See RemoteConnectionSet.
  void add_connection_loop(const ConnectionLoop& loop);

  /// Returns the bound address.
  Result<std::string> listen(const std::string& address);

  /// A request for a method without a handler fails with kProtocolError.
  void register_handler(MethodId method_id, Handler handler);
  /// A request that fails `validator` gets its error, and does not reach the handler. It runs on
  /// the connection's loop, where the data is in the processor's cache. Precedes
  /// add_connection_loop.
  void register_validator(MethodId method_id, Validator validator);

  /// `handler` is callable as (Request, Responder). A malformed request does not reach it.
  template <typename Request, typename Reply, typename Function>
  void register_method(Method<Request, Reply> method, Function handler) {
    register_handler(method.id, [handler = std::move(handler)](const Message& message,
                                                               Responder responder) mutable {
      if (Result<Request> request = parse_control_message<Request>(message)) {
        handler(std::move(*request), std::move(responder));
      } else {
        responder.send_error(request.error());
      }
    });
  }

  /// From now on, the requests of monitors below `min_version` fail with kPermissionDenied.
  void refuse_outdated_monitors(ClusterVersion min_version) { min_monitor_version_ = min_version; }

  /// Covers the connections on the context's loop. See ConnectionSet.
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.get_count(); }

 private:
  void add_connection(std::unique_ptr<Stream> stream);
  [[nodiscard]] Result<void> validate_request(MethodId method_id, const Message& request) const;
  void dispatch_request(MethodId method_id, Message request, Responder responder,
                        const Result<void>& validity);
  [[nodiscard]] Result<void> check_caller(MethodId method_id, const Caller& caller) const;

  RpcContext context_;
  ClusterVersion min_monitor_version_ = kMinPeerVersion;
  /// Both are indexed by method id.
  std::vector<Handler> handlers_;
  std::vector<Validator> validators_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::uint64_t last_connection_id_ = 0;
  ConnectionSet connections_;
  std::vector<std::unique_ptr<RemoteConnectionSet>> remote_connections_;
};

}  // namespace kobalt
