#include "storage/commit/commit_pipeline.h"

#include <algorithm>

#include "base/byte_range.h"
#include "base/mutation.h"
#include "storage/format/log_block.h"

namespace kobalt::storage {

bool CommitPipeline::Commit::has_changed(const ChunkKey& key, BlockRange range) const {
  if (changed_ranges.empty()) {
    return false;
  }
  // A write waits for itself.
  if (last_changed_range == range && last_changed_key == key) {
    return true;
  }
  const auto entry = changed_ranges.find(key);
  // An empty range still reports the seal, which changes the whole chunk.
  return entry != changed_ranges.end() &&
         std::ranges::any_of(entry->second, [range](BlockRange changed) {
           return changed == kWholeChunk || has_overlap(changed, range);
         });
}

CommitPipeline::CommitPipeline(EventLoop& loop, DeviceAccess& device, StoreState& state,
                               Duration confirmation_delay, Observer& observer)
    : loop_(loop),
      device_(device),
      state_(state),
      confirmation_delay_(confirmation_delay),
      observer_(observer),
      session_id_(static_cast<std::uint32_t>(loop.generate_random())),
      data_writer_([this](BlockAddress address, Buffer data) {
        submit_write(get_open_commit_id(), address, std::move(data));
      }),
      durable_commit_id_(state.log_end.commit_id - 1),
      confirmation_timer_(loop) {}

void CommitPipeline::write_data(BlockAddress address, Buffer data) {
  KOBALT_CHECK(!state_.is_read_only);
  if (state_.marked_blocks) {
    state_.marked_blocks->mark_allocated({address, data.size() / kBlockBytes});
  }
  last_data_commit_id_ = get_open_commit_id();
  get_open_commit().data_bytes += data.size();
  get_open_commit().has_unhashed_data |= state_.is_version_1();
  data_writer_.write_data(address, std::move(data));
}

std::vector<BlockReference> CommitPipeline::write_metadata_blocks(const Buffer& blocks) {
  std::vector<BlockReference> references;
  write_new_blocks(blocks, [&](std::size_t index, BlockAddress address) {
    const ByteSpan block = get_block(blocks, index);
    get_open_commit().metadata_hash += compute_content_hash(block, state_.superblock.format_id);
    references.push_back({address, !state_.is_version_1(),
                          state_.is_version_1()
                              ? compute_crc32c(block)
                              : compute_block_hash(block, state_.superblock.format_id)});
  });
  return references;
}

void CommitPipeline::mark_changed(const ChunkKey& key, BlockRange range) {
  get_open_commit().has_mutation = true;
  mark_moved(key, range);
}

void CommitPipeline::mark_moved(const ChunkKey& key, BlockRange range) {
  Commit& commit = get_open_commit();
  KOBALT_CHECK(commit.is_requested);
  commit.changed_ranges[key].push_back(range);
  commit.last_changed_key = key;
  commit.last_changed_range = range;
}

void CommitPipeline::request_commit() {
  get_open_commit().is_requested = !state_.is_read_only;
  schedule_commit();
}

void CommitPipeline::request_confirmation() {
  if (needs_confirmation_) {
    request_commit();
  }
}

bool CommitPipeline::is_range_durable(const ChunkKey& key, BlockRange range) const {
  return find_last_change(key, range) == durable_commit_id_;
}

void CommitPipeline::wait_for_range(const ChunkKey& key, BlockRange range,
                                    Callback<void> callback) {
  wait_for_commit(find_last_change(key, range), std::move(callback));
}

void CommitPipeline::wait_for_all_changes(Callback<void> callback) {
  wait_for_commit(get_open_commit_id() - (get_open_commit().is_requested ? 0 : 1),
                  std::move(callback));
}

void CommitPipeline::wait_until_erasable(Callback<void> callback) {
  const bool needs_commit = last_data_commit_id_ + 1 >= durable_commit_id_;
  if (needs_commit && !is_commit_in_flight()) {
    request_commit();
  }
  wait_for_commit(durable_commit_id_ + (needs_commit ? 1 : 0), std::move(callback));
}

void CommitPipeline::fail_store(const Error& cause) {
  if (failure_) {
    return;
  }
  failure_ = Error{ErrorCode::kIoError, cause.message};
  observer_.handle_failure(cause);
  for (const CommitId commit_id : {get_open_commit_id() - 1, get_open_commit_id()}) {
    for (Callback<void>& waiter : std::exchange(get_commit(commit_id).waiters, {})) {
      wait_for_commit(commit_id, std::move(waiter));
    }
  }
}

CommitId CommitPipeline::find_last_change(const ChunkKey& key, BlockRange range) const {
  CommitId commit_id = get_open_commit_id();
  while (commit_id > durable_commit_id_ && !get_commit(commit_id).has_changed(key, range)) {
    --commit_id;
  }
  return commit_id;
}

void CommitPipeline::wait_for_commit(CommitId commit_id, Callback<void> callback) {
  if (commit_id > durable_commit_id_ && !failure_) {
    get_commit(commit_id).waiters.push_back(std::move(callback));
    return;
  }
  if (ready_waiters_.empty()) {
    loop_.defer_task(lifetime_.guard([this] { run_waiters(ready_waiters_); }));
  }
  ready_waiters_.push_back(std::move(callback));
}

void CommitPipeline::run_waiters(std::vector<Callback<void>>& waiters) {
  // A callback may add waiters.
  std::vector<Callback<void>> callbacks = std::exchange(waiters, {});
  waiters.reserve(callbacks.size());
  for (Callback<void>& callback : callbacks) {
    callback(failure_ ? tl::unexpected(*failure_) : Result<void>());
  }
}

void CommitPipeline::schedule_commit() {
  if (is_commit_scheduled_ || is_commit_in_flight() || !get_open_commit().is_requested) {
    return;
  }
  is_commit_scheduled_ = true;
  loop_.defer_task(lifetime_.guard([this] {
    is_commit_scheduled_ = false;
    if (!failure_) {
      start_commit();
    }
  }));
}

void CommitPipeline::start_commit() {
  Commit& commit = get_open_commit();
  needs_confirmation_ = !commit.payload.empty();
  previous_data_bytes_ = commit.data_bytes;
  observer_.prepare_commit(commit.payload);

  const Geometry& geometry = state_.superblock.geometry;
  const LogPoint point = state_.log_end;
  LogBlockHeader header{.is_hashed = static_cast<std::uint16_t>(state_.is_version_1() ? 0 : 1),
                        .format_id = state_.superblock.format_id,
                        .session_id = session_id_,
                        .offset = point.offset,
                        .commit_id = point.commit_id,
                        .log_position = state_.log_position + commit.count_log_positions()};
  header.commit_hash = compute_commit_hash(header, commit.payload, commit.metadata_hash);
  Buffer blocks = encode_commit(header, commit.payload);
  if (state_.get_live_log_bytes() + blocks.size() > geometry.get_log_bytes()) {
    fail_store({ErrorCode::kIoError,
                fmt::format("the log of size_bytes={} is full", geometry.get_log_bytes())});
    return;
  }
  data_writer_.submit_pending_write();
  state_.log_end = {point.offset + blocks.size() / kBlockBytes, point.commit_id + 1};
  unwritten_log_blocks_ = std::move(blocks);
  if (!commit.has_unhashed_data) {
    write_log_blocks();
  } else if (commit.pending_write_count == 0) {
    flush_device();
  }
  if (is_mutated("r4_acknowledge_before_flush")) {
    run_waiters(commit.waiters);
  }
}

void CommitPipeline::write_log_blocks() {
  const Geometry& geometry = state_.superblock.geometry;
  const Buffer blocks = std::exchange(unwritten_log_blocks_, {});
  const LogOffset offset = state_.log_end.offset - blocks.size() / kBlockBytes;
  const CommitId commit_id = durable_commit_id_ + 1;
  const std::size_t bytes_before_wrap =
      std::min(blocks.size(), geometry.count_blocks_before_wrap(offset) * kBlockBytes);
  submit_write(commit_id, geometry.get_log_address(offset), blocks.slice(0, bytes_before_wrap));
  if (bytes_before_wrap < blocks.size()) {
    submit_write(commit_id, geometry.get_log_address(0),
                 blocks.slice(bytes_before_wrap, blocks.size() - bytes_before_wrap));
  }
}

void CommitPipeline::submit_write(CommitId commit_id, BlockAddress address, Buffer data) {
  ++get_commit(commit_id).pending_write_count;
  device_.write_blocks(address, std::move(data), [this, commit_id](Result<void> result) {
    handle_write_result(commit_id, result);
  });
}

void CommitPipeline::handle_write_result(CommitId commit_id, const Result<void>& result) {
  if (!result) {
    fail_store(result.error());
  }
  if (--get_commit(commit_id).pending_write_count == 0 && commit_id < get_open_commit_id() &&
      !failure_) {
    flush_device();
  }
}

void CommitPipeline::flush_device() {
  device_.flush_writes([this](Result<void> result) {
    if (!result) {
      fail_store(result.error());
    }
    if (failure_) {
      return;
    }
    if (unwritten_log_blocks_.empty()) {
      finish_commit();
    } else {
      write_log_blocks();
    }
  });
}

void CommitPipeline::finish_commit() {
  Commit& commit = get_commit(++durable_commit_id_);
  state_.log_position += commit.count_log_positions();
  if (state_.position_observer) {
    state_.position_observer(state_.log_position);
  }
  commit.is_requested = false;
  commit.has_mutation = false;
  commit.has_unhashed_data = false;
  commit.payload.clear();
  commit.metadata_hash = 0;
  commit.data_bytes = 0;
  commit.changed_ranges.clear();

  // Scheduled first, so that the writes that have waited do not also wait for those released below.
  schedule_commit();
  observer_.handle_durable_commit(durable_commit_id_);
  run_waiters(commit.waiters);
  if (!confirmation_timer_.is_pending()) {
    start_confirmation_timer(false);
  }
}

void CommitPipeline::start_confirmation_timer(bool is_whole_interval) {
  if (!needs_confirmation_ || failure_) {
    return;
  }
  // Intervals end at multiples of the delay, so that one wake-up serves all of a server's stores.
  const Duration delay =
      confirmation_delay_ - loop_.get_time().time_since_epoch() % confirmation_delay_;
  confirmation_timer_.start(delay, [this, is_whole_interval, commit_id = get_open_commit_id()] {
    if (is_whole_interval && commit_id == get_open_commit_id()) {
      request_commit();
    } else {
      start_confirmation_timer(true);
    }
  });
}

}  // namespace kobalt::storage
