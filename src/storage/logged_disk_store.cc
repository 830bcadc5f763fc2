#include <spdlog/spdlog.h>

#include "storage/commit/recovery.h"
#include "storage/disk_store.h"
#include "storage/open_store.h"
#include "storage/operations/index_prefetch.h"

namespace kobalt {
namespace storage {
namespace {

class LoggedDiskStore final : public DiskStore {
 public:
  LoggedDiskStore(EventLoop& loop, BlockDevice& device, const StoreOptions& options,
                  FailureHandler failure_handler)
      : loop_(loop),
        device_(loop, device, options.first_retry_delay),
        options_(options),
        failure_handler_(std::move(failure_handler)) {}

  void open_disk(Callback<void> callback) override { recover_store(false, std::move(callback)); }

  void salvage_disk(Callback<void> callback) override { recover_store(true, std::move(callback)); }

  void format_disk(const DiskLabel& label, DiskFormat format, Callback<void> callback) override {
    if (!check_device_size(callback)) {
      return;
    }
    label_ = label;
    create_state(
        {.label = label,
         .format = format,
         .format_id = loop_.generate_random(),
         .geometry = Geometry::compute_for_disk(device_.get_size_bytes(), options_.max_log_bytes)});
    state_->status.is_migrated = !state_->is_version_1();
    superblock_writer_->update_superblock([](Superblock&) {},
                                          make_open_completion(std::move(callback)));
  }

  void upgrade_format(Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().upgrade_format(std::move(callback));
    }
  }

  void grow_disk(Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().grow_disk(std::move(callback));
    }
  }

  void set_memory_limits(const MemoryLimits& limits) override {
    options_.index_cache_bytes = limits.index_cache_bytes;
    options_.read_index_bytes = limits.read_index_bytes;
    if (store_) {
      store_->set_memory_limits(limits);
    }
  }

  [[nodiscard]] FormatStatus get_format_status() const override {
    const StoreState& state = get_store().get_context().state;
    return {state.superblock.format, !state.is_version_1() && !state.status.is_migrated};
  }

  [[nodiscard]] DiskErrorCounts get_error_counts() const override {
    return store_ ? state_->status.error_counts : DiskErrorCounts{};
  }

  [[nodiscard]] const DiskLabel& get_label() const override { return label_; }

  [[nodiscard]] LogPosition get_log_position() const override {
    return store_ ? state_->log_position : 0;
  }

  void set_position_observer(std::function<void(LogPosition)> observer) override {
    observer(state_->log_position);
    state_->position_observer = std::move(observer);
  }

  [[nodiscard]] LogPosition get_dropped_position() const override {
    return store_ ? state_->dropped_position : 0;
  }

  [[nodiscard]] DiskUsage get_usage() const override {
    return store_ ? store_->get_context().policy.get_usage() : DiskUsage{};
  }

  void merge_fragment(PartitionId partition_id, const ChunkKey& key, ChunkFragment fragment,
                      SpacePolicy space_policy, const IoContext& io,
                      Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_writer().merge_fragment(partition_id, key, std::move(fragment), space_policy,
                                              io, std::move(callback));
    }
  }

  void seal_chunk(PartitionId partition_id, const ChunkKey& key, Version seal,
                  Digest expected_digest, Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_writer().seal_chunk(partition_id, key, seal, expected_digest,
                                          std::move(callback));
    }
  }

  void adopt_seal(PartitionId partition_id, const ChunkKey& key, Version seal,
                  std::vector<ChunkFragment> layers, SpacePolicy space_policy,
                  Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_writer().adopt_seal(partition_id, key, seal, std::move(layers), space_policy,
                                          std::move(callback));
    }
  }

  void read_fragment(const ChunkKey& key, const LayerSet& layers, BlockRange range, ReadMode mode,
                     const IoContext& io, Callback<ChunkFragment> callback) override {
    get_store().get_fragment_reader().read_fragment(key, layers, range, mode, io,
                                                    std::move(callback));
  }

  void prefetch_index(std::span<const BlockAccess> accesses) const override {
    if (store_) {
      storage::prefetch_index(store_->get_context(), accesses);
    }
  }

  void read_layers(const ChunkKey& key, Callback<std::vector<ChunkFragment>> callback) override {
    get_store().get_inspector().read_layers(key, std::move(callback));
  }

  void inspect_chunk(const ChunkKey& key, Callback<ChunkInspection> callback) override {
    get_store().get_inspector().inspect_chunk(key, std::move(callback));
  }

  [[nodiscard]] std::vector<ListedChunk> list_damaged_chunks() const override {
    return get_store().get_summary_reader().list_damaged_chunks();
  }

  [[nodiscard]] bool has_dropped_writes(const ChunkKey& key) const override {
    return store_ && state_->dropped_writes.contains(key);
  }

  [[nodiscard]] std::vector<ListedChunk> list_chunks_with_dropped_writes() const override {
    std::vector<ListedChunk> chunks;
    for (const auto& [key, dropped] : get_store().get_context().state.dropped_writes) {
      chunks.push_back({key, dropped.partition_id});
    }
    return chunks;
  }

  void resolve_dropped_writes(const ChunkKey& key, LayerMap layer_map, bool is_unconditional,
                              Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_writer().resolve_dropped_writes(key, std::move(layer_map), is_unconditional,
                                                      std::move(callback));
    }
  }

  void restore_slots(const ChunkKey& key, Version seal, SlotMask lost_slots,
                     std::vector<ChunkFragment> layers, Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_writer().restore_slots(key, seal, lost_slots, std::move(layers),
                                             std::move(callback));
    }
  }

  void invalidate_block(const ChunkKey& key, LayerId layer_id, std::uint32_t block_index,
                        Version version, Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_writer().invalidate_block(key, layer_id, block_index, version,
                                                std::move(callback));
    }
  }

  void revert_block(const ChunkKey& key, std::uint32_t block_index, Version version,
                    ChunkFragment replacement, Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_writer().revert_block(key, block_index, version, std::move(replacement),
                                            std::move(callback));
    }
  }

  void fold_chunk(const ChunkKey& key, LayerMap layer_map, Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_remover().fold_chunk(key, std::move(layer_map), std::move(callback));
    }
  }

  void collect_chunks(const ChunkKey& first_key, std::optional<LayerMap> layer_map,
                      Callback<CollectionProgress> callback) override {
    if (check_writable(callback)) {
      get_store().get_remover().collect_chunks(first_key, std::move(layer_map),
                                               std::move(callback));
    }
  }

  void select_collectable_volumes(std::vector<VolumeGarbage> volumes,
                                  Callback<std::vector<VolumeId>> callback) override {
    if (check_writable(callback)) {
      get_store().get_remover().select_collectable_volumes(std::move(volumes), std::move(callback));
    }
  }

  void summarize_chunks(std::vector<ChunkKey> keys,
                        Callback<std::vector<ChunkSummary>> callback) override {
    get_store().get_summary_reader().summarize_chunks(std::move(keys), std::move(callback));
  }

  void list_chunks(std::vector<PartitionId> partition_ids,
                   Callback<std::vector<std::vector<ChunkSummary>>> callback) override {
    get_store().get_summary_reader().list_chunks(std::move(partition_ids), std::move(callback));
  }

  void get_partition_digests(std::vector<PartitionId> partition_ids,
                             Callback<std::vector<Digest>> callback) override {
    get_store().get_summary_reader().get_partition_digests(std::move(partition_ids),
                                                           std::move(callback));
  }

  void get_bucket_digests(PartitionId partition_id,
                          Callback<std::vector<Digest>> callback) override {
    get_store().get_summary_reader().get_bucket_digests(partition_id, std::move(callback));
  }

  void list_differing_chunks(PartitionId partition_id, std::vector<Digest> bucket_digests,
                             const ChunkKey& first_key, Callback<ChunkPage> callback) override {
    get_store().get_summary_reader().list_differing_chunks(partition_id, std::move(bucket_digests),
                                                           first_key, std::move(callback));
  }

  void wait_for_mutations(Callback<void> callback) override {
    get_store().get_summary_reader().wait_for_mutations(std::move(callback));
  }

  void list_volume_chunks(const ChunkKey& first_key, ChunkIndex end_chunk_index,
                          std::size_t max_count,
                          Callback<std::vector<ListedChunk>> callback) override {
    get_store().get_summary_reader().list_volume_chunks(first_key, end_chunk_index, max_count,
                                                        std::move(callback));
  }

  void measure_volumes(std::vector<PartitionId> partition_ids,
                       Callback<std::vector<VolumeUsage>> callback) override {
    if (check_migrated(callback)) {
      get_store().get_meter().measure_volumes(partition_ids, std::move(callback));
    }
  }

  void measure_exclusive_data(VolumeId volume_id, std::vector<LayerSet> views,
                              std::vector<PartitionId> partition_ids,
                              Callback<std::vector<std::uint64_t>> callback) override {
    if (check_migrated(callback)) {
      get_store().get_meter().measure_exclusive_data(volume_id, std::move(views), partition_ids,
                                                     std::move(callback));
    }
  }

  [[nodiscard]] std::vector<VolumeId> list_volumes() const override {
    return get_store().get_summary_reader().list_volumes();
  }

  void delete_partitions(std::vector<PartitionId> partition_ids, Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_remover().delete_partitions(std::move(partition_ids), std::move(callback));
    }
  }

  void write_owner_record(std::string record, Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().get_owner_writer().write_record(std::move(record), std::move(callback));
    }
  }

  [[nodiscard]] std::string_view get_owner_record() const override {
    return state_ ? std::string_view(state_->owner_record) : std::string_view();
  }

  void rewrite_metadata(Callback<void> callback) override {
    if (check_writable(callback)) {
      get_store().rewrite_metadata(std::move(callback));
    }
  }

  void evict_index_pages(const ChunkKey& key) override {
    get_store().get_inspector().evict_index_pages(key);
  }

 private:
  [[nodiscard]] OpenStore& get_store() const {
    KOBALT_CHECK(store_ != nullptr);
    return *store_;
  }

  /// These return false, having taken `callback` to report the error, if the check fails.
  bool check_device_size(Callback<void>& callback) {
    const bool is_valid = device_.get_size_bytes() >= Geometry::kMinDiskBytes;
    if (!is_valid) {
      report_error(make_error(ErrorCode::kInvalidArgument,
                              "the disk has size_bytes={}, and a store needs at least {}",
                              device_.get_size_bytes(), Geometry::kMinDiskBytes),
                   std::move(callback));
    }
    return is_valid;
  }

  template <typename Value>
  bool check_writable(Callback<Value>& callback) {
    const bool is_read_only = get_store().get_context().state.is_read_only;
    if (is_read_only) {
      report_error(make_error(ErrorCode::kFailedPrecondition, "the disk is open only for salvage"),
                   std::move(callback));
    }
    return !is_read_only;
  }

  template <typename Value>
  bool check_migrated(Callback<Value>& callback) {
    const bool is_migrated = get_store().get_context().state.status.is_migrated;
    if (!is_migrated) {
      report_error(
          make_error(ErrorCode::kFailedPrecondition,
                     "a disk counts its data only after its migration to format version 2"),
          std::move(callback));
    }
    return is_migrated;
  }

  template <typename Value>
  void report_error(const tl::unexpected<Error>& error, Callback<Value> callback) {
    loop_.defer_task(
        lifetime_.guard([error, callback = std::move(callback)]() mutable { callback(error); }));
  }

  void create_state(const Superblock& superblock) {
    device_.set_format_id(superblock.format_id);
    state_ = std::make_shared<StoreState>(superblock, options_);
    superblock_writer_ = std::make_unique<SuperblockWriter>(device_, state_->superblock);
  }

  void recover_store(bool is_read_only, Callback<void> callback) {
    if (!check_device_size(callback)) {
      return;
    }
    read_superblock(device_, label_,
                    [this, is_read_only,
                     callback = std::move(callback)](const Result<Superblock>& superblock) mutable {
                      if (!superblock) {
                        callback(forward_error(superblock));
                        return;
                      }
                      create_state(*superblock);
                      state_->is_read_only = is_read_only;
                      recovery_ =
                          std::make_unique<Recovery>(loop_, device_, *superblock_writer_, state_);
                      recovery_->recover_state(make_open_completion(std::move(callback)));
                    });
  }

  /// Returns the callback for the step that makes `state_` ready.
  Callback<void> make_open_completion(Callback<void> callback) {
    return [this, callback = std::move(callback)](Result<void> result) mutable {
      if (!result) {
        callback(std::move(result));
        return;
      }
      spdlog::debug("opening disk_id={:x} at commit_id={}", label_.disk_id,
                    state_->log_end.commit_id);
      store_ = std::make_unique<OpenStore>(loop_, device_, *superblock_writer_, *state_, options_);
      store_->start_serving(std::move(failure_handler_), std::move(callback));
    };
  }

  EventLoop& loop_;
  DeviceAccess device_;
  StoreOptions options_;
  FailureHandler failure_handler_;
  DiskLabel label_;
  std::shared_ptr<StoreState> state_;
  std::unique_ptr<SuperblockWriter> superblock_writer_;
  std::unique_ptr<Recovery> recovery_;
  std::unique_ptr<OpenStore> store_;
  Lifetime lifetime_;
};

}  // namespace
}  // namespace storage

std::unique_ptr<DiskStore> DiskStore::create(EventLoop& loop, BlockDevice& device,
                                             const StoreOptions& options,
                                             FailureHandler failure_handler) {
  return std::make_unique<storage::LoggedDiskStore>(loop, device, options,
                                                    std::move(failure_handler));
}

}  // namespace kobalt
