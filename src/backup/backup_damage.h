#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "backup/block_index.h"

// Finds the backups that lack objects, or need damaged ones. See "Damage" in
// docs/reference/backup-format.md.

namespace kobalt {

struct BackupDamage {
  /// Describes the first missing or damaged object, or is empty.
  std::string problem;
  /// If set, `lost_ranges` is incomplete.
  bool has_lost_node = false;
  /// The blocks whose data frames are missing or damaged.
  std::vector<ByteRange> lost_ranges;
};

/// Lists each family's packs once, so it must be created after the backups' packs were written.
class DamageFinder {
 public:
  explicit DamageFinder(const Repository& repository) : repository_(repository) {}

  /// Reads the index, and the data frames of suspect packs.
  Result<BackupDamage> find_damage(const StoredBackup& backup);

 private:
  /// Fails with kCorrupted if `frame` is missing or damaged.
  Result<void> check_frame(const proto::FrameLocation& frame);

  const Repository& repository_;
  /// By family. Each is ascending.
  absl::flat_hash_map<std::uint64_t, std::vector<std::string>> pack_keys_;
  /// The pack of the last frame that needed no read, with an offset of 0.
  std::optional<FrameKey> last_intact_pack_;
  /// By the key of a suspect pack: whether the target sends all of it.
  absl::flat_hash_map<std::string, Result<void>> pack_results_;
  absl::flat_hash_map<FrameKey, Result<void>> read_results_;
  /// Nothing below these nodes is damaged.
  absl::flat_hash_set<FrameKey> intact_nodes_;
};

/// Like DamageFinder::find_damage, but first reads all data, which marks the damaged packs. Fails
/// with kCorrupted if the target refuses those marks.
Result<BackupDamage> find_all_damage(const Repository& repository, const StoredBackup& backup);

}  // namespace kobalt
