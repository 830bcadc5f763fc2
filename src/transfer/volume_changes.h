#pragma once

#include "client/volume/volume.h"
#include "transfer/content_id.h"
#include "transfer/delta_file.h"
#include "transfer/output.h"

namespace kobalt {

/// A snapshot, and what has changed in a later state of its volume.
struct VolumeChanges {
  Volume& base;
  ContentId base_id;
  /// The later state, attached with `since_snapshot`, so that only its changes are written extents.
  Volume& changes;
};

// Both functions read only the changed ranges, and return the content id of the later state.

Result<ContentId> derive_content_id(const Transfer& transfer, const VolumeChanges& source);

/// Writes and commits a delta file.
Result<ContentId> export_delta(Transfer& transfer, const VolumeChanges& source,
                               const DeltaHeader& header, Output& output);

/// Like export_delta, with a base of zeros, which has no name in `header`.
Result<ContentId> export_full_delta(Transfer& transfer, Volume& volume, const DeltaHeader& header,
                                    Output& output);

}  // namespace kobalt
