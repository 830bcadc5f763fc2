#include "server/disk/remote_store.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/slot_table.h"
#include "server/disk/request_group.h"
#include "storage/common/memory_prefetch.h"

namespace kobalt {
namespace {

/// About the size of the arguments and the result of a read or a write.
constexpr std::size_t kPrefetchedOperationBytes = 256;

class RemoteStore final : public DiskStore {
 public:
  RemoteStore(RemoteLoop& loop, BlockDevice& device, const StoreOptions& options,
              FailureHandler failure_handler, std::size_t& pending_count)
      : loop_(loop),
        return_path_(loop),
        failure_handler_(std::move(failure_handler)),
        pending_count_(pending_count) {
    loop.run_exclusively([&] {
      store_ = DiskStore::create(loop.get_loop(), device, options, [this](const Error& error) {
        return_path_.return_task([this, error] { failure_handler_(error); });
      });
    });
  }

  ~RemoteStore() override {
    loop_.run_exclusively([this] { store_.reset(); });
    pending_count_ -= operations_.get_used_count();
  }

  [[nodiscard]] LogPosition get_log_position() const override { return log_position_; }
  void set_position_observer(std::function<void(LogPosition)> observer) override {
    loop_.run_exclusively([&] { store_->set_position_observer(std::move(observer)); });
  }

  void set_memory_limits(const MemoryLimits& limits) override {
    loop_.run_exclusively([&] { store_->set_memory_limits(limits); });
  }

  [[nodiscard]] FormatStatus get_format_status() const override {
    return call_getter(&DiskStore::get_format_status);
  }
  [[nodiscard]] DiskErrorCounts get_error_counts() const override {
    return call_getter(&DiskStore::get_error_counts);
  }
  [[nodiscard]] const DiskLabel& get_label() const override {
    return label_ = call_getter(&DiskStore::get_label);
  }
  [[nodiscard]] DiskUsage get_usage() const override { return call_getter(&DiskStore::get_usage); }
  [[nodiscard]] std::vector<ListedChunk> list_damaged_chunks() const override {
    return call_getter(&DiskStore::list_damaged_chunks);
  }
  [[nodiscard]] bool has_dropped_writes(const ChunkKey& key) const override {
    return std::ranges::binary_search(chunks_with_dropped_writes_, key, {}, &ListedChunk::key);
  }
  [[nodiscard]] std::vector<ListedChunk> list_chunks_with_dropped_writes() const override {
    return chunks_with_dropped_writes_;
  }
  [[nodiscard]] LogPosition get_dropped_position() const override {
    return call_getter(&DiskStore::get_dropped_position);
  }
  [[nodiscard]] std::vector<VolumeId> list_volumes() const override {
    return call_getter(&DiskStore::list_volumes);
  }
  [[nodiscard]] std::string_view get_owner_record() const override {
    loop_.run_exclusively([this] { owner_record_ = store_->get_owner_record(); });
    return owner_record_;
  }

  void merge_fragment(PartitionId partition_id, const ChunkKey& key, ChunkFragment fragment,
                      SpacePolicy space_policy, const IoContext& io,
                      Callback<void> callback) override {
    const auto merge = [](DiskStore& store, auto&&... arguments) {
      store.merge_fragment(std::forward<decltype(arguments)>(arguments)...);
    };
    const std::uint16_t block_index =
        fragment.extents.empty() ? 0 : fragment.extents.front().range.first_block;
    add_to_group({key.volume_id, key.chunk_index, block_index, true},
                 submit_operation(merge, std::move(callback), partition_id, key,
                                  std::move(fragment), space_policy, io));
  }
  void read_fragment(const ChunkKey& key, const LayerSet& layers, BlockRange range, ReadMode mode,
                     const IoContext& io, Callback<ChunkFragment> callback) override {
    const auto read = [](DiskStore& store, auto&&... arguments) {
      store.read_fragment(std::forward<decltype(arguments)>(arguments)...);
    };
    add_to_group({key.volume_id, key.chunk_index, range.first_block, false},
                 submit_operation(read, std::move(callback), key, layers, range, mode, io));
  }

  void open_disk(Callback<void> callback) override {
    submit_operation(&DiskStore::open_disk, refresh_dropped_writes_before(std::move(callback)));
  }
  void salvage_disk(Callback<void> callback) override {
    submit_operation(&DiskStore::salvage_disk, std::move(callback));
  }
  void format_disk(const DiskLabel& label, DiskFormat format, Callback<void> callback) override {
    submit_operation(&DiskStore::format_disk, std::move(callback), label, format);
  }
  void upgrade_format(Callback<void> callback) override {
    submit_operation(&DiskStore::upgrade_format, std::move(callback));
  }
  void grow_disk(Callback<void> callback) override {
    submit_operation(&DiskStore::grow_disk, std::move(callback));
  }
  void adopt_seal(PartitionId partition_id, const ChunkKey& key, Version seal,
                  std::vector<ChunkFragment> layers, SpacePolicy space_policy,
                  Callback<void> callback) override {
    submit_operation(&DiskStore::adopt_seal, std::move(callback), partition_id, key, seal,
                     std::move(layers), space_policy);
  }
  void seal_chunk(PartitionId partition_id, const ChunkKey& key, Version seal,
                  Digest expected_digest, Callback<void> callback) override {
    submit_operation(&DiskStore::seal_chunk, std::move(callback), partition_id, key, seal,
                     expected_digest);
  }
  void read_layers(const ChunkKey& key, Callback<std::vector<ChunkFragment>> callback) override {
    submit_operation(&DiskStore::read_layers, std::move(callback), key);
  }
  void inspect_chunk(const ChunkKey& key, Callback<ChunkInspection> callback) override {
    submit_operation(&DiskStore::inspect_chunk, std::move(callback), key);
  }
  void restore_slots(const ChunkKey& key, Version seal, SlotMask lost_slots,
                     std::vector<ChunkFragment> layers, Callback<void> callback) override {
    submit_operation(&DiskStore::restore_slots, std::move(callback), key, seal, lost_slots,
                     std::move(layers));
  }
  void resolve_dropped_writes(const ChunkKey& key, LayerMap layer_map, bool is_unconditional,
                              Callback<void> callback) override {
    submit_operation(&DiskStore::resolve_dropped_writes,
                     refresh_dropped_writes_before(std::move(callback)), key, std::move(layer_map),
                     is_unconditional);
  }
  void invalidate_block(const ChunkKey& key, LayerId layer_id, std::uint32_t block_index,
                        Version version, Callback<void> callback) override {
    submit_operation(&DiskStore::invalidate_block, std::move(callback), key, layer_id, block_index,
                     version);
  }
  void revert_block(const ChunkKey& key, std::uint32_t block_index, Version version,
                    ChunkFragment replacement, Callback<void> callback) override {
    submit_operation(&DiskStore::revert_block, std::move(callback), key, block_index, version,
                     std::move(replacement));
  }
  void fold_chunk(const ChunkKey& key, LayerMap layer_map, Callback<void> callback) override {
    submit_operation(&DiskStore::fold_chunk, std::move(callback), key, std::move(layer_map));
  }
  void collect_chunks(const ChunkKey& first_key, std::optional<LayerMap> layer_map,
                      Callback<CollectionProgress> callback) override {
    submit_operation(&DiskStore::collect_chunks, std::move(callback), first_key,
                     std::move(layer_map));
  }
  void select_collectable_volumes(std::vector<VolumeGarbage> volumes,
                                  Callback<std::vector<VolumeId>> callback) override {
    submit_operation(&DiskStore::select_collectable_volumes, std::move(callback),
                     std::move(volumes));
  }
  void summarize_chunks(std::vector<ChunkKey> keys,
                        Callback<std::vector<ChunkSummary>> callback) override {
    submit_operation(&DiskStore::summarize_chunks, std::move(callback), std::move(keys));
  }
  void list_chunks(std::vector<PartitionId> partition_ids,
                   Callback<std::vector<std::vector<ChunkSummary>>> callback) override {
    submit_operation(&DiskStore::list_chunks, std::move(callback), std::move(partition_ids));
  }
  void get_partition_digests(std::vector<PartitionId> partition_ids,
                             Callback<std::vector<Digest>> callback) override {
    submit_operation(&DiskStore::get_partition_digests, std::move(callback),
                     std::move(partition_ids));
  }
  void get_bucket_digests(PartitionId partition_id,
                          Callback<std::vector<Digest>> callback) override {
    submit_operation(&DiskStore::get_bucket_digests, std::move(callback), partition_id);
  }
  void list_differing_chunks(PartitionId partition_id, std::vector<Digest> bucket_digests,
                             const ChunkKey& first_key, Callback<ChunkPage> callback) override {
    submit_operation(&DiskStore::list_differing_chunks, std::move(callback), partition_id,
                     std::move(bucket_digests), first_key);
  }
  void wait_for_mutations(Callback<void> callback) override {
    submit_operation(&DiskStore::wait_for_mutations, std::move(callback));
  }
  void list_volume_chunks(const ChunkKey& first_key, ChunkIndex end_chunk_index,
                          std::size_t max_count,
                          Callback<std::vector<ListedChunk>> callback) override {
    submit_operation(&DiskStore::list_volume_chunks, std::move(callback), first_key,
                     end_chunk_index, max_count);
  }
  void measure_volumes(std::vector<PartitionId> partition_ids,
                       Callback<std::vector<VolumeUsage>> callback) override {
    submit_operation(&DiskStore::measure_volumes, std::move(callback), std::move(partition_ids));
  }
  void measure_exclusive_data(VolumeId volume_id, std::vector<LayerSet> views,
                              std::vector<PartitionId> partition_ids,
                              Callback<std::vector<std::uint64_t>> callback) override {
    submit_operation(&DiskStore::measure_exclusive_data, std::move(callback), volume_id,
                     std::move(views), std::move(partition_ids));
  }
  void delete_partitions(std::vector<PartitionId> partition_ids, Callback<void> callback) override {
    submit_operation(&DiskStore::delete_partitions, std::move(callback), std::move(partition_ids));
  }
  void write_owner_record(std::string record, Callback<void> callback) override {
    submit_operation(&DiskStore::write_owner_record, std::move(callback), std::move(record));
  }
  void rewrite_metadata(Callback<void> callback) override {
    submit_operation(&DiskStore::rewrite_metadata, std::move(callback));
  }
  void evict_index_pages(const ChunkKey& key) override {
    loop_.send_task([this, key] { store_->evict_index_pages(key); });
  }

 private:
  /// The main loop owns it, so that a callback is destroyed there even if it never runs.
  class Operation {
   public:
    virtual ~Operation() = default;
  };

  template <typename Value, typename Start>
  class TypedOperation final : public Operation {
   public:
    TypedOperation(RemoteStore& owner, std::size_t index, Start start, Callback<Value> callback)
        : owner_(owner), index_(index), start_(std::move(start)), callback_(std::move(callback)) {}

    RequestGroup& get_group() { return group_; }

    /// Runs on the remote loop.
    void start_operation() {
      if (const std::span<const BlockAccess> accesses = group_.take_accesses();
          accesses.size() > 1) {
        prefetch_followers();
        owner_.store_->prefetch_index(accesses);
      }
      start_(*owner_.store_, [this](Result<Value> result) {
        result_.emplace(std::move(result));
        log_position_ = owner_.store_->get_log_position();
        owner_.return_path_.return_task([this] { finish_operation(); });
      });
    }

   private:
    /// The other loop has written them last.
    [[gnu::always_inline]] void prefetch_followers() const {
      for (const void* operation : group_.get_operations()) {
        storage::prefetch_objects(
            std::span(static_cast<const std::byte*>(operation), kPrefetchedOperationBytes));
      }
    }

    void finish_operation() {
      prefetch_followers();
      if (owner_.open_group_ == &group_) {
        owner_.open_group_ = nullptr;
      }
      const std::unique_ptr<Operation> self = owner_.operations_.take_value(index_);
      --owner_.pending_count_;
      owner_.log_position_ = log_position_;
      callback_(std::move(*result_));
    }

    RemoteStore& owner_;
    std::size_t index_;
    Start start_;
    Callback<Value> callback_;
    LogPosition log_position_ = 0;
    std::optional<Result<Value>> result_;
    RequestGroup group_;
  };

  struct SentOperation {
    const void* address;
    RequestGroup* group;
  };

  /// Calls `method` of the store on the remote loop, with `arguments` and a callback.
  template <typename Method, typename Value, typename... Arguments>
  SentOperation submit_operation(Method method, Callback<Value> callback,
                                 Arguments&&... arguments) {
    auto start = [method, ... arguments = std::forward<Arguments>(arguments)](
                     DiskStore& store, Callback<Value> finish) mutable {
      std::invoke(method, store, std::move(arguments)..., std::move(finish));
    };
    const std::size_t index = operations_.acquire_slot();
    auto operation = std::make_unique<TypedOperation<Value, decltype(start)>>(
        *this, index, std::move(start), std::move(callback));
    loop_.send_task([pointer = operation.get()] { pointer->start_operation(); });
    const SentOperation result{operation.get(), &operation->get_group()};
    operations_[index] = std::move(operation);
    ++pending_count_;
    return result;
  }

  void add_to_group(const BlockAccess& access, SentOperation operation) {
    if (open_group_ == nullptr || !open_group_->add_request(access, operation.address)) {
      open_group_ = operation.group;
      open_group_->add_request(access, operation.address);
    }
  }

  template <typename Value>
  std::decay_t<Value> call_getter(Value (DiskStore::*getter)() const) const {
    return loop_.call_exclusively([&] { return (*store_.*getter)(); });
  }

  /// Every request asks for these chunks, so the main loop has a copy.
  Callback<void> refresh_dropped_writes_before(Callback<void> callback) {
    return [this, callback = std::move(callback)](Result<void> result) mutable {
      if (result) {
        chunks_with_dropped_writes_ = call_getter(&DiskStore::list_chunks_with_dropped_writes);
      }
      callback(std::move(result));
    };
  }

  // The remote loop reads these three.
  RemoteLoop& loop_;
  ReturnPath return_path_;
  std::unique_ptr<DiskStore> store_;

  FailureHandler failure_handler_;
  mutable DiskLabel label_;
  mutable std::string owner_record_;
  std::vector<ListedChunk> chunks_with_dropped_writes_;
  std::size_t& pending_count_;
  LogPosition log_position_ = 0;
  SlotTable<std::unique_ptr<Operation>> operations_;
  /// The group of the last request, unless its operation has ended.
  RequestGroup* open_group_ = nullptr;
};

}  // namespace

std::unique_ptr<DiskStore> create_remote_store(RemoteLoop& loop, BlockDevice& device,
                                               const StoreOptions& options,
                                               DiskStore::FailureHandler failure_handler,
                                               std::size_t& pending_count) {
  return std::make_unique<RemoteStore>(loop, device, options, std::move(failure_handler),
                                       pending_count);
}

}  // namespace kobalt
