#pragma once

#include <set>
#include <vector>

#include "backup/repository.h"

namespace kobalt {

/// Checks the complete backups of `family`, and puts or deletes their damage records if the target
/// permits that. Returns them in ascending order, without those whose manifests are damaged.
/// Adds the ids of the latter and of the damaged backups to `damaged_ids`, also if it then fails.
Result<std::vector<StoredBackup>> assess_backups(const Repository& repository, std::uint64_t family,
                                                 std::set<BackupId>* damaged_ids = nullptr);

}  // namespace kobalt
