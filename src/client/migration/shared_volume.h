#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "client/migration/replay_queue.h"
#include "client/volume/attached_volume.h"
#include "client/volume/attacher.h"
#include "io/timer.h"

namespace kobalt {

/// A Volume that outlasts its attachments, so that two clients can use it alternately. While it is
/// not shared, it keeps its one attachment and sends nothing of its own. See
/// docs/integrate/migration.md.
///
/// Operations that wait for a handover when the volume is detached fail with kFailedPrecondition.
class SharedVolume final : public Volume {
 public:
  /// `volume` names this client as the holder or the standby. `attachment` may be null. A process
  /// has at most one object for a volume that is not fenced.
  SharedVolume(Attacher& attacher, const proto::VolumeInfo& volume,
               std::unique_ptr<AttachedVolume> attachment);

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return size_bytes_; }
  void set_resize_handler(Task handler) override { resize_handler_ = std::move(handler); }
  [[nodiscard]] bool is_read_only() const override { return false; }
  /// That of the present attachment, or else the latest one known.
  [[nodiscard]] Generation get_generation() const override;
  [[nodiscard]] bool is_fenced() const override;
  /// A migration's standby is no holder, and its read would request a handover.
  [[nodiscard]] bool may_be_fenced() const override {
    return attachment_ ? attachment_->may_be_fenced() || is_fence_unresolved() : !is_shared();
  }
  [[nodiscard]] bool is_migrating() const override { return is_shared(); }
  [[nodiscard]] bool has_other_writer_since(Generation generation) const override {
    // A writer remains one, through any number of generations, until the next one takes over.
    return is_writer() ? volume_.previous_writer_generation() != 0 &&
                             volume_.writer_generation() > generation
                       : !volume_.writer().empty() && volume_.generation() >= generation;
  }

  void read_data(std::uint64_t offset_bytes, std::uint32_t size_bytes,
                 Callback<Buffer> callback) override {
    read_cancellable({offset_bytes, size_bytes}, ReaderId::kNone, std::move(callback));
  }
  void read_cancellable(ByteRange range, ReaderId reader_id, Callback<Buffer> callback) override;
  void cancel_reads(ReaderId reader_id) override;
  void write_data(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override;
  void discard_range(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                     Callback<void> callback) override {
    discard_observed_range({offset_bytes, size_bytes}, {}, std::move(callback));
  }
  void discard_observed_range(ByteRange range, const DiscardObserver& observer,
                              Callback<void> callback) override;
  void get_allocation(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<std::vector<AllocationExtent>> callback) override;
  void submit_cancellable(CancellationCheck&& is_cancelled, LivenessCheck&& is_alive,
                          absl::FunctionRef<void()> submit) override;
  void admit_waiting_operations() override;
  [[nodiscard]] bool has_limit_debt() const override {
    return attachment_ && attachment_->has_limit_debt();
  }
  void set_attach_paused(bool is_paused) override;
  void set_checkpoint_handler(const CheckpointHandler& handler) override;
  void continue_attachment(const proto::AttachmentCheckpoint& checkpoint) override;
  void drain_replication(Callback<void> callback) override;
  void detach_volume(Callback<void> callback) override;
  void suspend_volume(Callback<void> callback) override;

 private:
  enum class State : std::uint8_t {
    kStandby,
    kAttaching,
    kHolding,
    /// Starts no operation, and hands the volume over when the running ones have completed.
    kDraining,
    kHandingOver,
    /// Has the monitors record that this client is fenced, before any operation fails.
    kFencing,
    kDetaching,
    kDetached
  };

  /// The request for a generation that replaces a continued attachment. A failed one may have taken
  /// effect.
  enum class Replacement : std::uint8_t { kNone, kPending, kFailed };

  void submit_operation(ReplayQueue::Operation&& operation);
  bool handle_fenced_operation();
  void request_detach(bool keeps_holder, Callback<void> callback);

  /// Every event only records its facts and schedules a step, which decides what follows.
  void schedule_step();
  void run_step();
  void step_holder();
  void step_standby();
  void start_waiting_operations();

  [[nodiscard]] bool should_attach() const;
  void request_attachment();
  void handle_attach_result(Result<Attached> attached);
  [[nodiscard]] bool is_attachment_superseded() const;
  [[nodiscard]] bool should_replace_attachment() const;
  void replace_attachment();
  void adopt_attachment(std::unique_ptr<AttachedVolume> attachment,
                        const proto::VolumeInfo& volume);
  [[nodiscard]] bool should_hand_over() const;
  void continue_drain();
  /// Returns how long a handover waits for running operations that do not advance.
  [[nodiscard]] Duration get_drain_timeout() const;
  void hand_over();
  void record_fence(const proto::SharingRequest& request);
  [[nodiscard]] proto::SharingRequest build_leave_request() const;
  void drop_attachment();
  /// Whether a detach waits for writes that are queued only behind overlapping ones.
  [[nodiscard]] bool is_finishing_writes() const;
  void detach_attachment();
  void leave_volume();
  void finish_detach(Result<void> result);

  void apply_settings(const proto::VolumeInfo& volume);
  void grow_volume(std::uint64_t size_bytes);
  void send_watch();
  void handle_watch_reply(Result<proto::WatchVolumeReply> reply);
  [[nodiscard]] bool is_waiting_for_attachment() const;
  /// Asks a server whether the volume was taken from this client, if the monitors do not answer.
  void check_fence();
  void accept_permanent_fence();

  /// False while the other side of a migration has had the right to write more recently.
  [[nodiscard]] bool is_writer() const { return volume_.writer() == attacher_.get_holder_name(); }
  [[nodiscard]] bool is_shared() const { return !volume_.standby().empty(); }
  /// Whether a standby that joined while this client had no lease may have fenced the attachment.
  /// A refused request does not tell that from a permanent fence.
  [[nodiscard]] bool is_fence_unresolved() const {
    return !is_shared() && attachment_ && attachment_->is_fenced_without_lease();
  }

  Attacher& attacher_;
  /// What the monitors last reported.
  proto::VolumeInfo volume_;
  const Generation exclusive_generation_;
  std::uint64_t size_bytes_;
  Task resize_handler_;
  State state_ = State::kStandby;
  /// Once set, every operation fails with it.
  std::optional<Error> final_error_;
  ReplayQueue operations_;
  /// Those of the operation that is being submitted.
  CancellationCheck cancellation_check_;
  LivenessCheck liveness_check_;
  std::unique_ptr<AttachedVolume> attachment_;
  CheckpointHandler checkpoint_handler_;
  /// `attachment_` continues an earlier process's generation.
  bool is_continued_ = false;
  Replacement replacement_ = Replacement::kNone;

  /// Present while a watch is running. Resetting it discards the reply.
  std::optional<Lifetime> watch_;
  /// When the monitors last sent `volume_`.
  TimePoint contact_time_;
  /// Since when they have answered without a gap, and attaches have not been paused.
  TimePoint contact_start_time_;
  bool can_take_over_ = false;
  bool is_attach_paused_ = false;
  /// Limits the requests for a handover to one per reply to a watch.
  bool has_requested_handover_ = false;

  /// Until then, a write of this attachment that waits for its liveness check delays a handover.
  std::optional<TimePoint> liveness_deadline_;
  TimePoint drain_start_time_;
  Duration drain_timeout_ = kHandOverStallTimeout;

  bool keeps_holder_ = false;
  Callback<void> detach_callback_;

  Timer step_timer_;
  Timer watch_retry_timer_;
  Timer fence_check_timer_;
  /// Pending until the attachment is old enough for a handover.
  Timer hold_timer_;
  /// Pending while the other client has the right to the next attachment.
  Timer yield_timer_;
  Timer drain_timer_;
  /// Pending while a write waits for its liveness check.
  Timer liveness_timer_;
  /// Pending while the operations that a handover has interrupted do not ask for the next one.
  Timer replay_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
