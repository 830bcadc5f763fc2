#include "monitor/access_routes.h"

#include <fmt/ranges.h>

#include "monitor/attach_fence.h"
#include "monitor/catalog/volume_record.h"
#include "monitor/state/access_grants.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/dashboard_methods.h"

namespace kobalt {
namespace {

using Scope = RequestRouter::Scope;

constexpr std::size_t kMaxTokenCount = 1000;
constexpr std::size_t kDigestBytes = 32;

constexpr auto kMakeEmptyReply = [] { return proto::Empty(); };

Result<proto::Empty> create_token(Leader& /*leader*/, ChangeDraft& draft,
                                  const proto::TokenRecord& token) {
  const Result<void> validity = validate_name(token.name());
  if (!validity) {
    return forward_error(validity);
  }
  if (token.digest().size() != kDigestBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the token's digest has {} bytes, not {}",
                      token.digest().size(), kDigestBytes);
  }
  if (const proto::TokenRecord* existing = draft.find_token(token.name())) {
    return existing->digest() == token.digest()
               ? Result<proto::Empty>()
               : make_error(ErrorCode::kAlreadyExists,
                            "token '{}' already exists; revoke it or choose another name",
                            token.name());
  }
  if (draft.get_state().get_tokens().size() >= kMaxTokenCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster has reached the limit of {} tokens; revoke one", kMaxTokenCount);
  }
  draft.put_token(token);
  draft.log_action(
      {"token.create", "token " + token.name(), token.is_read_only() ? "read-only" : ""});
  return {};
}

Result<proto::Empty> revoke_token(Leader& /*leader*/, ChangeDraft& draft,
                                  const proto::TokenRecord& token) {
  if (const proto::TokenRecord* existing = draft.find_token(token.name());
      existing != nullptr && existing->digest() == token.digest()) {
    proto::TokenRecord revoked;
    revoked.set_name(token.name());
    draft.put_token(revoked);
    draft.log_action({"token.revoke", "token " + token.name()});
  }
  return {};
}

proto::TokenList list_tokens(Leader& leader, const proto::Empty& /*request*/) {
  proto::TokenList list;
  list.set_are_required(true);
  for (const auto& [name, token] : leader.get_state().get_tokens()) {
    *list.add_tokens() = token;
  }
  return list;
}

Result<proto::StateSequence> find_command(Leader& /*leader*/, ChangeDraft& draft,
                                          const proto::CommandQuery& query) {
  if (!draft.has_command(query.request_token())) {
    return make_error(ErrorCode::kNotFound, "no recent command has request_token={:016x}",
                      query.request_token());
  }
  proto::StateSequence reply;
  if (query.needs_sequence()) {
    const auto sequence = draft.get_state().get_commands().find_sequence(query.request_token());
    reply.set_sequence(sequence.value_or(draft.get_next_sequence()));
  }
  return reply;
}

Result<proto::Empty> record_token(Leader& /*leader*/, ChangeDraft& draft,
                                  const proto::CommandQuery& query) {
  if ((query.request_token() & kStageTokenMask) == kStageTokenMask &&
      draft.has_command(query.request_token())) {
    draft.add_command(derive_repetition_token(query.request_token()));
  }
  draft.add_command(query.request_token());
  for (const std::uint64_t token : query.detail_tokens()) {
    draft.add_command(token);
  }
  return {};
}

void handle_fence_confirmation(Leader& leader, proto::GetVolumeRequest request,
                               Responder responder) {
  RequestRouter::submit_request(
      leader, Scope::kQuery, std::move(request), std::move(responder),
      [](Leader&, ChangeDraft& draft, const auto& queued) {
        return load_volume(draft, queued.name(), queued.volume_id());
      },
      [](Leader& self, const auto& /*queued*/, proto::VolumeRecord volume, Responder pending) {
        confirm_fence(self, std::move(volume),
                      [pending = std::move(pending)](const Result<proto::Empty>& result) mutable {
                        pending.send_result(result);
                      });
      });
}

/// Returns whether the gateway attached its volumes with the role kGateway, which gives a grant, or
/// nothing if it holds none.
std::optional<bool> infer_restriction(const ClusterState& state, const std::string& gateway_name) {
  std::optional<bool> is_restricted;
  for (const auto& [volume_id, volume] : state.get_volumes()) {
    if (volume.holder() == gateway_name || volume.standby() == gateway_name) {
      is_restricted =
          is_restricted.value_or(true) && has_grant(volume, compute_gateway_id(gateway_name), 0);
    }
  }
  return is_restricted;
}

/// The credentials of the role kGateway are revoked even if that does not end the gateway's access.
Result<proto::Empty> handle_revocation(Leader& leader, ChangeDraft& draft,
                                       const proto::GatewayRevocation& revocation) {
  return revoke_gateway(draft, revocation).and_then([&]() -> Result<proto::Empty> {
    std::optional<bool> is_restricted =
        leader.get_gateways().is_restricted(revocation.gateway_name());
    if (!is_restricted) {
      is_restricted = infer_restriction(draft.get_state(), revocation.gateway_name());
    }
    // A revocation with an exemption admits a gateway, which may not have started yet.
    if (!is_restricted && revocation.exempt_credential_id() == 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has no volume and has not reported, so its role is unknown. Its "
                        "credentials of the role gateway are revoked. If it uses the role client, "
                        "it keeps its access; only a key rotation ends that",
                        revocation.gateway_name());
    }
    if (!is_restricted.value_or(true)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} keeps its access, because it uses the role client; only a key rotation "
                        "ends that. Its credentials of the role gateway are revoked",
                        revocation.gateway_name());
    }
    return {};
  });
}

/// Replies once the servers know of every ended grant, or says which could still serve one.
void confirm_revocation(Leader& leader, const proto::GatewayRevocation& revocation,
                        const proto::Empty& /*outcome*/, Responder responder) {
  leader.get_distributor().distribute_generations(
      [&leader, name = revocation.gateway_name(),
       revision = leader.get_state().get_grant_revision(),
       responder = std::move(responder)]() mutable {
        const auto is_uninformed = [&](ServerId server_id) {
          return leader.get_distributor().is_unfenced(server_id, revision);
        };
        for (const PartitionRow& row : leader.get_state().get_map().rows) {
          if (!row.replicas.empty() && row.has_quorum(is_uninformed)) {
            std::vector<ServerId> server_ids;
            std::ranges::copy_if(row.get_members(), std::back_inserter(server_ids), is_uninformed);
            responder.send_error(
                {ErrorCode::kFailedPrecondition,
                 fmt::format("{} is revoked, but servers {} do not answer, and may still serve it; "
                             "reconnect or stop them, and repeat this command",
                             name, fmt::join(server_ids, " and "))});
            return;
          }
        }
        responder.send_reply(proto::Empty());
      });
}

}  // namespace

void add_access_routes(RequestRouter& router) {
  router.route_update(kFindCommand, Scope::kQuery, find_command);
  router.route_update(kRecordCommand, Scope::kRecords, record_token);
  router.route_request(kConfirmFence, handle_fence_confirmation);
  router.route_update(kCreateToken, Scope::kRecords, create_token);
  router.route_update(kRevokeToken, Scope::kRecords, revoke_token);
  router.route_query(kListTokens, list_tokens);
  router.route_update(
      kPermitAttach, Scope::kRecords, [](Leader& leader, ChangeDraft& draft, const auto& request) {
        return leader.get_authorizer().permit_attach(draft, request).map(kMakeEmptyReply);
      });
  router.route_update(kEndSnapshotAccess, Scope::kRecords,
                      [](Leader&, ChangeDraft& draft, const auto& request) {
                        return end_snapshot_access(draft, request).map(kMakeEmptyReply);
                      });
  router.route_request(kRevokeGateway, [](Leader& leader, auto revocation, Responder responder) {
    RequestRouter::submit_request(leader, Scope::kRecords, std::move(revocation),
                                  std::move(responder), handle_revocation, confirm_revocation);
  });
}

}  // namespace kobalt
