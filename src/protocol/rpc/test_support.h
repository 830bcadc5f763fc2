#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "protocol/messages/common.pb.h"
#include "protocol/rpc/rpc_server.h"
#include "sim/simulated_process.h"

namespace kobalt {

inline constexpr ClusterId kTestClusterId = 0x1234;
/// Replies at once with the request's message.
inline constexpr Method<proto::GetMapRequest, proto::GetMapRequest> kEchoMethod{1};
/// Leaves the request in TestServer::held_responders.
inline constexpr Method<proto::Empty, proto::Empty> kHoldMethod{2};

/// A simulated process that serves the two methods above at "HOST:1".
struct TestServer {
  TestServer(Scheduler& scheduler, SimulatedNetwork& network, const std::string& host,
             ClusterId cluster_id = kTestClusterId, ClusterVersion version = kCurrentVersion)
      : process(scheduler, network, host),
        rpc({process.loop, *process.network, cluster_id, nullptr, version}) {
    rpc.register_handler(kEchoMethod.id, [this](Message request, Responder responder) {
      ++echo_count;
      responder.send_reply(std::move(request));
    });
    rpc.register_method(kHoldMethod, [this](const proto::Empty& /*request*/, Responder responder) {
      held_responders.push_back(std::move(responder));
    });
    KOBALT_CHECK(rpc.listen(host + ":1"));
  }

  SimulatedProcess process;
  std::vector<Responder> held_responders;
  std::size_t echo_count = 0;
  RpcServer rpc;
};

/// A simulated network with a client process.
class RpcTest : public testing::Test {
 protected:
  /// Runs the simulation until the call completes. `channel` is an RpcChannel or a MonitorChannel.
  template <typename Channel, typename Request, typename Reply>
  Result<Reply> call_and_wait(Channel& channel, Method<Request, Reply> method,
                              Duration timeout = std::chrono::seconds(30)) {
    std::optional<Result<Reply>> result;
    const Duration start_time = scheduler.get_time();
    channel.call_method(method, {}, timeout,
                        [&](Result<Reply> reply) { result = std::move(reply); });
    EXPECT_FALSE(result) << "the callback ran inside the call";
    KOBALT_CHECK(scheduler.run_until([&] { return result.has_value(); }, 2 * timeout));
    call_duration = scheduler.get_time() - start_time;
    return *result;
  }

  Scheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedProcess client{scheduler, network, "client"};
  RpcContext context{client.loop, *client.network, kTestClusterId};
  /// Of the last call_and_wait.
  Duration call_duration{};
};

}  // namespace kobalt
