#include "monitor/gateway_routes.h"

#include "base/map_lookup.h"
#include "monitor/attach_fence.h"
#include "monitor/catalog/attachments.h"
#include "monitor/catalog/rename.h"
#include "monitor/catalog/volume_record.h"
#include "monitor/gateways/attachment_records.h"
#include "monitor/gateways/exports.h"
#include "monitor/gateways/gateway_list.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/rename_methods.h"

namespace kobalt {
namespace {

using Scope = RequestRouter::Scope;

Result<void> record_contact(Leader& leader, const proto::GatewayIdentity& gateway,
                            const std::string& version) {
  return validate_holder(gateway.name()).and_then([&] {
    return leader.get_gateways().record_contact(gateway, version);
  });
}

Result<proto::OpenExportReply> handle_open(Leader& leader, ChangeDraft& draft,
                                           const proto::OpenExportRequest& request) {
  return record_contact(leader, request.gateway(), {})
      .and_then([&] { return check_claim_fenced(leader, draft, request); })
      .and_then([&] {
        return open_export(draft, leader.get_leases(), leader.get_gateways(), request,
                           leader.get_time());
      });
}

void handle_snapshot_open(Leader& leader, proto::SnapshotAttachmentRequest request,
                          Responder responder) {
  if (!leader.get_state().is_enabled(Feature::kAttachmentRecords)) {
    responder.send_error({ErrorCode::kUnsupported, "the upgrade is not finalized"});
    return;
  }
  // The lookup of a record that the sender has saved changes nothing, and needs no commit quorum.
  const bool is_lookup = request.is_resumed() && request.attachment().commit_sequence() != 0 &&
                         leader.get_pipeline().is_established();
  RequestRouter::submit_request(
      leader, is_lookup ? Scope::kQuery : Scope::kRecords, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        return record_contact(self, queued.gateway(), {}).and_then([&] {
          return open_snapshot_export(draft, self.get_gateways(), queued);
        });
      },
      kSendReply);
}

/// A gateway lists its records before it resumes any snapshot.
void handle_attachment_list(Leader& leader, proto::ListAttachmentsRequest request,
                            Responder responder) {
  const bool needs_grants = responder.get_caller().role == PeerRole::kGateway &&
                            has_ungranted_snapshot(leader.get_state(), request.gateway().name());
  RequestRouter::submit_request(
      leader, needs_grants ? Scope::kRecords : Scope::kQuery, std::move(request),
      std::move(responder),
      [needs_grants](Leader&, ChangeDraft& draft, const auto& queued) {
        if (needs_grants) {
          grant_attached_snapshots(draft, queued.gateway().name());
        }
        return Result<proto::Empty>();
      },
      [](Leader& self, const auto& queued, const proto::Empty&, Responder pending) {
        if (pending.get_caller().role == PeerRole::kGateway &&
            has_ungranted_snapshot(self.get_state(), queued.gateway().name())) {
          pending.send_error(
              {ErrorCode::kUnavailable, "the gateway's snapshots are being granted"});
        } else {
          pending.send_reply(list_attachments(self.get_state(), queued));
        }
      });
}

/// `kRelease` is release_volume or release_ended_holder.
template <auto kRelease>
void handle_release(Leader& leader, proto::SharingRequest request, Responder responder) {
  RequestRouter::submit_request(
      leader, Scope::kRecords, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        return kRelease(draft, self.get_leases(), queued, self.get_time());
      },
      [](Leader& self, const auto&, proto::VolumeInfo reply, Responder pending) {
        const proto::VolumeRecord* volume =
            find_value(self.get_state().get_volumes(), reply.volume_id());
        if (volume == nullptr) {
          pending.send_reply(reply);
          return;
        }
        // A holder that has only lost the monitors learns from the servers that it is fenced.
        confirm_fence(self, *volume,
                      [reply, pending = std::move(pending)](Result<proto::Empty> fence) mutable {
                        if (!fence) {
                          fence.error().message += ". The other servers refuse that holder already";
                        }
                        pending.send_result(fence.map([&](const proto::Empty&) { return reply; }));
                      });
      });
}

void handle_poll(Leader& leader, const proto::GatewayReport& report, Responder responder) {
  if (const auto recorded = record_contact(leader, report.gateway(), report.version()); !recorded) {
    responder.send_error(recorded.error());
    return;
  }
  leader.get_gateways().record_role(report.gateway().name(),
                                    responder.get_caller().role == PeerRole::kGateway);
  leader.get_gateways().record_failed_exports(report);
  leader.get_releases().record_gateway(report.gateway().name(), responder.get_caller().version);
  if (leader.get_gateways().record_crash(report.gateway().name(), report.crash_id())) {
    EventRecorder& events = leader.get_events();
    events.record_event(
        make_audit_entry(events.make_author(responder.get_caller(), report),
                         {"gateway.crash", report.gateway().name(), "restarted after a crash"}));
  }
  leader.get_command_relay().add_poll(report, std::move(responder));
}

/// The gateway changes the volume under its own credential, so this logs who told it to.
void log_command(Leader& leader, const proto::CallGatewayRequest& request, const Caller& caller) {
  const proto::GatewayCommand& command = request.command();
  const std::string& name =
      command.has_attach() ? command.attach().volume_name() : command.detach().volume_name();
  if (const VolumeId* volume_id = find_value(leader.get_state().get_volume_ids(), name);
      volume_id != nullptr && validate_holder(request.gateway_name()) &&
      leader.get_command_relay().record_token(command.has_attach()
                                                  ? command.attach().attach_token()
                                                  : command.detach().detach_token())) {
    EventRecorder& events = leader.get_events();
    events.record_event(
        make_audit_entry(events.make_author(caller, request),
                         {command.has_attach() ? "gateway.attach" : "gateway.detach", name,
                          "sent to " + request.gateway_name(), *volume_id}));
  }
}

}  // namespace

void add_gateway_routes(RequestRouter& router) {
  router.route_update(kOpenExport, Scope::kRecords, handle_open);
  router.route_update(kCloseExport, Scope::kRecords,
                      [](Leader&, ChangeDraft& draft, const auto& request) {
                        return close_export(draft, request);
                      });
  router.route_update(kRenameVolume, Scope::kRecords,
                      [](Leader&, ChangeDraft& draft, const auto& request) {
                        return rename_volume(draft, request);
                      });
  router.route_request(kOpenSnapshotExport, handle_snapshot_open);
  router.route_update(kCloseSnapshotExport, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return close_snapshot_export(draft, leader.get_gateways(), request);
                      });
  router.route_request(kListAttachments, handle_attachment_list);
  router.route_request(kReportSnapshotWait, [](Leader& leader, const auto& report,
                                               Responder responder) {
    leader.get_status_service().get_holders().record_snapshot_wait(responder.get_caller(), report);
    responder.send_reply(proto::Empty());
  });
  router.route_request(kReleaseVolume, handle_release<release_volume>);
  router.route_request(kReleaseEndedHolder, handle_release<release_ended_holder>);
  router.route_request(kPollGateway, handle_poll);
  router.route_request(kCallGateway, [](Leader& leader, const auto& request, Responder responder) {
    log_command(leader, request, responder.get_caller());
    leader.get_command_relay().add_command(request, std::move(responder));
  });
  router.route_request(kLogGatewayCommand,
                       [](Leader& leader, const auto& request, Responder responder) {
                         log_command(leader, request, responder.get_caller());
                         responder.send_reply(proto::Empty());
                       });
  router.route_query(
      kListGateways,
      [](Leader& leader, const proto::Empty&) {
        return build_gateway_list(leader.get_state(), leader.get_gateways());
      },
      kCheckFounded);
}

}  // namespace kobalt
