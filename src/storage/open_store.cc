#include "storage/open_store.h"

namespace kobalt::storage {

OpenStore::OpenStore(EventLoop& loop, DeviceAccess& device, SuperblockWriter& superblock_writer,
                     StoreState& state, const StoreOptions& options)
    : superblock_writer_(superblock_writer),
      context_(loop, device, state, options, *this),
      checkpointer_(superblock_writer, state, context_.reclaimer, context_.policy,
                    context_.pipeline, [this] { schedule_waiting_work(); }),
      scheduler_(context_, [this] { schedule_waiting_work(); }) {}

void OpenStore::start_serving(DiskStore::FailureHandler failure_handler, Callback<void> callback) {
  context_.state.exclude_tail_if_possible();
  context_.pipeline.request_commit();
  context_.pipeline.wait_for_all_changes(
      [this, failure_handler = std::move(failure_handler),
       callback = std::move(callback)](Result<void> result) mutable {
        if (result) {
          failure_handler_ = std::move(failure_handler);
        }
        callback(result.map_error([this](const Error&) { return *failure_cause_; }));
      });
}

void OpenStore::rewrite_metadata(Callback<void> callback) {
  discarder_.request_sweep({0, context_.state.superblock.geometry.get_end_address()});
  owner_writer_.rewrite_record([this, callback = std::move(callback)](Result<void>) mutable {
    // An error means that the store has failed, which this reports too.
    checkpointer_.request_checkpoint(std::move(callback));
  });
}

void OpenStore::upgrade_format(Callback<void> callback) {
  update_superblock(
      context_.state.is_version_1(),
      [](Superblock& superblock) { superblock.format = DiskFormat::kVersion2; },
      std::move(callback));
}

void OpenStore::grow_disk(Callback<void> callback) {
  const Geometry& geometry = context_.state.superblock.geometry;
  const std::uint64_t block_count =
      Geometry::count_data_blocks(context_.device.get_size_bytes(), geometry.log_block_count);
  update_superblock(
      !context_.state.is_version_1() && block_count > geometry.data_block_count,
      [block_count](Superblock& superblock) {
        superblock.geometry.data_block_count =
            std::max(superblock.geometry.data_block_count, block_count);
      },
      std::move(callback));
}

void OpenStore::set_memory_limits(const MemoryLimits& limits) {
  context_.state.set_cache_size(limits.index_cache_bytes);
  context_.policy.set_cache_size(limits.index_cache_bytes);
  context_.address_hints = AddressHints(context_.policy.get_max_hint_bytes());
  context_.block_cache = BlockCache(context_.policy.get_max_cached_blocks());
  context_.read_index.set_max_size(limits.read_index_bytes);
  resize_page_cache();
  schedule_waiting_work();
}

void OpenStore::resize_page_cache() {
  context_.page_cache.set_max_size(context_.policy.get_page_cache_bytes() -
                                   context_.address_hints.get_size_bytes());
}

void OpenStore::update_superblock(bool is_needed, SuperblockWriter::Change change,
                                  Callback<void> callback) {
  if (!is_needed || context_.pipeline.get_failure()) {
    context_.pipeline.wait_for_all_changes(std::move(callback));
    return;
  }
  superblock_writer_.update_superblock(
      std::move(change), [this, callback = std::move(callback)](Result<void> result) mutable {
        if (result) {
          context_.state.allocator.grow_bitmap(context_.state.superblock.geometry);
          if (context_.state.marked_blocks) {
            context_.state.marked_blocks->grow_bitmap(context_.state.superblock.geometry);
          }
          migrator_.start_if_needed();
          schedule_waiting_work();
        } else {
          context_.pipeline.fail_store(result.error());
        }
        context_.pipeline.wait_for_all_changes(std::move(callback));
      });
}

void OpenStore::prepare_commit(LogPayload& payload) {
  checkpointer_.append_piece(payload);
  // The next commit is empty, so operations that found this one full can proceed.
  schedule_waiting_work();
}

void OpenStore::handle_durable_commit(CommitId commit_id) {
  context_.reclaimer.set_durable_commit_id(commit_id);
  context_.policy.lower_overlay_limit();
  resize_page_cache();
  context_.page_cache.set_durable_commit_id(commit_id);
  checkpointer_.handle_durable_commit(commit_id);
  migrator_.start_if_needed();
  leak_collector_.start_if_needed();
  resume_waiting_work();
}

void OpenStore::handle_failure(const Error& error) {
  failure_cause_ = error;
  if (failure_handler_) {
    context_.loop.defer_task(lifetime_.guard([this, error] { failure_handler_(error); }));
  }
  scheduler_.fail_operations();
  checkpointer_.fail_requests();
}

void OpenStore::schedule_waiting_work() {
  if (!std::exchange(is_work_scheduled_, true)) {
    context_.loop.defer_task(lifetime_.guard([this] {
      is_work_scheduled_ = false;
      resume_waiting_work();
    }));
  }
}

void OpenStore::resume_waiting_work() {
  if (context_.pipeline.get_failure()) {
    return;
  }
  if (!context_.state.is_read_only) {
    const std::array has_more = {flusher_.start_flushes(), resolver_.start_resolutions(),
                                 pager_.start_paging(), context_.read_index.evict_excess()};
    if (std::ranges::count(has_more, true) > 0 && !maintenance_timer_.is_pending()) {
      // Unlike a deferred task, it lets the loop handle its events first.
      maintenance_timer_.start({}, [this] { resume_waiting_work(); });
    }
    compactor_.start_if_needed();
    discarder_.start_if_needed();
  }
  scheduler_.resume_operations();
}

}  // namespace kobalt::storage
