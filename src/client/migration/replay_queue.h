#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <list>
#include <variant>
#include <vector>

#include "base/overlap_filter.h"
#include "client/volume/volume.h"

namespace kobalt {

/// The operations of a SharedVolume. Each is kept until it completes, so that it can wait for an
/// attachment, and can start again on a later one.
///
/// A write that starts again must not revert a later write of the same bytes. So a write
/// waits until the earlier writes that it overlaps have completed.
///
/// A discard can cover many chunks, of which some may lack a quorum. On its first run it therefore
/// holds only the writes that overlap a piece that it is writing. It skips a piece that a started
/// write overlaps, and then runs again for only those pieces. Meanwhile it holds
/// the new writes that overlap them, so that it cannot starve.
class ReplayQueue {
 public:
  enum class Kind : std::uint8_t { kRead, kWrite, kDiscard, kAllocation, kDrain };

  struct Operation {
    Kind kind = Kind::kRead;
    std::uint64_t offset_bytes = 0;
    std::uint64_t size_bytes = 0;
    Buffer data;
    std::variant<Callback<void>, Callback<Buffer>, Callback<std::vector<AllocationExtent>>>
        callback;
    DiscardObserver discard_observer;
    ReaderId reader_id = ReaderId::kNone;
    /// Both may be empty.
    CancellationCheck cancellation_check;
    LivenessCheck liveness_check;
    /// On how many earlier attachments it was started.
    std::uint32_t interruption_count = 0;
    bool is_stalled = false;
    /// The pieces of a discard that are being written, and the offsets of those that have been.
    std::vector<ByteRange> running_pieces;
    absl::btree_set<std::uint64_t> written_offsets;
    /// The pieces that the present run of a discard has skipped, and must still write.
    std::vector<ByteRange> skipped_pieces;
    /// Those of its last completed run.
    std::vector<ByteRange> repeated_pieces;
    /// Orders the operations by their submission.
    std::uint64_t sequence = 0;

    [[nodiscard]] ByteRange get_range() const { return {offset_bytes, size_bytes}; }
    [[nodiscard]] bool is_interrupted() const { return interruption_count > 0; }
    [[nodiscard]] bool is_repeated() const { return !repeated_pieces.empty(); }
    /// Whether `write` must wait for this operation, which is earlier.
    [[nodiscard]] bool blocks_write(const Operation& write) const;
    [[nodiscard]] bool is_write() const { return kind == Kind::kWrite || kind == Kind::kDiscard; }
    /// Whether the range lies within `volume_size_bytes`, to which `attachment` has yet to grow.
    [[nodiscard]] bool awaits_growth(const Volume& attachment,
                                     std::uint64_t volume_size_bytes) const {
      const std::uint64_t end_bytes = offset_bytes + size_bytes;
      return end_bytes > attachment.get_size_bytes() && end_bytes <= volume_size_bytes;
    }
    [[nodiscard]] bool is_cancelled() const { return cancellation_check && cancellation_check(); }
    [[nodiscard]] bool confirm_liveness() const { return !liveness_check || liveness_check(); }
  };

  /// `fence_handler` runs when an operation fails with kFenced. If it returns true, the operation
  /// stays pending until interrupt_operations. `progress_handler` runs when a write completes
  /// while operations are waiting, and after notify_when_idle.
  ReplayQueue(absl::AnyInvocable<bool()> fence_handler, absl::AnyInvocable<void()> progress_handler)
      : fence_handler_(std::move(fence_handler)), progress_handler_(std::move(progress_handler)) {}

  /// `volume` must run no callback after this object is destroyed.
  void start_operation(Volume& volume, Operation&& operation);
  void hold_operation(Operation&& operation);
  /// Starts the waiting operations, except for the writes unless `may_write`, and those that await
  /// the growth of `volume` to `size_bytes`. Returns whether a write waits for its liveness check.
  bool start_waiting_operations(Volume& volume, bool may_write, std::uint64_t size_bytes);
  /// Makes the running operations wait again. Their volume has been destroyed.
  void interrupt_operations();
  void fail_waiting_operations(const Error& error);
  /// Fails the waiting operations whose submitters have gone.
  void fail_cancelled_operations();
  /// Runs the progress handler once, when the last running operation completes.
  void notify_when_idle() { notifies_when_idle_ = true; }
  /// Marks the running writes for has_stalled_writes.
  void mark_writes_stalled();

  [[nodiscard]] const std::list<Operation>& get_running_operations() const { return running_; }
  [[nodiscard]] bool has_running_operations() const { return !running_.empty(); }
  /// Whether a write that was marked is still running and not cancelled.
  [[nodiscard]] bool has_stalled_writes() const;
  /// Whether a waiting operation was never started.
  [[nodiscard]] bool has_new_operations() const;
  [[nodiscard]] bool has_waiting_operations() const { return !waiting_.empty(); }
  [[nodiscard]] std::size_t get_waiting_count() const { return waiting_.size(); }
  [[nodiscard]] bool has_waiting_writes() const;
  /// Whether a waiting write was started before, and so may have taken effect.
  [[nodiscard]] bool has_interrupted_writes() const;

 private:
  using OperationList = std::list<Operation>;
  using OperationIterator = OperationList::iterator;

  /// Whether `operation` is a write that overlaps a running one, or one that waits before `end`.
  [[nodiscard]] bool overlaps_earlier_write(const Operation& operation,
                                            OperationList::const_iterator end) const;
  /// Whether a write of data that has started and not completed overlaps `range`.
  [[nodiscard]] bool overlaps_started_write(ByteRange range) const;
  [[nodiscard]] DiscardObserver make_discard_observer(OperationIterator operation);
  void run_operation(Volume& volume, OperationList& source, OperationIterator operation);
  template <typename T>
  Callback<T> make_completion(OperationIterator operation);

  absl::AnyInvocable<bool()> fence_handler_;
  absl::AnyInvocable<void()> progress_handler_;
  OperationList waiting_;
  OperationList running_;
  /// The ranges of the writes and discards in running_.
  OverlapFilter running_writes_;
  /// Recycled list nodes, so that an operation allocates nothing here.
  OperationList free_;
  std::uint64_t last_sequence_ = 0;
  bool notifies_when_idle_ = false;
};

}  // namespace kobalt
