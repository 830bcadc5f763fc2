#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <variant>
#include <vector>

#include "storage/format/chunk_update.h"
#include "storage/format/superblock.h"

namespace kobalt::storage {

// Every record sets state to absolute values. Replay may therefore apply a record to state that a
// checkpoint has not supplied yet: the checkpoint's own record replaces the result later.

/// Whether the blocks that a record references were written in its own commit. Only then does the
/// record allocate them, and does recovery verify them.
enum class BlockOrigin : std::uint8_t { kWritten = 0, kExisting = 1 };

struct ChunkRecord {
  BlockOrigin origin = BlockOrigin::kWritten;
  ChunkUpdate update;
  /// Version 1 omits the counts, the lost slots and which entries are unresolved.
  DiskFormat format = DiskFormat::kVersion2;
};

struct ChunkDeletionRecord {
  ChunkKey key;
};

struct FreeSpaceRecord {
  std::span<const BlockRun> runs;
};

struct BitmapRecord {
  std::uint64_t first_word = 0;
  std::span<const std::uint64_t> words;
};

/// Locates the owner record.
struct OwnerRecord {
  BlockOrigin origin = BlockOrigin::kWritten;
  std::uint32_t size_bytes = 0;
  std::span<const BlockReference> blocks;
};

/// Lets a checkpoint continue after a restart, so that repeated crashes cannot fill the log with
/// incomplete checkpoints.
struct CheckpointProgress {
  enum class Phase : std::uint8_t { kChunks = 0, kBitmap = 1, kComplete = 2 };

  LogPoint start;
  Phase phase = Phase::kChunks;
  ChunkKey next_key;
  std::uint64_t next_word = 0;
};

// The remaining records exist only in format version 2.

struct PagedLayersRecord {
  /// This many pages, at the end of the list, were written in this commit.
  std::uint8_t written_page_count = 0;
  ChunkKey key;
  /// Without pages if every layer is resident.
  PagedLayers layers;
};

/// Locates records of a checkpoint that are in the data area, because the log has no room for them.
struct CheckpointPieceRecord {
  std::uint32_t size_bytes = 0;
  std::span<const BlockReference> blocks;
};

struct DiskStatusRecord {
  DiskErrorCounts error_counts;
  /// Whether all blocks of format version 1 have been converted, and otherwise up to which chunk.
  bool is_migrated = false;
  ChunkKey last_migrated_key;
  /// Whether blocks may be allocated that only a lost page referenced.
  bool has_leaked_blocks = false;

  friend bool operator==(const DiskStatusRecord&, const DiskStatusRecord&) = default;
};

/// Blocks that a dropped commit changed. A seal counts as a write of the whole chunk.
struct DroppedWrite {
  std::uint64_t sequence = 0;
  Generation generation = 0;
  LayerId layer_id = 0;
  std::uint32_t first_block = 0;
  std::uint32_t end_block = 0;

  [[nodiscard]] Version get_version() const { return {generation, sequence}; }
  friend bool operator==(const DroppedWrite&, const DroppedWrite&) = default;
};

/// Replaces the unresolved dropped writes of a chunk.
struct DroppedWritesRecord {
  ChunkKey key;
  PartitionId partition_id = 0;
  std::span<const DroppedWrite> writes;
};

using LogRecord = std::variant<ChunkRecord, ChunkDeletionRecord, FreeSpaceRecord, BitmapRecord,
                               OwnerRecord, CheckpointProgress, PagedLayersRecord,
                               CheckpointPieceRecord, DiskStatusRecord, DroppedWritesRecord>;
using LogPayload = std::vector<std::byte>;

void encode_record(const ChunkRecord& record, LogPayload& payload);
void encode_record(const ChunkDeletionRecord& record, LogPayload& payload);
void encode_record(const FreeSpaceRecord& record, LogPayload& payload);
void encode_record(const BitmapRecord& record, LogPayload& payload);
void encode_record(const OwnerRecord& record, LogPayload& payload);
void encode_record(const CheckpointProgress& record, LogPayload& payload);
void encode_record(const PagedLayersRecord& record, LogPayload& payload);
void encode_record(const CheckpointPieceRecord& record, LogPayload& payload);
void encode_record(const DiskStatusRecord& record, LogPayload& payload);
void encode_record(const DroppedWritesRecord& record, LogPayload& payload);

/// Calls `visitor` with each record, which is valid only during the call. Returns false at the
/// first record that is malformed or references a block outside the data area.
[[nodiscard]] bool decode_records(ByteSpan payload, const Geometry& geometry,
                                  absl::FunctionRef<void(const LogRecord&)> visitor);

/// Calls `function` for each block that was written in the same commit as `record`.
void visit_written_blocks(const LogRecord& record,
                          absl::FunctionRef<void(BlockReference)> function);

/// Appends `layer` to the bytes of a layer page. Returns false, with no effect, if it does not fit.
[[nodiscard]] bool append_to_layer_page(const LayerUpdate& layer, LogPayload& page);
/// Like decode_records, for the layers of a layer page.
[[nodiscard]] bool decode_layer_page(ByteSpan page, const Geometry& geometry,
                                     absl::FunctionRef<void(const LayerUpdate&)> visitor);

}  // namespace kobalt::storage
