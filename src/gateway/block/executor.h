#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <list>
#include <optional>
#include <vector>

#include "base/byte_range.h"
#include "client/volume/volume.h"
#include "gateway/block/memory_account.h"
#include "gateway/block/write_order.h"

namespace kobalt {

enum class BlockAction : std::uint8_t {
  kRead,
  kWrite,
  kDiscard,
  /// Stores zeros as data.
  kWriteZeros,
  kGetAllocation,
  /// Fails if the volume is fenced. It has no range.
  kCheckFence,
};

/// What a request of any protocol asks of a volume.
struct GuestRequest {
  BlockAction action = BlockAction::kRead;
  std::uint64_t offset_bytes = 0;
  std::uint32_t size_bytes = 0;
  /// Only the request's source interprets these two.
  std::uint32_t source_flags = 0;
  std::uint64_t source_tag = 0;

  [[nodiscard]] bool is_mutation() const {
    return action != BlockAction::kRead && action != BlockAction::kGetAllocation &&
           action != BlockAction::kCheckFence;
  }
  /// Returns the memory to charge for the request.
  [[nodiscard]] std::size_t get_cost_bytes() const;
};

struct GuestReply {
  Buffer data;
  std::vector<AllocationExtent> extents;
};

/// The origin of requests: one client's connection.
class RequestSource {
 public:
  virtual ~RequestSource() = default;

  /// The source must release the request's cost. May submit requests, or remove and destroy the
  /// source.
  virtual void handle_completion(const GuestRequest& request, Result<GuestReply> reply) = 0;
  /// Returns whether `request` must not start, although the source has not been removed yet. May
  /// cost system calls.
  [[nodiscard]] virtual bool is_cancelled(const GuestRequest& /*request*/) const { return false; }
  /// See LivenessCheck. Must not remove the source.
  virtual bool confirm_liveness() { return true; }

  [[nodiscard]] ReaderId get_reader_id() const { return reader_id_; }

 private:
  ReaderId reader_id_ = generate_reader_id();
};

/// Runs the requests of all connections to one volume.
///
/// A write cannot be cancelled, so it may outlive its connection as an *orphan*. A client that
/// reconnects cannot know when an orphan ends. Therefore a request that overlaps an orphaned write
/// is held until that write has completed in the overlapped chunks, and other requests proceed.
/// An orphaned discard that such a request overlaps starts no further piece. An orphaned read is
/// cancelled, because it would keep its memory for as long as its chunk has no quorum.
class Executor {
 public:
  /// `volume` must run no callback after this object is destroyed. `memory_pool` outlives it.
  Executor(EventLoop& loop, Volume& volume, MemoryPool& memory_pool)
      : volume_(volume),
        memory_(loop, memory_pool),
        cancellation_timer_(loop),
        release_timer_(loop) {}

  [[nodiscard]] Volume& get_volume() const { return volume_; }
  [[nodiscard]] MemoryAccount& get_memory() { return memory_; }

  /// `request` lies within the volume, and its cost has been charged to get_memory(). A write
  /// that `is_repeated` from an earlier gateway holds the later writes that overlap it, until it
  /// completes. See WriteOrder.
  void submit_request(RequestSource& source, const GuestRequest& request, Buffer payload,
                      bool is_repeated = false);

  /// Drops the held requests of `source` and makes its running requests orphans. Releases their
  /// costs as they end.
  void remove_source(const RequestSource& source);

  [[nodiscard]] std::uint64_t get_submitted_count() const { return submitted_count_; }
  /// Returns whether each of the first `request_count` requests has completed or is an orphan.
  [[nodiscard]] bool has_completed_requests(std::uint64_t request_count) const;
  [[nodiscard]] std::uint64_t get_failed_write_count() const { return failed_write_count_; }

  /// From now on a request that fails stays pending, because the volume is being suspended.
  void retain_failures() { retains_failures_ = true; }
  /// Visits each request of `source` that has not completed, with its payload.
  void visit_pending_requests(
      const RequestSource& source,
      absl::FunctionRef<void(const GuestRequest&, const Buffer&)> visitor) const;

 private:
  struct Operation {
    /// Null for an orphan.
    RequestSource* source = nullptr;
    GuestRequest request;
    Buffer payload;
    ReaderId reader_id = ReaderId::kNone;
    /// The count of the requests that were submitted before it.
    std::uint64_t sequence_number = 0;
    /// The progress of kWriteZeros.
    std::uint32_t zeroed_bytes = 0;
    /// The parts of a mutation that the volume is still writing, each within one chunk.
    absl::InlinedVector<ByteRange, 2> pending_ranges;
    /// The first failure of one of those parts.
    std::optional<Error> error;
    /// An orphaned discard that a later request overlaps.
    bool is_superseded = false;
    /// Set while it is in `repeated_writes_`.
    std::optional<WriteOrder::WriteId> write_id;
  };
  using OperationList = std::list<Operation>;
  using OperationIterator = OperationList::iterator;

  [[nodiscard]] bool overlaps_orphaned_write(const GuestRequest& request) const;
  [[nodiscard]] bool must_hold(const Operation& operation) const;
  /// Returns whether `operation` was in `repeated_writes_`.
  bool remove_repeated_write(Operation& operation);
  void start_operation(OperationIterator operation);
  void submit_cancellable(OperationIterator operation, absl::FunctionRef<void()> submit);
  [[nodiscard]] DiscardObserver make_discard_observer(OperationIterator operation);
  void write_next_zeros(OperationIterator operation);
  /// Writes `data` at `offset_bytes`, in one part per chunk.
  void write_parts(OperationIterator operation, std::uint64_t offset_bytes, const Buffer& data);
  void finish_part(OperationIterator operation, ByteRange part, Result<void> result);
  void start_held_operations();
  void supersede_orphans(const GuestRequest& request);
  void schedule_cancellation();
  void cancel_orphaned_reads();

  /// Returns the Volume callback that finishes `operation`.
  template <typename T>
  Callback<T> make_completion(OperationIterator operation);
  void finish_operation(OperationIterator operation, Result<GuestReply> reply);

  Volume& volume_;
  MemoryAccount memory_;
  // An operation moves between the lists without invalidating its iterator.
  OperationList held_operations_;
  OperationList running_operations_;
  OperationList orphans_;
  /// Recycled list nodes, so that a request allocates nothing here.
  OperationList free_operations_;
  WriteOrder repeated_writes_;
  /// Of the last successful request. Its partition is the likeliest to have a quorum.
  std::uint64_t last_offset_bytes_ = 0;
  std::uint64_t submitted_count_ = 0;
  std::uint64_t failed_write_count_ = 0;
  bool retains_failures_ = false;
  Timer cancellation_timer_;
  /// Starts the writes that a repeated one has held.
  Timer release_timer_;
};

}  // namespace kobalt
