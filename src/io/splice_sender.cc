#include "io/splice_sender.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "base/huge_pages.h"
#include "io/file_descriptor.h"
#include "io/network.h"
#include "io/timer.h"

namespace kobalt {
namespace {

constexpr std::size_t kRegionBytes = StreamHandler::kOutputSpaceBytes;
/// Most outputs fill only the start of a region, and the starts must not share their cache sets.
constexpr std::size_t kRegionStrideBytes = kRegionBytes + (3 * kBlockBytes);
constexpr std::size_t kPoolBytes = 8 * kHugePageBytes;
static_assert(SpliceSender::kPoolRegionCount * kRegionStrideBytes <= kPoolBytes);

std::atomic<bool> are_pools_enabled;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

class SplicePool {
 public:
  explicit SplicePool(EventLoop& loop) : trim_timer_(loop) {}

  /// Returns null if all regions are in use, or the process may open no pipe.
  std::byte* acquire_region() {
    if (memory_ == nullptr) {
      map_regions();
    }
    if (free_regions_.empty() || (!pipe_output_.is_open() && !open_pipe())) {
      return nullptr;
    }
    was_used_ = true;
    std::byte* region = free_regions_.back();
    free_regions_.pop_back();
    return region;
  }

  void release_region(std::byte* region) { free_regions_.push_back(region); }

  ssize_t splice_bytes(int socket, std::span<std::byte> bytes) {
    const iovec vector{bytes.data(), bytes.size()};
    const ssize_t piped_bytes = ::vmsplice(pipe_input_.get_number(), &vector, 1, SPLICE_F_NONBLOCK);
    if (piped_bytes <= 0) {
      return 0;
    }
    const ssize_t sent_bytes = ::splice(pipe_output_.get_number(), nullptr, socket, nullptr,
                                        piped_bytes, SPLICE_F_NONBLOCK);
    if (sent_bytes < piped_bytes) {
      // The rest must not reach the next socket.
      const int error_number = errno;
      close_pipe();
      errno = error_number;
    }
    return sent_bytes;
  }

 private:
  bool open_pipe() {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
      return false;
    }
    pipe_output_ = FileDescriptor(ends[0]);
    pipe_input_ = FileDescriptor(ends[1]);
    // A smaller pipe only makes each send a partial one.
    ::fcntl(ends[1], F_SETPIPE_SZ, static_cast<int>(kRegionBytes));
    return true;
  }

  void close_pipe() {
    pipe_output_ = {};
    pipe_input_ = {};
  }

  void map_regions() {
    memory_ = map_huge_pages(kPoolBytes);
    for (std::size_t index = SpliceSender::kPoolRegionCount; index-- > 0;) {
      release_region(memory_.get() + (index * kRegionStrideBytes));
    }
    schedule_trim();
  }

  void schedule_trim() {
    trim_timer_.start(Buffer::kTrimInterval, [this] {
      if (std::exchange(was_used_, false) ||
          free_regions_.size() < SpliceSender::kPoolRegionCount) {
        schedule_trim();
        return;
      }
      free_regions_.clear();
      memory_.reset();
      close_pipe();
    });
  }

  /// The pipe is empty between calls.
  FileDescriptor pipe_input_;
  FileDescriptor pipe_output_;
  std::shared_ptr<std::byte> memory_;
  /// A stack, so that a light load touches only the first huge page.
  std::vector<std::byte*> free_regions_;
  bool was_used_ = false;
  Timer trim_timer_;
};

void SpliceSender::enable_pools() { are_pools_enabled = true; }

std::shared_ptr<SplicePool> SpliceSender::create_pool(EventLoop& loop) {
  return std::make_shared<SplicePool>(loop);
}

SpliceSender::~SpliceSender() {
  for (const Region& region : regions_) {
    pool_->release_region(region.memory);
  }
}

std::span<std::byte> SpliceSender::acquire_region() {
  std::byte* memory = are_pools_enabled && regions_.size() < kMaxSenderRegionCount
                          ? pool_->acquire_region()
                          : nullptr;
  if (memory == nullptr) {
    return {};
  }
  regions_.push_back({memory});
  return {memory, kRegionBytes};
}

ssize_t SpliceSender::send_region(int socket, std::size_t size_bytes, std::uint64_t end_position) {
  regions_.back().end_position = end_position;
  return pool_->splice_bytes(socket, {regions_.back().memory, size_bytes});
}

void SpliceSender::confirm_receipt(std::uint64_t position) {
  const auto first_unread = std::ranges::find_if(
      regions_, [position](const Region& region) { return region.end_position > position; });
  for (const Region& region : std::span(regions_.begin(), first_unread)) {
    pool_->release_region(region.memory);
  }
  regions_.erase(regions_.begin(), first_unread);
}

}  // namespace kobalt
