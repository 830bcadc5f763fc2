#include "relay_network.h"

#include <utility>

#include "memory_stream.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/epoch_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/server_methods.h"

namespace kobalt::scale {
namespace {

constexpr MethodId kMethodIdLimit = 200;
/// Longer than any timeout of a client.
constexpr Duration kForwardTimeout = std::chrono::minutes(1);

class RelayListener final : public Listener {
 public:
  explicit RelayListener(std::string address) : address_(std::move(address)) {}
  [[nodiscard]] std::string get_address() const override { return address_; }

 private:
  std::string address_;
};

}  // namespace

RelayNetwork::Relay::Relay(RelayNetwork& network, const std::string& address)
    : channel(network.socket_context_, address), server(network.get_context()) {
  for (MethodId method_id = 1; method_id < kMethodIdLimit; ++method_id) {
    server.register_handler(
        method_id, [this, &network, method_id](Message request, Responder responder) {
          network.forward_request(*this, method_id, std::move(request), std::move(responder));
        });
  }
  const Result<std::string> bound_address = server.listen(address);
  KOBALT_CHECK(bound_address.has_value());
}

RelayNetwork::Counters RelayNetwork::get_counters(const std::string& address) const {
  const auto relay = relays_.find(address);
  return relay == relays_.end() ? Counters{} : relay->second.counters;
}

Result<std::unique_ptr<Listener>> RelayNetwork::listen(const std::string& address,
                                                       AcceptHandler handler) {
  accept_handlers_.emplace(address, std::move(handler));
  return std::make_unique<RelayListener>(address);
}

std::unique_ptr<Stream> RelayNetwork::connect(const std::string& address) {
  relays_.try_emplace(address, *this, address);
  auto [client_end, relay_end] = create_stream_pair(socket_context_.loop);
  accept_handlers_.at(address)(std::move(relay_end));
  return std::move(client_end);
}

void RelayNetwork::forward_request(Relay& relay, MethodId method_id, Message request,
                                   Responder responder) const {
  // A call of kAwaitEpoch could still be pending when the withholding begins.
  if (method_id == kAwaitEpoch.id ||
      (is_map_withheld_ && (method_id == kGetServerMap.id || method_id == kGetMonitorMap.id))) {
    responder.send_error({ErrorCode::kOverloaded, "the benchmark withholds the map"});
    return;
  }
  relay.channel.send_request(
      method_id, std::move(request), kForwardTimeout,
      [&relay, method_id, responder = std::move(responder)](Result<Message> reply) mutable {
        if (reply) {
          relay.counters.accepted_write_count += method_id == kWriteBlocks ? 1 : 0;
          responder.send_reply(std::move(*reply));
        } else {
          relay.counters.stale_epoch_count +=
              reply.error().code == ErrorCode::kStaleSenderEpoch ? 1 : 0;
          responder.send_error(reply.error());
        }
      });
}

}  // namespace kobalt::scale
