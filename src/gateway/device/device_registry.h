#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "gateway/device/nbd_driver.h"
#include "gateway/device/sysfs.h"
#include "gateway/exports/export_state.pb.h"

namespace kobalt::device {

/// The kernel devices of one gateway, including those of its earlier processes. A device belongs
/// for good to the export session in its identifier, so the requests that the kernel repeats never
/// reach a later attachment. Thread-safe.
class DeviceRegistry {
 public:
  /// `owner` distinguishes this gateway from the others of its kernel, and outlasts a restart.
  explicit DeviceRegistry(std::string_view owner);

  [[nodiscard]] std::string format_identifier(const proto::LocalExport& state) const;
  /// A device that has a claim is never disconnected, and one that has none is never connected.
  void add_claim(const std::string& identifier);
  void remove_claim(const std::string& identifier);
  /// Whether disconnect_unclaimed_devices may have work.
  [[nodiscard]] bool needs_sweep() const { return needs_sweep_; }

  /// Returns false if the gateway is stopping. Otherwise end_resize follows. See DeviceResizer.
  [[nodiscard]] bool try_begin_resize();
  void end_resize();
  /// Refuses further resizes. Until it returns true, one is running, so the devices must be served.
  [[nodiscard]] bool try_stop_resizes();

  [[nodiscard]] std::optional<std::uint32_t> find_device(const std::string& identifier) const;

  // These block. See nbd_driver.h.

  /// Gives `socket` to the device, which is created if it is missing. Returns its index.
  Result<std::uint32_t> connect_device(const DeviceSettings& settings, int socket);
  /// Disconnects the device and removes its link, unless it has a claim.
  void remove_device(const std::string& identifier);
  /// Removes the devices that had no claim in the previous call either. Requires that every export
  /// has been restored, and that the gateway is not stopping.
  void disconnect_unclaimed_devices();

 private:
  [[nodiscard]] bool has_claim(const std::string& identifier) const;
  Result<std::uint32_t> connect_or_create(const DeviceSettings& settings, int socket);

  std::string identifier_prefix_;
  /// Held from the check of a claim until the kernel has answered. Guards `unclaimed_identifiers_`.
  std::mutex driver_mutex_;
  std::set<std::string> unclaimed_identifiers_;
  mutable std::mutex claim_mutex_;
  std::multiset<std::string> claims_;
  /// `claim_mutex_` also guards these two.
  int resize_count_ = 0;
  bool is_stopping_ = false;
  std::atomic<bool> needs_sweep_ = true;
};

/// Returns the path of the nbd::WriteLog of the device that `link_path` leads to.
std::string get_write_log_path(const std::string& link_path);

}  // namespace kobalt::device
