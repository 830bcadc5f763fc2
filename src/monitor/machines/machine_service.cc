#include "monitor/machines/machine_service.h"

#include <utility>

#include "deploy/etcd_membership.h"
#include "protocol/messages/machine_methods.h"

namespace kobalt {
namespace {

Callback<void> make_empty_reply(Responder responder) {
  return [responder = std::move(responder)](const Result<void>& result) mutable {
    responder.send_result(result.map([] { return proto::Empty(); }));
  };
}

}  // namespace

template <typename Request, typename Reply, typename Handler>
void MachineService::register_leader_method(Method<Request, Reply> method, Handler handler) {
  server_.register_method(method, [this, handler](const Request& request, Responder responder) {
    follow_leadership();
    if (const Result<void> checked = check_caller_(responder.get_caller()); !checked) {
      responder.send_error(checked.error());
    } else if (table_) {
      responder.send_reply(handler(request, responder.get_caller()));
    } else {
      responder.send_error({ErrorCode::kNotLeader, "this monitor does not lead"});
    }
  });
}

MachineService::MachineService(ClusterRuntime& runtime, RpcServer& server,
                               std::function<bool()> is_leader, CallerCheck check_caller)
    : runtime_(runtime),
      loop_(runtime.get_loop()),
      server_(server),
      is_leader_(std::move(is_leader)),
      check_caller_(std::move(check_caller)),
      leadership_timer_(loop_) {
  register_leader_method(kReportMachine, std::bind_front(&MachineService::handle_report, this));
  register_leader_method(kListMachines,
                         [this](const proto::Empty& /*request*/, const Caller& /*caller*/) {
                           return table_->list_machines(loop_.get_time());
                         });
  register_leader_method(kStageCredentials, [this](const auto& request, const Caller& /*caller*/) {
    table_->stage_credentials(request, loop_.get_time());
    return proto::Empty();
  });
  server.register_method(
      kDescribeMonitor, [this](const proto::Empty& /*request*/, Responder responder) {
        proto::MonitorDescription description;
        *description.mutable_monitors() = encode_monitor_set(runtime_.get_monitors());
        description.set_is_leader(is_leader_());
        responder.send_reply(description);
      });
  server.register_method(kStoreMonitorSet,
                         std::bind_front(&MachineService::store_monitor_set, this));
  server.register_method(kRemoveEtcdMember, std::bind_front(&MachineService::remove_member, this));
  follow_leadership();
}

void MachineService::follow_leadership() {
  if (!is_leader_()) {
    table_.reset();
  } else if (!table_) {
    table_.emplace(loop_.get_time());
  }
  if (!leadership_timer_.is_pending()) {
    leadership_timer_.start(std::chrono::seconds(1), [this] { follow_leadership(); });
  }
}

proto::MachineInstructions MachineService::handle_report(proto::MachineReport report,
                                                         const Caller& caller) {
  const MonitorSet reported = decode_monitor_set(report.monitors());
  proto::MachineInstructions instructions =
      table_->handle_report(caller, std::move(report), loop_.get_time());
  if (is_newer(runtime_.get_monitors(), reported)) {
    *instructions.mutable_monitors() = encode_monitor_set(runtime_.get_monitors());
  } else if (caller.role == PeerRole::kMonitor && is_newer(reported, runtime_.get_monitors())) {
    // This monitor was down during the change.
    runtime_.learn_monitors(reported, [](const Result<void>& /*saved*/) {});
  }
  return instructions;
}

void MachineService::store_monitor_set(const proto::MonitorSet& request, Responder responder) {
  const MonitorSet monitors = decode_monitor_set(request);
  const MonitorSet& present = runtime_.get_monitors();
  if (monitors.revision == 0 || (monitors.revision <= present.revision && monitors != present)) {
    responder.send_error(
        {ErrorCode::kConflict,
         fmt::format("the monitors have revision={}, which revision={} does not replace; try again",
                     present.revision, monitors.revision)});
    return;
  }
  runtime_.learn_monitors(monitors, make_empty_reply(std::move(responder)));
}

void MachineService::remove_member(const proto::RemoveEtcdMemberRequest& request,
                                   Responder responder) {
  ClusterConfig config = runtime_.get_config();
  config.etcd_endpoints = runtime_.get_monitors().etcd_endpoints;
  auto result = std::make_shared<Result<void>>();
  loop_.run_in_background(
      [result, config, url = request.etcd_endpoint()] {
        *result =
            url.empty() ? remove_unstarted_etcd_members(config) : remove_etcd_member(config, url);
      },
      [result, reply = make_empty_reply(std::move(responder))]() mutable { reply(*result); });
}

}  // namespace kobalt
