#pragma once

#include "monitor/catalog/volume_record.h"
#include "protocol/messages/content_id.pb.h"

namespace kobalt {

// Snapshots and clones. A volume and each of its snapshots is a set of layers (base/layers.h), so
// none of these operations touches data. One that fails leaves the draft unchanged.

/// How often a clone may be cloned again without flattening.
inline constexpr int kMaxOriginCount = 16;

using SnapshotId = std::uint32_t;

struct SnapshotName {
  std::string volume;
  std::string snapshot;
};

Result<SnapshotName> parse_snapshot_name(const std::string& name);

/// Returns the id of the snapshot with these layers. It is not 0, and never recurs within a volume,
/// because each snapshot freezes a layer that was never frozen before.
SnapshotId get_snapshot_id(const proto::LayerSet& layers);

Result<proto::VolumeInfo> create_snapshot(ChangeDraft& draft,
                                          const proto::SnapshotRequest& request);
Result<proto::VolumeInfo> delete_snapshot(ChangeDraft& draft,
                                          const proto::SnapshotRequest& request);
/// Later snapshots remain.
Result<proto::VolumeInfo> roll_back_volume(ChangeDraft& draft,
                                           const proto::SnapshotRequest& request);
Result<proto::VolumeInfo> clone_snapshot(ChangeDraft& draft, const proto::SnapshotRequest& request);
Result<proto::SnapshotList> list_snapshots(const ChangeDraft& draft,
                                           const proto::GetVolumeRequest& request);
Result<proto::VolumeInfo> flatten_volume(ChangeDraft& draft, const proto::SnapshotRequest& request);

Result<proto::Empty> cache_content_id(ChangeDraft& draft,
                                      const proto::CacheContentIdRequest& request);

/// Attaches a snapshot or, with `since_snapshot`, the changes until a snapshot or until the start
/// of the sender's attachment of the volume. The reply lacks the map.
Result<proto::AttachVolumeReply> attach_snapshot(const ChangeDraft& draft,
                                                 const proto::AttachVolumeRequest& request);

/// Completes the snapshots and the flattening that the holder reports as done.
void record_holder_progress(ChangeDraft& draft, const proto::VolumeRecord& volume,
                            const proto::Attachment& progress);

// The following edit a copy of a record, which the caller puts into the draft.

/// Freezes the volume's layers as its last snapshot, and starts a new layer.
Result<void> add_snapshot(proto::VolumeRecord& volume, const std::string& name,
                          std::uint64_t created_unix_seconds);
/// Requires that the snapshot has no clone.
void remove_snapshot(ChangeDraft& draft, proto::VolumeRecord& volume, int index);

/// Makes the volume a new, empty layer on top of `base`.
Result<void> start_layer(proto::VolumeRecord& volume, const proto::LayerSet& base);

/// Tells the servers, through this `revision` of the generation table, which layers they may fold.
void update_layer_map(proto::VolumeRecord& volume, std::uint64_t revision);

/// Marks the snapshots below `settled_layer` as ready, except that of an open group. Returns
/// whether there was a pending one.
bool mark_snapshots_ready(proto::VolumeRecord& volume, LayerId settled_layer);

/// Creates the request's clone of `source`, which is a ready snapshot of `parent`, and puts
/// `parent`.
Result<proto::VolumeInfo> add_clone(ChangeDraft& draft, proto::VolumeRecord& parent,
                                    proto::SnapshotRecord& source,
                                    const proto::SnapshotRequest& request);

/// Lets the origin be deleted, if neither `volume` nor one of its snapshots uses it any more.
void release_unused_origins(ChangeDraft& draft, proto::VolumeRecord& volume);

}  // namespace kobalt
