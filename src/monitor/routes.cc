#include "monitor/routes.h"

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/attachments.h"
#include "monitor/catalog.h"
#include "monitor/loss_acceptance.h"
#include "monitor/registration.h"
#include "monitor/sharing.h"
#include "monitor/snapshots.h"
#include "monitor/status_report.h"
#include "protocol/monitor_methods.h"

namespace kobalt {
namespace {

using Scope = RequestRouter::Scope;

void handle_registration_query(Leader& leader, proto::GetRegistrationRequest request,
                               Responder responder) {
  // The stale mark is committed ahead of the query, which it then fails.
  leader.detect_stale_state(request.server_id(), request.known_state());
  RequestRouter::submit_request(
      leader, Scope::kRecords, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        self.get_tracker().record_rollback_check(queued.server_id());
        return get_registration(draft, self.get_tracker(), queued);
      },
      kSendReply);
}

void handle_registration(Leader& leader, proto::RegisterServerRequest request,
                         Responder responder) {
  // A repetition changes nothing, so it need not wait for an epoch.
  const ServerEntry* entry =
      find_value(leader.get_state().get_map().servers, static_cast<ServerId>(request.server_id()));
  const bool is_repetition = entry != nullptr && entry->incarnation >= request.incarnation();
  RequestRouter::submit_request(
      leader, is_repetition ? Scope::kRecords : Scope::kMap, std::move(request),
      std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        return register_server(draft, self.get_tracker(), queued);
      },
      [](Leader& self, const auto& queued, proto::RegisterServerReply reply, Responder pending) {
        self.get_tracker().record_registration(queued.server_id());
        *reply.mutable_update() = self.get_state().build_server_update(
            queued.known_epoch(), queued.generation_revision());
        pending.send_reply(reply);
      });
}

void handle_stop(Leader& leader, proto::StopServerRequest request, Responder responder) {
  RequestRouter::submit_request(
      leader, Scope::kRecords, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        return stop_server(draft, self.get_tracker(), queued);
      },
      [](Leader& self, const auto& queued, const proto::Empty& reply, Responder pending) {
        self.get_tracker().record_stop(queued.server_id());
        pending.send_reply(reply);
      });
}

template <typename Reply>
void send_with_map(Leader& leader, Epoch known_epoch, Reply reply, Responder responder) {
  leader.get_map_sender().send_update(
      known_epoch,
      [reply = std::move(reply), responder = std::move(responder)](std::string update) mutable {
        reply.set_map_update(std::move(update));
        responder.send_reply(reply);
      });
}

void handle_map_request(Leader& leader, proto::GetMapRequest request, Responder responder) {
  RequestRouter::submit_request(
      leader, Scope::kRecords, std::move(request), std::move(responder), kChangeNothing,
      [](Leader& self, const auto& queued, const proto::Empty&, Responder pending) {
        send_with_map(self, queued.known_epoch(), proto::GetMapReply(), std::move(pending));
      });
}

void handle_sequence_query(Leader& leader, const proto::Empty& /*request*/, Responder responder) {
  proto::StateSequence reply;
  reply.set_sequence(leader.get_state().get_sequence());
  responder.send_reply(reply);
}

void finish_attach(Leader& leader, const proto::AttachVolumeRequest& request,
                   proto::AttachVolumeReply reply, Responder responder) {
  const Epoch known_epoch = request.known_epoch();
  if (reply.is_deferred()) {
    responder.send_reply(reply);
    return;
  }
  if (request.mode() == proto::ATTACH_EXCLUSIVE || request.mode() == proto::ATTACH_TURN ||
      reply.was_clean()) {
    send_with_map(leader, known_epoch, std::move(reply), std::move(responder));
    return;
  }
  // The previous holder may be alive, and should find itself fenced as soon as this one proceeds.
  leader.get_distributor().distribute_generations(
      [&leader, known_epoch, reply = std::move(reply), responder = std::move(responder)]() mutable {
        send_with_map(leader, known_epoch, std::move(reply), std::move(responder));
      });
}

void handle_attach(Leader& leader, proto::AttachVolumeRequest request, Responder responder) {
  RequestRouter::submit_request(
      leader, Scope::kRecords, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        return attach_volume(draft, self.get_leases(), queued, self.get_time());
      },
      finish_attach);
}

void handle_renewal(Leader& leader, proto::RenewLeasesRequest request, Responder responder) {
  leader.get_activity().record_renewal(request, leader.get_time());
  const auto renew = [](Leader& self, ChangeDraft& draft, const auto& queued) {
    return renew_leases(draft, self.get_leases(), queued, self.get_time());
  };
  if (is_mutated("r8_skip_leadership_check")) {
    ChangeDraft draft(leader.get_state());
    responder.send_result(renew(leader, draft, request));
    return;
  }
  RequestRouter::submit_request(leader, Scope::kRecords, std::move(request), std::move(responder),
                                renew, kSendReply);
}

void handle_loss(Leader& leader, proto::AcceptLossRequest request, Responder responder) {
  RequestRouter::submit_request(
      leader, Scope::kMap, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        return accept_loss(draft, self.get_tracker(), self.get_outage_token(), queued);
      },
      [](Leader& self, const auto&, const auto& reply, Responder pending) {
        self.get_plans().invalidate_plan();
        pending.send_reply(reply);
      });
}

Result<proto::CheckStopReply> check_stop(Leader& leader, const ChangeDraft& draft,
                                         const proto::CheckStopRequest& request) {
  ServerIdSet server_ids;
  for (const std::uint32_t raw_server_id : request.server_ids()) {
    const Result<ServerId> server_id = find_server(draft, raw_server_id);
    if (!server_id) {
      return forward_error(server_id);
    }
    server_ids.insert(*server_id);
  }
  proto::CheckStopReply reply;
  reply.set_stalling_partition_count(
      count_stalling_partitions(leader.get_state().get_map(), leader.get_tracker(), server_ids));
  return reply;
}

void handle_overview(Leader& leader, const proto::GetOverviewRequest& request,
                     Responder responder) {
  proto::ClusterOverview overview;
  *overview.mutable_status() = leader.get_status(0);
  overview.mutable_servers()->Swap(
      build_server_list(leader.get_state(), leader.get_tracker()).mutable_servers());
  *overview.mutable_activity() = leader.get_activity().build_activity(request);
  responder.send_reply(overview);
}

proto::Round make_round(std::uint64_t number) {
  proto::Round round;
  round.set_round(number);
  return round;
}

/// Routes an operation that needs nothing but the draft, and leaves the map as it is.
template <typename Request, typename Reply, typename Operation>
void route_record_update(RequestRouter& router, Method<Request, Reply> method,
                         Operation operation) {
  router.route_update(method, Scope::kRecords,
                      [operation](Leader&, ChangeDraft& draft, const Request& request) {
                        return operation(draft, request);
                      });
}

void add_server_routes(RequestRouter& router) {
  router.route_server_request(kGetRegistration, handle_registration_query);
  router.route_update(
      kReserveServerId, Scope::kRecords,
      [](Leader&, ChangeDraft& draft, const proto::Empty&) { return reserve_server_id(draft); });
  router.route_request(kOfferArchive, [](Leader& leader, auto request, Responder responder) {
    responder.send_result(leader.handle_offer(std::move(request)));
  });
  router.route_server_request(kRegisterServer, handle_registration);
  router.route_server_request(kHeartbeat, [](Leader& leader, auto request, Responder responder) {
    responder.send_result(leader.handle_heartbeat(std::move(request)));
  });
  router.route_request(kStopServer, handle_stop);
  router.route_request(kGetMonitorMap, handle_map_request);
}

void add_volume_routes(RequestRouter& router) {
  router.route_request(kGetSequence, handle_sequence_query);
  route_record_update(router, kCreateVolume, create_volume);
  route_record_update(router, kGetVolume, get_volume);
  route_record_update(router, kChangeSettings, change_settings);
  router.route_query(kListVolumes, [](Leader& leader, const auto& request) {
    return list_volumes(leader.get_state(), request);
  });
  router.route_update(kDeleteVolume, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return delete_volume(draft, leader.get_leases(), request);
                      });
  router.route_request(kAttachVolume, handle_attach);
  router.route_update(kDetachVolume, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        detach_volume(draft, leader.get_leases(), request);
                        return Result<proto::Empty>();
                      });
  router.route_request(kRenewLeases, handle_renewal);
}

void add_snapshot_routes(RequestRouter& router) {
  route_record_update(router, kCreateSnapshot, create_snapshot);
  route_record_update(router, kDeleteSnapshot, delete_snapshot);
  route_record_update(router, kRollBackVolume, roll_back_volume);
  route_record_update(router, kCloneSnapshot, clone_snapshot);
  route_record_update(router, kListSnapshots, list_snapshots);
  route_record_update(router, kFlattenVolume, flatten_volume);
}

void add_sharing_routes(RequestRouter& router) {
  route_record_update(router, kJoinVolume, join_volume);
  route_record_update(router, kLeaveVolume, leave_volume);
  router.route_request(kWatchVolume, [](Leader& leader, auto known, Responder responder) {
    RequestRouter::submit_request(
        leader, Scope::kRecords, std::move(known), std::move(responder),
        [](Leader&, ChangeDraft& draft, const auto& queued) {
          return validate_generation(draft, queued.volume_id(), queued.generation());
        },
        [](Leader& self, const auto& queued, const proto::Empty&, Responder pending) {
          self.get_watches().add_watch(queued, std::move(pending));
        });
  });
}

void add_admin_routes(RequestRouter& router) {
  router.route_query(kGetStatus, [](Leader& leader, const auto& request) {
    return leader.get_status(request.check_round());
  });
  router.route_query(kListServers, [](Leader& leader, const auto&) {
    return build_server_list(leader.get_state(), leader.get_tracker());
  });
  router.route_request(kGetOverview, handle_overview);
  router.route_update(kSetMembership, Scope::kMap,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return leader.get_membership().set_membership(draft, request);
                      });
  route_record_update(router, kSetMaintenance, set_maintenance);
  router.route_update(kCheckStop, Scope::kRecords, check_stop);
  router.route_request(kAcceptLoss, handle_loss);
  router.route_request(kRecoverCluster, [](Leader& leader, const auto& request,
                                           Responder responder) {
    leader.recover_state(request, [responder = std::move(responder)](const auto& reply) mutable {
      responder.send_result(reply);
    });
  });
  router.route_query(kStartCheck,
                     [](Leader& leader, const auto&) { return make_round(leader.start_check()); });
  router.route_query(kStartScrub,
                     [](Leader& leader, const auto&) { return make_round(leader.start_scrub()); });
  router.route_query(kGetScrubStatus, [](Leader& leader, const auto& request) {
    return leader.get_scrub_status(request.round());
  });
}

}  // namespace

void add_routes(RequestRouter& router) {
  add_server_routes(router);
  add_volume_routes(router);
  add_snapshot_routes(router);
  add_sharing_routes(router);
  add_admin_routes(router);
}

}  // namespace kobalt
