#pragma once

#include <absl/container/btree_map.h>

#include <chrono>
#include <string>
#include <utility>

#include "base/map_lookup.h"
#include "io/event_loop.h"
#include "monitor/state/change_draft.h"
#include "protocol/gateway_id.h"
#include "protocol/messages/access.pb.h"
#include "protocol/messages/snapshot_group.pb.h"

namespace kobalt {

/// Confines the callers of the role kGateway to their own name, and to the volumes of which they
/// are the holder or the standby. Only an admin's permit lets one become either. Requests of the
/// other roles always pass.
class GatewayAuthorizer {
 public:
  static constexpr Duration kPermitDuration = std::chrono::seconds(30);

  /// The references outlive the authorizer.
  GatewayAuthorizer(const EventLoop& loop, const ClusterState& state)
      : loop_(loop), state_(state) {}

  /// Runs when a request arrives. Fails with kPermissionDenied if the credential is revoked, or the
  /// request names another sender. A revoked watch fails with kFenced instead, which its sender
  /// cannot confuse with a failed handshake.
  template <typename Request>
  Result<void> check_sender(const Caller& caller, const Request& request) const {
    if (caller.role != PeerRole::kGateway) {
      return {};
    }
    bool has_own_name = true;
    if constexpr (std::is_same_v<Request, proto::AttachVolumeRequest>) {
      // The lookup of a snapshot names no holder.
      has_own_name = request.holder().empty() || may_act_as(caller, request.holder());
    } else if constexpr (std::is_same_v<Request, proto::GroupStageReport>) {
      // It is handled outside a transaction.
      const proto::VolumeRecord* volume = find_value(state_.get_volumes(), request.volume_id());
      has_own_name = volume != nullptr && may_act_as(caller, volume->holder());
    } else if constexpr (requires { request.gateway().name(); }) {
      has_own_name = may_act_as(caller, request.gateway().name());
    } else if constexpr (requires { request.gateway_name(); }) {
      has_own_name = may_act_as(caller, request.gateway_name());
    } else if constexpr (requires { request.holder(); } &&
                         !std::is_same_v<Request, proto::VolumeInfo>) {
      has_own_name = may_act_as(caller, request.holder());
    }
    if constexpr (requires { request.has_server_id(); }) {
      has_own_name &= !request.has_server_id();
    }
    return check_credential(caller, has_own_name,
                            std::is_same_v<Request, proto::VolumeInfo>
                                ? ErrorCode::kFenced
                                : ErrorCode::kPermissionDenied);
  }

  /// Runs in the transaction of the request, whose sender is the draft's caller. Fails with
  /// kNotFound, so that the caller does not learn whether the volume exists.
  template <typename Request>
  Result<void> check_target(const ChangeDraft& draft, const Request& request) const {
    if constexpr (requires { request.volume_id(); } ||
                  std::is_same_v<Request, proto::RenewLeasesRequest>) {
      if (draft.get_caller().role == PeerRole::kGateway && !allows_request(draft, request)) {
        return make_error(ErrorCode::kNotFound,
                          "no such volume is attached to this gateway; with a gateway's "
                          "credential, an admin must attach it");
      }
    }
    return {};
  }

  /// See kPermitAttach. A snapshot gets its grant at once.
  Result<void> permit_attach(ChangeDraft& draft, const proto::GatewayAccessRequest& request);

 private:
  struct Permit {
    std::string gateway_name;
    proto::AttachMode mode{};
    /// The volume's. The next command on the volume, such as the attach, ends the permit.
    std::uint64_t command_sequence = 0;
    TimePoint expiry_time;
  };

  [[nodiscard]] Result<void> check_credential(const Caller& caller, bool has_own_name,
                                              ErrorCode revocation_code) const;

  template <typename Request>
  [[nodiscard]] bool allows_request(const ChangeDraft& draft, const Request& request) const {
    return is_caller_member(draft, draft.find_volume(request.volume_id()));
  }
  [[nodiscard]] bool allows_request(const ChangeDraft& draft,
                                    const proto::GetVolumeRequest& request) const;
  [[nodiscard]] bool allows_request(const ChangeDraft& draft,
                                    const proto::AttachVolumeRequest& request) const;
  [[nodiscard]] bool allows_request(const ChangeDraft& draft,
                                    const proto::SharingRequest& request) const;
  [[nodiscard]] static bool allows_request(const ChangeDraft& draft,
                                           const proto::RenewLeasesRequest& request);
  [[nodiscard]] static bool allows_request(const ChangeDraft& draft,
                                           const proto::VolumeInfo& watched);

  // `volume` may be null.
  static bool is_caller_member(const ChangeDraft& draft, const proto::VolumeRecord* volume);
  [[nodiscard]] const Permit* find_permit(const ChangeDraft& draft,
                                          const proto::VolumeRecord* volume) const;
  [[nodiscard]] bool allows_attach(const ChangeDraft& draft, const proto::VolumeRecord* volume,
                                   const std::string& holder, proto::AttachMode mode) const;

  const EventLoop& loop_;
  const ClusterState& state_;
  absl::btree_map<std::pair<GatewayId, VolumeId>, Permit> permits_;
  TimePoint next_cleanup_time_ = TimePoint::min();
};

/// See kEndSnapshotAccess. Fails with kNotFound if there is no such grant.
Result<void> end_snapshot_access(ChangeDraft& draft, const proto::GatewayAccessRequest& request);

/// Also restricts the gateway's grants, from which servers learn of the revocation.
Result<void> revoke_gateway(ChangeDraft& draft, const proto::GatewayRevocation& revocation);
/// The same for a revocation that is known to be valid.
void store_revocation(ChangeDraft& draft, const proto::GatewayRevocation& revocation);

}  // namespace kobalt
