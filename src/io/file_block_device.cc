#include "io/file_block_device.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <thread>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "io/disk_discard.h"
#include "io/disk_ring.h"
#include "io/write_cache_setting.h"

namespace kobalt {
namespace {

constexpr Duration kLockRetryInterval = std::chrono::milliseconds(10);

/// Returns 0 on an error. It uses cached attributes, so a file system that hangs does not block it.
std::uint64_t measure_size(int descriptor) {
  struct statx status{};
  if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_SIZE,
              &status) != 0 ||
      (S_ISBLK(status.stx_mode) && ::ioctl(descriptor, BLKGETSIZE64, &status.stx_size) != 0)) {
    return 0;
  }
  return status.stx_size / kBlockBytes * kBlockBytes;
}

/// O_EXCL has claimed a block device already, and udev would wait for a lock on one to end.
bool lock_file(int descriptor) {
  struct stat status{};
  return (::fstat(descriptor, &status) == 0 && S_ISBLK(status.st_mode)) ||
         ::flock(descriptor, LOCK_EX | LOCK_NB) == 0;
}

/// Validates operations. A subclass executes them.
class FileBlockDevice : public BlockDevice {
 public:
  FileBlockDevice(EventLoop& loop, DiskFile file, std::uint64_t size_bytes)
      : event_loop_(loop),
        file_(std::make_shared<DiskFile>(std::move(file))),
        size_bytes_(size_bytes) {}
  ~FileBlockDevice() override { file_->is_abandoned = true; }

  [[nodiscard]] std::uint64_t get_size_bytes() const override {
    size_bytes_ = std::max(size_bytes_, measure_size(file_->descriptor.get_number()));
    return size_bytes_;
  }

  void read_blocks(std::uint64_t offset_bytes, Buffer destination,
                   Callback<void> callback) override {
    check_extent(offset_bytes, destination);
    start_operation({DiskOperation::Type::kRead, file_, offset_bytes, std::move(destination),
                     std::move(callback)});
  }

  void write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    check_extent(offset_bytes, data);
    start_operation(
        {DiskOperation::Type::kWrite, file_, offset_bytes, std::move(data), std::move(callback)});
  }

  void flush_writes(Callback<void> callback) override {
    start_operation({DiskOperation::Type::kFlush, file_, 0, {}, std::move(callback)});
  }

  void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<void> callback) override {
    const auto result = std::make_shared<Result<void>>();
    event_loop_.run_in_background(
        [=, file = file_] { *result = discard_range(*file, offset_bytes, size_bytes); },
        [result, file = file_, callback = std::move(callback)]() mutable {
          if (!std::exchange(file, nullptr)->is_abandoned) {
            callback(std::move(*result));
          }
        });
  }

 private:
  virtual void start_operation(DiskOperation operation) = 0;

  void check_extent(std::uint64_t offset_bytes, const Buffer& buffer) const {
    const auto address = reinterpret_cast<std::uintptr_t>(buffer.data());
    KOBALT_CHECK((offset_bytes | buffer.size() | address) % kBlockBytes == 0);
    KOBALT_CHECK(offset_bytes <= size_bytes_ && buffer.size() <= size_bytes_ - offset_bytes);
  }

  EventLoop& event_loop_;
  std::shared_ptr<DiskFile> file_;
  /// The largest size seen. Operations beyond the end of a device that has shrunk fail.
  mutable std::uint64_t size_bytes_;
};

class DirectBlockDevice final : public FileBlockDevice {
 public:
  DirectBlockDevice(EventLoop& loop, DiskRing& ring, DiskFile file, std::uint64_t size_bytes,
                    WriteCacheSetting write_cache)
      : FileBlockDevice(loop, std::move(file), size_bytes),
        loop_(loop),
        ring_(ring),
        write_cache_(std::move(write_cache)) {}

  void flush_writes(Callback<void> callback) override {
    if (!write_cache_.is_write_through()) {
      FileBlockDevice::flush_writes(std::move(callback));
      return;
    }
    // io_uring would pass it to a kernel thread, only for the block layer to discard it.
    loop_.defer_task(lifetime_.guard([callback = std::move(callback)]() mutable { callback({}); }));
  }

 private:
  void start_operation(DiskOperation operation) override {
    ring_.start_operation(std::move(operation));
  }

  EventLoop& loop_;
  DiskRing& ring_;
  WriteCacheSetting write_cache_;
  Lifetime lifetime_;
};

/// A file on tmpfs. Its operations only copy memory, but io_uring would pass each one to a kernel
/// thread, which costs far more than the copy (journal/event-loop.md). They run in batches,
/// because each system call displaces the caller's code from the processor's caches.
class MemoryBlockDevice final : public FileBlockDevice {
 public:
  MemoryBlockDevice(LinuxEventLoop& loop, DiskFile file, std::uint64_t size_bytes)
      : FileBlockDevice(loop, std::move(file), size_bytes), loop_(loop) {}

  [[nodiscard]] bool is_memory() const override { return true; }
  [[nodiscard]] bool has_queue() const override { return false; }

 private:
  struct Completion {
    DiskOperation operation;
    std::optional<Result<void>> result;
  };

  /// The data of a batch stays in the processor's cache until it is copied.
  static constexpr std::size_t kMaxBatchBytes = 128 << 10;

  static std::int64_t run_attempt(const DiskOperation& operation) {
    const int descriptor = operation.file->descriptor.get_number();
    const std::span<std::byte> bytes = operation.get_remaining_bytes();
    const auto offset_bytes = static_cast<off_t>(operation.get_remaining_offset());
    std::int64_t result = 0;
    switch (operation.type) {
      case DiskOperation::Type::kRead:
        result = ::pread(descriptor, bytes.data(), bytes.size(), offset_bytes);
        break;
      case DiskOperation::Type::kWrite:
        result = ::pwrite(descriptor, bytes.data(), bytes.size(), offset_bytes);
        break;
      case DiskOperation::Type::kFlush:
        result = ::fdatasync(descriptor);
        break;
    }
    return result < 0 ? -errno : result;
  }

  void start_operation(DiskOperation operation) override {
    if (completions_.empty()) {
      loop_.queue_completion(lifetime_.guard([this] { run_completions(); }));
    }
    pending_bytes_ += operation.buffer.size();
    completions_.emplace_back().operation = std::move(operation);
    if (pending_bytes_ >= kMaxBatchBytes) {
      execute_operations();
    }
  }

  void execute_operations() {
    for (auto& [operation, result] : std::span(completions_).subspan(executed_count_)) {
      while (!result) {
        result = operation.record_attempt(run_attempt(operation));
      }
      operation.file.reset();
      operation.buffer = {};
    }
    executed_count_ = completions_.size();
    pending_bytes_ = 0;
  }

  void run_completions() {
    execute_operations();
    executed_count_ = 0;
    const auto token = lifetime_.get_token();
    std::vector<Completion> batch = std::exchange(completions_, std::move(spare_completions_));
    for (auto& [operation, result] : batch) {
      std::exchange(operation.callback, nullptr)(std::move(*result));
      if (token.expired()) {
        return;
      }
    }
    batch.clear();
    spare_completions_ = std::move(batch);
  }

  LinuxEventLoop& loop_;
  std::vector<Completion> completions_;
  /// The first of `completions_` have a result, and the others transfer `pending_bytes_`.
  std::size_t executed_count_ = 0;
  std::size_t pending_bytes_ = 0;
  /// Empty. Keeps the capacity of the previous batch.
  std::vector<Completion> spare_completions_;
  Lifetime lifetime_;
};

Result<FileDescriptor> open_locked(const std::string& path, Duration lock_timeout) {
  const TimePoint deadline = TimePoint::clock::now() + lock_timeout;
  while (true) {
    // O_EXCL refuses a block device that is mounted or otherwise claimed, and is ignored for files.
    FileDescriptor file(::open(path.c_str(), O_RDWR | O_EXCL | O_CLOEXEC));
    if (file.is_open() && lock_file(file.get_number())) {
      return file;
    }
    if (const int error_number = errno; error_number != EBUSY && error_number != EWOULDBLOCK) {
      return make_system_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                               "cannot open disk " + path, error_number);
    }
    if (TimePoint::clock::now() >= deadline) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "disk {} is already in use: it is mounted, or locked by a process", path);
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

}  // namespace

Result<std::unique_ptr<BlockDevice>> open_block_device(LinuxEventLoop& loop,
                                                       const std::string& path,
                                                       Duration lock_timeout) {
  Result<FileDescriptor> opened = open_locked(path, lock_timeout);
  if (!opened) {
    return forward_error(opened);
  }
  const int descriptor = opened->get_number();
  struct stat status{};
  struct statfs file_system{};
  if (::fstat(descriptor, &status) != 0 || ::fstatfs(descriptor, &file_system) != 0 ||
      !(S_ISREG(status.st_mode) || S_ISBLK(status.st_mode))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "disk {} is neither a regular file nor a block device", path);
  }
  const std::uint64_t size_bytes = measure_size(descriptor);
  DiskFile file{.descriptor = std::move(*opened),
                .path = path,
                .discard_method = choose_discard_method(status),
                .may_block = S_ISREG(status.st_mode) && file_system.f_type == FUSE_SUPER_MAGIC};

  // The node of a block device is on tmpfs too, but its contents are not.
  if (S_ISREG(status.st_mode) && file_system.f_type == TMPFS_MAGIC) {
    return std::make_unique<MemoryBlockDevice>(loop, std::move(file), size_bytes);
  }
  if (::fcntl(descriptor, F_SETFL, O_DIRECT) != 0) {
    return make_system_error(ErrorCode::kInvalidArgument,
                             "the file system of disk " + path + " does not support direct I/O");
  }
  return loop.get_disk_ring().map([&](DiskRing* ring) -> std::unique_ptr<BlockDevice> {
    // A file system needs the flush for its own metadata, whatever its device is.
    return std::make_unique<DirectBlockDevice>(
        loop, *ring, std::move(file), size_bytes,
        S_ISBLK(status.st_mode) ? WriteCacheSetting(status.st_rdev) : WriteCacheSetting());
  });
}

}  // namespace kobalt
