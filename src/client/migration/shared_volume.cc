#include "client/migration/shared_volume.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

using Kind = ReplayQueue::Kind;

/// Lets a few dependent requests share an attachment, and bounds the rate of handovers.
constexpr Duration kMinHoldDuration = std::chrono::milliseconds(10);
/// How long a client that has handed the volume over waits for the other one to attach.
constexpr Duration kYieldTimeout = std::chrono::milliseconds(500);
/// Operations that cannot complete would otherwise take the volume from the other client at once.
constexpr Duration kReplayDelay = std::chrono::seconds(2);
/// Limits the timeout for a slow read to 64 times kHandOverStallTimeout.
constexpr std::uint32_t kMaxTimeoutDoublingCount = 6;
/// The monitors answer a watch four times in this time. Without them nobody can attach again.
constexpr Duration kMaxContactAge = std::chrono::seconds(1);
/// Monitors that have just returned may fail again, between a grant and its reply.
constexpr Duration kReplacementDelay = std::chrono::seconds(2);
constexpr Duration kLivenessPollInterval = std::chrono::milliseconds(2);
constexpr Duration kWatchTimeout = std::chrono::seconds(5);
constexpr Duration kWatchRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kFenceCheckInterval = std::chrono::milliseconds(500);
constexpr Duration kLeaveTimeout = std::chrono::seconds(10);

}  // namespace

SharedVolume::SharedVolume(Attacher& attacher, const proto::VolumeInfo& volume,
                           std::unique_ptr<AttachedVolume> attachment)
    : attacher_(attacher),
      volume_(volume),
      exclusive_generation_(volume.exclusive_generation()),
      size_bytes_(volume.size_bytes()),
      operations_([this] { return handle_fenced_operation(); }, [this] { schedule_step(); }),
      step_timer_(attacher.get_loop()),
      watch_retry_timer_(attacher.get_loop()),
      fence_check_timer_(attacher.get_loop()),
      hold_timer_(attacher.get_loop()),
      yield_timer_(attacher.get_loop()),
      drain_timer_(attacher.get_loop()),
      liveness_timer_(attacher.get_loop()),
      replay_timer_(attacher.get_loop()) {
  if (attachment) {
    adopt_attachment(std::move(attachment), volume);
  }
  schedule_step();
}

Generation SharedVolume::get_generation() const {
  return attachment_ ? attachment_->get_generation() : volume_.generation();
}

bool SharedVolume::is_fenced() const {
  if (final_error_) {
    return final_error_->code == ErrorCode::kFenced;
  }
  return attachment_ && attachment_->is_fenced() && !is_shared() && !is_fence_unresolved();
}

void SharedVolume::read_cancellable(ByteRange range, ReaderId reader_id,
                                    Callback<Buffer> callback) {
  submit_operation({.offset_bytes = range.offset_bytes,
                    .size_bytes = range.size_bytes,
                    .callback = std::move(callback),
                    .reader_id = reader_id});
}

void SharedVolume::cancel_reads(ReaderId reader_id) {
  if (attachment_) {
    attachment_->cancel_reads(reader_id);
  }
}

void SharedVolume::write_data(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) {
  const std::size_t size_bytes = data.size();
  submit_operation({Kind::kWrite, offset_bytes, size_bytes, std::move(data), std::move(callback)});
}

void SharedVolume::discard_observed_range(ByteRange range, const DiscardObserver& observer,
                                          Callback<void> callback) {
  submit_operation(
      {Kind::kDiscard, range.offset_bytes, range.size_bytes, {}, std::move(callback), observer});
}

void SharedVolume::get_allocation(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                                  Callback<std::vector<AllocationExtent>> callback) {
  submit_operation({Kind::kAllocation, offset_bytes, size_bytes, {}, std::move(callback)});
}

void SharedVolume::submit_cancellable(CancellationCheck&& is_cancelled, LivenessCheck&& is_alive,
                                      absl::FunctionRef<void()> submit) {
  cancellation_check_ = std::move(is_cancelled);
  liveness_check_ = std::move(is_alive);
  submit();
}

void SharedVolume::admit_waiting_operations() {
  if (attachment_) {
    attachment_->admit_waiting_operations();
  }
}

void SharedVolume::set_attach_paused(bool is_paused) {
  is_attach_paused_ = is_paused;
  schedule_step();
}

void SharedVolume::set_checkpoint_handler(const CheckpointHandler& handler) {
  checkpoint_handler_ = handler;
  if (attachment_) {
    attachment_->set_checkpoint_handler(handler);
  }
}

void SharedVolume::continue_attachment(const proto::AttachmentCheckpoint& checkpoint) {
  const proto::VolumeInfo& saved = checkpoint.volume();
  if (state_ != State::kStandby || !is_attach_paused_ || final_error_ ||
      saved.generation() != volume_.generation() || saved.size_bytes() > size_bytes_) {
    return;
  }
  state_ = State::kAttaching;
  attacher_.continue_attachment(checkpoint, lifetime_.guard([this](Result<Attached> attached) {
    const TimePoint contact_time = contact_time_;
    adopt_attachment(std::move(attached->volume), attached->info);
    contact_time_ = contact_time;
    is_continued_ = true;
    schedule_step();
  }));
}

void SharedVolume::drain_replication(Callback<void> callback) {
  submit_operation({Kind::kDrain, 0, 0, {}, std::move(callback)});
}

void SharedVolume::detach_volume(Callback<void> callback) {
  request_detach(false, std::move(callback));
}

void SharedVolume::suspend_volume(Callback<void> callback) {
  request_detach(true, std::move(callback));
}

void SharedVolume::submit_operation(ReplayQueue::Operation&& operation) {
  operation.cancellation_check = std::exchange(cancellation_check_, nullptr);
  operation.liveness_check = std::exchange(liveness_check_, nullptr);
  if (state_ == State::kHolding && !final_error_ && !is_fence_unresolved() &&
      !(is_continued_ && operation.awaits_growth(*attachment_, size_bytes_)) &&
      (!operation.is_write() || (is_writer() && operation.confirm_liveness()))) {
    operations_.start_operation(*attachment_, std::move(operation));
  } else {
    operations_.hold_operation(std::move(operation));
    schedule_step();
  }
}

bool SharedVolume::handle_fenced_operation() {
  schedule_step();
  return !is_fenced();
}

void SharedVolume::request_detach(bool keeps_holder, Callback<void> callback) {
  const Error error{ErrorCode::kFailedPrecondition,
                    fmt::format("volume '{}' is detached or detaching", volume_.name())};
  if (detach_callback_ || state_ == State::kDetached) {
    attacher_.get_loop().defer_task(lifetime_.guard(
        [error, callback = std::move(callback)]() mutable { callback(tl::unexpected(error)); }));
    return;
  }
  final_error_ = final_error_.value_or(error);
  keeps_holder_ = keeps_holder;
  detach_callback_ = std::move(callback);
  schedule_step();
}

void SharedVolume::schedule_step() {
  if (!step_timer_.is_pending()) {
    step_timer_.start({}, [this] { run_step(); });
  }
}

void SharedVolume::run_step() {
  operations_.fail_cancelled_operations();
  if (state_ == State::kHolding || state_ == State::kDraining) {
    step_holder();
  }
  if (state_ == State::kStandby) {
    step_standby();
  }
  if (final_error_ && state_ != State::kFencing && !is_finishing_writes()) {
    attacher_.get_meter().record_refusals(is_fenced() ? operations_.get_waiting_count() : 0);
    operations_.fail_waiting_operations(*final_error_);
  }
  if ((is_shared() || !attachment_ || !is_writer() || is_fence_unresolved() || is_continued_) &&
      !is_fenced() && state_ != State::kDetached && !watch_ && !watch_retry_timer_.is_pending()) {
    send_watch();
  }
  if (is_waiting_for_attachment() && !fence_check_timer_.is_pending()) {
    fence_check_timer_.start(kFenceCheckInterval, [this] { check_fence(); });
  }
}

void SharedVolume::step_holder() {
  // A detach of the present generation has no effect if the monitors have granted its replacement.
  if (is_attachment_superseded() || (attachment_->is_fenced() && is_shared()) ||
      (is_fence_unresolved() && final_error_) ||
      (detach_callback_ && replacement_ != Replacement::kNone)) {
    drop_attachment();
  } else if (is_finishing_writes()) {
    start_waiting_operations();
    if (!is_finishing_writes()) {
      detach_attachment();
    }
  } else if (detach_callback_) {
    detach_attachment();
  } else if (!final_error_ && !is_fence_unresolved()) {
    if (state_ == State::kHolding || !should_hand_over()) {
      start_waiting_operations();
      state_ = should_hand_over() ? State::kDraining : State::kHolding;
      drain_start_time_ = attacher_.get_loop().get_time();
    }
    if (state_ == State::kDraining) {
      continue_drain();
    } else if (should_replace_attachment()) {
      replace_attachment();
    }
  }
}

bool SharedVolume::is_attachment_superseded() const {
  const bool is_own_replacement = replacement_ != Replacement::kNone && volume_.is_attached() &&
                                  volume_.holder() == attacher_.get_holder_name() &&
                                  !attachment_->is_fenced();
  return volume_.generation() > attachment_->get_generation() && !is_own_replacement;
}

// A continued attachment can verify no disk (rule R10).
bool SharedVolume::should_replace_attachment() const {
  const TimePoint now = attacher_.get_loop().get_time();
  const bool is_due = now - contact_start_time_ >= kReplacementDelay ||
                      replacement_ == Replacement::kFailed ||
                      (!is_writer() && operations_.has_waiting_writes());
  return is_continued_ && !is_attach_paused_ && replacement_ != Replacement::kPending &&
         !has_requested_handover_ && !volume_.is_handover_requested() && is_due &&
         now - contact_time_ < kMaxContactAge;
}

// The attachment serves until the reply arrives, because the monitors may fail before that.
void SharedVolume::replace_attachment() {
  replacement_ = Replacement::kPending;
  // The request releases its lease.
  attachment_->stop_renewals();
  if (is_mutated("r14_stop_before_replacement")) {
    drop_attachment();
  }
  request_attachment();
}

void SharedVolume::start_waiting_operations() {
  liveness_timer_.cancel();
  if (operations_.start_waiting_operations(*attachment_, is_writer(), size_bytes_)) {
    liveness_deadline_ =
        liveness_deadline_.value_or(attacher_.get_loop().get_time() + kHandOverStallTimeout);
    liveness_timer_.start(kLivenessPollInterval, [this] { schedule_step(); });
  }
}

bool SharedVolume::should_hand_over() const {
  const TimePoint now = attacher_.get_loop().get_time();
  if (replacement_ == Replacement::kPending ||
      (liveness_timer_.is_pending() && now < liveness_deadline_)) {
    return false;
  }
  // A write needs a new attachment unless this client is the writer.
  return ((operations_.has_waiting_writes() && !is_writer() && !is_continued_) ||
          (volume_.is_handover_requested() && !hold_timer_.is_pending())) &&
         now - contact_time_ < kMaxContactAge && !operations_.has_stalled_writes();
}

Duration SharedVolume::get_drain_timeout() const {
  std::uint32_t doubling_count = 0;
  for (const ReplayQueue::Operation& operation : operations_.get_running_operations()) {
    // A slow read needs a longer timeout to complete. One without a quorum would only stall both
    // sides.
    if (!operation.is_write() && operation.interruption_count > doubling_count &&
        attachment_->is_waiting_for_slow_quorum(operation.get_range())) {
      doubling_count = operation.interruption_count;
    }
  }
  return std::max(drain_timeout_, kHandOverStallTimeout *
                                      (1 << std::min(doubling_count, kMaxTimeoutDoublingCount)));
}

void SharedVolume::continue_drain() {
  const TimePoint now = attacher_.get_loop().get_time();
  // The volume's limits hold across handovers, because no attachment leaves a debt to the next.
  const TimePoint paid_time =
      std::max(drain_start_time_, attachment_->get_rate_limit().get_admission_time());
  const bool is_busy = operations_.has_running_operations();
  // An interrupted read starts again from its first byte, so a slow one would never complete.
  const TimePoint progress_time = std::max(paid_time, attachment_->get_read_progress_time());
  const Duration timeout = get_drain_timeout();
  if (const TimePoint deadline = is_busy ? progress_time + timeout : paid_time; now < deadline) {
    operations_.notify_when_idle();
    // A slow read may lose its quorum, which shortens the timeout.
    drain_timer_.start(std::min(deadline - now, kHandOverStallTimeout),
                       [this] { schedule_step(); });
    return;
  }
  operations_.mark_writes_stalled();
  if (operations_.has_stalled_writes()) {
    // An interrupted write could get this client fenced, so it serves on until they complete.
    drain_timeout_ *= 2;
    schedule_step();
    return;
  }
  if (is_busy) {
    replay_timer_.start(std::max(kReplayDelay, timeout), [this] { schedule_step(); });
  }
  hand_over();
}

void SharedVolume::step_standby() {
  if (!final_error_ && operations_.has_interrupted_writes() && !is_writer() &&
      !is_mutated("migration_replay_overwritten_writes")) {
    record_fence(build_leave_request());
  } else if (should_attach()) {
    state_ = State::kAttaching;
    request_attachment();
  } else if (detach_callback_) {
    leave_volume();
  }
}

// A restarted gateway resumes every volume of which the monitors list it as a member.
void SharedVolume::record_fence(const proto::SharingRequest& request) {
  state_ = State::kFencing;
  attacher_.get_monitors().call_method(
      kLeaveVolume, request, kLeaveTimeout,
      lifetime_.guard([this, request](const Result<proto::VolumeInfo>& reply) {
        if (!reply && reply.error().code != ErrorCode::kNotFound &&
            reply.error().code != ErrorCode::kInUse && !is_fenced()) {
          drain_timer_.start(kWatchRetryDelay, [this, request] { record_fence(request); });
          return;
        }
        final_error_ = {
            ErrorCode::kFenced,
            fmt::format(
                "another gateway took volume '{}' over and wrote to it during a write of {}",
                volume_.name(), attacher_.get_holder_name())};
        spdlog::warn("{}", final_error_->message);
        state_ = State::kStandby;
        schedule_step();
      }));
}

proto::SharingRequest SharedVolume::build_leave_request() const {
  proto::SharingRequest request = attacher_.build_sharing_request(volume_.name());
  request.set_volume_id(volume_.volume_id());
  return request;
}

bool SharedVolume::should_attach() const {
  if (is_attach_paused_ || has_requested_handover_ || yield_timer_.is_pending()) {
    return false;
  }
  if (volume_.holder() == attacher_.get_holder_name()) {
    // Only a new attachment can end one that a crash or a lost reply has left behind.
    return !final_error_ ||
           (detach_callback_ && volume_.is_attached() && !keeps_holder_ && !is_fenced());
  }
  return !final_error_ &&
         (replay_timer_.is_pending() ? operations_.has_new_operations()
                                     : operations_.has_waiting_operations()) &&
         (!volume_.is_attached() || !volume_.is_handover_requested() || can_take_over_);
}

void SharedVolume::request_attachment() {
  has_requested_handover_ = true;
  proto::AttachVolumeRequest request;
  request.set_name(volume_.name());
  request.set_volume_id(volume_.volume_id());
  request.set_mode(proto::ATTACH_HANDOVER);
  request.set_is_shareable(true);
  request.set_known_generation(volume_.generation());
  request.set_has_writes(operations_.has_waiting_writes());
  attacher_.attach_volume(
      std::move(request),
      lifetime_.guard(std::bind_front(&SharedVolume::handle_attach_result, this)),
      lifetime_.guard([this] {
        if (attachment_) {
          drop_attachment();
        }
      }));
}

void SharedVolume::handle_attach_result(Result<Attached> attached) {
  schedule_step();
  if (attached) {
    adopt_attachment(std::move(attached->volume), attached->info);
    return;
  }
  spdlog::debug("volume {}: no handover yet: {}", volume_.name(), attached.error().message);
  if (attachment_) {
    replacement_ = Replacement::kFailed;
  } else {
    state_ = State::kStandby;
  }
}

void SharedVolume::adopt_attachment(std::unique_ptr<AttachedVolume> attachment,
                                    const proto::VolumeInfo& volume) {
  state_ = State::kHolding;
  attachment_ = std::move(attachment);
  attachment_->set_settings_handler(std::bind_front(&SharedVolume::apply_settings, this));
  attachment_->set_fence_handler([this] { schedule_step(); });
  attachment_->set_checkpoint_handler(checkpoint_handler_);
  volume_ = volume;
  contact_time_ = attacher_.get_loop().get_time();
  if (is_shared()) {
    attachment_->get_rate_limit().discard_credit(contact_time_);
  }
  drain_timeout_ = kHandOverStallTimeout;
  replay_timer_.cancel();
  liveness_deadline_.reset();
  grow_volume(volume.size_bytes());
  // The reply to the running watch may be older than `volume`.
  watch_.reset();
  can_take_over_ = false;
  has_requested_handover_ = false;
  hold_timer_.start(kMinHoldDuration, [this] { schedule_step(); });
}

void SharedVolume::hand_over() {
  state_ = State::kHandingOver;
  attachment_->hand_over_volume([this](const Result<void>& /*result*/) {
    // After a failure the monitors may still list the attachment, just as after a crash.
    if (volume_.is_handover_requested() && volume_.generation() == attachment_->get_generation()) {
      yield_timer_.start(kYieldTimeout, [this] { schedule_step(); });
    }
    schedule_step();
    drop_attachment();
  });
}

void SharedVolume::drop_attachment() {
  const Replacement replacement = std::exchange(replacement_, Replacement::kNone);
  state_ = replacement == Replacement::kPending ? State::kAttaching : State::kStandby;
  operations_.interrupt_operations();
  attachment_.reset();
  is_continued_ = false;
}

bool SharedVolume::is_finishing_writes() const {
  return detach_callback_ && state_ == State::kHolding && (keeps_holder_ || !is_shared()) &&
         is_writer() && !attachment_->is_fenced() && operations_.has_waiting_writes();
}

void SharedVolume::detach_attachment() {
  state_ = State::kDetaching;
  Callback<void> completion = [this](Result<void> result) {
    // A detach has no effect after a takeover, which has made this client the standby.
    if (result && is_shared()) {
      leave_volume();
    } else {
      finish_detach(std::move(result));
    }
  };
  if (keeps_holder_) {
    attachment_->suspend_volume(std::move(completion));
  } else if (is_shared()) {
    attachment_->detach_shared_volume(std::move(completion));
  } else {
    attachment_->detach_volume(std::move(completion));
  }
}

void SharedVolume::leave_volume() {
  state_ = State::kDetaching;
  if (keeps_holder_) {
    attacher_.get_loop().defer_task(lifetime_.guard([this] { finish_detach({}); }));
    return;
  }
  attacher_.get_monitors().call_method(
      kLeaveVolume, build_leave_request(), kLeaveTimeout,
      lifetime_.guard([this](const Result<proto::VolumeInfo>& reply) {
        const bool has_left = reply || reply.error().code == ErrorCode::kNotFound;
        finish_detach(has_left ? Result<void>() : forward_error(reply));
      }));
}

void SharedVolume::finish_detach(Result<void> result) {
  if (operations_.has_running_operations()) {
    drop_attachment();
  }
  operations_.fail_waiting_operations(*final_error_);
  if (result) {
    state_ = State::kDetached;
  } else {
    state_ = attachment_ ? State::kHolding : State::kStandby;
  }
  std::exchange(detach_callback_, nullptr)(std::move(result));
}

void SharedVolume::apply_settings(const proto::VolumeInfo& volume) {
  grow_volume(volume.size_bytes());
  if (is_continued_) {
    // Operations may be waiting for the new size.
    schedule_step();
  }
  if (!volume.standby().empty() && !is_shared()) {
    volume_.set_standby(volume.standby());
    watch_.reset();
    schedule_step();
  }
}

void SharedVolume::grow_volume(std::uint64_t size_bytes) {
  if (size_bytes > size_bytes_) {
    size_bytes_ = size_bytes;
    if (resize_handler_) {
      resize_handler_();
    }
  }
}

void SharedVolume::send_watch() {
  attacher_.get_monitors().call_method(
      kWatchVolume, volume_, kWatchTimeout,
      watch_.emplace().guard(std::bind_front(&SharedVolume::handle_watch_reply, this)));
}

void SharedVolume::handle_watch_reply(Result<proto::WatchVolumeReply> reply) {
  watch_.reset();
  // A client whose credential is revoked never gets another attachment.
  if (get_error_code(reply) == ErrorCode::kFenced && (!attachment_ || attachment_->is_fenced())) {
    final_error_ = {ErrorCode::kFenced, fmt::format("volume '{}' cannot be attached again: {}",
                                                    volume_.name(), reply.error().message)};
  }
  if (!reply && reply.error().code != ErrorCode::kNotFound) {
    watch_retry_timer_.start(kWatchRetryDelay, [this] { schedule_step(); });
    return;
  }
  schedule_step();
  const std::string& name = attacher_.get_holder_name();
  // The predecessor may have ended before it saved the checkpoint of a later generation.
  const bool is_replaced_under_own_name = reply && is_fence_unresolved() && !is_continued_ &&
                                          reply->volume().holder() == name &&
                                          reply->volume().is_attached();
  if (!reply || is_replaced_under_own_name ||
      reply->volume().exclusive_generation() != exclusive_generation_ ||
      (reply->volume().holder() != name && reply->volume().standby() != name)) {
    accept_permanent_fence();
    return;
  }
  if (reply->volume().generation() != volume_.generation() || reply->volume().standby().empty()) {
    yield_timer_.cancel();
  }
  volume_ = reply->volume();
  const TimePoint now = attacher_.get_loop().get_time();
  if (now - std::exchange(contact_time_, now) >= kMaxContactAge || is_attach_paused_) {
    contact_start_time_ = now;
  }
  can_take_over_ = reply->can_take_over();
  has_requested_handover_ = false;
  // An attachment, or one that is on its way, accepts a new size only with its next renewal.
  if (state_ == State::kStandby) {
    grow_volume(volume_.size_bytes());
  }
}

bool SharedVolume::is_waiting_for_attachment() const {
  return !final_error_ && (!attachment_ || is_fence_unresolved()) &&
         (operations_.has_waiting_operations() || operations_.has_running_operations());
}

void SharedVolume::check_fence() {
  if (!is_waiting_for_attachment()) {
    return;
  }
  fence_check_timer_.start(kFenceCheckInterval, [this] { check_fence(); });
  ServerPool& servers = attacher_.get_servers();
  if (attacher_.get_loop().get_time() - contact_time_ < kMaxContactAge ||
      servers.get_map().servers.empty()) {
    return;
  }
  proto::CheckFenceRequest request;
  request.set_volume_id(volume_.volume_id());
  request.set_exclusive_generation(exclusive_generation_);
  servers.get_server(servers.select_poll_source())
      .call_method(kCheckFence, request, lifetime_.guard([this](const Result<proto::Empty>& reply) {
        if (get_error_code(reply) == ErrorCode::kFenced && is_waiting_for_attachment()) {
          accept_permanent_fence();
          schedule_step();
        }
      }));
}

void SharedVolume::accept_permanent_fence() {
  final_error_ = {ErrorCode::kFenced, fmt::format("volume '{}' was taken from {}", volume_.name(),
                                                  attacher_.get_holder_name())};
}

}  // namespace kobalt
