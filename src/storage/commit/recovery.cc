#include "storage/commit/recovery.h"

#include <spdlog/spdlog.h>

#include "storage/commit/dropped_writes.h"

namespace kobalt::storage {

Recovery::Recovery(EventLoop& loop, DeviceAccess& device, SuperblockWriter& superblock_writer,
                   const std::shared_ptr<StoreState>& state)
    : loop_(loop),
      device_(device),
      state_(*state),
      scanner_(device, state->superblock, state->is_read_only),
      replayer_(std::make_shared<LogReplayer>(state)),
      superblock_writer_(superblock_writer) {}

void Recovery::recover_state(Callback<void> callback) {
  callback_ = std::move(callback);
  scan_log();
}

void Recovery::read_structure(std::string_view name, std::span<const BlockReference> references,
                              void (Recovery::*next_step)(ByteSpan)) {
  if (references.empty()) {
    (this->*next_step)({});
    return;
  }
  auto handle_blocks = [this, name, next_step](const VerifiedBlocks& blocks) {
    if (blocks.outage) {
      callback_(tl::unexpected(*blocks.outage));
    } else if (blocks.bad_blocks.empty()) {
      (this->*next_step)(blocks.data.get_span());
    } else if (state_.is_read_only) {
      (this->*next_step)({});
    } else if (blocks.read_error) {
      callback_(
          make_error(ErrorCode::kIoError, "cannot read {}: {}", name, blocks.read_error->message));
    } else {
      callback_(make_error(ErrorCode::kCorrupted, "{} fails its checksum", name));
    }
  };
  device_.read_verified(references, {}, std::move(handle_blocks));
}

void Recovery::scan_log() {
  if (!scanner_.is_finished()) {
    scanner_.read_commits([this](Result<std::vector<LogCommit>> commits) {
      if (commits) {
        replay_commits(std::move(*commits));
      } else {
        callback_(forward_error(commits));
      }
    });
  } else if (std::optional<LogCommit> commit = scanner_.take_unconfirmed_commit()) {
    verify_unconfirmed_commit(std::move(*commit));
  } else {
    // The replayed bitmaps show these blocks as free.
    for (const auto& [address, commit_id] : state_.checkpoint_blocks) {
      state_.allocator.mark_allocated({address, 1});
    }
    read_structure("the owner record", state_.owner_blocks, &Recovery::set_owner_record);
  }
}

void Recovery::verify_unconfirmed_commit(LogCommit commit) {
  last_commit_.emplace(device_, state_.superblock, std::move(commit))
      .verify_commit([this](Result<bool> is_complete) {
        if (!is_complete) {
          callback_(forward_error(is_complete));
        } else if (*is_complete) {
          replay_last_commit();
        } else {
          spdlog::debug("dropping the interrupted commit at commit_id={}",
                        last_commit_->get_commit().point.commit_id);
          record_dropped_commit(last_commit_->get_commit().payload, state_);
          state_.dropped_position = last_commit_->get_commit().header.log_position;
          scan_log();
        }
      });
}

void Recovery::replay_last_commit() {
  if (state_.is_read_only) {
    replay_commits({last_commit_->get_commit()});
    return;
  }
  last_commit_->rewrite_commit([this](Result<void> result) {
    result ? replay_commits({last_commit_->get_commit()}) : callback_(std::move(result));
  });
}

void Recovery::replay_commits(std::vector<LogCommit> commits) {
  if (commits.empty()) {
    scan_log();
    return;
  }
  replayer_->set_commits(std::move(commits));
  run_replayer();
}

void Recovery::replay_piece(ByteSpan blocks) {
  replayer_->supply_piece(blocks);
  run_replayer();
}

void Recovery::run_replayer() {
  loop_.run_in_background([replayer = replayer_] { replayer->replay_commits(); },
                          lifetime_.guard([this] {
                            if (!replayer_->get_result() && !state_.is_read_only) {
                              callback_(replayer_->get_result());
                            } else if (replayer_->get_missing_blocks().empty()) {
                              scan_log();
                            } else {
                              read_structure("the checkpoint", replayer_->get_missing_blocks(),
                                             &Recovery::replay_piece);
                            }
                          }));
}

void Recovery::set_owner_record(ByteSpan blocks) {
  state_.owner_record = to_string_view(blocks).substr(0, state_.owner_size_bytes);
  if (state_.is_read_only) {
    callback_({});
    return;
  }
  // After a process crash, the block that confirms the last commit may be only in the device's
  // cache.
  device_.flush_writes([this](Result<void> result) {
    if (result) {
      rewrite_superblock();
    } else {
      callback_(std::move(result));
    }
  });
}

void Recovery::rewrite_superblock() {
  if (state_.checkpoint && state_.checkpoint->phase == CheckpointProgress::Phase::kComplete) {
    state_.superblock.log_start = state_.checkpoint->start;
    state_.superblock.checkpoint_end_id = replayer_->get_checkpoint_commit_id();
    state_.finish_checkpoint();
  }
  superblock_writer_.update_superblock([](Superblock&) {}, std::move(callback_));
}

}  // namespace kobalt::storage
