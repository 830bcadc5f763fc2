#pragma once

#include <memory>
#include <utility>

#include "protocol/messages/monitor_methods.h"
#include "protocol/rpc/monitor_channel.h"
#include "sim/test_support.h"
#include "simulation/node.h"
#include "simulation/violation.h"

namespace kobalt {

/// Sends the requests of the command line. No fault affects it.
class OperatorNode final : public Node {
 public:
  explicit OperatorNode(Environment& environment, std::string host = "operator")
      : Node(environment, std::move(host)) {
    install_release(kCurrentVersion);
  }
  ~OperatorNode() override { crash_process(); }

  template <typename Request, typename Reply>
  void send_request(Method<Request, Reply> method, const Request& request,
                    std::type_identity_t<Callback<Reply>> callback) {
    channel_->call_method(method, request, kTimeout, std::move(callback));
  }

  [[nodiscard]] std::unique_ptr<RpcChannel> open_channel(const std::string& server_address) const {
    return std::make_unique<RpcChannel>(*context_, server_address);
  }

  /// Runs the simulation until the reply arrives.
  template <typename Request, typename Reply>
  Result<Reply> try_request(Method<Request, Reply> method, const Request& request = {}) {
    return run_until_result<Reply>(get_environment().scheduler, [&](auto reply_callback) {
      send_request(method, request, reply_callback);
    });
  }

  /// The same, and an error is a violation.
  template <typename Request, typename Reply>
  Reply execute_request(Method<Request, Reply> method, const Request& request = {}) {
    Result<Reply> reply = try_request(method, request);
    if (!reply) {
      report_violation("the operator's request with method_id={} failed: {}", method.id,
                       reply.error().message);
    }
    return std::move(*reply);
  }

  proto::VolumeInfo create_volume(const std::string& name, std::uint64_t size_bytes) {
    proto::CreateVolumeRequest request;
    request.set_name(name);
    request.set_size_bytes(size_bytes);
    request.set_request_token(get_loop().generate_random());
    return execute_request(kCreateVolume, request);
  }

  proto::VolumeInfo fetch_volume(const std::string& name) {
    proto::GetVolumeRequest request;
    request.set_name(name);
    return execute_request(kGetVolume, request);
  }

 private:
  static constexpr Duration kTimeout = std::chrono::seconds(30);

  void start_components(const RpcContext& context) override {
    context_.emplace(context);
    channel_ = std::make_unique<MonitorChannel>(context, get_environment().monitor_addresses);
  }
  void destroy_components() override { channel_.reset(); }

  std::optional<RpcContext> context_;
  std::unique_ptr<MonitorChannel> channel_;
};

}  // namespace kobalt
