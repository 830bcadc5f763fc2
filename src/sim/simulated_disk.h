#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "io/block_device.h"
#include "sim/overload_meter.h"
#include "sim/simulated_loop.h"

namespace kobalt {

/// May be changed at any time; applies to operations submitted or completed afterwards.
struct DiskConditions {
  /// Each operation takes a random time in this range, so completions are reordered.
  Duration minimum_latency = std::chrono::microseconds(20);
  Duration maximum_latency = std::chrono::microseconds(200);
  /// Before that latency, reads and writes occupy the disk in order of arrival, each for
  /// `time_per_operation` plus `time_per_block` for each of its blocks.
  Duration time_per_operation{};
  Duration time_per_block{};
  /// No operation completes while this is set.
  bool is_hung = false;

  double read_error_probability = 0;
  /// If set, a read fails if this holds for one of its blocks.
  std::function<bool(std::uint64_t offset_bytes)> is_unreadable;
  /// A failed write stores any subset of its sectors.
  double write_error_probability = 0;
  /// A failed flush affects the unflushed writes as a power loss does.
  double flush_error_probability = 0;
  /// If set, reads return those writes until the next power loss, as from Linux's page cache.
  bool caches_failed_writes = false;
  ErrorCode error_code = ErrorCode::kIoError;

  // The remaining faults are silent: the operation reports success.

  /// The read returns zeros, and the stored bytes stay intact.
  double zeroed_read_probability = 0;
  double dropped_write_probability = 0;
  /// The write lands at an offset that was written before, instead of at its own.
  double misdirected_write_probability = 0;
  /// If set, a write is dropped or misdirected only if this holds for each block that it should
  /// have stored, and for each block that it would overwrite instead.
  std::function<bool(std::uint64_t offset_bytes, ByteSpan block)> may_lose_block;

  [[nodiscard]] bool has_fault() const {
    return is_hung || is_unreadable ||
           read_error_probability + write_error_probability + flush_error_probability +
                   zeroed_read_probability + dropped_write_probability +
                   misdirected_write_probability >
               0;
  }
};

struct DiskCounters {
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t flush_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
  /// Dropped or misdirected.
  std::uint64_t lost_write_count = 0;
  std::uint64_t flipped_bit_count = 0;
  std::uint64_t restoration_count = 0;

  [[nodiscard]] std::uint64_t count_silent_faults() const {
    return lost_write_count + flipped_bit_count + restoration_count;
  }
};

/// A sparse disk with a volatile write cache. Its contents outlive the processes that open it.
class SimulatedDisk {
 public:
  static constexpr Duration kMaxNormalLatency = std::chrono::milliseconds(5);

  struct Block {
    /// What a read returns, and what is on stable storage. An empty buffer stands for zeros.
    /// Buffers are immutable, so images share them.
    Buffer visible;
    Buffer durable;
  };
  using Image = absl::flat_hash_map<std::uint64_t, Block>;

  SimulatedDisk(Scheduler& scheduler, std::uint64_t size_bytes)
      : scheduler_(scheduler), size_bytes_(size_bytes) {}
  SimulatedDisk(const SimulatedDisk&) = delete;
  SimulatedDisk& operator=(const SimulatedDisk&) = delete;

  /// Destroying the device is a process crash: the cache is kept, and each write in flight reaches
  /// it entirely, partly or not at all. The disk and `loop` must outlive the device.
  std::unique_ptr<BlockDevice> open_device(SimulatedLoop& loop);

  /// Keeps, drops or tears each unflushed write, independently. Destroy the device first.
  void lose_power();

  /// Returns the durable contents. Restoring them later makes an old disk.
  [[nodiscard]] Image take_snapshot() const;
  /// Returns the contents that a flush would make durable.
  [[nodiscard]] Image take_flushed_snapshot() const;
  void restore_snapshot(Image image);
  void wipe_contents() { restore_snapshot({}); }

  /// Open devices see the new size at once.
  void set_size_bytes(std::uint64_t size_bytes) { size_bytes_ = size_bytes; }

  /// Inverts one bit, in the cache and on stable storage.
  void flip_bit(std::uint64_t offset_bytes, int bit_index = 0);
  /// Returns the offset of every block that was written and not discarded, sorted.
  [[nodiscard]] std::vector<std::uint64_t> list_written_offsets() const;
  /// Copies the visible contents at once. The offset and size are multiples of 4096.
  void read_contents(std::uint64_t offset_bytes, std::span<std::byte> destination) const;

  [[nodiscard]] DiskConditions& get_conditions() { return conditions_; }
  [[nodiscard]] const DiskCounters& get_counters() const { return counters_; }
  /// Returns the completion time of the last operation that was exposed to a fault or took over
  /// kMaxNormalLatency.
  [[nodiscard]] Duration get_disruption_time() const { return disruption_time_; }
  [[nodiscard]] Duration get_overloaded_time() const { return overload_.get_total_time(); }

 private:
  class Device;

  struct CachedWrite {
    std::uint64_t sequence;
    std::uint64_t offset_bytes;
    Buffer data;
  };

  /// Returns the time until an operation of `size_bytes` that is submitted now completes.
  Duration schedule_transfer(std::uint64_t size_bytes);
  /// Takes effect on stable storage at once, which is the worst case for the caller.
  void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes);
  void cache_write(std::uint64_t offset_bytes, ByteSpan data);
  [[nodiscard]] bool are_blocks_readable(std::uint64_t offset_bytes, std::size_t size_bytes) const;
  /// Returns whether the write was dropped or misdirected.
  bool inject_lost_write(std::uint64_t offset_bytes, ByteSpan data);
  void misdirect_write(ByteSpan data);
  [[nodiscard]] bool may_lose_blocks(std::uint64_t offset_bytes, ByteSpan blocks) const;
  void cache_partial_write(std::uint64_t offset_bytes, ByteSpan data);
  /// Stores any subset of the unflushed sectors, and changes no visible content.
  void abandon_cached_writes();
  void persist_writes(std::uint64_t last_sequence);
  /// Returns `old_block` with each sector replaced by that of `new_block` with `probability`.
  Buffer mix_sectors(const Buffer& old_block, ByteSpan new_block, double probability);
  double choose_sector_probability();

  Scheduler& scheduler_;
  std::uint64_t size_bytes_;
  DiskConditions conditions_;
  DiskCounters counters_;
  Duration disruption_time_{};
  /// Keyed by offset.
  Image blocks_;
  /// In order of completion.
  std::deque<CachedWrite> cached_writes_;
  std::uint64_t last_write_sequence_ = 0;
  Duration busy_end_time_{};
  OverloadMeter overload_;
};

}  // namespace kobalt
