#include "storage/commit/last_commit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/concurrent.h"
#include "storage/commit/data_writer.h"

namespace kobalt::storage {

void LastCommit::verify_commit(Callback<bool> callback) {
  // The replay reports a malformed record.
  if (!list_written_blocks() || blocks_.empty()) {
    blocks_.clear();
    callback(correct_blocks({}));
    return;
  }
  std::vector<BlockReference> references(blocks_.size());
  std::ranges::transform(blocks_, references.begin(), &WrittenBlock::reference);
  device_.read_verified(references, {},
                        [this, callback = std::move(callback)](VerifiedBlocks blocks) mutable {
                          if (blocks.outage) {
                            callback(tl::unexpected(*blocks.outage));
                            return;
                          }
                          contents_ = std::move(blocks.data);
                          callback(correct_blocks(blocks.bad_blocks));
                        });
}

bool LastCommit::list_written_blocks() {
  // Several slots may share a page.
  std::map<BlockAddress, WrittenBlock> blocks;
  const bool is_valid = decode_records(commit_.payload, geometry_, [&](const LogRecord& record) {
    visit_written_blocks(record, [&](BlockReference block) {
      blocks[BlockAddress{block.address}].reference = block;
    });
    if (const auto* chunk = std::get_if<ChunkRecord>(&record);
        chunk != nullptr && chunk->origin == BlockOrigin::kWritten && chunk->update.layer) {
      for (const IndexEntry& entry : chunk->update.layer->entries) {
        if (entry.kind == EntryKind::kData) {
          blocks.at(BlockAddress{entry.address}).data_checksum = entry.checksum;
        }
      }
    }
  });
  for (const auto& [address, block] : blocks) {
    blocks_.push_back(block);
  }
  return is_valid;
}

bool LastCommit::correct_blocks(std::span<const BadBlock> bad_blocks) {
  bool needs_commit_hash = commit_.is_corrected;
  for (const BadBlock& bad_block : bad_blocks) {
    WrittenBlock& block = blocks_[bad_block.index];
    const auto bytes = contents_.get_span().subspan(bad_block.index * kBlockBytes, kBlockBytes);
    const auto is_valid = [&] {
      return block.reference.matches_block(bytes, commit_.header.format_id) &&
             (!block.data_checksum || block.data_checksum == compute_crc32c(bytes));
    };
    if (bad_block.is_unreadable) {
      // Only wrong content shows that the commit was interrupted.
      block.is_bad = true;
    } else if (block.data_checksum && commit_.header.is_hashed == 0) {
      // In format version 1, a commit with a commit hash has flushed its data before its log
      // blocks.
      block.is_bad = needs_commit_hash = true;
    } else if (correct_flipped_bit(bytes, device_.get_stored_form(block.reference.address),
                                   is_valid)) {
      needs_commit_hash |= !block.data_checksum || !block.reference.is_hashed;
    } else {
      return false;
    }
  }
  if (needs_commit_hash && !matches_commit_hash()) {
    return false;
  }
  if (commit_.is_corrected || !bad_blocks.empty()) {
    spdlog::warn("keeping the last commit at commit_id={}, which has a damaged block",
                 commit_.point.commit_id);
  }
  return true;
}

bool LastCommit::matches_commit_hash() const {
  std::uint64_t metadata_hash = 0;
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    if (!blocks_[index].data_checksum) {
      metadata_hash += compute_content_hash(get_block(contents_, index), commit_.header.format_id);
    }
  }
  return commit_.header.commit_hash ==
         compute_commit_hash(commit_.header, commit_.payload, metadata_hash);
}

void LastCommit::rewrite_commit(Callback<void> callback) {
  std::vector<std::pair<BlockAddress, Buffer>> writes;
  DataWriter writer(
      [&](BlockAddress address, Buffer data) { writes.emplace_back(address, std::move(data)); });
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    if (!blocks_[index].is_bad) {
      writer.write_data(blocks_[index].reference.address,
                        contents_.slice(index * kBlockBytes, kBlockBytes));
    }
  }
  const Buffer log_blocks = encode_commit(commit_.header, commit_.payload);
  for (std::size_t index = 0; index < log_blocks.size() / kBlockBytes; ++index) {
    writer.write_data(geometry_.get_log_address(commit_.point.offset + index),
                      log_blocks.slice(index * kBlockBytes, kBlockBytes));
  }
  writer.submit_pending_write();
  contents_ = {};
  run_concurrently(
      writes.size(),
      [&](std::size_t index, Callback<void> finish) {
        device_.write_blocks(writes[index].first, std::move(writes[index].second),
                             std::move(finish));
      },
      [this, callback = std::move(callback)](Result<void> result) mutable {
        result ? device_.flush_writes(std::move(callback)) : callback(std::move(result));
      });
}

}  // namespace kobalt::storage
