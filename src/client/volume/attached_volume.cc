#include "client/volume/attached_volume.h"

#include "base/mutation.h"
#include "client/volume/chunk_search.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// A process that exits after a detach loses the requests that it has queued for third replicas.
constexpr Duration kDetachDrainTimeout = std::chrono::milliseconds(100);
constexpr Duration kHandOverDrainTimeout = std::chrono::milliseconds(10);
constexpr Duration kDetachSweepTimeout = std::chrono::seconds(2);
constexpr Duration kDetachFlattenTimeout = std::chrono::seconds(2);
constexpr Duration kDetachProbeTimeout = std::chrono::seconds(3);
constexpr Duration kDetachTimeout = std::chrono::seconds(10);

}  // namespace

AttachedVolume::AttachedVolume(ClientContext& context, const proto::VolumeInfo& volume,
                               AttachmentGrant grant)
    : context_(context),
      attachment_(context, volume, grant),
      blocks_(attachment_, context.origins.open_origin(volume.origins(), grant.founding_id)),
      writer_(blocks_),
      admission_(attachment_.get_loop(), {context.servers.get_tuning().max_volume_depth,
                                          attachment_.get_chunks().cluster.get_base_round_trip()}),
      transfer_(blocks_, writer_, context.links),
      discarder_(blocks_, writer_, admission_),
      allocation_(blocks_, admission_),
      meter_(context.meter, volume),
      stall_timer_(attachment_.get_loop()),
      drain_timer_(attachment_.get_loop()) {
  attachment_.set_settings_handler(std::bind_front(&AttachedVolume::apply_settings, this));
  apply_settings(volume);
  if (volume.snapshot_id() != 0) {
    wait_reporter_.emplace(context, volume, meter_);
    limit_poller_.emplace(context, volume, std::bind_front(&AttachedVolume::apply_limits, this),
                          [this] { handle_snapshot_refusal(); });
  }
}

void AttachedVolume::apply_settings(const proto::VolumeInfo& volume) {
  meter_.set_name(volume.name());
  if (std::exchange(size_bytes_, volume.size_bytes()) < volume.size_bytes() && resize_handler_) {
    resize_handler_();
  }
  if (volume.is_flattening() && blocks_.uses_origin() && !flattener_ && !is_detaching_) {
    flattener_.emplace(blocks_, writer_, size_bytes_);
  } else if (volume.is_flattening() && flattener_) {
    flattener_->resume_after_failure();
  }
  apply_limits(volume.limits());
  if (settings_handler_) {
    settings_handler_(volume);
  }
}

void AttachedVolume::apply_limits(const proto::VolumeLimits& limits) {
  if (is_detaching_ || context_.servers.get_tuning().ignores_limits) {
    return;
  }
  admission_.set_limits(limits);
  if (flattener_) {
    flattener_->set_limits(limits);
  }
}

// Without a grant, servers deny each read, which is retried. The refusal alone does not show that,
// because the snapshot of a trashed volume is refused too, and stays readable.
void AttachedVolume::handle_snapshot_refusal() {
  if (admission_.detect_stall()) {
    attachment_.fence_attachment();
  }
}

Result<void> AttachedVolume::validate_operation(Access access, ByteRange range,
                                                std::uint64_t max_bytes) const {
  if (is_detaching_) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is detached or detaching",
                      get_name());
  }
  if (is_fenced()) {
    return attachment_.get_state().make_fenced_error();
  }
  if (access == Access::kWrite && is_read_only()) {
    return make_error(ErrorCode::kPermissionDenied, "snapshot '{}' is read-only; clone it to write",
                      get_name());
  }
  if ((range.offset_bytes | range.size_bytes) % kSectorBytes != 0 &&
      !context_.servers.get_tuning().allows_unaligned_io) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset_bytes={} and size_bytes={} must be multiples of {}",
                      range.offset_bytes, range.size_bytes, kSectorBytes);
  }
  if (range.offset_bytes > size_bytes_ || range.size_bytes > size_bytes_ - range.offset_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset_bytes={} size_bytes={} exceeds the {} bytes of volume '{}'",
                      range.offset_bytes, range.size_bytes, size_bytes_, get_name());
  }
  if (range.size_bytes > max_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "size_bytes={} exceeds the limit of {}",
                      range.size_bytes, max_bytes);
  }
  return {};
}

template <typename T>
bool AttachedVolume::accept_operation(Access access, ByteRange range, std::uint64_t max_bytes,
                                      Callback<T>& callback) {
  Result<void> validity = validate_operation(access, range, max_bytes);
  if (validity && range.size_bytes > 0) {
    ++pending_count_;
    pending_write_count_ += access == Access::kWrite ? 1 : 0;
    return true;
  }
  if (get_error_code(validity) == ErrorCode::kFenced) {
    context_.meter.record_refusals(1);
  }
  attachment_.get_loop().defer_task(
      lifetime_.guard([validity = std::move(validity), callback = std::move(callback)]() mutable {
        callback(validity ? Result<T>() : forward_error(validity));
      }));
  return false;
}

template <typename T>
void AttachedVolume::complete_operation(Access access, Callback<T>& callback,
                                        std::type_identity_t<Result<T>> result) {
  pending_write_count_ -= access == Access::kWrite ? 1 : 0;
  if (--pending_count_ == 0 && awaits_operations_) {
    stop_before_detach();
  }
  callback(std::move(result));
}

template <typename T>
auto AttachedVolume::make_transfer_completion(Direction direction, AdmissionQueue::Ticket ticket,
                                              Callback<T>& callback) {
  return [this, direction, interval_index = meter_.begin_request(), ticket,
          callback = std::move(callback)](Result<T> result) mutable {
    meter_.end_request(interval_index);
    // A cancelled read has not failed for any guest.
    if (direction == Direction::kWrite ||
        get_error_code(result) != ErrorCode::kFailedPrecondition) {
      meter_.record_operation(direction, ticket.work.size_bytes, ticket.submit_time,
                              ticket.start_time, result.has_value());
    }
    admission_.finish_work(ticket);
    complete_operation(direction == Direction::kWrite ? Access::kWrite : Access::kRead, callback,
                       std::move(result));
  };
}

void AttachedVolume::read_cancellable(ByteRange range, ReaderId reader_id,
                                      Callback<Buffer> callback) {
  if (accept_operation(Access::kRead, range, kMaxIoBytes, callback)) {
    admission_.submit_work({static_cast<std::uint32_t>(range.size_bytes)},
                           [this, range, reader_id,
                            callback = std::move(callback)](AdmissionQueue::Ticket ticket) mutable {
                             transfer_.read_range(
                                 range, reader_id,
                                 make_transfer_completion(Direction::kRead, ticket, callback));
                           });
  }
}

void AttachedVolume::write_data(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) {
  if (attachment_.get_barrier().is_holding() && !is_mutated("group_hold_no_write")) {
    attachment_.get_barrier().hold_write(
        [=, this, data = std::move(data), callback = std::move(callback)]() mutable {
          write_data(offset_bytes, std::move(data), std::move(callback));
        });
    return;
  }
  const ByteRange range{offset_bytes, data.size()};
  if (accept_operation(Access::kWrite, range, kMaxIoBytes, callback)) {
    admission_.submit_work({static_cast<std::uint32_t>(range.size_bytes)},
                           [this, range, data = std::move(data),
                            callback = std::move(callback)](AdmissionQueue::Ticket ticket) mutable {
                             transfer_.write_range(
                                 range, std::move(data),
                                 make_transfer_completion(Direction::kWrite, ticket, callback));
                           });
  }
}

void AttachedVolume::discard_observed_range(ByteRange range, const DiscardObserver& observer,
                                            Callback<void> callback) {
  if (attachment_.get_barrier().is_holding()) {
    attachment_.get_barrier().hold_write([=, this, callback = std::move(callback)]() mutable {
      discard_observed_range(range, observer, std::move(callback));
    });
    return;
  }
  if (accept_operation(Access::kWrite, range, size_bytes_, callback)) {
    discarder_.discard_range(range, observer,
                             [this, start_time = attachment_.get_loop().get_time(),
                              interval_index = meter_.begin_request(),
                              callback = std::move(callback)](Result<void> result) mutable {
                               meter_.end_request(interval_index);
                               meter_.record_operation(Direction::kWrite, 0, start_time,
                                                       admission_.exclude_limit_delay(start_time),
                                                       result.has_value());
                               complete_operation(Access::kWrite, callback, std::move(result));
                             });
  }
}

void AttachedVolume::get_allocation(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                                    Callback<std::vector<AllocationExtent>> callback) {
  const ByteRange range{offset_bytes, size_bytes};
  if (accept_operation(Access::kRead, range, size_bytes_, callback)) {
    allocation_.read_allocation(
        range, [this, interval_index = meter_.begin_request(), callback = std::move(callback)](
                   Result<std::vector<AllocationExtent>> extents) mutable {
          meter_.end_request(interval_index);
          complete_operation(Access::kRead, callback, std::move(extents));
        });
  }
}

bool AttachedVolume::is_waiting_for_slow_quorum(ByteRange range) {
  const ChunkStates& chunks = attachment_.get_chunks();
  const ChunkRange indexes = get_chunk_range(range);
  const TimePoint now = attachment_.get_loop().get_time();
  bool has_late_request = false;
  for (ChunkIndex count = 0; count < indexes.get_count(); ++count) {
    const ReplicaSet members = chunks.locate_chunk(indexes.first_chunk + count);
    const MemberMask responsive = chunks.cluster.select_responsive(members, now);
    if (!members.has_quorum(responsive)) {
      return false;
    }
    members.visit_members(responsive, [&](std::size_t /*member_index*/, ServerId server_id) {
      has_late_request |=
          chunks.cluster.get_health(server_id).get_longest_wait(now) > Duration::zero();
    });
  }
  return has_late_request;
}

void AttachedVolume::drain_replication(Callback<void> callback) {
  ++pending_count_;
  attachment_.get_router().wait_for_replication(
      lifetime_.guard([this, callback = std::move(callback)]() mutable {
        complete_operation(
            Access::kRead, callback,
            is_fenced() ? attachment_.get_state().make_fenced_error() : Result<void>());
      }));
}

void AttachedVolume::detach_volume(Callback<void> callback) {
  request_detach(DetachKind::kFinal, std::move(callback));
}

void AttachedVolume::suspend_volume(Callback<void> callback) {
  request_detach(DetachKind::kSuspension, std::move(callback));
}

void AttachedVolume::hand_over_volume(Callback<void> callback) {
  request_detach(DetachKind::kHandOver, std::move(callback));
}

void AttachedVolume::detach_shared_volume(Callback<void> callback) {
  request_detach(DetachKind::kSharedFinal, std::move(callback));
}

void AttachedVolume::request_detach(DetachKind kind, Callback<void> callback) {
  if (detach_callback_) {
    attachment_.get_loop().defer_task(
        lifetime_.guard([this, callback = std::move(callback)]() mutable {
          callback(make_error(ErrorCode::kFailedPrecondition, "volume '{}' is already detaching",
                              get_name()));
        }));
    return;
  }
  attachment_.get_barrier().abandon_attempt();
  is_detaching_ = true;
  admission_.set_limits({});
  detach_kind_ = kind;
  detach_callback_ = std::move(callback);
  awaits_operations_ = true;
  if (pending_count_ == 0 || kind == DetachKind::kHandOver) {
    stop_before_detach();
  } else if (kind == DetachKind::kSharedFinal) {
    stall_timer_.start(kHandOverStallTimeout, [this] { stop_before_detach(); });
  }
}

void AttachedVolume::stop_before_detach() {
  awaits_operations_ = false;
  stall_timer_.cancel();
  if (is_read_only()) {
    drain_timer_.start({}, [this] { std::exchange(detach_callback_, nullptr)({}); });
  } else if (flattener_) {
    // A copy that has no quorum is left to the next attachment.
    stall_timer_.start(
        detach_kind_ == DetachKind::kFinal ? kDetachFlattenTimeout : kHandOverStallTimeout, [this] {
          flattener_->stop_copying(nullptr);
          drain_before_detach();
        });
    flattener_->stop_copying([this] {
      stall_timer_.cancel();
      drain_before_detach();
    });
  } else {
    drain_before_detach();
  }
}

void AttachedVolume::drain_before_detach() {
  drain_timer_.start(
      detach_kind_ == DetachKind::kHandOver ? kHandOverDrainTimeout : kDetachDrainTimeout,
      [this] { sweep_before_detach(); });
  attachment_.get_router().wait_for_replication(lifetime_.guard([this] {
    if (drain_timer_.is_pending()) {
      drain_timer_.cancel();
      sweep_before_detach();
    }
  }));
}

void AttachedVolume::sweep_before_detach() {
  // Otherwise a guest is waiting, and the next attachment can reconcile the chunks.
  attachment_.get_sweep().finish_sweep(
      detach_kind_ == DetachKind::kFinal ? kDetachSweepTimeout : Duration(),
      lifetime_.guard([this] { probe_before_detach(); }));
}

// Rule R14: a detach may take effect without a reply, and no successor could continue after it.
void AttachedVolume::probe_before_detach() {
  if (detach_kind_ != DetachKind::kSuspension || !attachment_.has_checkpoint()) {
    release_attachment();
    return;
  }
  proto::DetachVolumeRequest request;
  request.set_volume_id(attachment_.get_state().volume_id);
  request.set_probed_generation(get_generation());
  context_.servers.get_monitors().call_method(
      kDetachVolume, request, kDetachProbeTimeout,
      lifetime_.guard([this](const Result<proto::Empty>& reply) {
        if (reply || reply.error().code == ErrorCode::kNotFound) {
          release_attachment();
        } else {
          std::exchange(detach_callback_, nullptr)(forward_error(reply));
        }
      }));
}

void AttachedVolume::release_attachment() {
  attachment_.stop_renewals();
  if (!is_mutated("r14_keep_checkpoint_at_detach")) {
    attachment_.discard_checkpoint();
  }
  proto::DetachVolumeRequest request;
  request.set_volume_id(attachment_.get_state().volume_id);
  request.set_generation(get_generation());
  request.set_keeps_holder(detach_kind_ == DetachKind::kSuspension ||
                           detach_kind_ == DetachKind::kHandOver);
  const bool may_write = pending_write_count_ > 0 || (flattener_ && flattener_->is_copying());
  // Otherwise every write was acknowledged, or is to an unreconciled chunk.
  KOBALT_CHECK(may_write || attachment_.get_chunks().pending_writes.is_empty() ||
               !attachment_.get_chunks().reconciled.is_every_chunk_reconciled());
  request.set_is_clean(!is_fenced() && !may_write &&
                       (attachment_.get_chunks().reconciled.is_every_chunk_reconciled() ||
                        is_mutated("r6_always_detach_clean")));
  context_.servers.get_monitors().call_method(
      kDetachVolume, request, kDetachTimeout,
      lifetime_.guard([this](const Result<proto::Empty>& reply) {
        // The monitors hide a volume from a restricted gateway that has lost it.
        const bool is_detached = reply || reply.error().code == ErrorCode::kNotFound;
        std::exchange(detach_callback_,
                      nullptr)(is_detached ? Result<void>() : forward_error(reply));
      }));
}

}  // namespace kobalt
