#pragma once

#include <string>

#include "admin/volume_access.h"

namespace kobalt {

// The holder's side of monitor/catalog/imports.h. `attached` is its attachment of `reference`.

/// Returns whether the cluster has the two functions below. Otherwise see ImportMarker.
Result<bool> has_import_transactions(Session& session);

/// The writes that follow are discarded unless commit_import succeeds.
Result<void> begin_import(VolumeAccess& access, const VolumeReference& reference,
                          const Volume& attached);

/// Requires that every write is acknowledged. An empty name takes no snapshot.
Result<proto::VolumeInfo> commit_import(Session& session, const VolumeReference& reference,
                                        const Volume& attached,
                                        const std::string& result_snapshot = {},
                                        const std::string& base_snapshot = {});

}  // namespace kobalt
