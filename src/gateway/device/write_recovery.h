#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/nbd/nbd_write_log.h"
#include "io/timer.h"

namespace kobalt::device {

/// Keeps the nbd::WriteLog of one connection in a file, and ends its recovery once the kernel has
/// repeated the writes of the earlier connections.
class WriteRecovery {
 public:
  /// Precedes the connection. `device_index` is empty if the device does not exist yet.
  /// `progress_handler` runs when the log may have a write that can start.
  static Result<std::unique_ptr<WriteRecovery>> start_recovery(
      EventLoop& loop, const std::string& log_path, std::optional<std::uint32_t> device_index,
      Generation generation, Task progress_handler);

  WriteRecovery(EventLoop& loop, std::shared_ptr<nbd::WriteLog::Storage> storage,
                std::optional<std::uint32_t> device_index, Generation generation,
                Task progress_handler);

  [[nodiscard]] nbd::WriteLog& get_log() { return log_; }
  /// The kernel has the connection's socket.
  void mark_connected() { is_connected_ = true; }

 private:
  void poll_device(std::uint32_t device_index);

  std::shared_ptr<nbd::WriteLog::Storage> storage_;
  nbd::WriteLog log_;
  Task progress_handler_;
  bool is_connected_ = false;
  /// The polls since the kernel has had the socket. Unlike a clock, they stop with the process.
  int poll_count_ = 0;
  /// The consecutive ones at which the kernel had no other writes in flight than the log.
  int settled_poll_count_ = 0;
  Timer poll_timer_;
};

}  // namespace kobalt::device
