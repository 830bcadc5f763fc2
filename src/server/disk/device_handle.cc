#include "server/disk/device_handle.h"

#include <utility>

#include "security/xts_cipher.h"
#include "server/disk/remote_store.h"
#include "storage/device/superblock_io.h"

namespace kobalt {

Result<std::unique_ptr<DeviceHandle>> DeviceHandle::open_device(EventLoop& main_loop,
                                                                const ServerOptions& options,
                                                                const std::string& path,
                                                                WatchedDevice::Handlers handlers,
                                                                Task takeover_handler) {
  const Result<RemoteLoop*> remote_loop = options.get_disk_loop(path);
  if (!remote_loop) {
    return forward_error(remote_loop);
  }
  std::unique_ptr<DeviceHandle> handle(
      new DeviceHandle(main_loop, options, *remote_loop, std::move(handlers)));
  DeviceHandle& self = *handle;
  self.takeover_handler_ = std::move(takeover_handler);
  WatchedDevice::Handlers forwarding_handlers{
      [&self](const Error& error) {
        self.run_on_main_loop([&self, error] { self.handlers_.handle_hang(error); });
      },
      [&self] { self.run_on_main_loop([&self] { self.handlers_.handle_probe_error(); }); }};
  Result<void> opened;
  self.run_on_disk_loop([&] {
    opened = options.open_device(path).map([&](std::unique_ptr<BlockDevice> device) {
      self.device_ = std::make_unique<WatchedDevice>(
          self.disk_loop_, std::move(device), options.disk_timeout, std::move(forwarding_handlers));
      self.fenced_device_ = std::make_unique<FencedDevice>(
          self.disk_loop_, *self.device_, options.machine_id + "/" + options.address,
          [&self] { self.run_on_main_loop([&self] { self.takeover_handler_(); }); });
      self.signature_tracker_.emplace(self.disk_loop_, *self.fenced_device_);
    });
  });
  return opened.map([&] { return std::move(handle); });
}

DeviceHandle::DeviceHandle(EventLoop& main_loop, const ServerOptions& options,
                           RemoteLoop* remote_loop, WatchedDevice::Handlers handlers)
    : options_(options),
      remote_loop_(remote_loop),
      disk_loop_(remote_loop != nullptr ? remote_loop->get_loop() : main_loop),
      handlers_(std::move(handlers)) {}

DeviceHandle::~DeviceHandle() {
  run_on_disk_loop([this] {
    label_access_.reset();
    eraser_.reset();
    blank_check_.reset();
    key_slot_writer_.reset();
    encrypted_device_.reset();
    signature_tracker_.reset();
    fenced_device_.reset();
    device_.reset();
  });
}

std::unique_ptr<DiskStore> DeviceHandle::create_store(const std::optional<Secret>& disk_key,
                                                      DiskStore::FailureHandler failure_handler) {
  BlockDevice* device = &*signature_tracker_;
  if (disk_key) {
    run_on_disk_loop([&] {
      device = &encrypted_device_.emplace(*fenced_device_, std::make_shared<XtsCipher>(*disk_key));
    });
  }
  if (remote_loop_ == nullptr) {
    return DiskStore::create(disk_loop_, *device, options_.store, std::move(failure_handler));
  }
  return create_remote_store(*remote_loop_, *device, options_.store, std::move(failure_handler),
                             pending_operation_count_);
}

void DeviceHandle::read_label(Callback<DiskLabel> callback) {
  auto finish = [this, callback = std::move(callback)](
                    const Result<storage::Superblock>& superblock) mutable {
    const bool has_label = superblock || superblock.error().code == ErrorCode::kCorrupted;
    run_on_main_loop([label = has_label ? Result<DiskLabel>(label_) : forward_error(superblock),
                      callback = std::move(callback)]() mutable { callback(std::move(label)); });
  };
  run_on_disk_loop([&] {
    label_access_.emplace(disk_loop_, *device_, options_.store.first_retry_delay);
    storage::read_superblock(*label_access_, label_, std::move(finish));
  });
}

template <typename Value>
Callback<Value> DeviceHandle::forward_to_main_loop(Callback<Value> callback) {
  return [this, callback = std::move(callback)](const Result<Value>& result) mutable {
    run_on_main_loop(std::bind_front(std::move(callback), result));
  };
}

void DeviceHandle::acquire_device(bool is_takeover, Callback<void> callback) {
  run_on_disk_loop([&] {
    fenced_device_->acquire_device(is_takeover, forward_to_main_loop<void>(std::move(callback)));
  });
}

void DeviceHandle::check_signatures(std::vector<EmbeddedSignature> signatures, bool is_encrypted,
                                    Callback<void> callback) {
  auto check_record = [this, is_encrypted, signatures = std::move(signatures),
                       callback = forward_to_main_loop<void>(std::move(callback))](
                          const storage::VerifiedBlocks& blocks) mutable {
    const SignatureRecord record = SignatureRecord::decode_block(blocks.data.get_span());
    signature_tracker_->adopt_record(record);
    callback(blocks.outage ? tl::unexpected(*blocks.outage)
                           : record.check_signatures(signatures, is_encrypted));
  };
  run_on_disk_loop([&] {
    const storage::BlockRun run{kSignatureRecordOffsetBytes / kBlockBytes, 1};
    label_access_->read_checked(
        {&run, 1}, [](std::uint32_t /*index*/, ByteSpan /*block*/) { return true; },
        std::move(check_record));
  });
}

void DeviceHandle::record_search(std::span<const EmbeddedSignature> signatures) {
  run_on_disk_loop([&] { signature_tracker_->record_search(signatures); });
}

void DeviceHandle::erase_device(Callback<void> callback) {
  run_on_disk_loop(
      [&] { eraser_.emplace(*fenced_device_, forward_to_main_loop<void>(std::move(callback))); });
}

void DeviceHandle::check_blank_device(Callback<bool> callback) {
  run_on_disk_loop([&] {
    blank_check_.emplace(*fenced_device_, forward_to_main_loop<bool>(std::move(callback)));
  });
}

void DeviceHandle::write_key_slots(const Buffer& block, Callback<void> callback) {
  run_on_disk_loop([&] {
    key_slot_writer_.emplace(*fenced_device_, Buffer::copy_from(block.get_span()),
                             forward_to_main_loop<void>(std::move(callback)));
  });
}

template <typename Value>
Value DeviceHandle::call_getter(Value (WatchedDevice::*getter)() const) const {
  Value value{};
  run_on_disk_loop([&] { value = (*device_.*getter)(); });
  return value;
}

std::uint64_t DeviceHandle::get_size_bytes() const {
  return call_getter(&WatchedDevice::get_size_bytes);
}

Duration DeviceHandle::get_latency() const { return call_getter(&WatchedDevice::get_latency); }

Duration DeviceHandle::get_silence() const { return call_getter(&WatchedDevice::get_silence); }

void DeviceHandle::disconnect_device() {
  run_on_disk_loop([this] { device_->disconnect_device(); });
}

bool DeviceHandle::is_disconnected() const { return call_getter(&WatchedDevice::is_disconnected); }

bool DeviceHandle::is_idle() const {
  return pending_operation_count_ == 0 && call_getter(&WatchedDevice::is_idle);
}

void DeviceHandle::run_on_disk_loop(absl::FunctionRef<void()> function) const {
  remote_loop_ != nullptr ? remote_loop_->run_exclusively(function) : function();
}

void DeviceHandle::run_on_main_loop(Task task) const {
  remote_loop_ != nullptr ? remote_loop_->return_task(lifetime_.guard(std::move(task))) : task();
}

}  // namespace kobalt
