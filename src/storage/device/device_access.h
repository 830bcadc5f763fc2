#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/lifetime.h"
#include "io/block_device.h"
#include "io/event_loop.h"
#include "storage/format/block_reference.h"

namespace kobalt::storage {

struct BadBlock {
  /// The position in the request.
  std::uint32_t index = 0;
  /// Whether every attempt failed. Otherwise the content was wrong.
  bool is_unreadable = false;
};

struct VerifiedBlocks {
  /// The requested blocks, concatenated. An unreadable block is zeros.
  Buffer data;
  /// Sorted by index.
  std::vector<BadBlock> bad_blocks;
  /// The last error of any attempt.
  std::optional<Error> read_error;
  /// Set if the bad blocks prove nothing, because the whole device was failing.
  std::optional<Error> outage;
};

inline constexpr std::uint32_t kMaxRetryCount = 8;

struct ReadLimits {
  std::uint32_t retry_count = kMaxRetryCount;
  /// No further device operation starts while this many of the requested blocks are in flight.
  std::uint32_t running_blocks = kBlocksPerChunk;
};

/// A device addressed in blocks, which repeats failed reads and writes with exponential backoff.
/// Destroying this object drops its pending callbacks.
///
/// Before a read is repeated, the superblocks are read as a control. Its blocks count as damaged
/// only if one superblock was readable each time.
class DeviceAccess {
 public:
  using VerifiedCallback = absl::AnyInvocable<void(VerifiedBlocks)>;
  /// Returns whether `block` is a valid content of the requested block at `index`.
  using BlockCheck = absl::AnyInvocable<bool(std::uint32_t index, ByteSpan block)>;

  DeviceAccess(EventLoop& loop, BlockDevice& device, Duration first_retry_delay)
      : loop_(loop), device_(device), first_retry_delay_(first_retry_delay) {}

  [[nodiscard]] std::uint64_t get_size_bytes() const { return device_.get_size_bytes(); }
  [[nodiscard]] bool is_memory() const { return device_.is_memory(); }
  [[nodiscard]] StoredForm get_stored_form(BlockAddress address) const {
    return {device_.get_cipher(), address};
  }
  [[nodiscard]] bool has_queue() const { return device_.has_queue(); }

  /// Sets the seed of the hashes that read_verified checks.
  void set_format_id(std::uint64_t format_id) { format_id_ = format_id; }
  /// `handler` runs for each read or write that succeeds only when it is repeated.
  void set_transient_error_handler(Task handler) { transient_error_handler_ = std::move(handler); }

  /// Reads at least one block, with one device operation for blocks that are close together in
  /// any order. If that fails, it reads them one by one. Only some operations run at a time, so
  /// that a read of scattered blocks does not fill the device's queue.
  void read_verified(std::span<const BlockReference> references, ReadLimits limits,
                     VerifiedCallback callback);
  /// Like read_verified, but cheaper for consecutive blocks that are read at the first attempt.
  /// `references` must stay valid until `callback` runs.
  template <typename Function>
  void read_referenced(std::span<const BlockReference> references, ReadLimits limits,
                       Function callback) {
    if (!is_one_group(references, limits)) {
      read_verified(references, limits, std::move(callback));
      return;
    }
    Buffer data = Buffer::allocate(references.size() * kBlockBytes);
    read_unverified(references.front().address, data,
                    [=, this, callback = std::move(callback)](Result<void>&& result) mutable {
                      if (result && match_references(references, data)) {
                        callback(VerifiedBlocks{std::move(data)});
                      } else {
                        continue_read(references, limits, data, std::move(result),
                                      std::move(callback));
                      }
                    });
  }
  /// Like read_referenced, but with one attempt, and `check` is a BlockCheck that replaces the
  /// references' checksums. `callback` gets an empty buffer if a block is unreadable or invalid.
  template <typename Check, typename Function>
  void gather_checked(std::span<const BlockReference> references, std::uint32_t running_blocks,
                      Check check, Function callback) {
    if (!is_one_group(references, {0, running_blocks})) {
      gather_groups(references, running_blocks, std::move(check), std::move(callback));
      return;
    }
    Buffer data = Buffer::allocate(references.size() * kBlockBytes);
    read_unverified(references.front().address, data,
                    [data, check, callback = std::move(callback)](Result<void>&& result) mutable {
                      bool is_valid = result.has_value();
                      for (std::uint32_t index = 0; is_valid && index < data.size() / kBlockBytes;
                           ++index) {
                        is_valid = check(index, get_block(data, index));
                      }
                      callback(is_valid ? std::move(data) : Buffer());
                    });
  }
  /// Counts a read that its caller has repeated with success.
  void report_transient_error() { transient_error_handler_(); }
  /// One attempt, without a check.
  template <typename Function>
  void read_unverified(BlockAddress address, const Buffer& destination, Function callback) {
    device_.read_blocks(address * kBlockBytes, destination, lifetime_.guard(std::move(callback)));
  }
  /// Like read_verified, for blocks that nothing references.
  void read_checked(std::span<const BlockRun> runs, BlockCheck check, VerifiedCallback callback);

  void write_blocks(BlockAddress address, Buffer data, Callback<void> callback) {
    write_with_retries(address, std::move(data), 0, std::move(callback));
  }

  /// A flush is not repeated, because after an error the device may have dropped its cache. It
  /// reports that loss to only one flush, so flushes run one at a time, and all later ones fail
  /// too.
  void flush_writes(Callback<void> callback);

  void discard_blocks(BlockRun run, Callback<void> callback) {
    device_.discard_blocks(run.address * kBlockBytes, run.block_count * kBlockBytes,
                           lifetime_.guard(std::move(callback)));
  }

  /// Writes and then flushes.
  void write_durably(BlockAddress address, Buffer data, Callback<void> callback);

 private:
  struct Read;
  using ReadPointer = std::shared_ptr<Read>;

  [[nodiscard]] static bool is_one_group(std::span<const BlockReference> references,
                                         ReadLimits limits);
  [[nodiscard]] bool match_references(std::span<const BlockReference> references,
                                      const Buffer& data) const;
  [[nodiscard]] static ReadPointer make_read(std::span<const BlockReference> references,
                                             ReadLimits limits);
  void gather_groups(std::span<const BlockReference> references, std::uint32_t running_blocks,
                     BlockCheck check, absl::AnyInvocable<void(Buffer)> callback);
  /// Continues as read_verified would after one operation that has read all blocks into `data`.
  void continue_read(std::span<const BlockReference> references, ReadLimits limits,
                     const Buffer& data, Result<void> result, VerifiedCallback callback);
  void start_read(const ReadPointer& read, VerifiedCallback callback);
  void start_attempt(const ReadPointer& read);
  void read_next_groups(const ReadPointer& read);
  /// Reads `read->blocks` from `first` to `end` with one device operation.
  void read_group(const ReadPointer& read, std::uint32_t first, std::uint32_t end);
  void finish_group(const ReadPointer& read, std::uint32_t first, std::uint32_t end,
                    const Buffer& data, Result<void> result);
  void finish_attempt(const ReadPointer& read);
  /// Reads the superblocks, and then starts the next attempt.
  void probe_device(const ReadPointer& read);

  void start_flush();
  void write_with_retries(BlockAddress address, Buffer data, std::uint32_t retry_count,
                          Callback<void> callback);
  void schedule_retry(std::uint32_t retry_count, Task task);

  EventLoop& loop_;
  BlockDevice& device_;
  Duration first_retry_delay_;
  std::uint64_t format_id_ = 0;
  Task transient_error_handler_ = [] {};
  /// The first is running.
  std::deque<Callback<void>> flush_callbacks_;
  Result<void> flush_result_;
  Lifetime lifetime_;
};

}  // namespace kobalt::storage
