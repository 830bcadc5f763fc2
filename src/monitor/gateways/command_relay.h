#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <utility>

#include "io/timer.h"
#include "monitor/gateways/gateway_table.h"
#include "monitor/state/cluster_state.h"
#include "protocol/rpc/responder.h"

namespace kobalt {

/// Holds the long polls of kPollGateway, and passes the commands of kCallGateway through them. A
/// command is sent with every reply until its gateway reports it, so a lost reply loses nothing.
///
/// A held poll costs five keepalives a second. So only a few are held, and the other gateways are
/// told to ask again within half a lease.
class CommandRelay {
 public:
  /// The references outlive this object.
  CommandRelay(EventLoop& loop, const ClusterState& state, const GatewayTable& gateways,
               Duration lease_duration);

  /// Completes the commands that `report` has results for. Answers the gateway's previous poll.
  void add_poll(const proto::GatewayReport& report, Responder responder);
  /// Replies with the result, or with an error in the result once the gateway is silent.
  void add_command(const proto::CallGatewayRequest& request, Responder responder);
  /// Returns false if a recent call had the same nonzero `token`, so that the audit log gets one
  /// entry for a request and its repetitions.
  bool record_token(std::uint64_t token);

 private:
  /// A gateway's name, and a lock id or a command id.
  using Key = std::pair<std::string, std::uint64_t>;

  template <typename Request>
  struct Pending {
    Pending(EventLoop& loop, Request received, Responder unanswered)
        : request(std::move(received)), responder(std::move(unanswered)), timer(loop) {}

    Request request;
    Responder responder;
    Timer timer;
  };

  [[nodiscard]] proto::GatewayInstructions build_instructions(
      const proto::GatewayReport& report) const;
  /// Fails the commands that a gateway of `version` would misread.
  void refuse_unsupported_commands(const std::string& gateway_name, ClusterVersion version);
  void answer_poll(const Key& key);
  void deliver_commands(const std::string& gateway_name);
  void check_command(const Key& key);
  void fail_command(const Key& key, const Error& error);
  void finish_command(const Key& key, const proto::GatewayCommandResult& result);

  EventLoop& loop_;
  const ClusterState& state_;
  const GatewayTable& gateways_;
  Duration poll_timeout_;
  std::map<Key, Pending<proto::GatewayReport>> polls_;
  std::map<Key, Pending<proto::GatewayCommand>> commands_;
  /// The oldest is first.
  std::deque<std::uint64_t> recent_tokens_;
};

}  // namespace kobalt
