#pragma once

#include <memory>
#include <utility>

#include "monitor/catalog/command_validation.h"
#include "monitor/commit/founding.h"
#include "monitor/leader.h"
#include "monitor/log/election.h"
#include "monitor/space/usage_replies.h"
#include "monitor/upgrade/finalization.h"
#include "protocol/rpc/rpc_server.h"

namespace kobalt {

/// The usual `finish` step of RequestRouter::submit_request.
inline constexpr auto kSendReply = [](Leader&, const auto& /*request*/, const auto& reply,
                                      Responder responder) { responder.send_reply(reply); };

/// The `update` step of a request that only needs leadership to be confirmed.
inline constexpr auto kChangeNothing = [](Leader&, ChangeDraft&, const auto& /*request*/) {
  return Result<proto::Empty>();
};

/// The `update` step of a query whose answer on an erased etcd would describe an empty cluster.
inline constexpr auto kCheckFounded = [](Leader&, ChangeDraft& draft, const auto& /*request*/) {
  return check_founded(draft.get_state()).map([] { return proto::Empty(); });
};

/// Passes requests to the leader, or refuses them while this monitor does not lead. The requests
/// that a deposed leader still holds fail with kUnavailable when it is destroyed.
class RequestRouter {
 public:
  using Scope = TransactionPipeline::Scope;

  /// The references outlive the router.
  RequestRouter(RpcServer& server, const std::unique_ptr<Leader>& leader, const Election& election,
                KeyValueContext& context)
      : server_(server), leader_(leader), election_(election), context_(context) {}

  /// `handler` is callable as (Leader&, Request, Responder), and runs at once.
  template <typename Request, typename Reply, typename Handler>
  void route_request(Method<Request, Reply> method, Handler handler) {
    server_.register_method(method, [this, handler](Request&& request, Responder responder) {
      // An erased etcd has the current version, and the servers' archives may have an earlier one.
      if (leader_ != nullptr && responder.get_caller().role != PeerRole::kServer) {
        if (const Result<void> supported = check_client_version(leader_->get_state().get_version(),
                                                                responder.get_caller().version);
            !supported) {
          responder.send_error(supported.error());
          return;
        }
      }
      pass_to_leader(handler, std::move(request), std::move(responder));
    });
  }

  /// Like route_request, for a request that shows that its server can reach this monitor.
  template <typename Request, typename Reply, typename Handler>
  void route_server_request(Method<Request, Reply> method, Handler handler) {
    server_.register_method(method, [this, handler](Request&& request, Responder responder) {
      context_.server_contacts.record_contact(static_cast<ServerId>(request.server_id()),
                                              context_.loop.get_time());
      if (leader_ != nullptr) {
        leader_->get_releases().record_server(static_cast<ServerId>(request.server_id()),
                                              responder.get_caller().version);
        if (leader_->get_state().needs_migration() &&
            responder.get_caller().version < kCurrentVersion) {
          leader_->get_quorum().record_outdated_server();
          responder.send_error({ErrorCode::kUnavailable, std::string(kMigrationAdvice)});
          return;
        }
      }
      pass_to_leader(handler, std::move(request), std::move(responder));
    });
  }

  /// `update` is callable as (Leader&, ChangeDraft&, const Request&) and returns Result<Reply>,
  /// which is sent after the commit.
  template <typename Request, typename Reply, typename Update>
  void route_update(Method<Request, Reply> method, Scope scope, Update update) {
    route_request(method, [scope, update](Leader& leader, Request request, Responder responder) {
      submit_request(leader, scope, std::move(request), std::move(responder), update, kSendReply);
    });
  }

  /// `query` is callable as (Leader&, const Request&) and returns Reply. It runs after leadership
  /// has been confirmed, unless `check` fails.
  template <typename Request, typename Reply, typename Query,
            typename Check = decltype(kChangeNothing)>
  void route_query(Method<Request, Reply> method, Query query, Check check = {}) {
    route_request(method, [query, check](Leader& leader, Request request, Responder responder) {
      submit_query(leader, std::move(request), std::move(responder), query, check);
    });
  }

  /// Like route_query, for a reply that describes the servers, of which a new leader knows nothing.
  template <typename Request, typename Reply, typename Query>
  void route_status_query(Method<Request, Reply> method, Query query) {
    route_request(method, [query](Leader& leader, Request request, Responder responder) {
      leader.get_status_service().call_when_informed([&leader, query, request = std::move(request),
                                                      responder = std::move(responder)]() mutable {
        submit_query(leader, std::move(request), std::move(responder), query, kCheckFounded);
      });
    });
  }

  /// Like route_update with Scope::kQuery, for a query of the catalog. Adds the used space if the
  /// request asks for it.
  template <typename Request, typename Reply, typename Query>
  void route_usage_query(Method<Request, Reply> method, Query query) {
    const auto finish = [](Leader& leader, const Request& request, Reply reply,
                           Responder responder) {
      if (request.needs_usage()) {
        send_with_usage(leader.get_space_meter(), leader.get_state(), std::move(reply),
                        std::move(responder));
      } else {
        responder.send_reply(reply);
      }
    };
    const auto checked_query = [query](Leader& leader, ChangeDraft& draft, const Request& request) {
      return check_catalog_known(draft).and_then([&] { return query(leader, draft, request); });
    };
    route_request(method,
                  [checked_query, finish](Leader& leader, Request request, Responder responder) {
                    submit_request(leader, Scope::kQuery, std::move(request), std::move(responder),
                                   checked_query, finish);
                  });
  }

  /// Runs `update` in the pipeline. After the commit, either its error is sent, or `finish` is
  /// called as (Leader&, const Request&, the value of `update`, Responder).
  template <typename Request, typename Update, typename Finish>
  static void submit_request(Leader& leader, Scope scope, Request request, Responder responder,
                             Update update, Finish finish) {
    if (const Result<void> admitted = leader.get_pipeline().check_admission(scope); !admitted) {
      responder.send_error(admitted.error());
      return;
    }
    leader.get_pipeline().submit_operation(
        scope,
        [&leader, scope, request = std::move(request), responder = std::move(responder), update,
         finish](ChangeDraft& draft) mutable -> Task {
          draft.set_caller(responder.get_caller());
          if (scope != Scope::kQuery) {
            draft.set_author(leader.get_events().make_author(responder.get_caller(), request));
          }
          draft.begin_command();
          auto result =
              check_not_stale(draft.get_stale_reason())
                  .and_then([&] { return leader.get_authorizer().check_target(draft, request); })
                  .and_then([&] { return update(leader, draft, request); });
          // The other scopes edit the map or the servers' records, or renew leases.
          if (const Result<void> validity = scope == Scope::kRecords
                                                ? validate_command(draft, leader.get_tracker())
                                                : Result<void>();
              !validity) {
            result = forward_error(validity);
          }
          if (const Result<void> known = check_catalog_known(draft);
              !known && get_error_code(result) == ErrorCode::kNotFound) {
            result = forward_error(known);
          }
          return [&leader, request = std::move(request), responder = std::move(responder), finish,
                  result = std::move(result)]() mutable {
            if (result) {
              finish(leader, request, std::move(*result), std::move(responder));
            } else {
              responder.send_error(result.error());
            }
          };
        });
  }

  /// Runs `query` as route_query does.
  template <typename Request, typename Query, typename Check = decltype(kChangeNothing)>
  static void submit_query(Leader& leader, Request request, Responder responder, Query query,
                           Check check = {}) {
    submit_request(leader, Scope::kQuery, std::move(request), std::move(responder), check,
                   [query](Leader& confirmed, const Request& queued, const proto::Empty&,
                           Responder pending) { pending.send_reply(query(confirmed, queued)); });
  }

 private:
  /// Only the servers can tell a new cluster from one whose etcd was erased.
  static Result<void> check_catalog_known(const ChangeDraft& draft) {
    if (draft.get_state().get_map().servers.empty() && draft.get_state().get_volumes().empty()) {
      return make_error(ErrorCode::kStaleMonitors,
                        "the cluster has no servers yet, or etcd was erased; start the servers");
    }
    return {};
  }

  template <typename Handler, typename Request>
  void pass_to_leader(const Handler& handler, Request&& request, Responder responder) {
    if (leader_ == nullptr) {
      responder.send_error(
          {ErrorCode::kNotLeader, "this monitor does not lead: " + election_.get_description()});
    } else if (const Result<void> authorized =
                   leader_->get_authorizer().check_sender(responder.get_caller(), request);
               !authorized) {
      responder.send_error(authorized.error());
    } else {
      handler(*leader_, std::forward<Request>(request), std::move(responder));
    }
  }

  RpcServer& server_;
  const std::unique_ptr<Leader>& leader_;
  const Election& election_;
  KeyValueContext& context_;
};

}  // namespace kobalt
