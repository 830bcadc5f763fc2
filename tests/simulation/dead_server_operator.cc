#include "simulation/dead_server_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/messages/disk_methods.h"
#include "protocol/messages/scrub_methods.h"
#include "simulation/wait_judge.h"

namespace kobalt {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(5);
constexpr Duration kMaxNeedlessWait = 4 * kPollInterval;

bool has_finding_about(const proto::ClusterStatus& status, std::string_view kind,
                       const std::string& subject) {
  return std::ranges::any_of(status.findings(), [&](const proto::Finding& finding) {
    return finding.kind() == kind && finding.subject() == subject;
  });
}

}  // namespace

bool has_finding(const proto::ClusterStatus& status, std::string_view kind) {
  return std::ranges::count(status.findings(), kind, &proto::Finding::kind) > 0;
}

bool is_awaited(const proto::ClusterStatus& status, const std::string& subject) {
  return has_finding_about(status, "awaited", subject);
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

bool DeadServerOperator::check_cause(ServerId server_id) {
  if (simulation_.wait_judge->has_cause_to_await(server_id)) {
    needless_waits_.erase(server_id);
    return true;
  }
  const Duration now = simulation_.scheduler.get_time();
  auto& [first_time, last_time] = needless_waits_.try_emplace(server_id, now, now).first->second;
  if (now - std::exchange(last_time, now) > 2 * kPollInterval) {
    first_time = now;
  }
  if (now - first_time > kMaxNeedlessWait) {
    report_violation("the status asks to give up writes of server {}, although none is at risk",
                     server_id);
  }
  return false;
}

void DeadServerOperator::poll_status() {
  event_id_ = simulation_.scheduler.schedule_event(kPollInterval, [this] { poll_status(); });
  simulation_.cluster.get_operator().send_request(
      kGetStatus, {}, lifetime_.guard([this](const Result<proto::ClusterStatus>& status) {
        for (const ServerNode& server : simulation_.cluster.get_servers()) {
          if (status && server.is_retired() &&
              is_awaited(*status, fmt::format("server {}", server.get_server_id())) &&
              check_cause(server.get_server_id())) {
            give_up_server(simulation_, server);
          } else if (status && server.is_retired() && has_finding(*status, "site_down")) {
            // The monitors do not rebuild a whole site by themselves, even one of a single server.
            simulation_.cluster.request_membership(server.get_server_id(),
                                                   proto::MEMBERSHIP_REMOVING);
          }
        }
        if (status) {
          give_up_failed_disks(*status);
          accept_lost_copies(*status);
          give_up_undecided_writes(*status);
        }
      }));
}

void DeadServerOperator::give_up_failed_disks(const proto::ClusterStatus& status) {
  if (!has_finding(status, "awaited") && removed_disks_.empty()) {
    return;
  }
  simulation_.cluster.get_operator().send_request(
      kListDisks, {}, lifetime_.guard([this, status](const Result<proto::ListDisksReply>& reply) {
        if (!reply) {
          return;
        }
        add_removed_disks(*reply);
        for (const proto::ListedDisk& disk : reply->disks()) {
          if (disk.report().condition() == proto::DISK_FAILED &&
              is_awaited(status, fmt::format("disk {:016x}", disk.report().disk_id())) &&
              check_cause(disk.server_id())) {
            spdlog::info("the operator gives up disk {:016x}", disk.report().disk_id());
            // The listed path of a disk that the server has not seen is a guess.
            for (std::size_t index = 0; index < simulation_.environment.parameters.disk_count;
                 ++index) {
              removed_disks_.try_emplace({disk.server_id(), ServerNode::get_disk_path(index)});
            }
            proto::SetDiskGoalRequest request;
            request.set_disk_id(disk.report().disk_id());
            request.set_goal(proto::DISK_GOAL_REMOVE);
            request.set_is_data_loss_confirmed(true);
            simulation_.cluster.get_operator().send_request(kSetDiskGoal, request,
                                                            [](const auto& /*reply*/) {});
          }
        }
      }));
}

void DeadServerOperator::add_removed_disks(const proto::ListDisksReply& listing) {
  for (const proto::ListedDisk& disk : listing.disks()) {
    // A disk that returns after it was given up is drained, and leaves only then.
    if (disk.state() == proto::DISK_STATE_UP) {
      removed_disks_.erase({disk.server_id(), disk.report().path()});
    }
  }
  for (auto& [location, channel] : removed_disks_) {
    proto::AddDiskRequest request;
    request.set_server_id(location.first);
    request.set_path(location.second);
    channel = simulation_.cluster.get_operator().open_channel(
        simulation_.cluster.get_server(location.first).get_address());
    channel->call_method(kAddDisk, request, std::chrono::seconds(4), [](const auto& /*reply*/) {});
  }
}

void DeadServerOperator::accept_lost_copies(const proto::ClusterStatus& status) {
  // A wait that lasts for less than one poll needs no operator.
  if (!std::exchange(was_copy_lost_, has_finding(status, "lost_copy")) || !was_copy_lost_) {
    return;
  }
  if (std::ranges::none_of(simulation_.cluster.get_servers(), [&](const ServerNode& server) {
        const ServerId server_id = server.get_server_id();
        return has_finding_about(status, "lost_copy", fmt::format("server {}", server_id)) &&
               check_cause(server_id);
      })) {
    return;
  }
  proto::AcceptLossRequest dry_run;
  dry_run.set_is_dry_run(true);
  simulation_.cluster.get_operator().send_request(
      kAcceptLoss, dry_run, lifetime_.guard([this](const Result<proto::AcceptLossReply>& plan) {
        if (plan) {
          spdlog::info("the operator accepts the loss of the awaited copies");
          proto::AcceptLossRequest request;
          request.set_outage_token(plan->outage_token());
          simulation_.cluster.get_operator().send_request(kAcceptLoss, request,
                                                          [](const auto& /*reply*/) {});
        }
      }));
}

void DeadServerOperator::give_up_undecided_writes(const proto::ClusterStatus& status) {
  if (!has_finding(status, "damaged_blocks")) {
    return;
  }
  acceptance_channels_.clear();
  const auto send_acceptance = [this](const proto::BlockFinding& finding, ServerId server_id) {
    if (!check_cause(server_id)) {
      return;
    }
    spdlog::info("the operator gives up the undecided write of volume_id={} offset_bytes={}",
                 finding.volume_id(), finding.offset_bytes());
    proto::AcceptLostSlotsRequest request;
    request.set_volume_id(finding.volume_id());
    request.set_chunk_index(finding.offset_bytes() / kChunkBytes);
    acceptance_channels_
        .emplace_back(simulation_.cluster.get_operator().open_channel(
            simulation_.cluster.get_server(server_id).get_address()))
        ->call_method(kAcceptLostSlots, request, std::chrono::seconds(4),
                      [](const auto& /*reply*/) {});
  };
  simulation_.cluster.get_operator().send_request(
      kGetScrubStatus, {}, lifetime_.guard([=](const Result<proto::ScrubStatus>& reply) {
        const proto::ScrubStatus scrub = reply.value_or(proto::ScrubStatus());
        for (const proto::BlockFinding& finding : scrub.findings()) {
          if (finding.kind() == proto::BlockFinding::UNDECIDED_WRITE) {
            std::ranges::for_each(finding.server_ids(), std::bind_front(send_acceptance, finding));
          }
        }
      }));
}

}  // namespace kobalt
