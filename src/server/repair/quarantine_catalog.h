#pragma once

#include <vector>

#include "server/repair/block_findings.h"
#include "server/replica_context.h"
#include "storage/quarantine.h"

namespace kobalt {

/// The quarantines (storage/quarantine.h) of all disks of a server.
class QuarantineCatalog {
 public:
  explicit QuarantineCatalog(const ReplicaContext& context) : context_(context) {}

  /// Keeps each block and makes its original unknown. A block that cannot be kept stays unchanged.
  /// `done` may run before this returns.
  void add_blocks(std::vector<QuarantinedBlock> blocks, Task done);
  /// Returns the first `max_count` blocks of the open disks from `first_copy_id` on, by id.
  void read_blocks(ChunkIndex first_copy_id, std::size_t max_count,
                   Callback<std::vector<QuarantinedBlock>> callback) const;
  void delete_blocks(std::span<const ChunkIndex> copy_ids, Callback<void> callback);
  /// Whether a disk that is not open may hold further blocks.
  [[nodiscard]] bool has_absent_disk() const { return context_.assignment.has_absent_disk(); }

  /// Reads the disks, to bring the getters up to date. The functions above do that themselves.
  void load_catalog(Task done);
  [[nodiscard]] const VolumeBlockCounts& get_block_counts() const { return block_counts_; }
  [[nodiscard]] const BlockFindings& get_findings() const { return findings_; }

 private:
  void load_findings(Task done);
  /// Adds the blocks from `first_copy_id` on to `counts`, and starts over if a block is added.
  void load_block_counts(ChunkIndex first_copy_id, VolumeBlockCounts counts, Task done);

  const ReplicaContext& context_;
  BlockFindings findings_;
  VolumeBlockCounts block_counts_;
  std::uint64_t addition_count_ = 0;
};

}  // namespace kobalt
