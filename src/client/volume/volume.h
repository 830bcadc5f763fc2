#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <vector>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/check.h"
#include "base/result.h"
#include "base/types.h"
#include "client/attachment/checkpoint.h"
#include "client/common/reader_id.h"

namespace kobalt {

inline constexpr std::uint32_t kMaxIoBytes = 32U << 20;

struct AllocationExtent {
  std::uint64_t size_bytes = 0;
  /// If false, the extent was never written or was discarded, and reads as zeros.
  bool has_data = false;
  /// Distinguishes an extent whose data was discarded from one that was never written.
  bool is_written = false;
};

/// Returns whether the submitter of a pending operation has gone. Once true, it stays true.
using CancellationCheck = std::function<bool()>;
/// Returns whether the submitter of a write is known to have existed after the present attachment
/// started. It is polled until it holds.
using LivenessCheck = std::function<bool()>;

/// Tells which pieces of a discard are being written. A range is always divided into the same
/// pieces. Both functions may be empty.
struct DiscardObserver {
  enum class Action : std::uint8_t { kWrite, kSkip, kAbandon };

  /// Runs before `piece` would be written. kAbandon fails the discard with kFailedPrecondition.
  std::function<Action(ByteRange piece)> begin_piece;
  /// Runs when that write has succeeded.
  std::function<void(ByteRange piece)> end_piece;
};

/// The block interface: one attachment of a volume, with its origins, limits and migration beneath.
/// Offsets and sizes are multiples of 512 bytes, unless ClientTuning::allows_unaligned_io.
///
/// An operation retries until it succeeds. It fails only with kInvalidArgument, kFenced (a later
/// attachment exists; permanent), kNoSpace, kCorrupted (no good copy of a block exists) or
/// kFailedPrecondition (detaching). A completed write is durable, and atomic per 4 KiB block.
/// Concurrent operations on the same bytes are unordered. The caller bounds their number.
///
/// Destroying an attached volume is equivalent to a client crash. It must not be destroyed inside
/// one of its callbacks, except that of detach_volume or suspend_volume.
class Volume {
 public:
  virtual ~Volume() = default;

  /// Grows when the volume is resized.
  [[nodiscard]] virtual std::uint64_t get_size_bytes() const = 0;
  /// `handler` runs whenever the size has grown. It must not destroy the volume.
  virtual void set_resize_handler(absl::AnyInvocable<void()> /*handler*/) {}
  [[nodiscard]] virtual Generation get_generation() const = 0;
  /// A snapshot is attached without a generation. Its writes fail with kPermissionDenied, and it is
  /// fenced by its deletion.
  [[nodiscard]] virtual bool is_read_only() const { return get_generation() == 0; }
  [[nodiscard]] virtual bool is_fenced() const = 0;
  /// Whether a forced attach may have succeeded although is_fenced is false. A read finds out.
  [[nodiscard]] virtual bool may_be_fenced() const { return false; }
  /// Whether another client may take the volume over without a forced attach.
  [[nodiscard]] virtual bool is_migrating() const { return false; }
  /// Whether another client has been the writer at any time in `generation` or a later one.
  [[nodiscard]] virtual bool has_other_writer_since(Generation /*generation*/) const {
    return false;
  }

  /// Reads at most kMaxIoBytes. The caller must not modify the returned buffer.
  virtual void read_data(std::uint64_t offset_bytes, std::uint32_t size_bytes,
                         Callback<Buffer> callback) = 0;

  /// Like read_data. See cancel_reads.
  virtual void read_cancellable(ByteRange range, ReaderId /*reader_id*/,
                                Callback<Buffer> callback) {
    read_data(range.offset_bytes, static_cast<std::uint32_t>(range.size_bytes),
              std::move(callback));
  }
  /// Fails the reader's reads that wait for servers with kFailedPrecondition, possibly inside this
  /// call. A read that has not reached that point continues, so the caller repeats the call.
  virtual void cancel_reads(ReaderId /*reader_id*/) {}

  /// Writes at most kMaxIoBytes. `data` must never be modified afterwards.
  virtual void write_data(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) = 0;

  /// Makes a range of any size read as zeros, and frees its whole blocks. It stores nothing for
  /// a chunk in which the range has no data (rule R12).
  virtual void discard_range(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                             Callback<void> callback) = 0;

  /// Like discard_range.
  virtual void discard_observed_range(ByteRange range, const DiscardObserver& observer,
                                      Callback<void> callback) {
    KOBALT_CHECK(!observer.begin_piece ||
                 observer.begin_piece(range) == DiscardObserver::Action::kWrite);
    discard_range(range.offset_bytes, range.size_bytes, std::move(callback));
  }

  /// Returns consecutive extents from `offset_bytes` that cover a nonempty prefix of the range.
  virtual void get_allocation(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                              Callback<std::vector<AllocationExtent>> callback) = 0;

  /// Calls `submit`, which submits one operation. If that has to wait for another attachment, and
  /// `is_cancelled` holds by then, it fails with kFailedPrecondition and does not start there.
  /// A write or a discard starts on an attachment only once `is_alive` holds.
  virtual void submit_cancellable(CancellationCheck&& /*is_cancelled*/,
                                  LivenessCheck&& /*is_alive*/, absl::FunctionRef<void()> submit) {
    submit();
  }

  /// Starts the operations that are waiting for the rate limit. They are charged to it all the
  /// same.
  virtual void admit_waiting_operations() {}
  /// Whether the rate limit has yet to make up for such operations. A caller that does not submit
  /// new ones meanwhile keeps the limit on average.
  [[nodiscard]] virtual bool has_limit_debt() const { return false; }

  /// While paused, a volume without an attachment requests none, and its operations wait.
  virtual void set_attach_paused(bool /*is_paused*/) {}

  /// Rule R14: `handler` receives the checkpoint of the present attachment, and of each later one.
  virtual void set_checkpoint_handler(const CheckpointHandler& /*handler*/) {}
  /// While paused, continues the attachment of an ended process until the pause ends, unless it is
  /// known to be outdated. The client has a map, and `checkpoint` is saved with its restart count.
  virtual void continue_attachment(const proto::AttachmentCheckpoint& /*checkpoint*/) {}

  /// Completes when the writes completed so far have reached, or were skipped on, every replica.
  virtual void drain_replication(Callback<void> callback) = 0;

  /// Waits for the pending operations and releases the attachment. If it fails because no monitor
  /// is reachable, it may be called again.
  virtual void detach_volume(Callback<void> callback) = 0;

  /// Like detach_volume, but the volume stays reserved for its holder, who resumes it later.
  virtual void suspend_volume(Callback<void> callback) = 0;
};

}  // namespace kobalt
