#include "monitor/routes.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/attach_fence.h"
#include "monitor/audit/server_commands.h"
#include "monitor/backup/job_attachments.h"
#include "monitor/catalog/attachments.h"
#include "monitor/catalog/catalog.h"
#include "monitor/catalog/imports.h"
#include "monitor/catalog/sharing.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/unverified_volumes.h"
#include "monitor/catalog/volume_clones.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/commit/founding.h"
#include "monitor/servers/abandoned_copies.h"
#include "monitor/servers/disk_listing.h"
#include "monitor/servers/loss_acceptance.h"
#include "monitor/servers/registration.h"
#include "monitor/status/status_report.h"
#include "monitor/upgrade/finalization.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/content_id_methods.h"
#include "protocol/messages/disk_methods.h"
#include "protocol/messages/founding_id.h"
#include "protocol/messages/import_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/probe_methods.h"

namespace kobalt {
namespace {

using Scope = RequestRouter::Scope;

void handle_registration_query(Leader& leader, proto::GetRegistrationRequest request,
                               Responder responder) {
  if (const Result<void> related = leader.check_commit_related(request.known_state()); !related) {
    responder.send_error(related.error());
    return;
  }
  // The stale mark is committed ahead of the query, which it then fails.
  const bool is_stale = leader.detect_stale_state(request.server_id(), request.known_state());
  // An unknown server must open its disks first, which may show that etcd was erased.
  const bool is_identified =
      request.has_known_state() ||
      leader.get_state().get_servers().contains(static_cast<ServerId>(request.server_id()));
  // The finalizing commit may need this server's vote, so its refusal cannot wait behind that
  // commit.
  if (const Result<void> supported =
          check_server_version(leader.get_pipeline().get_logged_version(),
                               responder.get_caller().version, ErrorCode::kFailedPrecondition);
      !supported && !is_stale && is_identified) {
    responder.send_error(supported.error());
    return;
  }
  leader.get_tracker().record_start(request.server_id());
  if (request.has_known_state()) {
    leader.get_tracker().record_registration_attempt(request.server_id());
    leader.get_quorum().record_registration_attempt(static_cast<ServerId>(request.server_id()));
  } else if (!request.address().empty()) {
    // The sender opens no disk before the reply, so that cannot wait for a commit quorum.
    RequestRouter::submit_request(
        leader, Scope::kQuery, std::move(request), std::move(responder),
        [](Leader& self, ChangeDraft& /*draft*/, const auto& queued) {
          ChangeDraft discarded(self.get_state());
          return get_registration(discarded, self.get_tracker(), queued);
        },
        kSendReply);
    return;
  }
  RequestRouter::submit_request(
      leader, Scope::kPositions, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        return check_registering_version(draft).and_then([&] {
          return check_founded(draft.get_state()).and_then([&] {
            return get_registration(draft, self.get_tracker(), queued);
          });
        });
      },
      [](Leader& self, const auto& queued, proto::Registration reply, Responder pending) {
        self.get_key_custody().amend_registration(static_cast<ServerId>(queued.server_id()), reply);
        reply.set_cluster_version(encode_version(self.get_state().get_version()));
        pending.send_reply(reply);
      });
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
        return check_registering_version(draft).and_then([&] {
          return check_founded(draft.get_state()).and_then([&] {
            return register_server(draft, self.get_tracker(), queued);
          });
        });
      },
      [](Leader& self, const auto& queued, const proto::RegisterServerReply& reply,
         Responder pending) {
        self.get_tracker().record_registration(queued.server_id());
        std::string bytes = self.get_generation_log().encode_update(
            queued.known_epoch(), queued.generation_revision(),
            proto::RegisterServerReply::kUpdateFieldNumber);
        reply.AppendToString(&bytes);
        pending.send_reply(Message{to_byte_span(bytes)});
      });
}

void handle_stop(Leader& leader, proto::StopServerRequest request, Responder responder) {
  // Rule R15. A registration that is in the log has consumed the stop, and blocks other changes.
  const proto::ServerRecord* pending_record =
      leader.get_pipeline().find_pending_record(request.server_id());
  const bool is_consumed =
      pending_record != nullptr && pending_record->min_stop_incarnation() > request.incarnation();
  if (request.is_retraction()) {
    if (leader.get_quorum().get_outage().empty()) {
      responder.send_error({ErrorCode::kConflict, "the monitors can register the server"});
      return;
    }
    leader.get_tracker().record_release(request.server_id(), 0);
    // The registration consumes no stop of a disk that was absent.
    if (is_consumed && std::ranges::none_of(request.disks(), [&](const proto::DiskState& disk) {
          return std::ranges::count(pending_record->stopped_disk_ids(), disk.disk_id()) > 0;
        })) {
      responder.send_reply(proto::Empty());
      return;
    }
  }
  // The request may wait behind a commit that needs this server's vote, and so its next process.
  if (request.are_disks_released() && !is_consumed) {
    leader.get_tracker().record_release(request.server_id(), request.incarnation());
  }
  RequestRouter::submit_request(
      leader, Scope::kPositions, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        return stop_server(draft, self.get_tracker(), queued);
      },
      [](Leader& self, const auto& queued, const proto::Empty& reply, Responder pending) {
        if (!queued.is_probe() && !queued.is_retraction()) {
          self.get_tracker().record_stop(queued.server_id());
        }
        pending.send_reply(reply);
      });
}

template <typename Request, typename Reply>
void send_with_map(Leader& leader, const Request& request, Reply reply, Responder responder) {
  store_founding_id(find_client_founding_id(leader.get_state()), reply);
  const bool is_second_cluster =
      reply.has_founding_id() && request.founding_id() > reply.founding_id();
  leader.get_map_sender().send_update(
      is_second_cluster ? 0 : request.known_epoch(),
      [reply = std::move(reply), responder = std::move(responder)](std::string update) mutable {
        reply.set_map_update(std::move(update));
        responder.send_reply(reply);
      });
}

void handle_map_request(Leader& leader, proto::GetMapRequest request, Responder responder) {
  // A client passes the epoch to the servers, so it must have taken effect.
  const Scope scope = leader.get_pipeline().is_established() ? Scope::kQuery : Scope::kRecords;
  RequestRouter::submit_request(
      leader, scope, std::move(request), std::move(responder), kChangeNothing,
      [](Leader& self, const auto& queued, const proto::Empty&, Responder pending) {
        send_with_map(self, queued, proto::GetMapReply(), std::move(pending));
      });
}

void handle_sequence_query(Leader& leader, const proto::Empty& /*request*/, Responder responder) {
  proto::StateSequence reply;
  reply.set_sequence(leader.get_state().get_sequence());
  reply.set_alteration_sequence(leader.get_state().get_alteration_sequence());
  responder.send_reply(reply);
}

void finish_attach(Leader& leader, const proto::AttachVolumeRequest& request,
                   proto::AttachVolumeReply reply, Responder responder) {
  if (reply.is_deferred()) {
    responder.send_reply(reply);
    return;
  }
  distribute_fence(leader, request.mode(), std::move(reply),
                   [&leader, request, responder = std::move(responder)](
                       Result<proto::AttachVolumeReply> fenced) mutable {
                     if (fenced) {
                       send_with_map(leader, request, std::move(*fenced), std::move(responder));
                     } else {
                       responder.send_error(fenced.error());
                     }
                   });
}

void handle_attach(Leader& leader, proto::AttachVolumeRequest request, Responder responder) {
  if (const Result<void> related =
          check_client_founding(leader.get_state(), find_founding_id(request));
      !related) {
    responder.send_error(related.error());
    return;
  }
  const ClusterVersion client_version = responder.get_caller().version;
  if (const Result<void> readable =
          check_map_readable(leader.get_state().get_map(), client_version);
      !readable) {
    responder.send_error(readable.error());
    return;
  }
  if (request.snapshot_id() != 0) {
    leader.get_releases().record_snapshot_reader(request.volume_id(), client_version);
  }
  // A snapshot's ids never denote anything else, so their lookup needs no commit quorum.
  const bool is_lookup = request.volume_id() != 0 && request.snapshot_id() != 0 &&
                         leader.get_pipeline().is_established();
  RequestRouter::submit_request(
      leader, is_lookup ? Scope::kQuery : Scope::kRecords, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        displace_backup_job(draft, self.get_leases(), queued);
        return check_fence_possible(self, draft, queued).and_then([&] {
          return attach_volume(draft, self.get_leases(), queued, self.get_time());
        });
      },
      finish_attach);
}

/// Extends leases ahead of a commit that waits for its quorum. It neither records progress nor
/// tells a holder of any change.
Result<proto::RenewLeasesReply> renew_while_stalled(Leader& leader, ChangeDraft& draft,
                                                    const proto::RenewLeasesRequest& request) {
  for (const proto::Attachment& attachment : request.attachments()) {
    if (leader.get_pipeline().is_in_doubt(attachment.volume_id()) &&
        !is_mutated("commit_renew_volume_in_doubt")) {
      return make_error(ErrorCode::kConflict,
                        "a change of volume_id={} waits for the commit quorum",
                        attachment.volume_id());
    }
  }
  return renew_leases(draft, leader.get_leases(), request, leader.get_time())
      .map([](proto::RenewLeasesReply reply) {
        reply.clear_changed();
        return reply;
      });
}

void handle_renewal(Leader& leader, proto::RenewLeasesRequest request, Responder responder) {
  leader.get_activity().record_renewal(request, leader.get_time());
  leader.get_status_service().get_holders().record_renewal(request);
  leader.get_releases().record_holder(request, responder.get_caller().version);
  const auto renew = [](Leader& self, ChangeDraft& draft, const auto& queued) {
    auto reply = self.get_pipeline().is_stalled()
                     ? renew_while_stalled(self, draft, queued)
                     : renew_leases(draft, self.get_leases(), queued, self.get_time());
    if (reply) {
      reply->set_min_epoch(self.get_salvage_fence().record_renewal(queued));
    }
    return reply;
  };
  if (is_mutated("r8_skip_leadership_check")) {
    ChangeDraft draft(leader.get_state());
    responder.send_result(renew(leader, draft, request));
    return;
  }
  RequestRouter::submit_request(
      leader, Scope::kQuery, std::move(request), std::move(responder), renew,
      [](Leader& self, const auto&, proto::RenewLeasesReply reply, Responder pending) {
        self.get_distributor().withhold_unpushed_layers(reply);
        pending.send_reply(reply);
      });
}

/// Only a server can show that etcd was restored, and an override would hide that for good.
Result<void> check_server_contact(Leader& leader) {
  const ServerTracker& tracker = leader.get_tracker();
  const auto& servers = leader.get_state().get_map().servers;
  if (!servers.empty() && tracker.count_starting_servers() == 0 &&
      std::ranges::none_of(servers,
                           [&](const auto& server) { return tracker.is_up(server.first); })) {
    return make_error(ErrorCode::kUnavailable, "no server is running; start at least one");
  }
  return {};
}

void handle_loss(Leader& leader, proto::AcceptLossRequest request, Responder responder) {
  if (const Result<void> contacted = check_server_contact(leader); !contacted) {
    responder.send_error(contacted.error());
    return;
  }
  if (const Result<void> supported =
          leader.get_releases().check_holders_supported("accepting a loss");
      !supported && leader.get_state().is_enabled(Feature::kFinalLossAcceptance)) {
    responder.send_error(supported.error());
    return;
  }
  const Scope scope = request.is_dry_run() ? Scope::kQuery : Scope::kMap;
  RequestRouter::submit_request(
      leader, scope, std::move(request), std::move(responder),
      [](Leader& self, ChangeDraft& draft, const auto& queued) {
        auto reply = self.get_loss_acceptance().accept_loss(draft, self.get_outage_token(), queued);
        if (reply && !queued.is_dry_run()) {
          draft.log_action({"cluster.accept-loss", "cluster",
                            fmt::format("{} partitions", reply->partition_ids_size())});
        }
        return reply;
      },
      [](Leader& self, const auto& queued, const auto& reply, Responder pending) {
        if (!queued.is_dry_run()) {
          self.get_plans().invalidate_plan();
        }
        pending.send_reply(reply);
      });
}

Result<ServerIdSet> find_servers(const ChangeDraft& draft, const proto::CheckStopRequest& request) {
  ServerIdSet server_ids;
  for (const std::uint32_t raw_server_id : request.server_ids()) {
    const Result<ServerId> server_id = find_server(draft, raw_server_id);
    if (!server_id) {
      return forward_error(server_id);
    }
    server_ids.insert(*server_id);
  }
  return server_ids;
}

/// Under load a replica can miss a write at any time, so the check waits for it until `deadline`.
void submit_stop_check(Leader& leader, proto::CheckStopRequest request, Responder responder,
                       Duration request_time, TimePoint deadline) {
  leader.get_status_service().call_after_heartbeats([&leader, request_time, deadline,
                                                     request = std::move(request),
                                                     responder = std::move(responder)]() mutable {
    RequestRouter::submit_request(
        leader, Scope::kQuery, std::move(request), std::move(responder),
        [](Leader&, ChangeDraft& draft, const auto& queued) { return find_servers(draft, queued); },
        [request_time, deadline](Leader& self, const auto& queued, const ServerIdSet& server_ids,
                                 Responder pending) {
          if (!std::ranges::all_of(server_ids, [&](ServerId server_id) {
                return self.get_state().get_map().servers.contains(server_id);
              })) {
            pending.send_error({ErrorCode::kNotFound, "a server has just left the cluster"});
            return;
          }
          StatusService& status = self.get_status_service();
          if (self.get_time() < deadline && status.awaits_catch_up(server_ids, request_time)) {
            submit_stop_check(self, queued, std::move(pending), request_time, deadline);
          } else {
            pending.send_reply(status.check_stop(server_ids, request_time));
          }
        });
  });
}

void handle_stop_check(Leader& leader, proto::CheckStopRequest request, Responder responder) {
  constexpr Duration kCatchUpTimeout = std::chrono::seconds(8);
  submit_stop_check(leader, std::move(request), std::move(responder),
                    leader.get_tracker().get_running_time(), leader.get_time() + kCatchUpTimeout);
}

void handle_link_report(Leader& leader, const proto::LinkReport& report, Responder responder) {
  const Result<void> validity = report.has_server_id()
                                    ? parse_server_id(report.server_id()).map([](ServerId) {})
                                    : validate_holder(report.gateway_name());
  responder.send_result(validity.map([&] {
    return leader.get_status_service().get_links().handle_report(
        report, responder.get_caller().credential_id, leader.get_time());
  }));
}

void handle_overview(Leader& leader, const proto::GetOverviewRequest& request,
                     Responder responder) {
  if (const Result<void> current =
          check_not_stale(leader.get_state().get_stale_reason()).and_then([&] {
            return check_founded(leader.get_state());
          });
      !current) {
    responder.send_error(current.error());
    return;
  }
  proto::ClusterOverview overview;
  *overview.mutable_status() = leader.get_status(0);
  overview.mutable_servers()->Swap(
      build_server_list(leader.get_state(), leader.get_tracker()).mutable_servers());
  *overview.mutable_activity() = leader.get_activity().build_activity(request);
  responder.send_reply(overview);
}

/// A volume must be in an archive from its creation.
Result<void> check_has_voters(const ClusterState& state) {
  if (state.get_map().servers.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster has no servers yet; start or add them first");
  }
  if (state.get_commits().sets().voter_ids().empty()) {
    return make_error(ErrorCode::kUnavailable, "no server stores the catalog's commits yet");
  }
  return {};
}

/// A founding permit from a backup can found a second cluster, which must issue other ids.
void randomize_first_volume_id(Leader& leader, ChangeDraft& draft) {
  if (leader.get_options().has_random_volume_ids && draft.get_last_volume_id() == 0) {
    draft.skip_volume_ids((std::uint64_t{1} << 40U) + (leader.generate_random() >> 24U));
  }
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
    responder.send_result(leader.handle_archive_offer(std::move(request)));
  });
  router.route_request(kPollCommits, std::mem_fn(&Leader::handle_commit_poll));
  router.route_server_request(kRegisterServer, handle_registration);
  router.route_server_request(kHeartbeat, [](Leader& leader, auto request, Responder responder) {
    const Result<std::string> reply =
        leader.handle_heartbeat(std::move(request), responder.get_caller().version);
    reply ? responder.send_reply(Message{to_byte_span(*reply)})
          : responder.send_error(reply.error());
  });
  router.route_request(kReportLinks, handle_link_report);
  router.route_request(kStopServer, handle_stop);
  router.route_request(kGetMonitorMap, handle_map_request);
}

void add_volume_routes(RequestRouter& router) {
  router.route_request(kGetSequence, handle_sequence_query);
  router.route_update(kCreateVolume, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return check_has_voters(draft.get_state()).and_then([&] {
                          randomize_first_volume_id(leader, draft);
                          return create_volume(draft, request);
                        });
                      });
  router.route_usage_query(kGetVolume, [](Leader& leader, ChangeDraft& draft, const auto& request) {
    return get_volume(draft, leader.get_leases(), request, leader.get_time());
  });
  route_record_update(router, kChangeSettings, change_settings);
  router.route_usage_query(kListVolumes, [](Leader& leader, ChangeDraft&, const auto& request) {
    return Result<proto::ListVolumesReply>(list_volumes(leader.get_state(), request));
  });
  router.route_update(
      kDeleteVolume, Scope::kRecords, [](Leader& leader, ChangeDraft& draft, const auto& request) {
        displace_backup_job(draft, leader.get_leases(), request.name(), request.volume_id());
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
  router.route_update(kRollBackVolume, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        displace_backup_job(draft, leader.get_leases(), request.name(),
                                            request.volume_id());
                        return roll_back_volume(draft, request);
                      });
  route_record_update(router, kCloneSnapshot, create_clone);
  route_record_update(router, kBeginImport, begin_import);
  route_record_update(router, kCommitImport, commit_import);
  route_record_update(router, kCacheContentId, cache_content_id);
  router.route_usage_query(kListSnapshots, [](Leader&, ChangeDraft& draft, const auto& request) {
    return list_snapshots(draft, request);
  });
  route_record_update(router, kFlattenVolume, flatten_volume);
}

void add_sharing_routes(RequestRouter& router) {
  router.route_update(kJoinVolume, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const proto::SharingRequest& request) {
                        displace_backup_job(draft, leader.get_leases(), request.name(),
                                            request.volume_id());
                        return check_join_fenced(leader, draft, request).and_then([&] {
                          return join_volume(draft, request);
                        });
                      });
  route_record_update(router, kLeaveVolume, leave_volume);
  router.route_request(kWatchVolume, [](Leader& leader, auto known, Responder responder) {
    RequestRouter::submit_request(
        leader, Scope::kQuery, std::move(known), std::move(responder),
        [](Leader&, ChangeDraft& draft, const auto& queued) {
          return validate_generation(draft, queued.volume_id(), queued.generation());
        },
        [](Leader& self, const auto& queued, const proto::Empty&, Responder pending) {
          self.get_watches().add_watch(queued, std::move(pending));
        });
  });
}

void add_admin_routes(RequestRouter& router) {
  router.route_status_query(kGetStatus, [](Leader& leader, const auto& request) {
    return leader.get_status(request.check_round());
  });
  router.route_status_query(kListServers, [](Leader& leader, const auto&) {
    return build_server_list(leader.get_state(), leader.get_tracker());
  });
  router.route_request(kGetOverview, [](Leader& leader, const auto& request, Responder responder) {
    leader.get_status_service().call_when_informed(
        [&leader, request, responder = std::move(responder)]() mutable {
          handle_overview(leader, request, std::move(responder));
        });
  });
  router.route_update(
      kSetMembership, Scope::kMap, [](Leader& leader, ChangeDraft& draft, const auto& request) {
        return log_success(draft, request, leader.get_membership().set_membership(draft, request));
      });
  route_record_update(router, kSetMaintenance, [](ChangeDraft& draft, const auto& request) {
    return log_success(draft, request, set_maintenance(draft, request));
  });
  router.route_request(kCheckStop, handle_stop_check);
  router.route_update(kListDisks, Scope::kQuery,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return list_disks(draft.get_state(), leader.get_tracker(), request);
                      });
  router.route_update(
      kSetDiskGoal, Scope::kRecords, [](Leader& leader, ChangeDraft& draft, const auto& request) {
        return log_success(draft, request, leader.get_disk_policy().set_goal(draft, request));
      });
  router.route_request(kAcceptLoss, handle_loss);
  router.route_update(kListAbandonedCopies, Scope::kQuery,
                      [](Leader& leader, ChangeDraft& /*draft*/, const auto& request) {
                        return list_abandoned_copies(leader.get_state(), request);
                      });
  router.route_update(kDeleteAbandonedCopies, Scope::kMap,
                      [](Leader& /*leader*/, ChangeDraft& draft, const auto& request) {
                        return delete_abandoned_copies(draft, request);
                      });
  router.route_request(
      kRecoverCluster, [](Leader& leader, const auto& request, Responder responder) {
        const AuditAuthor author = leader.get_events().make_author(responder.get_caller(), request);
        leader.get_recovery().recover_cluster(request, leader.get_outage_token(),
                                              std::move(responder), author);
      });
  router.route_request(kOverrideQuorum, [](Leader& leader, const auto& request,
                                           Responder responder) {
    if (const Result<void> contacted = check_server_contact(leader); !contacted) {
      responder.send_error(contacted.error());
      return;
    }
    Task task = [&leader, request, responder = std::move(responder)]() mutable {
      const AuditAuthor author = leader.get_events().make_author(responder.get_caller(), request);
      leader.get_recovery().override_quorum(request, leader.get_outage_token(),
                                            std::move(responder), author);
    };
    request.has_outage_token() ? leader.run_long_step(std::move(task)) : task();
  });
  router.route_update(kFoundCluster, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const proto::Empty&) {
                        found_cluster(draft, leader.get_options().read_unix_milliseconds());
                        return Result<proto::Empty>();
                      });
  router.route_update(kAcceptVolumes, Scope::kRecords,
                      [](Leader& leader, ChangeDraft& draft, const auto& request) {
                        return leader.get_lost_changes().check_complete().and_then(
                            [&] { return accept_volumes(draft, request); });
                      });
  router.route_query(kStartCheck,
                     [](Leader& leader, const auto&) { return make_round(leader.start_check()); });
  router.route_query(kStartScrub,
                     [](Leader& leader, const auto&) { return make_round(leader.start_scrub()); });
  router.route_query(
      kGetScrubStatus,
      [](Leader& leader, const auto& request) { return leader.get_scrub_status(request.round()); },
      kCheckFounded);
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
