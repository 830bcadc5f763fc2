#include "storage/recovery.h"

#include <spdlog/spdlog.h>

namespace kobalt::storage {
namespace {

/// Calls `function(reference)` for each block that was written together with `record`.
template <typename Function>
void visit_written_blocks(const LogRecord& record, Function function) {
  if (const auto* chunk = std::get_if<ChunkRecord>(&record);
      chunk != nullptr && chunk->origin == BlockOrigin::kWritten && chunk->update.layer) {
    for (const BlockReference& page : chunk->update.layer->pages) {
      if (page.address != 0) {
        function(page);
      }
    }
    for (const IndexEntry& entry : chunk->update.layer->entries) {
      if (entry.kind == EntryKind::kData) {
        function(BlockReference{entry.address, entry.checksum});
      }
    }
  } else if (const auto* owner = std::get_if<OwnerRecord>(&record);
             owner != nullptr && owner->origin == BlockOrigin::kWritten) {
    for (const BlockReference& block : owner->blocks) {
      function(block);
    }
  }
}

Result<void> visit_records(const LogCommit& commit, const Geometry& geometry,
                           absl::FunctionRef<void(const LogRecord&)> visitor) {
  if (!decode_records(commit.payload, geometry, visitor)) {
    return make_error(ErrorCode::kCorrupted, "the commit at commit_id={} has a malformed record",
                      commit.point.commit_id);
  }
  return {};
}

}  // namespace

Recovery::Recovery(DeviceAccess& device, StoreState& state)
    : device_(device),
      state_(state),
      scanner_(device, state.superblock,
               [this](const LogCommit& commit) { return replay_commit(commit); }) {}

void Recovery::recover_state(Callback<void> callback) {
  callback_ = std::move(callback);
  scanner_.scan_log([this](Result<std::optional<LogCommit>> unconfirmed_commit) {
    if (!unconfirmed_commit) {
      callback_(forward_error(unconfirmed_commit));
    } else if (unconfirmed_commit->has_value()) {
      replay_unconfirmed_commit(std::move(**unconfirmed_commit));
    } else {
      load_owner_record();
    }
  });
}

Callback<void> Recovery::make_continuation(void (Recovery::*next_step)()) {
  return [this, next_step](Result<void> result) {
    if (result) {
      (this->*next_step)();
    } else {
      callback_(std::move(result));
    }
  };
}

void Recovery::replay_unconfirmed_commit(LogCommit commit) {
  std::vector<BlockReference> written_blocks;
  const Result<void> result =
      visit_records(commit, state_.superblock.geometry, [&](const LogRecord& record) {
        visit_written_blocks(record,
                             [&](BlockReference block) { written_blocks.push_back(block); });
      });
  if (!result || written_blocks.empty()) {
    make_continuation (&Recovery::load_owner_record)(replay_commit(commit));
    return;
  }
  device_.read_verified(written_blocks, [this, commit = std::move(commit)](VerifiedBlocks blocks) {
    if (blocks.read_error) {
      callback_(tl::unexpected(std::move(*blocks.read_error)));
    } else if (blocks.bad_indexes.empty()) {
      make_continuation (&Recovery::load_owner_record)(replay_commit(commit));
    } else {
      spdlog::debug("dropping the interrupted commit at commit_id={}", commit.point.commit_id);
      load_owner_record();
    }
  });
}

Result<void> Recovery::replay_commit(const LogCommit& commit) {
  state_.log_end = {commit.point.offset + commit.block_count, commit.point.commit_id + 1};
  state_.log_position = commit.log_position;
  return visit_records(commit, state_.superblock.geometry, [&](const LogRecord& record) {
    replay_record(record, commit.point.commit_id);
  });
}

void Recovery::replay_record(const LogRecord& record, CommitId commit_id) {
  visit_written_blocks(record, [this](BlockReference block) {
    state_.allocator.mark_allocated({block.address, 1});
  });
  if (const auto* chunk = std::get_if<ChunkRecord>(&record)) {
    state_.chunks.apply_update(chunk->update);
  } else if (const auto* deletion = std::get_if<ChunkDeletionRecord>(&record)) {
    state_.chunks.erase_chunk(deletion->key);
  } else if (const auto* free_space = std::get_if<FreeSpaceRecord>(&record)) {
    for (const BlockRun& run : free_space->runs) {
      state_.allocator.mark_free(run);
    }
  } else if (const auto* bitmap = std::get_if<BitmapRecord>(&record)) {
    for (std::size_t index = 0; index < bitmap->words.size(); ++index) {
      state_.allocator.set_word(bitmap->first_word + index, bitmap->words[index]);
    }
  } else if (const auto* owner = std::get_if<OwnerRecord>(&record)) {
    state_.owner_blocks.assign(owner->blocks.begin(), owner->blocks.end());
    state_.owner_size_bytes = owner->size_bytes;
  } else if (const auto& progress = std::get<CheckpointProgress>(record);
             progress.start.commit_id > state_.superblock.log_start.commit_id) {
    state_.checkpoint = progress;
    checkpoint_commit_id_ = commit_id;
  }
}

void Recovery::load_owner_record() {
  if (state_.owner_blocks.empty()) {
    flush_replayed_writes();
    return;
  }
  device_.read_verified(state_.owner_blocks, [this](VerifiedBlocks blocks) {
    if (blocks.read_error) {
      callback_(tl::unexpected(std::move(*blocks.read_error)));
    } else if (!blocks.bad_indexes.empty()) {
      callback_(make_error(ErrorCode::kCorrupted, "the owner record fails its checksum"));
    } else {
      state_.owner_record = to_string_view(blocks.data.get_span().first(state_.owner_size_bytes));
      flush_replayed_writes();
    }
  });
}

void Recovery::flush_replayed_writes() {
  // After a process crash, the last commit may be only in the device's cache.
  device_.flush_writes(make_continuation(&Recovery::rewrite_superblock));
}

void Recovery::rewrite_superblock() {
  if (state_.checkpoint && state_.checkpoint->phase == CheckpointProgress::Phase::kComplete) {
    state_.superblock.log_start = state_.checkpoint->start;
    state_.superblock.checkpoint_end_id = checkpoint_commit_id_;
    state_.checkpoint.reset();
  }
  write_superblock(device_, state_.superblock, std::move(callback_));
}

}  // namespace kobalt::storage
