#pragma once

#include <vector>

#include "backup/repository.h"

namespace kobalt {

/// Checks the complete backups of `family`, and puts or deletes their damage records if the target
/// permits that. Returns them in ascending order, without those whose manifests are damaged.
Result<std::vector<StoredBackup>> assess_backups(const Repository& repository,
                                                 std::uint64_t family);

}  // namespace kobalt
