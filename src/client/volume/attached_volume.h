#pragma once

#include <cstdint>
#include <vector>

#include "base/lifetime.h"
#include "client/volume/admission_queue.h"
#include "client/volume/allocation_reader.h"
#include "client/volume/client_context.h"
#include "client/volume/discarder.h"
#include "client/volume/flattener.h"
#include "client/volume/range_transfer.h"
#include "client/volume/snapshot_limit_poller.h"
#include "client/volume/snapshot_wait_reporter.h"
#include "client/volume/volume.h"

namespace kobalt {

/// How long a client that shares a volume lets the other one wait for its stalled operations.
inline constexpr Duration kHandOverStallTimeout = std::chrono::milliseconds(300);

/// The Volume of one Attachment. It validates, admits and meters operations, and detaches.
class AttachedVolume final : public Volume {
 public:
  AttachedVolume(ClientContext& context, const proto::VolumeInfo& volume, AttachmentGrant grant);

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return size_bytes_; }
  void set_resize_handler(Task handler) override { resize_handler_ = std::move(handler); }
  [[nodiscard]] Generation get_generation() const override {
    return attachment_.get_state().generation;
  }
  [[nodiscard]] bool is_fenced() const override { return attachment_.get_state().is_fenced; }
  [[nodiscard]] bool may_be_fenced() const override {
    return !is_read_only() && !attachment_.get_state().has_lease(attachment_.get_loop().get_time());
  }
  [[nodiscard]] bool is_fenced_without_lease() const {
    return attachment_.is_fenced_without_lease();
  }

  void read_data(std::uint64_t offset_bytes, std::uint32_t size_bytes,
                 Callback<Buffer> callback) override {
    read_cancellable({offset_bytes, size_bytes}, ReaderId::kNone, std::move(callback));
  }
  void read_cancellable(ByteRange range, ReaderId reader_id, Callback<Buffer> callback) override;
  void cancel_reads(ReaderId reader_id) override { blocks_.cancel_reads(reader_id); }
  void write_data(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override;
  void discard_range(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                     Callback<void> callback) override {
    discard_observed_range({offset_bytes, size_bytes}, {}, std::move(callback));
  }
  void discard_observed_range(ByteRange range, const DiscardObserver& observer,
                              Callback<void> callback) override;
  void get_allocation(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<std::vector<AllocationExtent>> callback) override;
  void admit_waiting_operations() override { admission_.exempt_waiting_work(); }
  [[nodiscard]] bool has_limit_debt() const override { return admission_.has_debt(); }
  void set_checkpoint_handler(const CheckpointHandler& handler) override {
    attachment_.set_checkpoint_handler(handler);
  }
  void drain_replication(Callback<void> callback) override;
  void detach_volume(Callback<void> callback) override;
  void suspend_volume(Callback<void> callback) override;

  // Another client may be waiting for these two, so they can complete while operations are pending.
  // The caller must then destroy the volume.

  /// Like suspend_volume, but waits for no pending operation.
  void hand_over_volume(Callback<void> callback);
  /// Like detach_volume, but waits for the pending operations only for kHandOverStallTimeout.
  void detach_shared_volume(Callback<void> callback);

  /// See Attachment.
  void call_when_writable(Task task) { attachment_.call_when_writable(std::move(task)); }
  void stop_renewals() { attachment_.stop_renewals(); }
  [[nodiscard]] RateLimit& get_rate_limit() { return admission_.get_rate_limit(); }
  [[nodiscard]] TimePoint get_read_progress_time() const {
    return transfer_.get_read_progress_time();
  }
  /// Returns whether a quorum of each chunk of `range` is responsive, and one of those servers has
  /// a late request. A server that cannot serve refuses at once.
  [[nodiscard]] bool is_waiting_for_slow_quorum(ByteRange range);
  void set_fence_handler(Task handler) { attachment_.set_fence_handler(std::move(handler)); }
  void set_settings_handler(Attachment::SettingsHandler handler) {
    settings_handler_ = std::move(handler);
  }

 private:
  enum class Access : std::uint8_t { kRead, kWrite };
  enum class DetachKind : std::uint8_t { kFinal, kSharedFinal, kSuspension, kHandOver };

  [[nodiscard]] Result<void> validate_operation(Access access, ByteRange range,
                                                std::uint64_t max_bytes) const;
  /// Counts the operation as pending and returns true, or else schedules its completion.
  template <typename T>
  [[nodiscard]] bool accept_operation(Access access, ByteRange range, std::uint64_t max_bytes,
                                      Callback<T>& callback);
  template <typename T>
  void complete_operation(Access access, Callback<T>& callback,
                          std::type_identity_t<Result<T>> result);
  template <typename T>
  [[nodiscard]] auto make_transfer_completion(Direction direction, AdmissionQueue::Ticket ticket,
                                              Callback<T>& callback);

  void apply_settings(const proto::VolumeInfo& volume);
  void apply_limits(const proto::VolumeLimits& limits);
  void handle_snapshot_refusal();
  void request_detach(DetachKind kind, Callback<void> callback);
  void stop_before_detach();
  void drain_before_detach();
  void sweep_before_detach();
  void probe_before_detach();
  void release_attachment();
  [[nodiscard]] const std::string& get_name() const { return attachment_.get_state().name; }

  ClientContext& context_;
  Attachment attachment_;
  CloneOverlay blocks_;
  BlockWriter writer_;
  AdmissionQueue admission_;
  RangeTransfer transfer_;
  Discarder discarder_;
  AllocationReader allocation_;
  std::optional<Flattener> flattener_;
  std::optional<SnapshotLimitPoller> limit_poller_;
  VolumeMeter meter_;
  std::optional<SnapshotWaitReporter> wait_reporter_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t pending_count_ = 0;
  /// The writes and discards among the pending operations.
  std::uint64_t pending_write_count_ = 0;
  bool is_detaching_ = false;
  /// Whether the detach continues when the last pending operation completes.
  bool awaits_operations_ = false;
  DetachKind detach_kind_ = DetachKind::kFinal;
  Attachment::SettingsHandler settings_handler_;
  Task resize_handler_;
  Callback<void> detach_callback_;
  Timer stall_timer_;
  Timer drain_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
