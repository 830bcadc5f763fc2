#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "admin/session.h"

namespace kobalt {

Result<proto::VolumeInfo> create_volume(Session& session, const std::string& name,
                                        std::uint64_t size_bytes);

/// Like create_volume, but returns a volume that exists with this size and without an origin.
Result<proto::VolumeInfo> ensure_volume(Session& session, const std::string& name,
                                        std::uint64_t size_bytes);

/// Deletes a detached volume and its data.
/// See DeleteVolumeRequest for `is_deferred`.
Result<void> delete_volume(Session& session, const std::string& name, bool is_deferred = false);

using VolumeVisitor = absl::FunctionRef<void(const proto::VolumeInfo&)>;

/// Calls `visitor` for every volume that `request` selects, in the order of their names.
Result<void> visit_volumes(Session& session, VolumeVisitor visitor,
                           proto::ListVolumesRequest request = {});

/// Fails with kNotFound unless `kobalt gateway list` shows the gateway.
Result<void> check_gateway_known(Session& session, const std::string& gateway_name);

/// Like Session::fetch_volume, with `used_bytes` unless some data has no running replica.
Result<proto::VolumeInfo> fetch_volume_with_usage(Session& session, const std::string& name);

/// Changes the limits of later volumes and clones, if `request` has any, and returns them.
Result<proto::VolumeLimits> update_default_limits(Session& session,
                                                  const proto::ChangeSettingsRequest& request);

/// Changes a volume's size or limits, and then calls wait_for_settings.
Result<proto::VolumeInfo> change_settings(Session& session,
                                          const proto::ChangeSettingsRequest& request);

/// Waits until the holder, if there is one, has learned of the volume's latest change. Shows a
/// warning if it does not.
void wait_for_settings(Session& session, const std::string& name);

}  // namespace kobalt
