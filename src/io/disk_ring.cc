#include "io/disk_ring.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <mutex>
#include <utility>

namespace kobalt {
namespace {

constexpr unsigned kSubmissionQueueSize = 256;
/// Also the limit of concurrent attempts, so that the queue never overflows.
constexpr unsigned kCompletionQueueSize = 2048;
constexpr std::chrono::seconds kDrainTimeout(2);

void retain_until_exit(SlotTable<DiskOperation> operations) {
  static std::mutex mutex;
  static auto& tables = *new std::deque<SlotTable<DiskOperation>>();
  const std::scoped_lock lock(mutex);
  tables.push_back(std::move(operations));
}

void prepare_entry(io_uring_sqe& entry, const DiskOperation& operation) {
  const int descriptor = operation.file->descriptor.get_number();
  const std::span<std::byte> bytes = operation.get_remaining_bytes();
  const std::uint64_t offset_bytes = operation.get_remaining_offset();
  switch (operation.type) {
    case DiskOperation::Type::kRead:
      io_uring_prep_read(&entry, descriptor, bytes.data(), bytes.size(), offset_bytes);
      break;
    case DiskOperation::Type::kWrite:
      io_uring_prep_write(&entry, descriptor, bytes.data(), bytes.size(), offset_bytes);
      break;
    case DiskOperation::Type::kFlush:
      io_uring_prep_fsync(&entry, descriptor, IORING_FSYNC_DATASYNC);
      break;
  }
  io_uring_sqe_set_flags(&entry, operation.file->may_block ? IOSQE_ASYNC : 0);
}

}  // namespace

DiskRing::~DiskRing() {
  if (!is_open_) {
    return;
  }
  const auto deadline = std::chrono::steady_clock::now() + kDrainTimeout;
  while (io_uring_cq_ready(&ring_) + io_uring_sq_ready(&ring_) < attempt_count_) {
    if (std::chrono::steady_clock::now() >= deadline) {
      spdlog::warn("a disk has not completed its operations within {} s", kDrainTimeout.count());
      // The kernel may still access their buffers, which therefore must never be reused.
      retain_until_exit(std::move(operations_));
      break;
    }
    io_uring_cqe* completion = nullptr;
    __kernel_timespec timeout{.tv_sec = 0, .tv_nsec = 100'000'000};
    io_uring_wait_cqes(&ring_, &completion, io_uring_cq_ready(&ring_) + 1, &timeout, nullptr);
  }
  io_uring_queue_exit(&ring_);
}

Result<void> DiskRing::open_ring() {
  // With IORING_SETUP_COOP_TASKRUN, a completion would wait for the next system call of the thread
  // that submitted it, which may be running another loop by then.
  io_uring_params parameters{.cq_entries = kCompletionQueueSize,
                             .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL};
  if (const int result = io_uring_queue_init_params(kSubmissionQueueSize, &ring_, &parameters);
      result < 0) {
    return make_system_error(ErrorCode::kIoError,
                             "cannot create an io_uring instance (it needs Linux 5.19 or later, "
                             "and must not be disabled by sysctl or seccomp)",
                             -result);
  }
  is_open_ = true;
  // Each attempt that blocks occupies a kernel thread, of which there are 4 per core by default.
  std::array<unsigned, 2> max_worker_counts = {kCompletionQueueSize, 0};
  io_uring_register_iowq_max_workers(&ring_, max_worker_counts.data());
  Buffer::enable_huge_pages();
  return watch_descriptor(FileDescriptor(::fcntl(ring_.ring_fd, F_DUPFD_CLOEXEC, 0)), EPOLLIN);
}

void DiskRing::start_operation(DiskOperation operation) {
  queue_attempt(operations_.add_value(std::move(operation)));
}

void DiskRing::handle_events(std::uint32_t /*events*/) {
  for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
    io_uring_cqe* completion = nullptr;
    KOBALT_CHECK(io_uring_peek_cqe(&ring_, &completion) == 0);
    const std::size_t index = io_uring_cqe_get_data64(completion);
    const int attempt_result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    --attempt_count_;
    --get_queue(index).attempt_count;
    finish_attempt(index, attempt_result);
  }
  if (can_submit_any()) {
    schedule_flush();
  }
}

void DiskRing::flush_output() {
  for (auto& [descriptor, queue] : queues_) {
    while (can_submit(queue) && io_uring_sq_space_left(&ring_) > 0) {
      io_uring_sqe& entry = *io_uring_get_sqe(&ring_);
      prepare_entry(entry, operations_[queue.waiting_indexes.front()]);
      io_uring_sqe_set_data64(&entry, queue.waiting_indexes.front());
      queue.waiting_indexes.pop_front();
      ++queue.attempt_count;
      ++attempt_count_;
    }
  }
  // Entries that the kernel refuses for lack of memory stay in the submission queue.
  const int result = io_uring_submit(&ring_);
  KOBALT_CHECK(result >= 0 || result == -EAGAIN || result == -ENOMEM || result == -EINTR);
  if (can_submit_any() || io_uring_sq_ready(&ring_) > 0) {
    schedule_flush();
  }
}

DiskRing::FileQueue& DiskRing::get_queue(std::size_t index) {
  return queues_[operations_[index].file->descriptor.get_number()];
}

bool DiskRing::can_submit(const FileQueue& queue) const {
  // A file takes at most half of what the others leave, so a hung disk cannot stall them.
  return !queue.waiting_indexes.empty() &&
         queue.attempt_count + attempt_count_ < kCompletionQueueSize;
}

bool DiskRing::can_submit_any() const {
  return std::ranges::any_of(queues_,
                             [this](const auto& entry) { return can_submit(entry.second); });
}

void DiskRing::queue_attempt(std::size_t index) {
  get_queue(index).waiting_indexes.push_back(index);
  schedule_flush();
}

void DiskRing::finish_attempt(std::size_t index, int attempt_result) {
  std::optional<Result<void>> result = operations_[index].record_attempt(attempt_result);
  if (!result) {
    queue_attempt(index);
    return;
  }
  DiskOperation operation = operations_.take_value(index);
  if (!std::exchange(operation.file, nullptr)->is_abandoned) {
    operation.callback(std::move(*result));
  }
}

}  // namespace kobalt
