#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "server/disk/blank_device_check.h"
#include "server/disk/device_eraser.h"
#include "server/disk/fenced_device.h"
#include "server/disk/key_slot_writer.h"
#include "server/disk/signature_tracker.h"
#include "server/server_options.h"
#include "storage/device/device_access.h"
#include "storage/encrypted_device.h"

namespace kobalt {

/// The main loop's access to a WatchedDevice and its stores, which run on the disk's own loop if
/// ServerOptions::get_disk_loop names one. Every handler and callback runs on the main loop. Each
/// method suspends the disk's loop, so none is for the path of a request.
class DeviceHandle {
 public:
  /// `options` outlive the handle.
  static Result<std::unique_ptr<DeviceHandle>> open_device(EventLoop& main_loop,
                                                           const ServerOptions& options,
                                                           const std::string& path,
                                                           WatchedDevice::Handlers handlers,
                                                           Task takeover_handler);
  ~DeviceHandle();

  /// As DiskStore::create. The handle outlives the store. With `disk_key`, the store is encrypted.
  /// Requires that no earlier store exists.
  std::unique_ptr<DiskStore> create_store(const std::optional<Secret>& disk_key,
                                          DiskStore::FailureHandler failure_handler);

  /// Writes nothing. Fails as DiskStore::open_disk does, but a damaged store has its label.
  /// Requires a device that is large enough for a store.
  void read_label(Callback<DiskLabel> callback);

  /// See FencedDevice.
  void acquire_device(bool is_takeover, Callback<void> callback);

  /// Reads the device's SignatureRecord, and passes on the result of its check_signatures. Must
  /// precede the first store of a device that has a label.
  void check_signatures(std::vector<EmbeddedSignature> signatures, bool is_encrypted,
                        Callback<void> callback);
  /// See SignatureTracker::record_search.
  void record_search(std::span<const EmbeddedSignature> signatures);

  /// See DeviceEraser. Requires that no store exists.
  void erase_device(Callback<void> callback);

  /// See BlankDeviceCheck. Requires that no store exists.
  void check_blank_device(Callback<bool> callback);

  /// See KeySlotWriter. Requires that no earlier call is running.
  void write_key_slots(const Buffer& block, Callback<void> callback);

  // See WatchedDevice.
  [[nodiscard]] std::uint64_t get_size_bytes() const;
  [[nodiscard]] Duration get_latency() const;
  [[nodiscard]] Duration get_silence() const;
  void disconnect_device();
  [[nodiscard]] bool is_disconnected() const;
  /// Also false while a store's operation or its result is on the way between the loops.
  [[nodiscard]] bool is_idle() const;

 private:
  DeviceHandle(EventLoop& main_loop, const ServerOptions& options, RemoteLoop* remote_loop,
               WatchedDevice::Handlers handlers);

  void run_on_disk_loop(absl::FunctionRef<void()> function) const;
  void run_on_main_loop(Task task) const;
  /// Returns a callback for the disk's loop that runs `callback` on the main loop.
  template <typename Value>
  Callback<Value> forward_to_main_loop(Callback<Value> callback);
  template <typename Value>
  Value call_getter(Value (WatchedDevice::*getter)() const) const;

  const ServerOptions& options_;
  /// Null if the disk's loop is the main loop.
  RemoteLoop* remote_loop_;
  EventLoop& disk_loop_;
  WatchedDevice::Handlers handlers_;
  Task takeover_handler_;
  std::unique_ptr<WatchedDevice> device_;
  /// The stores write through this.
  std::unique_ptr<FencedDevice> fenced_device_;
  /// These belong to the disk's loop.
  std::optional<SignatureTracker> signature_tracker_;
  std::optional<EncryptedDevice> encrypted_device_;
  std::optional<DeviceEraser> eraser_;
  std::optional<BlankDeviceCheck> blank_check_;
  std::optional<KeySlotWriter> key_slot_writer_;
  std::optional<storage::DeviceAccess> label_access_;
  DiskLabel label_;
  std::size_t pending_operation_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace kobalt
