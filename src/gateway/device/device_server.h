#pragma once

#include <optional>
#include <stop_token>

#include "base/lifetime.h"
#include "gateway/device/device_resizer.h"
#include "gateway/device/write_recovery.h"
#include "gateway/host/server_resources.h"
#include "gateway/nbd/nbd_server.h"
#include "io/linux_event_loop.h"

namespace kobalt::device {

/// Serves an export as a block device of this machine's kernel, over a socket pair. The kernel
/// keeps the unanswered requests, so the device outlives this object and its process. Only
/// stop_serving, or the registry's sweep, ends it.
class DeviceServer final : public ExportServer, private ClientGate {
 public:
  /// See NbdSocketServer for `receive_buffer`.
  DeviceServer(LinuxEventLoop& loop, ServerResources& resources, Buffer receive_buffer,
               const proto::LocalExport& state, Volume& volume);
  ~DeviceServer() override;

  /// `path` becomes a symbolic link to the device.
  Result<void> listen_on_socket(const std::string& path) override;
  /// apply_export_settings allows no TCP address with this protocol.
  Result<void> listen_on_tcp(const std::string& /*address*/,
                             std::vector<std::string> /*export_names*/) override {
    return {};
  }
  void wait_until_ready(Callback<void> callback) override;
  [[nodiscard]] Result<void> check_unused() const override;
  [[nodiscard]] bool has_unrecorded_client() const override;
  void flush_host_cache(Callback<void> callback) override;
  void stop_serving() override;
  void suspend_serving() override;

 private:
  enum class State : std::uint8_t { kServing, kSuspended, kStopped };

  // The kernel cannot reconnect by itself, so the export's ledger needs no record of it.
  bool admit_client(const proto::ClientId& /*client*/) override { return true; }
  void release_client(const proto::ClientId& client) override { record_close(client); }
  void record_close(const proto::ClientId& client) override;

  void start_flush(std::uint32_t index, Callback<void> callback);
  /// Gives the device a socket if it has none, and requests the volume's size.
  void start_update();
  [[nodiscard]] bool is_connected() const;
  void close_connection();
  /// Serves one end of a new socket pair, and returns the other.
  Result<FileDescriptor> open_connection();
  void finish_update(const Result<std::uint32_t>& index);
  /// Keeps a link that another program has pointed at a device on top of this one, and repeats
  /// until stop_serving.
  Result<void> publish_link(std::uint32_t index);
  void schedule_update(Duration delay);
  void check_invariants() const;

  LinuxEventLoop& loop_;
  DeviceRegistry& registry_;
  Buffer receive_buffer_;
  Volume& volume_;
  std::string volume_name_;
  /// The size is that of the last update.
  DeviceSettings settings_;
  std::string link_path_;
  State state_ = State::kServing;
  /// Set while the link leads to the device, or to one on top of it.
  std::optional<std::uint32_t> index_;
  bool is_updating_ = false;
  bool has_update_failed_ = false;
  std::vector<Callback<void>> readiness_callbacks_;
  /// Ends a running flush_host_cache.
  std::stop_source flush_stop_source_;
  /// Belongs to the connection, which it outlives.
  std::unique_ptr<WriteRecovery> write_recovery_;
  nbd::Server server_;
  DeviceResizer resizer_;
  Timer update_timer_;
  Timer link_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt::device
