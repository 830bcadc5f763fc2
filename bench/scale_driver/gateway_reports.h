#pragma once

#include <deque>
#include <optional>
#include <string>

#include "command.h"
#include "gateway/leader_link.h"
#include "protocol/probes/link_prober.h"
#include "security/machine_agent.h"

namespace kobalt::scale {

/// Gateways without volumes. Each runs the product's own code for reporting to the leader, probing
/// servers and sending echoes to the monitors, over connections of its own.
class GatewayReports {
 public:
  explicit GatewayReports(ClusterRuntime& runtime) : runtime_(runtime) {}

  void register_commands(CommandTable& commands) {
    commands["start_reporting_gateway"] = [this](const Json& arguments, Callback<Json> callback) {
      GatewayOptions options{.monitor_addresses = runtime_.get_config().monitor_addresses};
      options.identity.set_name(arguments.at("name").get<std::string>());
      options.identity.set_lock_id(runtime_.get_loop().generate_random());
      gateways_.emplace_back(runtime_.get_context(), std::move(options));
      callback(Json::object());
    };
    commands["start_gateway_management"] = [this](const Json& arguments, Callback<Json> callback) {
      gateways_.at(arguments.at("index")).start_management(runtime_);
      callback(Json::object());
    };
  }

 private:
  class Gateway {
   public:
    Gateway(const RpcContext& context, GatewayOptions options)
        : options_(std::move(options)),
          monitors_(context, options_.monitor_addresses),
          prober_(context, monitors_, options_.monitor_addresses,
                  [this](proto::LinkReport& report) {
                    report.set_gateway_name(options_.identity.name());
                  }) {}

    /// Starts to poll for commands, and to report the key versions.
    void start_management(ClusterRuntime& runtime) {
      link_.emplace(
          runtime.get_loop(), monitors_, options_, [](auto&&... /*command*/) {},
          [](std::uint64_t /*digest*/) {}, [](proto::GatewayReport& /*report*/) {});
      agent_.emplace(runtime, "gateway " + options_.identity.name());
    }

   private:
    GatewayOptions options_;
    MonitorChannel monitors_;
    LinkProber prober_;
    std::optional<LeaderLink> link_;
    std::optional<MachineAgent> agent_;
  };

  ClusterRuntime& runtime_;
  std::deque<Gateway> gateways_;
};

}  // namespace kobalt::scale
