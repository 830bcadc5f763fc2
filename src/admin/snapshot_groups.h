#pragma once

#include <string>
#include <vector>

#include "admin/volume_access.h"

namespace kobalt {

/// Creates all of the snapshots, at one point in time, or none, and waits until they are ready.
/// `names` is not empty, and each is VOLUME@SNAPSHOT. With `may_exist` it also succeeds if one
/// command has created them all.
Result<void> create_snapshots(Session& session, const std::vector<std::string>& names,
                              bool may_exist);

/// The same for two or more snapshots, whose volumes may be resolved already. It does not wait
/// until they are ready, and returns their volumes for wait_for_grouped_snapshots.
Result<std::vector<VolumeReference>> create_grouped_snapshots(
    Session& session, std::vector<VolumeReference> snapshots, bool may_exist);
Result<void> wait_for_grouped_snapshots(VolumeAccess& access,
                                        const std::vector<VolumeReference>& volumes);

}  // namespace kobalt
