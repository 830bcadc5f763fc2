#include "storage/commit/log_replayer.h"

namespace kobalt::storage {

void LogReplayer::set_commits(std::vector<LogCommit> commits) {
  KOBALT_CHECK(next_commit_index_ == commits_.size() && missing_blocks_.empty());
  commits_ = std::move(commits);
  next_commit_index_ = 0;
}

void LogReplayer::replay_commits() {
  // A piece is the last change of its commit.
  replay_payload(std::exchange(piece_, {}));
  while (next_commit_index_ < commits_.size() && missing_blocks_.empty()) {
    const LogCommit& commit = commits_[next_commit_index_++];
    state_->log_end = {commit.point.offset + commit.block_count, commit.point.commit_id + 1};
    state_->log_position = commit.header.log_position;
    replay_payload(commit.payload);
  }
}

void LogReplayer::supply_piece(ByteSpan blocks) {
  piece_.resize(std::min(piece_.size(), blocks.size()));
  copy_bytes(blocks.first(piece_.size()), piece_.data());
  missing_blocks_.clear();
}

void LogReplayer::replay_payload(ByteSpan payload) {
  std::vector<ChunkKey> keys;
  std::ignore = decode_records(payload, state_->superblock.geometry, [&](const LogRecord& record) {
    if (const auto* chunk = std::get_if<ChunkRecord>(&record)) {
      keys.push_back(chunk->update.attributes.key);
    }
  });
  std::vector<const Chunk*> chunks(keys.size());
  state_->chunks.prefetch_chunks(keys, chunks);

  const auto replay_record = [this](const LogRecord& record) {
    visit_written_blocks(record, [this](BlockReference block) {
      state_->allocator.mark_allocated({block.address, 1});
    });
    std::visit([this](const auto& alternative) { apply_record(alternative); }, record);
  };
  if (!decode_records(payload, state_->superblock.geometry, replay_record)) {
    result_ = make_error(ErrorCode::kCorrupted, "the commit at commit_id={} has a malformed record",
                         get_commit_id());
  }
}

void LogReplayer::apply_record(const ChunkRecord& record) {
  state_->chunks.limit_memory();
  state_->chunks.apply_update(record.update);
}

void LogReplayer::apply_record(const ChunkDeletionRecord& record) {
  state_->chunks.erase_chunk(record.key);
}

void LogReplayer::apply_record(const FreeSpaceRecord& record) {
  for (const BlockRun& run : record.runs) {
    state_->allocator.mark_free(run);
  }
}

void LogReplayer::apply_record(const BitmapRecord& record) {
  for (std::size_t index = 0; index < record.words.size(); ++index) {
    state_->allocator.set_word(record.first_word + index, record.words[index]);
  }
}

void LogReplayer::apply_record(const OwnerRecord& record) {
  state_->owner_blocks.assign(record.blocks.begin(), record.blocks.end());
  state_->owner_size_bytes = record.size_bytes;
}

void LogReplayer::apply_record(const CheckpointProgress& record) {
  if (record.start.commit_id > state_->superblock.log_start.commit_id) {
    state_->checkpoint = record;
    checkpoint_commit_id_ = get_commit_id();
  } else {
    state_->published_block_count = state_->checkpoint_blocks.size();
  }
}

void LogReplayer::apply_record(const PagedLayersRecord& record) {
  state_->chunks.set_paged_layers(record.key, record.layers);
}

void LogReplayer::apply_record(const CheckpointPieceRecord& record) {
  missing_blocks_.assign(record.blocks.begin(), record.blocks.end());
  piece_.resize(record.size_bytes);
  for (const BlockReference& block : record.blocks) {
    state_->checkpoint_blocks[BlockAddress{block.address}] = get_commit_id();
  }
}

void LogReplayer::apply_record(const DiskStatusRecord& record) { state_->status = record; }

void LogReplayer::apply_record(const DroppedWritesRecord& record) {
  if (record.writes.empty()) {
    state_->dropped_writes.erase(record.key);
  } else {
    state_->dropped_writes[record.key] = {record.partition_id,
                                          {record.writes.begin(), record.writes.end()}};
  }
}

}  // namespace kobalt::storage
