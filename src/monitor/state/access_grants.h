#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/layers.h"
#include "monitor/state/monitor_state.pb.h"
#include "protocol/gateway_id.h"
#include "protocol/messages/grant_table.h"

namespace kobalt {

/// Returns null for a gateway without a revocation.
using RevocationLookup = absl::FunctionRef<const proto::GatewayRevocation*(GatewayId)>;

/// `snapshot_id` is 0 for the volume itself.
bool has_grant(const proto::VolumeRecord& volume, GatewayId gateway_id, std::uint32_t snapshot_id);

/// Only a restricted gateway needs a grant. `volume` may be null.
bool may_read_snapshot(const Caller& caller, const proto::VolumeRecord* volume,
                       std::uint32_t snapshot_id);

/// Returns the layer above the volume's ready snapshots.
LayerId compute_first_mutable_layer(const proto::VolumeRecord& volume);

/// Makes the grants of an edited record follow its holder, standby, snapshots and origins. A
/// restricted `caller` gets a grant if it is the holder or the standby. Returns whether the grants
/// or the first mutable layer differ from those of `previous`, which may be null. The record then
/// needs a new revision.
[[nodiscard]] bool update_grants(proto::VolumeRecord& volume, const proto::VolumeRecord* previous,
                                 const Caller& caller, RevocationLookup find_revocation);

/// Returns whether the grants of `volume` are `previous`, but for the volume's own layers in those
/// of its holders, which each snapshot extends.
bool differ_only_in_head_layers(const proto::VolumeRecord& volume, const GrantList& previous);

}  // namespace kobalt
