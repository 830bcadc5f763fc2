#include "sim/simulated_disk.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace kobalt {
namespace {

constexpr Duration kHangPollInterval = std::chrono::milliseconds(20);

Buffer copy_block(const Buffer& block) {
  return block.empty() ? Buffer::allocate_zeroed(kBlockBytes) : Buffer::copy_from(block.get_span());
}

}  // namespace

/// Buffers are accessed at completion, the latest permitted moment, which exposes callers that
/// reuse a buffer or a disk location too early.
class SimulatedDisk::Device final : public BlockDevice {
 public:
  Device(SimulatedDisk& disk, SimulatedLoop& loop) : disk_(disk), loop_(loop) {}
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;

  ~Device() override {
    for (const auto& [operation_id, operation] : operations_) {
      loop_.cancel_timer(operation.event_id);
      if (operation.kind == Kind::kWrite) {
        disk_.cache_partial_write(operation.offset_bytes, operation.buffer.get_span());
      }
    }
  }

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return disk_.size_bytes_; }

  void read_blocks(std::uint64_t offset_bytes, Buffer destination,
                   Callback<void> callback) override {
    ++disk_.counters_.read_count;
    disk_.counters_.read_bytes += destination.size();
    submit_operation({Kind::kRead, offset_bytes, std::move(destination), std::move(callback)});
  }

  void write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    ++disk_.counters_.write_count;
    disk_.counters_.written_bytes += data.size();
    submit_operation({Kind::kWrite, offset_bytes, std::move(data), std::move(callback)});
  }

  void flush_writes(Callback<void> callback) override {
    ++disk_.counters_.flush_count;
    submit_operation({Kind::kFlush, 0, {}, std::move(callback), disk_.last_write_sequence_});
  }

  void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<void> callback) override {
    submit_operation({.kind = Kind::kDiscard,
                      .offset_bytes = offset_bytes,
                      .callback = std::move(callback),
                      .discarded_bytes = size_bytes});
  }

 private:
  enum class Kind : std::uint8_t { kRead, kWrite, kFlush, kDiscard };

  struct Operation {
    Kind kind;
    std::uint64_t offset_bytes;
    Buffer buffer;
    Callback<void> callback;
    std::uint64_t flushed_write_sequence = 0;
    std::uint64_t discarded_bytes = 0;
    Scheduler::EventId event_id = 0;
  };

  void submit_operation(Operation operation) {
    KOBALT_CHECK(operation.offset_bytes % kBlockBytes == 0);
    KOBALT_CHECK(operation.buffer.size() % kBlockBytes == 0);
    KOBALT_CHECK(std::bit_cast<std::uintptr_t>(operation.buffer.data()) % kBlockBytes == 0);
    KOBALT_CHECK(operation.offset_bytes + operation.buffer.size() <= disk_.size_bytes_);
    const std::uint64_t operation_id = ++last_operation_id_;
    const Duration latency = disk_.schedule_transfer(operation.buffer.size());
    disk_.overload_.record_operation(disk_.scheduler_.get_time(), latency);
    operations_.emplace(operation_id, std::move(operation));
    schedule_completion(operation_id, latency);
  }

  void schedule_completion(std::uint64_t operation_id, Duration delay) {
    if (delay > kMaxNormalLatency || disk_.conditions_.has_fault()) {
      disk_.disruption_time_ =
          std::max(disk_.disruption_time_, disk_.scheduler_.get_time() + delay);
    }
    operations_.at(operation_id).event_id = loop_.schedule_event(delay, [this, operation_id] {
      if (disk_.conditions_.is_hung) {
        schedule_completion(operation_id, kHangPollInterval);
        return;
      }
      Operation completed = std::move(operations_.extract(operation_id).mapped());
      completed.callback(execute_operation(completed));
    });
  }

  Result<void> execute_operation(const Operation& operation) {
    Random& random = disk_.scheduler_.get_random();
    const std::span<std::byte> bytes = operation.buffer.get_span();
    switch (operation.kind) {
      case Kind::kRead:
        if (!random.generate_bool(disk_.conditions_.read_error_probability) &&
            disk_.are_blocks_readable(operation.offset_bytes, bytes.size())) {
          disk_.read_contents(operation.offset_bytes, bytes);
          if (random.generate_bool(disk_.conditions_.zeroed_read_probability)) {
            std::ranges::fill(bytes, std::byte{0});
          }
          return {};
        }
        break;
      case Kind::kWrite:
        if (!random.generate_bool(disk_.conditions_.write_error_probability)) {
          if (!disk_.inject_lost_write(operation.offset_bytes, bytes)) {
            disk_.cache_write(operation.offset_bytes, bytes);
          }
          return {};
        }
        disk_.cache_partial_write(operation.offset_bytes, bytes);
        break;
      case Kind::kFlush:
        if (!random.generate_bool(disk_.conditions_.flush_error_probability)) {
          disk_.persist_writes(operation.flushed_write_sequence);
          return {};
        }
        disk_.conditions_.caches_failed_writes ? disk_.abandon_cached_writes() : disk_.lose_power();
        break;
      case Kind::kDiscard:
        disk_.discard_blocks(operation.offset_bytes, operation.discarded_bytes);
        return {};
    }
    return make_error(disk_.conditions_.error_code,
                      "injected disk error: offset_bytes={} size_bytes={}", operation.offset_bytes,
                      bytes.size());
  }

  SimulatedDisk& disk_;
  SimulatedLoop& loop_;
  absl::btree_map<std::uint64_t, Operation> operations_;
  std::uint64_t last_operation_id_ = 0;
};

std::unique_ptr<BlockDevice> SimulatedDisk::open_device(SimulatedLoop& loop) {
  return std::make_unique<Device>(*this, loop);
}

void SimulatedDisk::lose_power() {
  abandon_cached_writes();
  for (auto& [offset_bytes, block] : blocks_) {
    block.visible = block.durable;
  }
}

void SimulatedDisk::abandon_cached_writes() {
  for (const CachedWrite& write : std::exchange(cached_writes_, {})) {
    const double probability = choose_sector_probability();
    for (std::size_t offset = 0; offset < write.data.size(); offset += kBlockBytes) {
      Block& block = blocks_[write.offset_bytes + offset];
      block.durable = mix_sectors(block.durable, write.data.get_span().subspan(offset, kBlockBytes),
                                  probability);
    }
  }
}

SimulatedDisk::Image SimulatedDisk::take_snapshot() const {
  Image image = blocks_;
  for (auto& [offset_bytes, block] : image) {
    block.visible = block.durable;
  }
  return image;
}

SimulatedDisk::Image SimulatedDisk::take_flushed_snapshot() const {
  Image image = blocks_;
  for (auto& [offset_bytes, block] : image) {
    block.durable = block.visible;
  }
  return image;
}

void SimulatedDisk::restore_snapshot(Image image) {
  ++counters_.restoration_count;
  blocks_ = std::move(image);
  cached_writes_.clear();
}

void SimulatedDisk::flip_bit(std::uint64_t offset_bytes, int bit_index) {
  ++counters_.flipped_bit_count;
  Block& block = blocks_[offset_bytes - offset_bytes % kBlockBytes];
  for (Buffer* buffer : {&block.visible, &block.durable}) {
    *buffer = copy_block(*buffer);
    buffer->get_span()[offset_bytes % kBlockBytes] ^= std::byte{1} << bit_index;
  }
}

std::vector<std::uint64_t> SimulatedDisk::list_written_offsets() const {
  std::vector<std::uint64_t> offsets;
  offsets.reserve(blocks_.size());
  for (const auto& [offset_bytes, block] : blocks_) {
    offsets.push_back(offset_bytes);
  }
  std::ranges::sort(offsets);
  return offsets;
}

void SimulatedDisk::read_contents(std::uint64_t offset_bytes,
                                  std::span<std::byte> destination) const {
  for (std::size_t offset = 0; offset < destination.size(); offset += kBlockBytes) {
    const auto block = blocks_.find(offset_bytes + offset);
    if (block == blocks_.end() || block->second.visible.empty()) {
      std::memset(&destination[offset], 0, kBlockBytes);
    } else {
      std::memcpy(&destination[offset], block->second.visible.data(), kBlockBytes);
    }
  }
}

Duration SimulatedDisk::schedule_transfer(std::uint64_t size_bytes) {
  const Duration now = scheduler_.get_time();
  busy_end_time_ = std::max(busy_end_time_, now);
  if (size_bytes > 0) {
    busy_end_time_ += conditions_.time_per_operation +
                      conditions_.time_per_block * static_cast<int>(size_bytes / kBlockBytes);
  }
  return busy_end_time_ - now +
         scheduler_.get_random().generate_duration(conditions_.minimum_latency,
                                                   conditions_.maximum_latency);
}

bool SimulatedDisk::are_blocks_readable(std::uint64_t offset_bytes, std::size_t size_bytes) const {
  for (std::size_t offset = 0; conditions_.is_unreadable && offset < size_bytes;
       offset += kBlockBytes) {
    if (conditions_.is_unreadable(offset_bytes + offset)) {
      return false;
    }
  }
  return true;
}

bool SimulatedDisk::inject_lost_write(std::uint64_t offset_bytes, ByteSpan data) {
  Random& random = scheduler_.get_random();
  const bool is_misdirected = random.generate_bool(conditions_.misdirected_write_probability);
  if (!(is_misdirected || random.generate_bool(conditions_.dropped_write_probability)) ||
      !may_lose_blocks(offset_bytes, data)) {
    return false;
  }
  ++counters_.lost_write_count;
  if (is_misdirected && !blocks_.empty()) {
    misdirect_write(data);
  }
  return true;
}

void SimulatedDisk::misdirect_write(ByteSpan data) {
  const std::vector<std::uint64_t> offsets = list_written_offsets();
  const std::uint64_t wrong_offset_bytes =
      std::min(scheduler_.get_random().choose_element(offsets), size_bytes_ - data.size());
  const Buffer overwritten = Buffer::allocate(data.size());
  read_contents(wrong_offset_bytes, overwritten.get_span());
  if (!may_lose_blocks(wrong_offset_bytes, overwritten.get_span())) {
    return;
  }
  cache_write(wrong_offset_bytes, data);
}

bool SimulatedDisk::may_lose_blocks(std::uint64_t offset_bytes, ByteSpan blocks) const {
  for (std::size_t offset = 0; conditions_.may_lose_block && offset < blocks.size();
       offset += kBlockBytes) {
    if (!conditions_.may_lose_block(offset_bytes + offset, blocks.subspan(offset, kBlockBytes))) {
      return false;
    }
  }
  return true;
}

void SimulatedDisk::discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes) {
  KOBALT_CHECK(size_bytes % kBlockBytes == 0 && offset_bytes + size_bytes <= size_bytes_);
  for (std::uint64_t offset = 0; offset < size_bytes; offset += kBlockBytes) {
    blocks_.erase(offset_bytes + offset);
  }
}

void SimulatedDisk::cache_write(std::uint64_t offset_bytes, ByteSpan data) {
  Buffer copy = Buffer::copy_from(data);
  for (std::size_t offset = 0; offset < data.size(); offset += kBlockBytes) {
    blocks_[offset_bytes + offset].visible = copy.slice(offset, kBlockBytes);
  }
  cached_writes_.push_back({++last_write_sequence_, offset_bytes, std::move(copy)});
}

void SimulatedDisk::cache_partial_write(std::uint64_t offset_bytes, ByteSpan data) {
  const double probability = choose_sector_probability();
  for (std::size_t offset = 0; probability > 0 && offset < data.size(); offset += kBlockBytes) {
    const Buffer mixed = mix_sectors(blocks_[offset_bytes + offset].visible,
                                     data.subspan(offset, kBlockBytes), probability);
    cache_write(offset_bytes + offset, mixed.get_span());
  }
}

void SimulatedDisk::persist_writes(std::uint64_t last_sequence) {
  while (!cached_writes_.empty() && cached_writes_.front().sequence <= last_sequence) {
    const CachedWrite& write = cached_writes_.front();
    for (std::size_t offset = 0; offset < write.data.size(); offset += kBlockBytes) {
      blocks_[write.offset_bytes + offset].durable = write.data.slice(offset, kBlockBytes);
    }
    cached_writes_.pop_front();
  }
}

Buffer SimulatedDisk::mix_sectors(const Buffer& old_block, ByteSpan new_block, double probability) {
  Buffer mixed = copy_block(old_block);
  for (std::size_t offset = 0; offset < kBlockBytes; offset += kSectorBytes) {
    if (scheduler_.get_random().generate_bool(probability)) {
      std::memcpy(&mixed.get_span()[offset], &new_block[offset], kSectorBytes);
    }
  }
  return mixed;
}

double SimulatedDisk::choose_sector_probability() {
  return scheduler_.get_random().choose_value({0.0, 0.0, 0.5, 0.95, 1.0, 1.0});
}

}  // namespace kobalt
