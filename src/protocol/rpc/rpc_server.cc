#include "protocol/rpc/rpc_server.h"

#include <algorithm>
#include <functional>

#include "protocol/access_policy.h"
#include "protocol/rpc/negotiation.h"
#include "protocol/rpc/remote_connection_set.h"

namespace kobalt {
namespace {

/// A parsed protocol buffer can be 60 times as large as its encoding.
constexpr std::size_t kMaxClientMetadataBytes = std::size_t{4} << 20;

}  // namespace

RpcServer::RpcServer(const RpcContext& context)
    : context_(context),
      connections_(context, [this](MethodId method_id, Message request, Responder responder) {
        const Result<void> validity = validate_request(method_id, request);
        dispatch_request(method_id, std::move(request), std::move(responder), validity);
      }) {}

RpcServer::~RpcServer() = default;

void RpcServer::add_connection_loop(const ConnectionLoop& loop) {
  remote_connections_.push_back(std::make_unique<RemoteConnectionSet>(
      loop, connections_.get_keepalive_interval(),
      RemoteConnectionSet::Handlers{std::bind_front(&RpcServer::validate_request, this),
                                    std::bind_front(&RpcServer::dispatch_request, this)}));
}

Result<std::string> RpcServer::listen(const std::string& address) {
  auto listener = context_.network.listen(
      address, [this](std::unique_ptr<Stream> stream) { add_connection(std::move(stream)); });
  if (!listener) {
    return forward_error(listener);
  }
  return listeners_.emplace_back(std::move(*listener))->get_address();
}

void RpcServer::register_handler(MethodId method_id, Handler handler) {
  handlers_.resize(std::max<std::size_t>(handlers_.size(), method_id + 1));
  handlers_[method_id] = std::move(handler);
  connections_.limit_keepalive_interval(get_keepalive_interval(get_serving_role(method_id)));
}

void RpcServer::register_validator(MethodId method_id, Validator validator) {
  KOBALT_CHECK(remote_connections_.empty());
  validators_.resize(std::max<std::size_t>(validators_.size(), method_id + 1));
  validators_[method_id] = validator;
}

void RpcServer::add_connection(std::unique_ptr<Stream> stream) {
  const std::uint64_t connection_id = ++last_connection_id_;
  if (remote_connections_.empty()) {
    connections_.add_connection(connection_id, std::move(stream));
  } else {
    remote_connections_[connection_id % remote_connections_.size()]->add_connection(
        connection_id, std::move(stream));
  }
}

Result<void> RpcServer::validate_request(MethodId method_id, const Message& request) const {
  const Validator validator = method_id < validators_.size() ? validators_[method_id] : nullptr;
  return validator != nullptr ? validator(request) : Result<void>();
}

void RpcServer::dispatch_request(MethodId method_id, Message request, Responder responder,
                                 const Result<void>& validity) {
  if (const Result<void> allowed = check_caller(method_id, responder.get_caller()); !allowed) {
    responder.send_error(allowed.error());
  } else if (get_base_role(responder.get_caller().role) == PeerRole::kClient &&
             request.metadata.size() > kMaxClientMetadataBytes) {
    responder.send_error({ErrorCode::kInvalidArgument,
                          fmt::format("metadata_bytes={} exceeds a client's limit of {}",
                                      request.metadata.size(), kMaxClientMetadataBytes)});
  } else if (!validity) {
    responder.send_error(validity.error());
  } else if (method_id < handlers_.size() && handlers_[method_id] &&
             get_required_version(method_id) <= context_.version) {
    handlers_[method_id](std::move(request), std::move(responder));
  } else {
    responder.send_error(
        {ErrorCode::kProtocolError, fmt::format("unknown method_id={}", method_id)});
  }
}

Result<void> RpcServer::check_caller(MethodId method_id, const Caller& caller) const {
  if (caller.version < kMinPeerVersion) {
    return check_peer_version(caller.version, "this program");
  }
  if (caller.version < min_monitor_version_ && is_reserved_for_monitors(method_id)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the upgrade is finalized, and this monitor runs the previous release");
  }
  return context_.authenticator == nullptr ? Result<void>()
                                           : check_method_access(method_id, caller.role);
}

}  // namespace kobalt
