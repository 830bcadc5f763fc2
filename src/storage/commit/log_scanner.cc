#include "storage/commit/log_scanner.h"

#include <algorithm>

namespace kobalt::storage {
namespace {

constexpr std::uint64_t kWindowBlocks = 256;
/// A salvage doubles the window of its repeated reads this often, to 64 MiB.
constexpr std::uint32_t kMaxWindowDoublingCount = 6;
/// How far past the end of the log to search for later commits. Four times the largest commit.
constexpr std::uint64_t kSearchBlocks = 1024;

tl::unexpected<Error> make_damaged_commit_error(CommitId commit_id) {
  return make_error(ErrorCode::kCorrupted,
                    "the commit at commit_id={} is damaged, and is not the last one", commit_id);
}

}  // namespace

void LogScanner::read_commits(Callback<std::vector<LogCommit>> callback) {
  const Geometry& geometry = superblock_.geometry;
  const std::uint32_t doubling_count =
      is_rereading_ && should_skip_damage_ ? std::min(reread_count_++, kMaxWindowDoublingCount) : 0;
  const std::uint64_t block_count =
      std::min(kWindowBlocks << doubling_count, get_end_offset() - next_offset_);
  const std::uint64_t count_before_wrap =
      std::min(block_count, geometry.count_blocks_before_wrap(next_offset_));
  const std::array<BlockRun, 2> runs = {
      {{geometry.get_log_address(next_offset_), count_before_wrap},
       {geometry.get_log_address(0), block_count - count_before_wrap}}};
  const auto check_block = [this](std::uint32_t index, ByteSpan block) {
    return !is_rereading_ || (index > 0 && !should_skip_damage_) ||
           decode_log_block(block, superblock_.format_id, next_offset_ + index).has_value();
  };
  device_.read_checked(
      runs, check_block,
      [this, callback = std::move(callback)](const VerifiedBlocks& window) mutable {
        callback(
            process_window(window).map([this] { return std::exchange(confirmed_commits_, {}); }));
      });
}

LogOffset LogScanner::get_end_offset() const {
  const LogOffset wrap_offset = superblock_.log_start.offset + superblock_.geometry.log_block_count;
  return log_end_offset_ ? std::min(wrap_offset, *log_end_offset_ + kSearchBlocks) : wrap_offset;
}

Result<void> LogScanner::process_window(const VerifiedBlocks& window) {
  if (window.outage) {
    return tl::unexpected(*window.outage);
  }
  if (is_rereading_ && !should_skip_damage_ && !window.bad_blocks.empty() &&
      window.bad_blocks[0].index == 0 && window.bad_blocks[0].is_unreadable) {
    end_read_error_ = {ErrorCode::kIoError, "cannot read the log: " + window.read_error->message};
    // These two could be a commit and its confirmation.
    if (window.bad_blocks.size() > 1 && window.bad_blocks[1].index == 1) {
      return tl::unexpected(*end_read_error_);
    }
  }
  // A series of repeated reads takes 255 ms, so a salvage runs one for all blocks of a window.
  const bool is_window_reread = is_rereading_ && should_skip_damage_;
  for (std::size_t index = 0; index < window.data.size() / kBlockBytes; ++index, ++next_offset_) {
    const auto bytes = window.data.get_span().subspan(index * kBlockBytes, kBlockBytes);
    std::optional<LogBlock> block = decode_log_block(bytes, superblock_.format_id, next_offset_);
    is_rereading_ = !block && !log_end_offset_ && !is_rereading_ && !is_window_reread;
    if (is_rereading_) {
      return {};
    }
    const bool needs_correction = !block && !should_skip_damage_;
    if (needs_correction) {
      block = correct_log_block(
          bytes, device_.get_stored_form(superblock_.geometry.get_log_address(next_offset_)),
          superblock_.format_id, next_offset_);
    }
    if (needs_correction && !block && !end_read_error_ &&
        is_log_sector_damaged(bytes, superblock_.format_id, next_offset_,
                              partial_commit_.point.commit_id)) {
      return make_error(ErrorCode::kCorrupted, "the log block at offset={} is damaged",
                        next_offset_);
    }
    if (Result<void> result = process_block(block, needs_correction); !result) {
      return result;
    }
  }
  return is_finished() ? finish_scan() : Result<void>();
}

Result<void> LogScanner::process_block(const std::optional<LogBlock>& block, bool is_corrected) {
  if (block && block->header.commit_id > partial_commit_.point.commit_id) {
    if (end_read_error_) {
      return tl::unexpected(*end_read_error_);
    }
    if (!should_skip_damage_) {
      return make_damaged_commit_error(partial_commit_.point.commit_id);
    }
    partial_commit_ = {{next_offset_, block->header.commit_id}};
    log_end_offset_.reset();
  }
  const CommitId commit_id = partial_commit_.point.commit_id;
  const bool has_expected_commit_id = block && block->header.commit_id == commit_id;
  if (has_expected_commit_id) {
    if (Result<void> result = confirm_last_commit(); !result) {
      return result;
    }
  }
  if (log_end_offset_) {
    return {};
  }
  if (!has_expected_commit_id || block->header.block_index != partial_commit_.block_count ||
      (partial_commit_.block_count > 0 &&
       (block->header.session_id != partial_commit_.header.session_id ||
        block->header.commit_hash != partial_commit_.header.commit_hash))) {
    log_end_offset_ = next_offset_;
    return {};
  }

  if (partial_commit_.block_count == 0) {
    partial_commit_.header = block->header;
  }
  partial_commit_.is_corrected |= is_corrected;
  partial_commit_.payload.insert(partial_commit_.payload.end(), block->payload.begin(),
                                 block->payload.end());
  if (++partial_commit_.block_count == block->header.block_count) {
    unconfirmed_commit_ =
        std::exchange(partial_commit_, LogCommit{{next_offset_ + 1, commit_id + 1}});
  }
  return {};
}

Result<void> LogScanner::confirm_last_commit() {
  if (std::optional<LogCommit> commit = take_unconfirmed_commit()) {
    if (commit->is_corrected) {
      return make_damaged_commit_error(commit->point.commit_id);
    }
    confirmed_commits_.push_back(std::move(*commit));
  }
  return {};
}

Result<void> LogScanner::finish_scan() {
  const CommitId last_commit_id = partial_commit_.point.commit_id - 1;
  if (last_commit_id < superblock_.checkpoint_end_id && !should_skip_damage_) {
    return make_error(ErrorCode::kCorrupted,
                      "the log ends at commit_id={}, before checkpoint_end_id={}", last_commit_id,
                      superblock_.checkpoint_end_id);
  }
  return last_commit_id == superblock_.checkpoint_end_id ? confirm_last_commit() : Result<void>();
}

}  // namespace kobalt::storage
