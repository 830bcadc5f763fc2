#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/attachment/operation_driver.h"

namespace kobalt {

// The messages between a ChunkRouter and its shards.

struct ShardOperation {
  enum class Kind : std::uint8_t { kRead, kWrite, kDrain, kCancelReads };

  std::size_t operation_id = 0;
  Kind kind = Kind::kRead;
  /// The chunk is reconciled, and another thread has owned it since this shard last did.
  bool has_moved = false;
  /// A write uses its chunk and its range. kCancelReads uses its reader, and has no result.
  ChunkRead request;
  Buffer data;
  WritePurpose purpose = WritePurpose::kWrite;
};

struct ShardBatch {
  AttachmentState attachment;
  /// At least the sequence of every version that another thread gave the batch's chunks.
  std::uint64_t last_sequence = 0;
  /// Spares a thread without a recent map the request to a monitor. Usually empty.
  std::string map_update;
  /// Of `map_update`.
  std::optional<std::uint64_t> founding_id;
  std::vector<ShardOperation> operations;
};

struct ShardResults {
  struct Entry {
    std::size_t operation_id = 0;
    /// Only a read has a fragment. It fails with kConflict if its chunk must be reconciled first.
    Result<ChunkFragment> result;
  };

  std::uint64_t last_sequence = 0;
  std::vector<Entry> entries;
};

/// Reads and writes some chunks of an attachment that belongs to another thread. It never
/// reconciles a chunk.
class Shard final : private OperationDriver::Listener {
 public:
  /// `send_results` runs at most once per loop iteration. The references outlive this object.
  Shard(OperationDriver::Pools& pools, ServerPool& servers, AttachmentState attachment,
        absl::AnyInvocable<void(ShardResults)> send_results);

  void run_batch(ShardBatch batch);

 private:
  void fence_attachment() override;
  void handle_abandoned_write() override {}
  [[nodiscard]] bool may_reconcile() const override { return false; }

  void start_operation(ShardOperation& operation);
  void add_result(std::size_t operation_id, Result<ChunkFragment> result);

  ServerPool& servers_;
  AttachmentState attachment_;
  ChunkStates chunks_;
  OperationDriver driver_;
  absl::AnyInvocable<void(ShardResults)> send_results_;
  ShardResults results_;
  Lifetime lifetime_;
};

}  // namespace kobalt
