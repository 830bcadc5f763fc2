#include "store_harness.h"

namespace kobalt {

void StoreHarness::restart_process() {
  crash_process();
  process_ = std::make_unique<Process>(scheduler);
  process_->device = disk.open_device(process_->loop);
  BlockDevice& device =
      cipher ? process_->encrypted_device.emplace(*process_->device, cipher) : *process_->device;
  process_->store = DiskStore::create(process_->loop, device, options, [this](const Error& error) {
    process_->failures.push_back(error.code);
  });
}

Result<void> StoreHarness::format_disk(DiskFormat format) {
  restart_process();
  DiskLabel label = kLabel;
  label.is_encrypted = cipher != nullptr;
  return wait_for_result<void>(
      [&](auto callback) { get_store().format_disk(label, format, callback); });
}

Result<void> StoreHarness::open_disk() {
  restart_process();
  return wait_for_result<void>([&](auto callback) { get_store().open_disk(callback); });
}

Result<void> StoreHarness::salvage_disk() {
  restart_process();
  return call_store<void>(&DiskStore::salvage_disk);
}

Result<void> StoreHarness::merge_fragment(const ChunkKey& key, ChunkFragment fragment,
                                          SpacePolicy space_policy) {
  return wait_for_result<void>([&](auto callback) {
    get_store().merge_fragment(get_partition_id(key), key, std::move(fragment), space_policy,
                               callback);
  });
}

Result<void> StoreHarness::seal_chunk(const ChunkKey& key, Version seal, Digest expected_digest) {
  return wait_for_result<void>([&](auto callback) {
    get_store().seal_chunk(get_partition_id(key), key, seal, expected_digest, callback);
  });
}

Result<ChunkFragment> StoreHarness::read_fragment(const ChunkKey& key, BlockRange range,
                                                  const LayerSet& layers) {
  return wait_for_result<ChunkFragment>([&](auto callback) {
    get_store().read_fragment(key, layers, range, ReadMode::kWithData, callback);
  });
}

void StoreHarness::collect_chunks(const ChunkKey& first_key,
                                  const std::optional<LayerMap>& layer_map,
                                  Callback<void> callback) {
  get_store().collect_chunks(
      first_key, layer_map,
      [this, layer_map,
       callback = std::move(callback)](const Result<CollectionProgress>& progress) mutable {
        if (progress && progress->next_key) {
          collect_chunks(*progress->next_key, layer_map, std::move(callback));
        } else {
          callback(progress.map([](const CollectionProgress&) {}));
        }
      });
}

Result<void> StoreHarness::fold_volume(VolumeId volume_id, const LayerMap& layer_map) {
  return wait_for_result<void>(
      [&](auto callback) { collect_chunks({volume_id}, layer_map, callback); });
}

Result<void> StoreHarness::delete_volume(VolumeId volume_id) {
  return wait_for_result<void>(
      [&](auto callback) { collect_chunks({volume_id}, std::nullopt, callback); });
}

Result<void> StoreHarness::write_owner_record(std::string record) {
  return wait_for_result<void>(
      [&](auto callback) { get_store().write_owner_record(std::move(record), callback); });
}

}  // namespace kobalt
