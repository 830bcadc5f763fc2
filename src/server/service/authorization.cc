#include "server/service/authorization.h"

#include <algorithm>

#include "base/mutation.h"
#include "protocol/messages/layer_codec.h"
#include "storage/reserved_volumes.h"

namespace kobalt {
namespace {

tl::unexpected<Error> deny_request(const ReplicaContext& context, const Caller& caller,
                                   const ChunkKey& key) {
  if (!is_mutated("grant_skip_fetch_from_peers")) {
    for (const ServerId peer_id : context.get_row(context.locate_chunk(key)).get_members()) {
      context.peers.fetch_update(peer_id);
    }
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "permission denied: no grant of volume_id={} to credential {:016x} covers the "
                    "request",
                    key.volume_id, caller.credential_id);
}

/// For the roles that may attach any volume.
Result<void> authorize_unrestricted(const ReplicaContext& context, const Caller& caller,
                                    const ChunkKey& key, Generation generation) {
  const ClusterView& view = context.view;
  // The caller could obtain the next generation by attaching, so its I/O need not wait for the
  // monitors' push.
  const bool is_obtainable =
      generation <= std::uint64_t{view.get_issued_generation(key.volume_id)} + 1 ||
      view.is_deleted(key.volume_id);
  return is_obtainable && !is_reserved_volume(key.volume_id) ? Result<void>()
                                                             : deny_request(context, caller, key);
}

/// The write of an earlier generation, or to a layer that was rolled back, is fenced instead.
Result<void> check_layer_mutable(const ClusterView& view, const BlockRequest& request) {
  const VolumeId volume_id = request.header.key.volume_id;
  const LayerId layer_id = request.fragment.layer_id;
  if (layer_id < view.get_first_mutable_layer(volume_id) &&
      request.header.generation >= view.get_issued_generation(volume_id) &&
      view.get_layer_map(volume_id).resolve_layer(layer_id)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: layer_id={} of volume_id={} belongs to a snapshot",
                      layer_id, volume_id);
  }
  return {};
}

/// Returns the lowest layer that the caller may write.
Result<LayerId> authorize_attachment(const ReplicaContext& context, const Caller& caller,
                                     const ChunkKey& key, Generation generation) {
  const ClusterView& view = context.view;
  // A higher generation would fence the volume's later attachments.
  const bool is_issued = generation != 0 && generation <= view.get_issued_generation(key.volume_id);
  if (!is_issued && !view.is_deleted(key.volume_id)) {
    return deny_request(context, caller, key);
  }
  if (const auto layer_id =
          view.get_grants().find_writable_layer(caller.credential_id, key.volume_id)) {
    return *layer_id;
  }
  return make_error(ErrorCode::kFenced, "volume_id={} is not attached with credential {:016x}",
                    key.volume_id, caller.credential_id);
}

/// A write to a later layer would become visible after a snapshot or a rollback. Requires that the
/// volume has a grant.
bool has_layer_started(const GrantTable& grants, VolumeId volume_id, LayerId layer_id) {
  return std::ranges::any_of(*grants.find_grants(volume_id), [&](const proto::AccessGrant& grant) {
    return std::ranges::any_of(grant.readable(), [&](const auto& readable) {
      return readable.volume_id() == volume_id && layer_id <= get_top_layer(readable.layers());
    });
  });
}

}  // namespace

Result<void> authorize_read(const ReplicaContext& context, const Caller& caller,
                            const BlockRequestHeader& header) {
  if (caller.role != PeerRole::kGateway) {
    return authorize_unrestricted(context, caller, header.key, header.generation);
  }
  if (header.generation != 0) {
    return authorize_attachment(context, caller, header.key, header.generation).map([](LayerId) {});
  }
  const VolumeId volume_id = header.key.volume_id;
  if (context.view.get_grants().allows_read(caller.credential_id, volume_id, header.layers)) {
    return {};
  }
  return context.view.admit_snapshot_read(volume_id, header.layers).and_then([&] {
    return Result<void>(deny_request(context, caller, header.key));
  });
}

Result<void> authorize_write(const ReplicaContext& context, const Caller& caller,
                             const BlockRequest& request) {
  if (caller.role != PeerRole::kGateway) {
    return authorize_unrestricted(context, caller, request.header.key, request.header.generation)
        .and_then([&] { return check_layer_mutable(context.view, request); });
  }
  const BlockRequestHeader& header = request.header;
  return authorize_attachment(context, caller, header.key, header.generation)
      .and_then([&](LayerId first_layer_id) {
        const LayerId layer_id = request.fragment.layer_id;
        return layer_id >= first_layer_id &&
                       has_layer_started(context.view.get_grants(), header.key.volume_id, layer_id)
                   ? check_layer_mutable(context.view, request)
                   : deny_request(context, caller, header.key);
      });
}

Result<void> authorize_query(const ReplicaContext& context, const Caller& caller,
                             const proto::ClientHeader& header, const LayerSet& layers) {
  return authorize_read(
      context, caller,
      {.key = {header.volume_id(), 0}, .generation = header.generation(), .layers = layers});
}

Result<void> authorize_reconciliation(const ReplicaContext& context, const Caller& caller,
                                      const proto::ClientHeader& header) {
  if (caller.role != PeerRole::kGateway) {
    return authorize_unrestricted(context, caller, {header.volume_id(), 0}, header.generation());
  }
  return authorize_attachment(context, caller, {header.volume_id(), 0}, header.generation())
      .map([](LayerId) {});
}

Result<void> authorize_fence_check(const ReplicaContext& context, const Caller& caller,
                                   const proto::CheckFenceRequest& request) {
  const VolumeId volume_id = request.volume_id();
  Result<void> result = context.view.check_fence(volume_id, request.exclusive_generation());
  if (context.view.may_write_volume(caller, volume_id)) {
    return result;
  }
  return make_error(result ? ErrorCode::kPermissionDenied : ErrorCode::kFenced,
                    "volume_id={} is not attached with credential {:016x}", volume_id,
                    caller.credential_id);
}

}  // namespace kobalt
