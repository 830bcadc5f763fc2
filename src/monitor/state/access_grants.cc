#include "monitor/state/access_grants.h"

#include <algorithm>

#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

bool has_member(const proto::VolumeRecord& volume, GatewayId gateway_id) {
  return compute_gateway_id(volume.holder()) == gateway_id ||
         compute_gateway_id(volume.standby()) == gateway_id;
}

void add_readable_layers(proto::AccessGrant& grant, VolumeId volume_id,
                         const proto::LayerSet& layers) {
  proto::AccessGrant::ReadableLayers& readable = *grant.add_readable();
  readable.set_volume_id(volume_id);
  *readable.mutable_layers() = layers;
}

/// Returns false if the attachment or the snapshot of `grant` no longer exists.
bool update_readable_layers(const proto::VolumeRecord& volume, proto::AccessGrant& grant) {
  grant.clear_readable();
  bool uses_origins = volume.uses_origins();
  if (grant.snapshot_id() != 0) {
    const auto snapshot = std::ranges::find_if(volume.snapshots(), [&](const auto& record) {
      return !record.is_hidden() && get_top_layer(record.layers()) + 1 == grant.snapshot_id();
    });
    if (snapshot == volume.snapshots().end()) {
      return false;
    }
    add_readable_layers(grant, volume.volume_id(), snapshot->layers());
    uses_origins = snapshot->uses_origins();
  } else if (has_member(volume, grant.gateway_id())) {
    // Servers take the last writable layer from this entry.
    add_readable_layers(grant, volume.volume_id(), volume.layers());
  } else {
    return false;
  }
  if (uses_origins) {
    for (const proto::Origin& origin : volume.origins()) {
      add_readable_layers(grant, origin.volume_id(), origin.layers());
    }
  }
  return true;
}

}  // namespace

bool has_grant(const proto::VolumeRecord& volume, GatewayId gateway_id, std::uint32_t snapshot_id) {
  return std::ranges::any_of(volume.grants(), [&](const proto::AccessGrant& grant) {
    return grant.gateway_id() == gateway_id && grant.snapshot_id() == snapshot_id;
  });
}

bool may_read_snapshot(const Caller& caller, const proto::VolumeRecord* volume,
                       std::uint32_t snapshot_id) {
  return caller.role != PeerRole::kGateway ||
         (volume != nullptr &&
          has_grant(*volume, get_gateway_id(caller.credential_id), snapshot_id));
}

LayerId compute_first_mutable_layer(const proto::VolumeRecord& volume) {
  const auto& snapshots = volume.snapshots();
  const auto latest = std::find_if(snapshots.rbegin(), snapshots.rend(),
                                   [](const auto& snapshot) { return snapshot.info().is_ready(); });
  return latest == snapshots.rend() ? 0 : get_top_layer(latest->layers()) + 1;
}

bool differ_only_in_head_layers(const proto::VolumeRecord& volume, const GrantList& previous) {
  const auto encode_without_head = [](proto::AccessGrant grant) {
    // See update_readable_layers.
    if (grant.snapshot_id() == 0 && !grant.readable().empty()) {
      grant.mutable_readable(0)->clear_layers();
    }
    return grant.SerializeAsString();
  };
  return std::ranges::equal(volume.grants(), previous, {}, encode_without_head,
                            encode_without_head);
}

bool update_grants(proto::VolumeRecord& volume, const proto::VolumeRecord* previous,
                   const Caller& caller, RevocationLookup find_revocation) {
  if (const GatewayId gateway_id = get_gateway_id(caller.credential_id);
      caller.role == PeerRole::kGateway && has_member(volume, gateway_id) &&
      !has_grant(volume, gateway_id, 0)) {
    proto::AccessGrant& grant = *volume.add_grants();
    grant.set_gateway_id(gateway_id);
    grant.set_first_writable_layer(get_top_layer(volume.layers()));
  }
  GrantList candidates;
  candidates.Swap(volume.mutable_grants());
  for (proto::AccessGrant& grant : candidates) {
    if (const proto::GatewayRevocation* revocation = find_revocation(grant.gateway_id())) {
      grant.set_credential_id(revocation->exempt_credential_id());
    }
    if (update_readable_layers(volume, grant)) {
      *volume.add_grants() = std::move(grant);
    }
  }
  if (previous == nullptr) {
    return !volume.grants().empty();
  }
  // An operation that stores its copy twice has not seen the revision of the first call.
  volume.set_revision(std::max(volume.revision(), previous->revision()));
  constexpr auto kEncode = &proto::AccessGrant::SerializeAsString;
  return !std::ranges::equal(volume.grants(), previous->grants(), {}, kEncode, kEncode) ||
         compute_first_mutable_layer(volume) != compute_first_mutable_layer(*previous);
}

}  // namespace kobalt
