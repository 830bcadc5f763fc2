#include "server/cluster_view.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/map_lookup.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxListedGarbageCount = 4096;

}  // namespace

void ClusterView::learn_version(proto::ClusterVersion version) {
  version_ = std::max(version_, decode_version(version));
  while (!version_tasks_.empty() && version_tasks_.begin()->first <= version_) {
    version_tasks_.extract(version_tasks_.begin()).mapped()();
  }
}

void ClusterView::call_at_version(ClusterVersion version, Task task) {
  if (version <= version_) {
    task();
  } else {
    version_tasks_.emplace(version, std::move(task));
  }
}

void ClusterView::confirm_revision() {
  if (!is_table_partial_ || is_mutated("r10_settle_partial_table")) {
    complete_revision_ = get_generation_revision();
  }
}

Result<void> ClusterView::apply_update(const proto::ServerUpdate& update) {
  return apply_generations(update).and_then([&] { return apply_map(update.map_update()); });
}

Result<void> ClusterView::stage_update(Epoch epoch, const proto::ServerUpdate& update) {
  return apply_generations(update).map([&] {
    if (epoch > std::max(staged_epoch_, get_epoch()) && !update.generations().is_partial()) {
      activate_epoch(staged_epoch_);
      staged_epoch_ = epoch;
      staged_map_update_ = update.map_update();
    }
  });
}

void ClusterView::activate_epoch(Epoch epoch) {
  if (staged_epoch_ == 0 || staged_epoch_ > epoch) {
    return;
  }
  staged_epoch_ = 0;
  if (const Result<void> result = apply_map(std::exchange(staged_map_update_, {})); !result) {
    spdlog::debug("discarded the staged map: {}", result.error().message);
  }
}

proto::ServerUpdate ClusterView::build_update(Epoch known_epoch, std::uint64_t generation_revision,
                                              int page_size) const {
  proto::ServerUpdate update;
  update.set_cluster_version(encode_version(version_));
  update.set_founding_id(founding_id_.value_or(0));
  *update.mutable_generations() = generations_.build_update(generation_revision, page_size);
  if (!update.generations().is_partial()) {
    update.set_map_update(history_.encode_update(known_epoch));
  }
  return update;
}

proto::ViewRecord ClusterView::build_record(std::uint64_t generation_revision,
                                            int page_size) const {
  proto::ViewRecord record;
  *record.mutable_update() = build_update(0, generation_revision, page_size);
  if (record.update().generations().is_partial()) {
    return record;
  }
  for (const auto& [volume_id, generation] : seen_generations_) {
    if (generation > generations_.get_generation(volume_id)) {
      (*record.mutable_seen_generations())[volume_id] = generation;
    }
  }
  return record;
}

Result<void> ClusterView::apply_record(const proto::ViewRecord& record) {
  for (const auto& [volume_id, generation] : record.seen_generations()) {
    seen_generations_[volume_id] = std::max(seen_generations_[volume_id], generation);
  }
  return record.has_update() ? apply_update(record.update()) : Result<void>();
}

Result<void> ClusterView::admit_generation(VolumeId volume_id, Generation generation) {
  if (is_deleted(volume_id)) {
    return make_error(ErrorCode::kFenced, "volume_id={} was deleted", volume_id);
  }
  Generation& highest = seen_generations_[volume_id];
  if (!is_mutated("r3_ignore_issued_generations")) {
    highest = std::max(highest, generations_.get_generation(volume_id));
  }
  if (generation < highest && !is_mutated("r3_skip_generation_check")) {
    return make_error(ErrorCode::kFenced, "generation={} of volume_id={} is older than {}",
                      generation, volume_id, highest);
  }
  if (generation > highest && recorder_ && !is_mutated("r15_forget_seen_generation")) {
    proto::ViewRecord record;
    (*record.mutable_seen_generations())[volume_id] = generation;
    recorder_(record);
  }
  highest = std::max(highest, generation);
  return {};
}

Result<void> ClusterView::admit_version(VolumeId volume_id, Version version) const {
  const Version* base = base_versions_.empty() ? nullptr : find_value(base_versions_, volume_id);
  if (base != nullptr && version < *base && !is_mutated("r14_admit_earlier_process")) {
    return make_error(ErrorCode::kFenced,
                      "sequence={} of generation={} of volume_id={} belongs to an ended process",
                      version.sequence, version.generation, volume_id);
  }
  return {};
}

Result<void> ClusterView::admit_process(const proto::ClientHeader& header) {
  const Version base{header.generation(), header.base_sequence()};
  if (header.generation() == 0) {
    return {};
  }
  return admit_version(header.volume_id(), base).map([&] {
    if (base.sequence != 0) {
      base_versions_[header.volume_id()] = base;
    } else if (!base_versions_.empty()) {
      base_versions_.erase(header.volume_id());
    }
  });
}

bool ClusterView::may_write_volume(const Caller& caller, VolumeId volume_id) const {
  return caller.role != PeerRole::kGateway ||
         get_grants().find_writable_layer(caller.credential_id, volume_id).has_value();
}

Result<void> ClusterView::check_fence(VolumeId volume_id, Generation exclusive_generation) const {
  if (is_deleted(volume_id) ||
      generations_.get_exclusive_generation(volume_id) > exclusive_generation) {
    return make_error(ErrorCode::kFenced, "exclusive_generation={} of volume_id={} has ended",
                      exclusive_generation, volume_id);
  }
  return {};
}

Result<void> ClusterView::admit_snapshot_read(VolumeId volume_id, const LayerSet& layers) const {
  if (is_deleted(volume_id) || (!get_layer_map(volume_id).preserves_reads(layers) &&
                                !is_mutated("snapshot_read_after_deletion"))) {
    return make_error(ErrorCode::kFenced, "the snapshot of volume_id={} was deleted", volume_id);
  }
  return {};
}

Result<void> ClusterView::apply_generations(const proto::ServerUpdate& update) {
  if (!founding_id_) {
    founding_id_ = update.founding_id();
  } else if (update.founding_id() != founding_id_ && !is_mutated("founding_server_takes_any_map")) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the update has founding_id={}, and this server has founding_id={}",
                      update.founding_id(), *founding_id_);
  }
  learn_version(update.cluster_version());
  generations_.prefetch_entries(update.generations());
  std::vector<VolumeId> volume_ids;
  bool is_list_complete = true;
  for (const proto::GenerationEntry& entry : update.generations().entries()) {
    if (entry.is_deleted()) {
      is_list_complete &=
          generations_.list_new_deletions(entry, kMaxListedGarbageCount, volume_ids);
    } else if (entry.layer_map().revision() > get_layer_map(entry.volume_id()).revision) {
      volume_ids.push_back(entry.volume_id());
    }
  }
  const std::uint64_t previous_revision = generations_.get_revision();
  return generations_.apply_update(update.generations()).map([&] {
    if (generations_.get_revision() != previous_revision) {
      is_table_partial_ = update.generations().is_partial();
    }
    if (recorder_ && generations_.get_revision() != previous_revision) {
      proto::ViewRecord record;
      // The record borrows the entries, since a copy costs as much as applying them.
      record.mutable_update()->unsafe_arena_set_allocated_generations(
          const_cast<proto::GenerationUpdate*>(&update.generations()));
      record.mutable_update()->set_founding_id(*founding_id_);
      recorder_(record);
      record.mutable_update()->unsafe_arena_release_generations();
    }
    for (const proto::GenerationEntry& entry : update.generations().entries()) {
      deletion_revision_ = std::max(
          deletion_revision_, entry.is_deleted() ? entry.revision() : entry.layer_map().revision());
    }
    if (!is_list_complete) {
      absl::erase_if(seen_generations_, [&](const auto& seen) { return is_deleted(seen.first); });
      observer_.handle_unlisted_garbage();
      return;
    }
    for (const VolumeId volume_id : volume_ids) {
      if (is_deleted(volume_id)) {
        seen_generations_.erase(volume_id);
      }
    }
    observer_.handle_garbage(volume_ids);
  });
}

Result<void> ClusterView::apply_map(std::string_view map_update) {
  const Epoch previous_epoch = get_epoch();
  Result<void> result = history_.apply_update(map_update);
  if (get_epoch() != previous_epoch) {
    spdlog::debug("installed epoch={}", get_epoch());
    if (recorder_ && !is_mutated("r15_forget_epoch")) {
      proto::ViewRecord record;
      record.mutable_update()->set_map_update(history_.encode_update(previous_epoch));
      record.mutable_update()->set_founding_id(*founding_id_);
      recorder_(record);
    }
    observer_.handle_new_epoch();
  }
  return result;
}

}  // namespace kobalt
