#pragma once

#include <functional>

#include "storage/commit/checkpointer.h"
#include "storage/disk_store.h"
#include "storage/operations/chunk_inspector.h"
#include "storage/operations/chunk_writer.h"
#include "storage/operations/data_meter.h"
#include "storage/operations/format_migrator.h"
#include "storage/operations/fragment_reader.h"
#include "storage/operations/layer_pager.h"
#include "storage/operations/layer_remover.h"
#include "storage/operations/leak_collector.h"
#include "storage/operations/read_index_loader.h"
#include "storage/operations/stripe_compactor.h"
#include "storage/operations/summary_reader.h"
#include "storage/space/space_discarder.h"

namespace kobalt::storage {

/// Connects the components of a store that has been recovered or formatted.
class OpenStore final : private CommitPipeline::Observer {
 public:
  OpenStore(EventLoop& loop, DeviceAccess& device, SuperblockWriter& superblock_writer,
            StoreState& state, const StoreOptions& options);

  /// Makes an empty commit, which confirms the recovered log and overwrites the start of a dropped
  /// commit. Operations may be submitted after it; `failure_handler` covers only later failures.
  void start_serving(DiskStore::FailureHandler failure_handler, Callback<void> callback);

  void rewrite_metadata(Callback<void> callback);
  void upgrade_format(Callback<void> callback);
  void grow_disk(Callback<void> callback);
  void set_memory_limits(const MemoryLimits& limits);

  [[nodiscard]] const StoreContext& get_context() const { return context_; }
  [[nodiscard]] ChunkWriter& get_writer() { return writer_; }
  [[nodiscard]] OwnerRecordWriter& get_owner_writer() { return owner_writer_; }
  [[nodiscard]] FragmentReader& get_fragment_reader() { return fragment_reader_; }
  [[nodiscard]] ChunkInspector& get_inspector() { return inspector_; }
  [[nodiscard]] SummaryReader& get_summary_reader() { return summary_reader_; }
  [[nodiscard]] DataMeter& get_meter() { return meter_; }
  [[nodiscard]] LayerRemover& get_remover() { return remover_; }

 private:
  void prepare_commit(LogPayload& payload) override;
  void handle_durable_commit(CommitId commit_id) override;
  void handle_failure(const Error& error) override;

  /// Applies `change` if `is_needed`, and adapts the store to the new superblock.
  void update_superblock(bool is_needed, SuperblockWriter::Change change, Callback<void> callback);
  void resize_page_cache();
  void schedule_waiting_work();
  void resume_waiting_work();

  SuperblockWriter& superblock_writer_;
  StoreContext context_;
  Checkpointer checkpointer_;
  OperationScheduler scheduler_;
  IndexFlusher flusher_{context_, scheduler_};
  WriteResolver resolver_{context_, scheduler_, [this] { schedule_waiting_work(); }};
  LayerPager pager_{context_, scheduler_, flusher_};
  ChunkWriter writer_{context_, scheduler_, flusher_, resolver_};
  OwnerRecordWriter owner_writer_{context_, scheduler_};
  FragmentReader fragment_reader_{context_, scheduler_};
  ChunkInspector inspector_{context_, scheduler_};
  SummaryReader summary_reader_{context_, scheduler_, resolver_};
  DataMeter meter_{context_, scheduler_, resolver_};
  LayerRemover remover_{context_, scheduler_, flusher_};
  FormatMigrator migrator_{context_, scheduler_, flusher_, owner_writer_};
  LeakCollector leak_collector_{context_, scheduler_};
  ReadIndexLoader read_index_loader_{context_, scheduler_};
  StripeCompactor compactor_{context_, scheduler_, flusher_};
  SpaceDiscarder discarder_{
      context_.loop,
      context_.device,
      context_.state.allocator,
      context_.reclaimer,
      std::bind_front(&CommitPipeline::wait_until_erasable, &context_.pipeline),
      [this] { schedule_waiting_work(); }};
  DiskStore::FailureHandler failure_handler_;
  std::optional<Error> failure_cause_;
  bool is_work_scheduled_ = false;
  Timer maintenance_timer_{context_.loop};
  Lifetime lifetime_;
};

}  // namespace kobalt::storage
