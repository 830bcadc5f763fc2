#include "client/attachment/attachment.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {

Attachment::Attachment(AttachmentContext& context, const proto::VolumeInfo& volume,
                       AttachmentGrant grant)
    : context_(context),
      state_{.name = volume.name(),
             .volume_id = volume.volume_id(),
             .generation = volume.generation(),
             .first_epoch = grant.first_epoch,
             .min_epoch = grant.min_epoch,
             .base_sequence = is_mutated("r14_reuse_sequences")
                                  ? 0
                                  : std::uint64_t{grant.restart_count} << kProcessSequenceBits,
             .founding_id = grant.founding_id},
      uses_origin_(!volume.origins().empty()),
      has_unfenced_server_(grant.has_unfenced_server && !grant.is_clean),
      chunks_(context.servers.get_cluster(), state_,
              grant.is_clean ? 0 : count_chunks(volume.size_bytes())),
      driver_(context.operations, context.servers, chunks_, *this),
      router_(driver_, chunks_, *this, context.shard_host ? &*context.shard_host : nullptr),
      sweep_(driver_, context.last_sweep_time, [this] { handle_sweep_completion(); }),
      barrier_(driver_.get_loop(), context.servers.get_monitors(), context.leases,
               {state_.volume_id, state_.generation}, state_.layers, volume.group_attempt_id()) {
  KOBALT_CHECK(grant.restart_count <= kMaxRestartCount);
  checkpoint_->set_restart_count(grant.restart_count);
  checkpoint_->set_founding_id(grant.founding_id);
  barrier_.apply_settings(volume);
  apply_settings(volume);
  if (!state_.is_read_only()) {
    context_.leases.add_holder({state_.volume_id, state_.generation}, *this);
  }
  // Rule R10: the positions that an earlier process saw are lost, so a successor verifies no disk.
  if (!state_.is_read_only() &&
      (grant.restart_count == 0 || is_mutated("r14_successor_verifies_disks"))) {
    context_.servers.get_cluster().get_ledger()->add_attachment(state_.volume_id,
                                                                state_.generation);
  }
  sweep_.start_sweep();
}

Attachment::~Attachment() {
  stop_renewals();
  context_.servers.get_cluster().get_ledger()->remove_attachment(state_.volume_id,
                                                                 state_.generation);
}

void Attachment::stop_renewals() {
  context_.leases.remove_holder({state_.volume_id, state_.generation});
  state_.lease_expiry_time = TimePoint::min();
}

void Attachment::extend_lease(TimePoint start_time, TimePoint expiry_time) {
  KOBALT_CHECK(!state_.is_fenced);
  if (expiry_time > state_.lease_expiry_time) {
    state_.lease_start_time = start_time;
    state_.lease_expiry_time = expiry_time;
  }
}

bool Attachment::raise_min_epoch(Epoch epoch) {
  if (epoch <= state_.min_epoch) {
    return false;
  }
  state_.min_epoch = epoch;
  save_checkpoint();
  router_.send_batches(/*includes_empty=*/true);
  return true;
}

void Attachment::set_checkpoint_handler(CheckpointHandler handler) {
  checkpoint_handler_ = std::move(handler);
  save_checkpoint();
}

void Attachment::save_checkpoint() {
  if (!has_checkpoint()) {
    return;
  }
  checkpoint_->set_first_epoch(state_.first_epoch);
  checkpoint_->set_min_epoch(state_.min_epoch);
  checkpoint_->set_has_unfenced_server(has_unfenced_server_);
  // The origins may be deleted once a renewal has reported the end of the flatten.
  if (!uses_origin_) {
    checkpoint_->mutable_volume()->clear_origins();
  }
  checkpoint_handler_(&*checkpoint_);
}

void Attachment::discard_checkpoint() {
  if (has_checkpoint()) {
    checkpoint_handler_(nullptr);
  }
  checkpoint_.reset();
}

void Attachment::call_when_writable(Task task) {
  writable_task_ = std::move(task);
  check_writable();
}

void Attachment::check_writable() {
  if (writable_task_ && (!has_unfenced_server_ || !has_pending_snapshot_ || state_.is_fenced)) {
    std::exchange(writable_task_, nullptr)();
  }
}

void Attachment::handle_sweep_completion() {
  if (std::exchange(has_unfenced_server_, false)) {
    save_checkpoint();
    barrier_.apply_settings(*std::exchange(deferred_settings_, std::nullopt));
  }
  if (has_pending_snapshot_) {
    context_.leases.renew_early();
  }
  check_writable();
}

void Attachment::report_flattened() {
  uses_origin_ = false;
  save_checkpoint();
  context_.leases.renew_early();
}

void Attachment::report_flatten_failure(proto::FlattenFailure failure) {
  flatten_failure_ = failure;
  context_.leases.renew_early();
}

// A new top layer takes effect with the next version. Since a write has a higher version than all
// that were acknowledged before it, the layers below are consistent without a pause. That
// requires that no earlier attachment can write to them any more.
void Attachment::apply_settings(const proto::VolumeInfo& volume) {
  // A write to added space must not reach the layer of a smaller snapshot. The monitors repeat the
  // settings until a renewal has their revision.
  if (deferred_settings_ && volume.has_pending_snapshot() &&
      volume.size_bytes() > deferred_settings_->size_bytes()) {
    sweep_.set_snapshot_pending(true);
    return;
  }
  if (checkpoint_ && !(checkpoint_->has_volume() && is_mutated("r14_keep_first_settings"))) {
    *checkpoint_->mutable_volume() = volume;
    save_checkpoint();
  }
  if (has_unfenced_server_) {
    deferred_settings_ = volume;
  } else {
    barrier_.apply_settings(volume);
  }
  has_pending_snapshot_ = volume.has_pending_snapshot();
  is_flattening_ = volume.is_flattening();
  flatten_failure_ = proto::FLATTEN_NO_FAILURE;
  sweep_.set_chunk_count(count_chunks(volume.size_bytes()));
  sweep_.set_snapshot_pending(has_pending_snapshot_);
  if (settings_handler_) {
    settings_handler_(volume);
  }
  settings_revision_ = volume.settings_revision();
  check_writable();
}

proto::Attachment Attachment::build_renewal() const {
  proto::Attachment renewal;
  renewal.set_volume_id(state_.volume_id);
  renewal.set_generation(state_.generation);
  renewal.set_min_epoch(state_.min_epoch);
  renewal.set_settings_revision(settings_revision_);
  if (has_pending_snapshot_ && are_lower_layers_settled()) {
    renewal.set_settled_layer(state_.layers.get_top());
  }
  renewal.set_is_flattened(is_flattening_ && !uses_origin_);
  renewal.set_flatten_failure(flatten_failure_);
  return renewal;
}

bool Attachment::are_lower_layers_settled() const {
  return (chunks_.reconciled.is_every_chunk_reconciled() ||
          is_mutated("snapshot_skip_reconciliation")) &&
         !chunks_.pending_writes.has_unacknowledged_write_below(state_.layers.get_top()) &&
         !router_.has_write_below(state_.layers.get_top());
}

void Attachment::fence_attachment() {
  if (!state_.is_fenced) {
    spdlog::warn("{}", state_.make_fenced_error().value().message);
  }
  fence_without_warning();
}

void Attachment::fence_without_warning() {
  if (std::exchange(state_.is_fenced, true)) {
    return;
  }
  discard_checkpoint();
  is_fenced_without_lease_ = !state_.has_lease(get_loop().get_time());
  if (fence_handler_) {
    fence_handler_();
  }
  stop_renewals();
  sweep_.stop_sweep();
  driver_.fail_operations();
  router_.fail_operations();
  check_writable();
}

}  // namespace kobalt
