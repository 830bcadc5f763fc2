#include "monitor/state/change_draft.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/state/access_grants.h"
#include "placement/map_codec.h"
#include "placement/map_validation.h"

namespace kobalt {
namespace {

/// Bounds the size of a change. An archive gets any older events when it is next rewritten.
constexpr std::uint64_t kMaxRepeatedEventCount = 4096;

template <typename Edits, typename Committed, typename Key>
auto* find_latest(const Edits& edits, const Committed& committed, const Key& key) {
  const auto* value = find_value(edits, key);
  return value != nullptr ? value : find_value(committed, key);
}

/// Moves the entry that `edits` has for `key` to `saved`, unless that has an earlier one.
template <typename Saved, typename Edits, typename Key>
void save_entry(Saved& saved, Edits& edits, const Key& key) {
  const auto [entry, is_new] = saved.try_emplace(key);
  if (const auto edit = edits.find(key); is_new && edit != edits.end()) {
    entry->second = std::move(edit->second);
  }
}

template <typename Saved, typename Edits>
void restore_entries(Saved& saved, Edits& edits) {
  for (auto& [key, value] : saved) {
    if (value) {
      edits[key] = std::move(*value);
    } else {
      edits.erase(key);
    }
  }
}

template <typename Field>
void truncate_field(Field& field, int size) {
  field.erase(field.begin() + size, field.end());
}

}  // namespace

ChangeDraft::ChangeDraft(const ClusterState& state)
    : state_(state),
      last_volume_id_(state.get_last_volume_id()),
      last_revision_(state.get_generation_revision()),
      last_audit_id_(state.get_audit_log().get_last_id()),
      delta_{.epoch = state.get_map().epoch + 1} {}

const proto::VolumeRecord* ChangeDraft::find_volume(VolumeId volume_id) const {
  const proto::VolumeRecord* volume = find_latest(volumes_, state_.get_volumes(), volume_id);
  return volume == nullptr || volume->is_deleted() ? nullptr : volume;
}

const proto::VolumeRecord* ChangeDraft::find_volume(const std::string& name) const {
  const VolumeId* volume_id = find_latest(volume_ids_, state_.get_volume_ids(), name);
  const proto::VolumeRecord* volume = volume_id == nullptr ? nullptr : find_volume(*volume_id);
  return volume != nullptr && volume->name() == name && !volume->has_trash() ? volume : nullptr;
}

bool ChangeDraft::is_generation_unknown(VolumeId volume_id, Generation generation) const {
  const proto::VolumeRecord* volume = find_latest(volumes_, state_.get_volumes(), volume_id);
  return volume == nullptr ? generation > 0 && !state_.is_deleted(volume_id)
                           : generation > volume->generation() && !volume->is_deleted();
}

bool ChangeDraft::has_command(std::uint64_t token) const {
  return command_tokens_.contains(token) || state_.get_commands().has_token(token);
}

void ChangeDraft::add_command(std::uint64_t token) {
  if (token != 0 && command_tokens_.insert(token).second) {
    change_.add_command_tokens(token);
  }
}

void ChangeDraft::add_audit_entry(proto::AuditEntry entry) {
  entry.set_entry_id(++last_audit_id_);
  *change_.add_audit_entries() = std::move(entry);
}

void ChangeDraft::log_member_changes(const proto::VolumeRecord& previous,
                                     const proto::VolumeRecord& volume) {
  const auto log_difference = [&](const char* action, const char* preposition,
                                  const proto::VolumeRecord& with,
                                  const proto::VolumeRecord& without) {
    for (const std::string* member : {&with.holder(), &with.standby()}) {
      if (!member->empty() && *member != without.holder() && *member != without.standby()) {
        log_action({action, volume.name(), preposition + *member, volume.volume_id()});
      }
    }
  };
  log_difference("volume.detach", "from ", previous, volume);
  log_difference("volume.attach", "to ", volume, previous);
}

void ChangeDraft::archive_audit_entries() {
  const AuditLog& log = state_.get_audit_log();
  const std::uint64_t skipped_id =
      std::max(state_.get_archived_audit_id() + kMaxRepeatedEventCount, log.get_last_id()) -
      kMaxRepeatedEventCount;
  for (auto event = log.get_entries().upper_bound(skipped_id); event != log.get_entries().end();
       ++event) {
    *change_.add_audit_entries() = AuditLog::decode_entry(event->second);
  }
  change_.set_archived_audit_id(last_audit_id_);
}

void ChangeDraft::record_ended_generation(const proto::VolumeRecord& previous,
                                          proto::VolumeRecord& volume) {
  const bool is_new_generation = volume.generation() != previous.generation();
  // A holder that detaches with pending writes may still complete them.
  const bool has_last_ended = !volume.is_attached() && (volume.is_clean() || is_new_generation);
  const Generation ended_generation =
      volume.generation() - (has_last_ended || volume.generation() == 0 ? 0 : 1);
  if (ended_generation <= previous.ended_generation()) {
    volume.set_ended_generation(previous.ended_generation());
    volume.set_end_revision(previous.end_revision());
    return;
  }
  if (has_last_ended && volume.revision() == previous.revision()) {
    volume.set_revision(allocate_revision());
  }
  volume.set_ended_generation(ended_generation);
  volume.set_end_revision(has_last_ended || is_new_generation ? volume.revision()
                                                              : previous.revision());
}

void ChangeDraft::put_volume(proto::VolumeRecord volume) {
  const proto::VolumeRecord* previous = find_volume(volume.volume_id());
  if (previous != nullptr) {
    log_member_changes(*previous, volume);
  }
  const auto find_revocation = [this](GatewayId gateway_id) {
    return find_latest(revocations_, state_.get_revocations(), gateway_id);
  };
  if (update_grants(volume, previous, caller_, find_revocation)) {
    volume.set_revision(allocate_revision());
  }
  if (is_enabled(Feature::kEndedGenerations) && previous != nullptr && !volume.is_deleted()) {
    record_ended_generation(*previous, volume);
  }
  const VolumeId volume_id = volume.volume_id();
  if (savepoint_) {
    save_entry(savepoint_->volumes, volumes_, volume_id);
    save_entry(savepoint_->volume_ids, volume_ids_, volume.name());
  }
  if (!volume.is_deleted() && !volume.has_trash()) {
    volume_ids_[volume.name()] = volume_id;
  }
  volume_bytes_ += volume.ByteSizeLong();
  volumes_[volume_id] = std::move(volume);
}

std::vector<VolumeId> ChangeDraft::list_created_volume_ids() const {
  std::vector<VolumeId> volume_ids;
  for (auto entry = volumes_.upper_bound(state_.get_last_volume_id()); entry != volumes_.end();
       ++entry) {
    volume_ids.push_back(entry->first);
  }
  return volume_ids;
}

void ChangeDraft::begin_command() {
  savepoint_ = {.last_volume_id = last_volume_id_,
                .volume_bytes = volume_bytes_,
                .audit_entry_count = change_.audit_entries_size(),
                .command_token_count = change_.command_tokens_size(),
                .backup_record_count = change_.backup_records_size(),
                .revocation_count = change_.revocations_size()};
}

std::vector<ChangeDraft::VolumeTransition> ChangeDraft::list_command_transitions() const {
  std::vector<VolumeTransition> transitions;
  for (const auto& [volume_id, saved] : savepoint_.value().volumes) {
    const proto::VolumeRecord* previous =
        saved ? &*saved : find_value(state_.get_volumes(), volume_id);
    transitions.push_back({previous == nullptr || previous->is_deleted() ? nullptr : previous,
                           find_volume(volume_id)});
  }
  return transitions;
}

void ChangeDraft::undo_command() {
  Savepoint saved = std::exchange(savepoint_, std::nullopt).value();
  last_volume_id_ = saved.last_volume_id;
  volume_bytes_ = saved.volume_bytes;
  restore_entries(saved.volumes, volumes_);
  restore_entries(saved.volume_ids, volume_ids_);
  last_audit_id_ -= change_.audit_entries_size() - saved.audit_entry_count;
  truncate_field(*change_.mutable_audit_entries(), saved.audit_entry_count);
  truncate_field(*change_.mutable_command_tokens(), saved.command_token_count);
  command_tokens_ = {change_.command_tokens().begin(), change_.command_tokens().end()};
  truncate_field(*change_.mutable_backup_records(), saved.backup_record_count);
  backup_records_.clear();
  for (const proto::BackupRecord& record : change_.backup_records()) {
    backup_records_[record.key()] = record;
  }
  truncate_field(*change_.mutable_revocations(), saved.revocation_count);
  revocations_.clear();
  for (const proto::GatewayRevocation& revocation : change_.revocations()) {
    revocations_[compute_gateway_id(revocation.gateway_name())] = revocation;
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

const proto::BackupRecord* ChangeDraft::find_backup_record(const std::string& key) const {
  const proto::BackupRecord* record =
      find_latest(backup_records_, state_.get_backup_records(), key);
  return record == nullptr || record->value_case() == proto::BackupRecord::VALUE_NOT_SET ? nullptr
                                                                                         : record;
}

std::vector<const proto::BackupRecord*> ChangeDraft::list_backup_records() const {
  std::vector<const proto::BackupRecord*> records;
  for (const auto& [key, record] : state_.get_backup_records()) {
    if (!backup_records_.contains(key)) {
      records.push_back(&record);
    }
  }
  for (const auto& [key, record] : backup_records_) {
    if (record.value_case() != proto::BackupRecord::VALUE_NOT_SET) {
      records.insert(std::ranges::lower_bound(records, key, {}, &proto::BackupRecord::key),
                     &record);
    }
  }
  return records;
}

void ChangeDraft::put_backup_record(const proto::BackupRecord& record) {
  backup_records_[record.key()] = *change_.add_backup_records() = record;
}

const proto::TokenRecord* ChangeDraft::find_token(const std::string& name) const {
  const proto::TokenRecord* token = find_latest(tokens_, state_.get_tokens(), name);
  return token == nullptr || token->digest().empty() ? nullptr : token;
}

void ChangeDraft::put_token(const proto::TokenRecord& token) {
  tokens_[token.name()] = *change_.add_tokens() = token;
}

void ChangeDraft::put_revocation(const proto::GatewayRevocation& revocation) {
  *change_.add_revocations() = revocation;
  revocations_[compute_gateway_id(revocation.gateway_name())] = revocation;
}

bool ChangeDraft::has_edits() const {
  return !volumes_.empty() || !records_.empty() || !rows_.empty() || !abandoned_copies_.empty() ||
         delta_ != MapDelta{.epoch = delta_.epoch} || change_.ByteSizeLong() > 0;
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
  const Epoch epoch = change_.map_delta().empty() ? state_.get_map().epoch : delta_.epoch;
  for (const ReplicaKey copy : abandoned_copies_) {
    if (find_entry(copy.server_id) != nullptr) {
      add_retained_copy(change_, copy, epoch).set_is_abandoned(true);
    }
  }
  // Such a change certainly needs a commit quorum.
  if (!volumes_.empty() || !change_.map_delta().empty()) {
    archive_audit_entries();
  }
  if (!volumes_.empty() || change_.ByteSizeLong() > 0) {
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
  if (command_sequence > known_sequence && !is_mutated("command_ignores_known_sequence")) {
    return make_error(
        ErrorCode::kConflict,
        "another command changed {} at sequence={}, after known_sequence={}; try again", subject,
        command_sequence, known_sequence);
  }
  return {};
}

}  // namespace kobalt
