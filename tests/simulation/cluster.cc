#include "simulation/cluster.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/map_history.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWaitTimeout = 180s;

}  // namespace

Cluster::Cluster(Environment& environment)
    : environment_(environment),
      etcd_(environment.scheduler, environment.network),
      operator_(environment) {
  environment.network.get_conditions() = environment.parameters.network;
  for (std::size_t index = 0; index < environment.parameters.monitor_count; ++index) {
    monitors_.emplace_back(environment, fmt::format("monitor-{}", index + 1), etcd_);
    environment.monitor_addresses.push_back(monitors_.back().get_address());
  }
  std::ranges::for_each(monitors_, &Node::start_process);
  operator_.start_process();
  // Monitors of the previous release found their cluster by themselves.
  const Result<proto::Empty> founded = operator_.try_request(kFoundCluster);
  KOBALT_CHECK(founded || founded.error().code == ErrorCode::kUnsupported);
  while (servers_.size() < environment.parameters.server_count) {
    add_server();
  }
}

ServerNode& Cluster::add_server() {
  servers_.emplace_back(environment_, static_cast<ServerId>(servers_.size() + 1)).start_process();
  return servers_.back();
}

bool Cluster::has_spare_server() const {
  return std::ranges::count_if(servers_, [this](const ServerNode& server) {
           return !server.is_retired() && !drained_server_ids_.contains(server.get_server_id());
         }) > kReplicaCount;
}

void Cluster::request_membership(ServerId server_id, proto::Membership membership) {
  if (membership != proto::MEMBERSHIP_ACTIVE) {
    drained_server_ids_.insert(server_id);
  }
  spdlog::info("requesting {} for server {}", proto::Membership_Name(membership), server_id);
  proto::SetMembershipRequest request;
  request.set_server_id(server_id);
  request.set_membership(membership);
  operator_.send_request(kSetMembership, request, [](const Result<proto::Empty>& /*reply*/) {});
}

void Cluster::remove_faults() {
  environment_.network.unblock_all_links();
  environment_.network.get_conditions().stall_probability = 0;
  etcd_.set_timeout_probability(0);
  for (MonitorNode& monitor : monitors_) {
    monitor.clear_loss_probabilities();
    monitor.set_paused(false);
    monitor.start_process();
  }
  for (ServerNode& server : servers_) {
    server.set_disk_conditions(environment_.parameters.disk);
    server.restore_missing_disks();
    server.clear_loss_probabilities();
    server.set_paused(false);
    server.start_process();
  }
}

ClusterMap Cluster::fetch_map() {
  MapHistory history;
  KOBALT_CHECK(history.apply_update(operator_.execute_request(kGetMonitorMap).map_update()));
  return history.get_map();
}

std::string Cluster::list_problems() {
  return fmt::format("{}", fmt::join(operator_.execute_request(kGetStatus).problems(), " "));
}

void Cluster::log_state() {
  const ClusterMap map = fetch_map();
  for (const PartitionRow& row : map.rows) {
    spdlog::info("epoch={} partition_id={} replicas={} target={}", map.epoch,
                 &row - map.rows.data(), row.replicas, row.target);
  }
  const proto::ListServersReply reply = operator_.execute_request(kListServers);
  for (const proto::ServerStatus& server : reply.servers()) {
    spdlog::info("server_id={} is_up={} weight={} epoch={} incomplete={} recovering={} retained={}",
                 server.server_id(), server.is_up(), server.weight(), server.epoch(),
                 server.incomplete_partition_count(), server.recovering_partition_count(),
                 server.retained_copy_count());
  }
}

void Cluster::wait_until_healthy() {
  wait_until("the cluster is healthy", [this] {
    const proto::ClusterStatus status = operator_.execute_request(kGetStatus);
    // A server that died within the failure timeout still counts as up and complete.
    return status.is_fully_replicated() &&
           status.up_server_count() <=
               std::ranges::count(servers_, true, &ServerNode::is_running) &&
           status.up_server_count() >= std::ranges::count(servers_, false, &ServerNode::is_retired);
  });
}

proto::ScrubStatus Cluster::run_scrub() {
  proto::Round round = operator_.execute_request(kStartScrub);
  proto::ScrubStatus status;
  wait_until("the scrub ends", [&] {
    status = operator_.execute_request(kGetScrubStatus, round);
    if (status.pending_server_count() == 0 && status.down_server_count() > 0) {
      round = operator_.execute_request(kStartScrub);
    }
    return status.pending_server_count() == 0 && status.down_server_count() == 0;
  });
  return status;
}

void Cluster::wait_until(std::string_view description, absl::FunctionRef<bool()> condition) {
  spdlog::info("waiting until {}", description);
  Scheduler& scheduler = environment_.scheduler;
  const Duration start_time = scheduler.get_time();
  while (!condition()) {
    const Duration elapsed = scheduler.get_time() - start_time;
    if (elapsed > kWaitTimeout) {
      log_state();
      report_violation("timeout while waiting until {}; problems: {}", description,
                       list_problems());
    }
    scheduler.run_for(100ms + elapsed / 4);
  }
}

}  // namespace kobalt
