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

enum class DamageScope : std::uint8_t {
  /// The families of the damaged backups' templates.
  kTemplates,
  /// Also those of all backups that use a damaged template, which may be thousands.
  kTemplatesAndUsers,
};

/// Assesses `family`, and then each family of `scope` that may share its damage. It continues after
/// a family whose assessment fails.
void assess_related_backups(const Repository& repository, std::uint64_t family, DamageScope scope,
                            std::set<BackupId>& damaged_ids);

}  // namespace kobalt
