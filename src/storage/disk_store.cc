#include "storage/disk_store.h"

#include <spdlog/spdlog.h>

#include "storage/open_store.h"
#include "storage/recovery.h"

namespace kobalt {
namespace storage {
namespace {

class LoggedDiskStore final : public DiskStore {
 public:
  LoggedDiskStore(EventLoop& loop, BlockDevice& device, const StoreOptions& options,
                  FailureHandler failure_handler)
      : loop_(loop),
        device_(device),
        options_(options),
        failure_handler_(std::move(failure_handler)) {}

  void open_disk(Callback<void> callback) override {
    if (reject_small_device(callback)) {
      return;
    }
    device_.read_run({0, Geometry::kHeaderBlocks}, [this, callback = std::move(callback)](
                                                       Result<Buffer> header) mutable {
      const Result<Superblock> superblock = header.and_then([this](const Buffer& data) {
        return decode_superblock(data.get_span(), device_.get_size_bytes(), label_);
      });
      if (!superblock) {
        callback(forward_error(superblock));
        return;
      }
      state_ = std::make_unique<StoreState>(*superblock);
      recovery_ = std::make_unique<Recovery>(device_, *state_);
      recovery_->recover_state(make_open_completion(std::move(callback)));
    });
  }

  void format_disk(const DiskLabel& label, Callback<void> callback) override {
    if (reject_small_device(callback)) {
      return;
    }
    label_ = label;
    state_ = std::make_unique<StoreState>(Superblock{
        .label = label,
        .format_id = loop_.generate_random(),
        .geometry = Geometry::compute_for_disk(device_.get_size_bytes(), options_.max_log_bytes)});
    write_superblock(device_, state_->superblock, make_open_completion(std::move(callback)));
  }

  [[nodiscard]] const DiskLabel& get_label() const override { return label_; }

  [[nodiscard]] LogPosition get_log_position() const override {
    return store_ ? state_->log_position : 0;
  }

  [[nodiscard]] DiskUsage get_usage() const override {
    return store_ ? store_->get_context().policy.get_usage() : DiskUsage{};
  }

  void merge_fragment(PartitionId partition_id, const ChunkKey& key, ChunkFragment fragment,
                      SpacePolicy space_policy, Callback<void> callback) override {
    get_store().get_writer().merge_fragment(partition_id, key, std::move(fragment), space_policy,
                                            std::move(callback));
  }

  void seal_chunk(PartitionId partition_id, const ChunkKey& key, Version seal,
                  Digest expected_digest, Callback<void> callback) override {
    get_store().get_writer().seal_chunk(partition_id, key, seal, expected_digest,
                                        std::move(callback));
  }

  void adopt_seal(PartitionId partition_id, const ChunkKey& key, Version seal,
                  std::vector<ChunkFragment> layers, SpacePolicy space_policy,
                  Callback<void> callback) override {
    get_store().get_writer().adopt_seal(partition_id, key, seal, std::move(layers), space_policy,
                                        std::move(callback));
  }

  void read_fragment(const ChunkKey& key, const LayerSet& layers, BlockRange range, ReadMode mode,
                     Callback<ChunkFragment> callback) override {
    get_store().get_fragment_reader().read_fragment(key, layers, range, mode, std::move(callback));
  }

  void read_layers(const ChunkKey& key, Callback<std::vector<ChunkFragment>> callback) override {
    get_store().get_fragment_reader().read_layers(key, std::move(callback));
  }

  void fold_chunk(const ChunkKey& key, LayerMap layer_map, Callback<void> callback) override {
    get_store().get_remover().fold_chunk(key, std::move(layer_map), std::move(callback));
  }

  void fold_volume(VolumeId volume_id, LayerMap layer_map, Callback<void> callback) override {
    get_store().get_remover().fold_volume(volume_id, std::move(layer_map), std::move(callback));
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

  [[nodiscard]] std::vector<VolumeId> list_volumes() const override {
    return get_store().get_summary_reader().list_volumes();
  }

  void delete_partitions(std::vector<PartitionId> partition_ids, Callback<void> callback) override {
    get_store().get_remover().delete_partitions(std::move(partition_ids), std::move(callback));
  }

  void delete_volume(VolumeId volume_id, Callback<void> callback) override {
    get_store().get_remover().delete_volume(volume_id, std::move(callback));
  }

  void write_owner_record(std::string record, Callback<void> callback) override {
    get_store().get_writer().write_owner_record(std::move(record), std::move(callback));
  }

  [[nodiscard]] std::string_view get_owner_record() const override {
    return state_ ? std::string_view(state_->owner_record) : std::string_view();
  }

  void rewrite_metadata(Callback<void> callback) override {
    get_store().rewrite_metadata(std::move(callback));
  }

  void evict_index_pages(const ChunkKey& key) override { get_store().evict_index_pages(key); }

 private:
  [[nodiscard]] OpenStore& get_store() const {
    KOBALT_CHECK(store_ != nullptr);
    return *store_;
  }

  /// Returns true, and takes `callback`, if the device is too small for a store.
  bool reject_small_device(Callback<void>& callback) {
    if (device_.get_size_bytes() >= Geometry::kMinDiskBytes) {
      return false;
    }
    loop_.defer_task(lifetime_.guard([this, callback = std::move(callback)]() mutable {
      callback(make_error(ErrorCode::kInvalidArgument,
                          "the disk has size_bytes={}, and a store needs at least {}",
                          device_.get_size_bytes(), Geometry::kMinDiskBytes));
    }));
    return true;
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
      store_ = std::make_unique<OpenStore>(loop_, device_, *state_, options_);
      store_->start_serving(std::move(failure_handler_), std::move(callback));
    };
  }

  EventLoop& loop_;
  DeviceAccess device_;
  StoreOptions options_;
  FailureHandler failure_handler_;
  DiskLabel label_;
  std::unique_ptr<StoreState> state_;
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
