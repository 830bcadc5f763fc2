#include "monitor/change_draft.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "placement/map_codec.h"
#include "placement/map_validation.h"

namespace kobalt {
namespace {

template <typename Edits, typename Committed, typename Key>
auto* find_latest(const Edits& edits, const Committed& committed, const Key& key) {
  const auto* value = find_value(edits, key);
  return value != nullptr ? value : find_value(committed, key);
}

}  // namespace

ChangeDraft::ChangeDraft(const ClusterState& state)
    : state_(state),
      last_volume_id_(state.get_last_volume_id()),
      last_revision_(state.get_generation_revision()),
      delta_{.epoch = state.get_map().epoch + 1} {}

const proto::VolumeRecord* ChangeDraft::find_volume(VolumeId volume_id) const {
  const proto::VolumeRecord* volume = find_latest(volumes_, state_.get_volumes(), volume_id);
  return volume == nullptr || volume->is_deleted() ? nullptr : volume;
}

const proto::VolumeRecord* ChangeDraft::find_volume(const std::string& name) const {
  const VolumeId* volume_id = find_latest(volume_ids_, state_.get_volume_ids(), name);
  return volume_id == nullptr ? nullptr : find_volume(*volume_id);
}

bool ChangeDraft::is_generation_unknown(VolumeId volume_id, Generation generation) const {
  const proto::VolumeRecord* volume = find_latest(volumes_, state_.get_volumes(), volume_id);
  return volume == nullptr ? generation > 0 && !state_.is_deleted(volume_id)
                           : generation > volume->generation() && !volume->is_deleted();
}

bool ChangeDraft::has_delete_token(std::uint64_t token) const {
  return delete_tokens_.contains(token) || state_.has_delete_token(token);
}

void ChangeDraft::put_volume(const proto::VolumeRecord& volume) {
  volumes_[volume.volume_id()] = volume;
  if (volume.is_deleted()) {
    delete_tokens_.insert(volume.delete_token());
  } else {
    volume_ids_[volume.name()] = volume.volume_id();
  }
}

const proto::ServerRecord* ChangeDraft::find_record(ServerId server_id) const {
  return find_latest(records_, state_.get_servers(), server_id);
}

proto::ServerRecord& ChangeDraft::edit_record(ServerId server_id) {
  const auto [entry, is_new] = records_.try_emplace(server_id);
  if (is_new) {
    if (const proto::ServerRecord* committed = find_value(state_.get_servers(), server_id)) {
      entry->second = *committed;
    }
    entry->second.set_server_id(server_id);
  }
  return entry->second;
}

const ServerEntry* ChangeDraft::find_entry(ServerId server_id) const {
  return absl::c_linear_search(delta_.removed_servers, server_id)
             ? nullptr
             : find_latest(delta_.changed_servers, state_.get_map().servers, server_id);
}

void ChangeDraft::put_entry(ServerId server_id, const ServerEntry& entry) {
  if (const ServerEntry* previous = find_entry(server_id);
      previous == nullptr || *previous != entry) {
    delta_.changed_servers[server_id] = entry;
  }
}

void ChangeDraft::remove_entry(ServerId server_id) {
  delta_.changed_servers.erase(server_id);
  delta_.removed_servers.push_back(server_id);
  const auto& copies = state_.get_retained_copies();
  for (auto copy = copies.lower_bound({server_id, 0});
       copy != copies.end() && copy->first.server_id == server_id; ++copy) {
    erase_retained_copy(copy->first);
  }
}

const std::string& ChangeDraft::get_stale_reason() const {
  return change_.stale_reason().empty() ? state_.get_stale_reason() : change_.stale_reason();
}

proto::StateChange ChangeDraft::build_change() && {
  // In id order, so that a tombstone releases its name before a new volume takes it.
  for (auto& [volume_id, volume] : volumes_) {
    *change_.add_volumes() = std::move(volume);
  }
  for (auto& [server_id, record] : records_) {
    *change_.add_servers() = std::move(record);
  }
  for (const auto& [partition_id, row] : rows_) {
    delta_.changed_rows.emplace_back(partition_id, row);
    retain_copies(partition_id, row);
  }
  if (delta_ != MapDelta{.epoch = delta_.epoch}) {
    // An invalid delta in the log would stop every future leader.
    KOBALT_CHECK(validate_delta(state_.get_map(), delta_).has_value());
    change_.set_map_delta(encode_delta(delta_));
  }
  if (change_.ByteSizeLong() > 0) {
    change_.set_sequence(get_next_sequence());
  }
  return std::move(change_);
}

void ChangeDraft::retain_copies(PartitionId partition_id, const PartitionRow& row) {
  if (state_.get_last_volume_id() == 0 || is_mutated("r9_forget_retained_copies")) {
    return;
  }
  for (const ServerId server_id : state_.get_map().rows[partition_id].get_members()) {
    if (!row.has_member(server_id)) {
      add_retained_copy(change_, {server_id, partition_id}, delta_.epoch);
    }
  }
}

Result<void> check_not_superseded(const std::string& subject, std::uint64_t command_sequence,
                                  std::uint64_t known_sequence) {
  if (command_sequence > known_sequence) {
    return make_error(
        ErrorCode::kConflict,
        "another command changed {} at sequence={}, after known_sequence={}; try again", subject,
        command_sequence, known_sequence);
  }
  return {};
}

}  // namespace kobalt
