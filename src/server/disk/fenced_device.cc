#include "server/disk/fenced_device.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/content_hash.h"

namespace kobalt {
namespace {

constexpr Duration kRenewalInterval = std::chrono::seconds(1);

/// See docs/reference/disk-format.md. It fits in one sector.
struct TakeoverMark {
  std::array<char, 8> magic = {'K', 'O', 'B', 'A', 'L', 'T', 'T', 'M'};
  std::uint64_t machine_hash = 0;
  std::uint64_t inverted_machine_hash = 0;
};

TakeoverMark decode_mark(const Buffer& block) {
  TakeoverMark mark;
  std::memcpy(&mark, block.data(), sizeof(mark));
  return mark;
}

}  // namespace

FencedDevice::FencedDevice(EventLoop& loop, WatchedDevice& device, std::string_view machine_name,
                           Task takeover_handler)
    : loop_(loop),
      device_(device),
      own_mark_(Buffer::allocate_zeroed(kBlockBytes)),
      takeover_handler_(std::move(takeover_handler)),
      takeover_timer_(loop) {
  const std::uint64_t hash = compute_content_hash(to_byte_span(machine_name));
  const TakeoverMark mark{.machine_hash = hash, .inverted_machine_hash = ~hash};
  std::memcpy(own_mark_.data(), &mark, sizeof(mark));
}

void FencedDevice::find_foreign_mark(absl::AnyInvocable<void(bool)> callback) {
  const Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  device_.read_blocks(kMarkOffsetBytes, block,
                      lifetime_.guard([this, block, callback = std::move(callback)](
                                          const Result<void>& result) mutable {
                        const TakeoverMark mark = decode_mark(block);
                        callback(result && mark.magic == TakeoverMark().magic &&
                                 mark.machine_hash == ~mark.inverted_machine_hash &&
                                 mark.machine_hash != decode_mark(own_mark_).machine_hash);
                      }));
}

void FencedDevice::acquire_device(bool is_takeover, Callback<void> callback) {
  find_foreign_mark([this, is_takeover, callback = std::move(callback)](bool is_foreign) mutable {
    is_takeover || is_foreign ? write_mark(std::move(callback)) : callback({});
  });
}

void FencedDevice::write_mark(Callback<void> callback) {
  auto wait_for_leases =
      lifetime_.guard([this, callback = std::move(callback)](const Result<void>& result) mutable {
        takeover_timer_.start(result ? kTakeoverDelay : Duration(),
                              std::bind_front(std::move(callback), result));
      });
  device_.write_blocks(kMarkOffsetBytes, own_mark_,
                       lifetime_.guard([this, next = std::move(wait_for_leases)](
                                           const Result<void>& result) mutable {
                         result ? device_.flush_writes(std::move(next)) : next(result);
                       }));
}

void FencedDevice::write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) {
  if (check_lease()) {
    device_.write_blocks(offset_bytes, std::move(data), std::move(callback));
    return;
  }
  waiting_tasks_.emplace_back([=, this, callback = std::move(callback)]() mutable {
    write_blocks(offset_bytes, std::move(data), std::move(callback));
  });
}

void FencedDevice::discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                                  Callback<void> callback) {
  if (check_lease()) {
    device_.discard_blocks(offset_bytes, size_bytes, std::move(callback));
    return;
  }
  waiting_tasks_.emplace_back([=, this, callback = std::move(callback)]() mutable {
    discard_blocks(offset_bytes, size_bytes, std::move(callback));
  });
}

bool FencedDevice::check_lease() {
  // The operation only fails then.
  if (device_.is_disconnected()) {
    return true;
  }
  const TimePoint now = loop_.get_time();
  if (!is_renewing_ && now + kLeaseDuration - kRenewalInterval >= lease_end_time_) {
    renew_lease(false);
  }
  return now < lease_end_time_;
}

void FencedDevice::renew_lease(bool is_repetition) {
  is_renewing_ = true;
  find_foreign_mark([this, is_repetition, start_time = loop_.get_time()](bool is_foreign) {
    const TimePoint now = loop_.get_time();
    const bool is_late = now - start_time >= kLeaseDuration;
    if (is_foreign) {
      device_.disconnect_device();
      takeover_handler_();
    } else if (is_late && !is_repetition) {
      // The process may have been paused since the read.
      renew_lease(true);
      return;
    }
    // A second late read is due to a slow device, which could otherwise never be written.
    lease_end_time_ = (is_late ? now : start_time) + kLeaseDuration;
    is_renewing_ = false;
    for (Task& task : std::exchange(waiting_tasks_, {})) {
      task();
    }
  });
}

}  // namespace kobalt
