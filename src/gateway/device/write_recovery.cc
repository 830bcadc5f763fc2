#include "gateway/device/write_recovery.h"

#include <utility>

#include "gateway/device/device_registry.h"
#include "io/shared_file.h"

namespace kobalt::device {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
/// The kernel does not count a write between its timeout and its next transmission.
constexpr int kMinSettledPollCount = 3;
/// Exceeds the kernel's repeat interval of 1 s, which it rounds up by at most another second.
constexpr int kRepeatTimeoutPollCount = std::chrono::seconds(3) / kPollInterval;

}  // namespace

Result<std::unique_ptr<WriteRecovery>> WriteRecovery::start_recovery(
    EventLoop& loop, const std::string& log_path, std::optional<std::uint32_t> device_index,
    Generation generation, Task progress_handler) {
  return open_shared_file(log_path)
      .and_then([&](const FileDescriptor& file) {
        return map_shared_file<nbd::WriteLog::Storage>(file, log_path);
      })
      .map([&](std::shared_ptr<nbd::WriteLog::Storage> storage) {
        if (!device_index) {
          storage->clear_entries();
        }
        return std::make_unique<WriteRecovery>(loop, std::move(storage), device_index, generation,
                                               std::move(progress_handler));
      });
}

WriteRecovery::WriteRecovery(EventLoop& loop, std::shared_ptr<nbd::WriteLog::Storage> storage,
                             std::optional<std::uint32_t> device_index, Generation generation,
                             Task progress_handler)
    : storage_(std::move(storage)),
      log_(*storage_, device_index ? count_in_flight_writes(*device_index) : 0, generation),
      progress_handler_(std::move(progress_handler)),
      poll_timer_(loop) {
  if (device_index && log_.is_recovering()) {
    poll_device(*device_index);
  }
}

void WriteRecovery::poll_device(std::uint32_t device_index) {
  // A resize after the connection's start may wait for a deferred write.
  is_connected_ |= log_.get_unanswered_count() > 0;
  const bool is_overdue = is_connected_ && ++poll_count_ > kRepeatTimeoutPollCount;
  const bool is_settled = count_in_flight_writes(device_index) <= log_.get_unanswered_count();
  settled_poll_count_ = is_settled ? settled_poll_count_ + 1 : 0;
  if (settled_poll_count_ >= kMinSettledPollCount &&
      (is_overdue || log_.has_matched_all_entries())) {
    log_.end_recovery();
    progress_handler_();
    return;
  }
  if (is_overdue) {
    log_.quiesce_writes();
  }
  poll_timer_.start(kPollInterval, [this, device_index] { poll_device(device_index); });
}

}  // namespace kobalt::device
