#pragma once

#include <bit>
#include <optional>
#include <utility>

#include "io/event_loop.h"
#include "storage/queue/contention_detector.h"
#include "storage/queue/fair_queue.h"

namespace kobalt::storage {

/// Keeps the device's own queue short while a ContentionDetector finds it contended. Requests
/// beyond the DeviceWindow are then *held* in a FairQueue.
template <typename Request>
class DeviceQueue {
 public:
  /// A device without a queue is never contended.
  DeviceQueue(EventLoop& loop, bool device_has_queue)
      : loop_(loop), device_has_queue_(device_has_queue) {}

  /// Returns the most blocks that one request should have in flight, a power of two. Larger pieces
  /// would raise the lowest latency, and with it the window and their own size.
  [[nodiscard]] std::uint32_t get_max_transfer_blocks() const {
    const auto block_count = static_cast<std::uint32_t>(window_.get_size() / 6 / kBlockCost);
    return is_contended() ? std::clamp(std::bit_floor(block_count), 16U, 256U) : kBlocksPerChunk;
  }

  /// Returns false, having moved from `request`, if it is held.
  [[nodiscard]] bool admit_or_hold(Request& request) {
    const DeviceShare share = request.share;
    if (!device_has_queue_) {
      return true;
    }
    if (share.cost > 0) {
      contention_.record_arrival(loop_.get_time(), get_owner_id(request.key, share), share.cost,
                                 window_.get_size());
    }
    if (held_.contains_chunk(request.key) || !can_start(request)) {
      held_.push_request(std::move(request), loop_.get_time());
      return false;
    }
    add_running_cost(share, 1);
    return true;
  }

  /// Call this when a request completes, with a sample if it has used the device. Returns true if
  /// take_ready_request should be called.
  bool finish_request(const ChunkKey& key, const DeviceShare& share,
                      std::optional<LatencySample> sample) {
    if (!device_has_queue_) {
      return false;
    }
    contention_.record_completion(loop_.get_time(), get_owner_id(key, share), share.cost);
    if (sample) {
      window_.record_sample(loop_.get_time(), *sample, share.running_cost, running_cost_,
                            is_contended());
    } else if (running_cost_ == share.running_cost) {
      window_.record_missing_sample();
    }
    add_running_cost(share, -1);
    return !held_.empty();
  }

  /// Returns whether `size_bytes` of data take about half of the window.
  [[nodiscard]] bool fills_half_window(std::uint64_t size_bytes) const {
    return is_contended() &&
           static_cast<IoCost>(2 * size_bytes / kSectorBytes) >= window_.get_size() * 3 / 4;
  }

  void promote_request(const ChunkKey& key, std::uint64_t sequence, Promotion promotion) {
    held_.promote_request(key, sequence, promotion);
  }

  /// Returns a held request that may start now.
  std::optional<Request> take_ready_request() {
    return has_room() ? take_held_request() : std::nullopt;
  }

  std::optional<Request> take_held_request() {
    if (held_.empty()) {
      return std::nullopt;
    }
    Request request = held_.pop_request(loop_.get_time());
    add_running_cost(request.share, 1);
    return request;
  }

 private:
  [[nodiscard]] static VolumeId get_owner_id(const ChunkKey& key, const DeviceShare& share) {
    return share.is_background ? ContentionDetector::kBackgroundId : key.volume_id;
  }
  [[nodiscard]] bool is_contended() const {
    return device_has_queue_ && contention_.is_contended(loop_.get_time());
  }
  [[nodiscard]] bool has_room() const { return window_.has_room(running_cost_) || !is_contended(); }

  void add_running_cost(const DeviceShare& share, int sign) {
    running_cost_ += sign * share.running_cost;
    running_small_cost_ += share.is_small() ? sign * share.running_cost : 0;
    KOBALT_CHECK(running_cost_ >= 0);
  }

  bool can_start(const Request& request) {
    const DeviceShare& share = request.share;
    if (held_.empty() && has_room()) {
      held_.get_volumes().record_spare_time(share.cost);
      return true;
    }
    // A quiet volume's small request does not wait for room.
    return share.cost == 0 ||
           (share.is_small() && !share.is_background &&
            running_small_cost_ < 2 * window_.get_size() &&
            held_.get_volumes().try_spend_credit(request.key.volume_id, share.cost));
  }

  EventLoop& loop_;
  bool device_has_queue_;
  ContentionDetector contention_;
  DeviceWindow window_;
  FairQueue<Request> held_;
  IoCost running_cost_ = 0;
  IoCost running_small_cost_ = 0;
};

}  // namespace kobalt::storage
