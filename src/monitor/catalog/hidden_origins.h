#pragma once

#include "monitor/catalog/lease_table.h"
#include "monitor/catalog/volume_record.h"

namespace kobalt {

// A snapshot or volume that is deleted while it has clones is *hidden*: no command finds it, and
// its record and data remain until its last clone is gone. Its name gets a suffix that no valid
// name has, which frees the former name. A hidden volume is in the trash, without an expiry.
// spec/hidden_origins.pml is the model.

/// Hides a detached volume and its snapshots that have clones, and frees the rest of its data. A
/// failure leaves the draft unchanged.
Result<void> hide_volume(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume,
                         std::string action);

/// Returns whether `layer_map` is from after hide_volume.
bool is_layer_map_of_hidden_volume(const proto::LayerMap& layer_map);

/// Hides a record from an archive that lacks hide_volume. Its snapshots, layer map and origins stay
/// until it is accepted, because a later archive may have further clones.
void repeat_hiding(ChangeDraft& draft, proto::VolumeRecord& volume);

/// Aborts unless the clone counts match the origins, and hidden records have only what clones read.
void check_origin_invariants(const ClusterState& state);

}  // namespace kobalt
