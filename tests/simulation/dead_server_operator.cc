#include "simulation/dead_server_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kobalt {

bool is_awaited(const proto::ClusterStatus& status, const std::string& subject) {
  return std::ranges::any_of(status.findings(), [&](const proto::Finding& finding) {
    return finding.kind() == "awaited" && finding.subject() == subject;
  });
}

void give_up_server(Simulation& simulation, const ServerNode& server) {
  spdlog::info("the operator gives up {}", server.get_host());
  proto::SetMembershipRequest request;
  request.set_server_id(server.get_server_id());
  request.set_membership(proto::MEMBERSHIP_REMOVING);
  request.set_is_data_loss_confirmed(true);
  simulation.cluster.get_operator().send_request(kSetMembership, request,
                                                 [](const auto& /*reply*/) {});
}

void DeadServerOperator::poll_status() {
  event_id_ =
      simulation_.scheduler.schedule_event(std::chrono::seconds(5), [this] { poll_status(); });
  if (std::ranges::none_of(simulation_.cluster.get_servers(), &Node::is_retired)) {
    return;
  }
  simulation_.cluster.get_operator().send_request(
      kGetStatus, {}, lifetime_.guard([this](const Result<proto::ClusterStatus>& status) {
        for (const ServerNode& server : simulation_.cluster.get_servers()) {
          if (status && server.is_retired() &&
              is_awaited(*status, fmt::format("server {}", server.get_server_id()))) {
            give_up_server(simulation_, server);
          }
        }
      }));
}

}  // namespace kobalt
