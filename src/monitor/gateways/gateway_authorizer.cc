#include "monitor/gateways/gateway_authorizer.h"

#include <algorithm>
#include <vector>

#include "base/layers.h"
#include "base/map_lookup.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/volume_record.h"
#include "monitor/gateways/attachment_records.h"
#include "monitor/state/access_grants.h"
#include "protocol/messages/access_methods.h"

namespace kobalt {
namespace {

template <typename Request>
const proto::VolumeRecord* find_target(const ChangeDraft& draft, const Request& request) {
  return request.volume_id() != 0 ? draft.find_volume(request.volume_id())
                                  : draft.find_volume(request.name());
}

Result<proto::VolumeInfo> describe_snapshot(const ChangeDraft& draft, const std::string& name) {
  proto::AttachVolumeRequest request;
  request.set_name(name);
  return attach_snapshot(draft, request).map([](const auto& reply) { return reply.volume(); });
}

Result<void> store_grants(ChangeDraft& draft, const proto::GatewayAccessRequest& request,
                          proto::VolumeRecord volume) {
  return check_not_superseded(draft, volume, request.known_sequence()).map([&] {
    record_command(draft, volume, 0);
    draft.put_volume(volume);
  });
}

/// Ends the gateway's grant of `snapshot`, which has the request's name, and of the snapshots of
/// trashed volumes that it attached under that name. Returns whether there was one.
Result<bool> end_snapshot_grants(ChangeDraft& draft, const proto::GatewayAccessRequest& request,
                                 const proto::VolumeInfo& snapshot) {
  const GatewayId gateway_id = compute_gateway_id(request.gateway_name());
  std::vector<VolumeId> volume_ids{snapshot.volume_id()};
  for (const auto& [name, volume_id] : draft.get_state().get_trash()) {
    volume_ids.push_back(volume_id);
  }
  bool has_ended = false;
  for (const VolumeId volume_id : volume_ids) {
    const proto::VolumeRecord* found = draft.find_volume(volume_id);
    const auto is_ended = [&](const proto::AccessGrant& grant) {
      return grant.gateway_id() == gateway_id && grant.snapshot_id() != 0 &&
             !is_later_attachment(grant.attach_sequence(), request.start_sequence()) &&
             (volume_id == snapshot.volume_id() ? grant.snapshot_id() == snapshot.snapshot_id()
                                                : grant.attached_name() == request.name());
    };
    if (found == nullptr || std::ranges::none_of(found->grants(), is_ended)) {
      continue;
    }
    proto::VolumeRecord volume = *found;
    for (const proto::AccessGrant& grant : found->grants()) {
      if (is_ended(grant)) {
        erase_granted_records(draft, volume, grant);
      }
    }
    auto& grants = *volume.mutable_grants();
    grants.erase(std::remove_if(grants.begin(), grants.end(), is_ended), grants.end());
    if (const Result<void> stored = store_grants(draft, request, std::move(volume)); !stored) {
      return forward_error(stored);
    }
    has_ended = true;
  }
  return has_ended;
}

Result<void> add_snapshot_grant(ChangeDraft& draft, const proto::GatewayAccessRequest& request,
                                const proto::VolumeInfo& snapshot) {
  proto::VolumeRecord volume = *draft.find_volume(snapshot.volume_id());
  const GatewayId gateway_id = compute_gateway_id(request.gateway_name());
  if (has_grant(volume, gateway_id, snapshot.snapshot_id())) {
    return {};
  }
  proto::AccessGrant& grant = *volume.add_grants();
  grant.set_gateway_id(gateway_id);
  grant.set_snapshot_id(snapshot.snapshot_id());
  grant.set_attached_name(request.name());
  grant.set_attach_sequence(draft.get_state().get_sequence());
  // The gateway has ended its export of a trashed volume's snapshot of this name.
  return end_snapshot_grants(draft, request, {}).and_then([&](bool /*has_ended*/) {
    return store_grants(draft, request, std::move(volume));
  });
}

}  // namespace

Result<void> GatewayAuthorizer::check_credential(const Caller& caller, bool has_own_name,
                                                 ErrorCode revocation_code) const {
  const proto::GatewayRevocation* revocation =
      find_value(state_.get_revocations(), get_gateway_id(caller.credential_id));
  if (revocation != nullptr && revocation->exempt_credential_id() != caller.credential_id) {
    return make_error(revocation_code,
                      "permission denied: credential {:016x} of gateway {} is revoked",
                      caller.credential_id, revocation->gateway_name());
  }
  if (!has_own_name) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: credential {:016x} was issued for another gateway name",
                      caller.credential_id);
  }
  return {};
}

bool GatewayAuthorizer::allows_request(const ChangeDraft& draft,
                                       const proto::GetVolumeRequest& request) const {
  const proto::VolumeRecord* volume = find_target(draft, request);
  return is_caller_member(draft, volume) || find_permit(draft, volume) != nullptr;
}

bool GatewayAuthorizer::allows_request(const ChangeDraft& draft,
                                       const proto::AttachVolumeRequest& request) const {
  if (!request.since_snapshot().empty()) {
    return false;
  }
  if (!is_snapshot_name(request.name()) && request.snapshot_id() == 0) {
    return allows_attach(draft, find_target(draft, request), request.holder(), request.mode());
  }
  const Result<proto::AttachVolumeReply> reply = attach_snapshot(draft, request);
  return reply &&
         has_grant(*draft.find_volume(reply->volume().volume_id()),
                   get_gateway_id(draft.get_caller().credential_id), reply->volume().snapshot_id());
}

bool GatewayAuthorizer::allows_request(const ChangeDraft& draft,
                                       const proto::SharingRequest& request) const {
  return allows_attach(draft, find_target(draft, request), request.holder(),
                       proto::ATTACH_HANDOVER);
}

// An attachment that has ended may be the caller's own, which the reply then lists as fenced.
bool GatewayAuthorizer::allows_request(const ChangeDraft& draft,
                                       const proto::RenewLeasesRequest& request) {
  return std::ranges::none_of(request.attachments(), [&](const proto::Attachment& attachment) {
    const proto::VolumeRecord* volume = draft.find_volume(attachment.volume_id());
    return volume != nullptr && volume->is_attached() &&
           volume->generation() == attachment.generation() &&
           !may_act_as(draft.get_caller(), volume->holder());
  });
}

// An unknown generation then fails as in a renewal. kNotFound would fence the caller.
bool GatewayAuthorizer::allows_request(const ChangeDraft& draft, const proto::VolumeInfo& watched) {
  return draft.is_generation_unknown(watched.volume_id(), watched.generation()) ||
         is_caller_member(draft, draft.find_volume(watched.volume_id()));
}

bool GatewayAuthorizer::is_caller_member(const ChangeDraft& draft,
                                         const proto::VolumeRecord* volume) {
  return volume != nullptr && (may_act_as(draft.get_caller(), volume->holder()) ||
                               may_act_as(draft.get_caller(), volume->standby()));
}

const GatewayAuthorizer::Permit* GatewayAuthorizer::find_permit(
    const ChangeDraft& draft, const proto::VolumeRecord* volume) const {
  if (volume == nullptr) {
    return nullptr;
  }
  const Permit* permit = find_value(
      permits_, std::pair(get_gateway_id(draft.get_caller().credential_id), volume->volume_id()));
  const bool is_valid = permit != nullptr && loop_.get_time() < permit->expiry_time &&
                        permit->command_sequence == volume->command_sequence();
  return is_valid ? permit : nullptr;
}

bool GatewayAuthorizer::allows_attach(const ChangeDraft& draft, const proto::VolumeRecord* volume,
                                      const std::string& holder, proto::AttachMode mode) const {
  const Permit* permit = find_permit(draft, volume);
  return (is_caller_member(draft, volume) &&
          (volume->holder() == holder || volume->standby() == holder)) ||
         (permit != nullptr && permit->gateway_name == holder && permit->mode == mode);
}

Result<void> GatewayAuthorizer::permit_attach(ChangeDraft& draft,
                                              const proto::GatewayAccessRequest& request) {
  if (is_snapshot_name(request.name())) {
    return describe_snapshot(draft, request.name()).and_then([&](const auto& snapshot) {
      return add_snapshot_grant(draft, request, snapshot);
    });
  }
  const TimePoint now = loop_.get_time();
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kPermitDuration;
    absl::erase_if(permits_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  return load_volume(draft, request.name()).and_then([&](const proto::VolumeRecord& volume) {
    return check_not_superseded(draft, volume, request.known_sequence()).map([&] {
      permits_[{compute_gateway_id(request.gateway_name()), volume.volume_id()}] = {
          request.gateway_name(), request.mode(), volume.command_sequence(), now + kPermitDuration};
    });
  });
}

Result<void> end_snapshot_access(ChangeDraft& draft, const proto::GatewayAccessRequest& request) {
  const proto::VolumeInfo snapshot =
      describe_snapshot(draft, request.name()).value_or(proto::VolumeInfo());
  const Result<bool> has_released =
      request.is_forced() ? release_snapshot_exports(draft, request, snapshot) : false;
  if (!has_released) {
    return forward_error(has_released);
  }
  return end_snapshot_grants(draft, request, snapshot)
      .and_then([&](bool has_ended) -> Result<void> {
        if (!has_ended && !*has_released) {
          return make_error(ErrorCode::kNotFound,
                            "snapshot {} is not attached to a gateway named {}",
                            quote_text(request.name()), quote_text(request.gateway_name()));
        }
        return {};
      });
}

Result<void> revoke_gateway(ChangeDraft& draft, const proto::GatewayRevocation& revocation) {
  const GatewayId gateway_id = compute_gateway_id(revocation.gateway_name());
  const std::uint64_t exempt_id = revocation.exempt_credential_id();
  if (exempt_id != 0 && get_gateway_id(exempt_id) != gateway_id) {
    return make_error(ErrorCode::kInvalidArgument, "credential {:016x} was not issued for {}",
                      exempt_id, quote_text(revocation.gateway_name()));
  }
  Result<void> validity = validate_holder(revocation.gateway_name());
  if (!validity || draft.has_command(revocation.request_token())) {
    return validity;
  }
  draft.add_command(revocation.request_token());
  store_revocation(draft, revocation);
  return {};
}

void store_revocation(ChangeDraft& draft, const proto::GatewayRevocation& revocation) {
  const GatewayId gateway_id = compute_gateway_id(revocation.gateway_name());
  const std::uint64_t exempt_id = revocation.exempt_credential_id();
  draft.put_revocation(revocation);
  draft.log_action({"gateway.revoke", revocation.gateway_name(),
                    exempt_id == 0 ? "" : fmt::format("except {:016x}", exempt_id)});
  for (const auto& [volume_id, committed] : draft.get_state().get_volumes()) {
    if (const proto::VolumeRecord* volume = draft.find_volume(volume_id);
        volume != nullptr &&
        std::ranges::count(volume->grants(), gateway_id, &proto::AccessGrant::gateway_id) > 0) {
      draft.put_volume(proto::VolumeRecord(*volume));
    }
  }
}

}  // namespace kobalt
