#pragma once

#include <optional>

#include "base/buffer.h"
#include "storage/format/block_reference.h"
#include "storage/format/layout.h"

namespace kobalt::storage {

/// Starts every log block, so that recovery can recognize a block without its neighbours.
struct LogBlockHeader {
  /// Covers the rest of the block.
  std::uint32_t checksum = 0;
  std::uint16_t payload_bytes = 0;
  /// 1 if `checksum` is compute_block_hash(), and 0 if it is the CRC32C of format version 1.
  std::uint16_t is_hashed = 0;
  std::uint64_t format_id = 0;
  /// Random for each run of the store. The blocks of one commit have the same value, also in the
  /// next field.
  std::uint32_t session_id = 0;
  /// compute_commit_hash(), or random in release 0.1.0.
  std::uint32_t commit_hash = 0;
  /// Distinguishes the block from those that the log held before it last wrapped.
  LogOffset offset = 0;
  CommitId commit_id = 0;
  LogPosition log_position = 0;
  std::uint32_t block_index = 0;
  std::uint32_t block_count = 0;
};

inline constexpr std::size_t kLogPayloadBytes = kBlockBytes - sizeof(LogBlockHeader);

struct LogBlock {
  LogBlockHeader header;
  ByteSpan payload;
};

/// Returns what the checksum of `block` must be, given the rest of its header.
[[nodiscard]] std::uint32_t compute_log_block_checksum(ByteSpan block);

/// `metadata_hash` is the sum of compute_content_hash(), seeded with the format id, of the blocks
/// other than volume data that the commit writes to the data area.
[[nodiscard]] std::uint32_t compute_commit_hash(const LogBlockHeader& header, ByteSpan payload,
                                                std::uint64_t metadata_hash);

/// Returns the blocks, at least one, of the commit that holds `payload`. `header` has the fields
/// that they share, and the offset of the first.
[[nodiscard]] Buffer encode_commit(LogBlockHeader header, ByteSpan payload);

/// Returns nothing unless `block` is intact and was written at `offset` under `format_id`.
[[nodiscard]] std::optional<LogBlock> decode_log_block(ByteSpan block, std::uint64_t format_id,
                                                       LogOffset offset);

/// Like decode_log_block, for a `block` that is intact once its padding is zeroed or one
/// bit is inverted, which this does. The commit hash must confirm the result.
[[nodiscard]] std::optional<LogBlock> correct_log_block(std::span<std::byte> block, StoredForm form,
                                                        std::uint64_t format_id, LogOffset offset);

/// Returns whether `block`, which correct_log_block has refused, belongs to `commit_id` and has all
/// its records in its first sector. A sector is atomic, so such a block is damaged and not torn.
[[nodiscard]] bool is_log_sector_damaged(ByteSpan block, std::uint64_t format_id, LogOffset offset,
                                         CommitId commit_id);

}  // namespace kobalt::storage
