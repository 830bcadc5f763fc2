#pragma once

#include <optional>
#include <string>

#include "admin/volume_access.h"

namespace kobalt {

// The holder's side of monitor/catalog/imports.h. `attached` is its attachment of `reference`.

/// Fails with kFenced unless `attached` is the volume's present attachment.
Result<void> check_still_attached(Session& session, const VolumeReference& reference,
                                  const Volume& attached);

/// Returns whether the cluster has the two functions below. Otherwise see ImportMarker.
Result<bool> has_import_transactions(Session& session);

/// The writes that follow are discarded unless commit_import succeeds.
Result<void> begin_import(VolumeAccess& access, const VolumeReference& reference,
                          const Volume& attached);

struct ImportCommit {
  /// An empty name takes no snapshot.
  std::string result_snapshot;
  std::string base_snapshot;
  /// StateSequence.sequence from before the check of the content on which the import builds.
  std::optional<std::uint64_t> read_sequence;
};

/// Requires that every write is acknowledged.
Result<proto::VolumeInfo> commit_import(Session& session, const VolumeReference& reference,
                                        const Volume& attached, const ImportCommit& commit = {});

}  // namespace kobalt
