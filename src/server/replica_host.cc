#include "server/replica_host.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "protocol/messages/disk_methods.h"
#include "server/service/authorization.h"

namespace kobalt {

ReplicaHost::ReplicaHost(const Environment& environment, const RegisteredIncarnation& registration,
                         EvictionHandler eviction_handler)
    : eviction_handler_(std::move(eviction_handler)),
      disks_(environment.disks),
      registrar_(environment.registrar),
      assignment_(environment.rpc.loop, environment.view.get_map().rows.size(),
                  [this] { follow_map(); }),
      partitions_(environment.options.server_id, environment.view, assignment_,
                  environment.options.trusts_flushes),
      peers_(environment.rpc, environment.options.server_id, environment.view,
             environment.counters),
      background_(environment.rpc.loop, environment.options.is_pacing_enabled,
                  environment.options.disk_paths.size()),
      context_{environment.rpc.loop,
               environment.options,
               registration.incarnation,
               environment.view,
               assignment_,
               partitions_,
               peers_,
               background_,
               mismatches_,
               undecided_writes_,
               environment.counters,
               environment.recorder,
               lifetime_,
               [this] { registrar_.request_registration(); },
               [this] { return disks_.has_offline_disk(); },
               [this] { return disks_.are_absent_disks_given_up(); }},
      rpc_server_(environment.rpc),
      map_service_(environment.rpc.loop, environment.view, rpc_server_),
      services_(context_, environment.rpc, rpc_server_),
      garbage_collector_(context_),
      disk_controller_(
          context_, {disks_, environment.monitors, services_.get_scheduler(), garbage_collector_,
                     [this](Task done) { heartbeat_sender_.expedite_heartbeat(std::move(done)); }}),
      heartbeat_sender_(
          context_,
          {environment.monitors, environment.uploader, services_.get_scheduler(),
           services_.get_scrubber(), garbage_collector_, disks_, disk_controller_, registrar_},
          [this](const Error& error) { eviction_handler_(error); }),
      verification_timer_(environment.rpc.loop) {
  assignment_.set_disks(disks_.get_disks(), disks_.has_absent_disk());
  const bool may_vote = registration.was_stopped_cleanly || is_mutated("r10_skip_recovery");
  services_.get_scheduler().handle_row_changes(
      partitions_.follow_map(may_vote ? RecoveryState::kNone : RecoveryState::kDiskPassed));
  verify_copies();
  garbage_collector_.collect_all_volumes();
  register_control_methods();
  rpc_server_.register_method(kEchoServer, [](const proto::Echo& echo, Responder responder) {
    responder.send_reply(echo);
  });
  context_.view.call_at_each_upgrade(lifetime_.guard(
      [this](ClusterVersion version) { rpc_server_.refuse_outdated_monitors(version); }));
  context_.view.call_when_enabled(Feature::kStoredRows, lifetime_.guard([this] { follow_map(); }));
  context_.view.set_observer(
      {[this] { handle_new_epoch(); },
       [this](const auto& volume_ids) { garbage_collector_.collect_volumes(volume_ids); },
       [this] { garbage_collector_.collect_all_volumes(); }});
}

ReplicaHost::~ReplicaHost() { context_.view.set_observer({}); }

Result<void> ReplicaHost::start_serving() {
  for (const ConnectionLoop* loop : context_.options.connection_loops) {
    rpc_server_.add_connection_loop(*loop);
  }
  return rpc_server_.listen(context_.options.address).map([&](const std::string& address) {
    spdlog::info("serving {} partitions at {}: incarnation={} epoch={} recovering={}",
                 partitions_.get_partitions().size(), address, context_.incarnation,
                 context_.view.get_epoch(), is_recovering());
  });
}

void ReplicaHost::follow_registration(Incarnation incarnation) {
  context_.incarnation = incarnation;
  // The monitors have discarded the previous incarnation's report.
  partitions_.invalidate_report();
  disk_controller_.follow_disks();
  heartbeat_sender_.expedite_heartbeat();
}

proto::StopServerRequest ReplicaHost::build_stop_request() const {
  proto::StopServerRequest request;
  request.set_server_id(context_.options.server_id);
  request.set_incarnation(context_.incarnation);
  *request.mutable_disks() = disks_.build_states();
  return request;
}

void ReplicaHost::add_suspect_peers(proto::LinkReport& report) const {
  for (const auto& [server_id, entry] : context_.view.get_map().servers) {
    if (peers_.is_silent(server_id)) {
      report.add_suspect_server_ids(server_id);
    }
  }
}

void ReplicaHost::register_control_methods() {
  rpc_server_.register_method(kHintRepair, [this](const auto& request, Responder responder) {
    context_.acknowledged_writes.record_hint(context_.view, responder.get_caller(), request);
    services_.get_scheduler().handle_hint(
        {request.partition_ids().data(), static_cast<std::size_t>(request.partition_ids_size())});
    responder.send_reply(proto::Empty());
  });
  rpc_server_.register_method(kCheckFence, [this](const auto& request, Responder responder) {
    responder.send_result(authorize_fence_check(context_, responder.get_caller(), request).map([] {
      return proto::Empty();
    }));
  });
  rpc_server_.register_method(kAddDisk, [this](const auto& request, Responder responder) {
    disk_controller_.add_disk(request, std::move(responder));
  });
  rpc_server_.register_method(kReportDiskPositions,
                              [this](const auto& request, Responder responder) {
                                check_disk_positions(request, responder.get_caller());
                                responder.send_reply(proto::Empty());
                              });
}

void ReplicaHost::handle_new_epoch() {
  const auto& servers = context_.view.get_map().servers;
  const auto entry = servers.find(context_.options.server_id);
  if (entry != servers.end() && entry->second.incarnation != context_.incarnation &&
      (!registrar_.is_registering() || entry->second.address != context_.options.address)) {
    eviction_handler_(
        {ErrorCode::kConflict, fmt::format("another process registered as server {}, at {}",
                                           entry->first, entry->second.address)});
  }
  map_service_.handle_new_epoch();
  background_.record_epoch();
  follow_map();
}

void ReplicaHost::follow_map() {
  if (!context_.is_stopping) {
    services_.get_scheduler().handle_row_changes(partitions_.follow_map(RecoveryState::kNone));
  }
}

// Rule R10: a copy that every volume has verified, by its holder or its end, awaits no member.
void ReplicaHost::verify_copies() {
  verification_timer_.start(std::chrono::seconds(1), [this] { verify_copies(); });
  if (partitions_.has_recovering_partition() && !context_.is_stopping) {
    partitions_.verify_copies(context_.holder_reports.compute_required_revision(context_.view));
  }
}

void ReplicaHost::check_disk_positions(const proto::ReportDiskPositionsRequest& request,
                                       const Caller& caller) {
  if (request.server_id() == context_.options.server_id) {
    for (const proto::DiskPosition& position : request.positions()) {
      disks_.record_client_position(caller.credential_id, position);
    }
    context_.holder_reports.record_report(context_.view, caller, request);
  }
}

}  // namespace kobalt
