#include "monitor/state/cluster_state.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/byte_codec.h"
#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/state/access_grants.h"
#include "monitor/state/commit_history.h"
#include "placement/map_codec.h"
#include "placement/map_validation.h"
#include "protocol/gateway_id.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

template <typename Set>
void set_membership(Set& set, const typename Set::value_type& value, bool is_member) {
  if (is_member) {
    set.insert(value);
  } else {
    set.erase(value);
  }
}

constexpr std::size_t kNameHashCount = 1 << 18;

std::size_t hash_name(const std::string& name) {
  return std::hash<std::string>()(name) % kNameHashCount;
}

std::string qualify_snapshot_name(VolumeId volume_id, const std::string& snapshot_name) {
  return fmt::format("{}@{}", volume_id, snapshot_name);
}

}  // namespace

std::string encode_change(const proto::StateChange& change) {
  std::string bytes;
  ByteWriter<std::string>(bytes).write_varint(change.ByteSizeLong());
  change.AppendToString(&bytes);
  return bytes;
}

ClusterVersion get_stated_version(const proto::StateChange& change) {
  return static_cast<ClusterVersion>(std::max(change.schema_version(), 1U));
}

void set_stated_version(proto::StateChange& change, ClusterVersion version) {
  change.set_schema_version(
      version == ClusterVersion::kVersion1 ? 0 : static_cast<std::uint32_t>(version));
}

proto::StateChange build_initial_snapshot(std::uint32_t partition_count, ClusterVersion version) {
  proto::StateChange snapshot;
  set_stated_version(snapshot, version);
  snapshot.set_map(encode_map({.epoch = 1, .rows = std::vector<PartitionRow>(partition_count)}));
  return snapshot;
}

Result<void> check_not_stale(const std::string& stale_reason) {
  if (stale_reason.empty()) {
    return {};
  }
  return make_error(ErrorCode::kStaleMonitors,
                    "the monitors refuse to run on an etcd that was wiped or restored from an old "
                    "backup ({}); run `kobalt cluster recover`",
                    stale_reason);
}

proto::RetainedCopyRecord& add_retained_copy(proto::StateChange& change, ReplicaKey copy,
                                             Epoch leave_epoch) {
  proto::RetainedCopyRecord& record = *change.add_retained_copies();
  record.set_server_id(copy.server_id);
  record.set_partition_id(copy.partition_id);
  record.set_leave_epoch(leave_epoch);
  return record;
}

MemberList ClusterState::get_superseding_servers(ReplicaKey copy) const {
  const MemberList* server_ids = find_value(superseding_servers_, copy);
  return server_ids == nullptr ? MemberList() : *server_ids;
}

void append_field(std::string& message, unsigned field_number, std::string_view content) {
  constexpr unsigned kLengthDelimited = 2;
  ByteWriter<std::string> writer(message);
  writer.write_varint(field_number << 3U | kLengthDelimited);
  writer.write_sized_bytes(to_byte_span(content));
}

std::uint32_t count_clones(const proto::VolumeRecord& volume) {
  std::uint32_t clone_count = 0;
  for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
    clone_count += snapshot.info().clone_count();
  }
  return clone_count;
}

bool has_unused_origin(const proto::VolumeRecord& volume) {
  return (volume.trash().is_hidden() && count_clones(volume) == 0) ||
         std::ranges::any_of(volume.snapshots(), [](const proto::SnapshotRecord& snapshot) {
           return snapshot.is_hidden() && snapshot.info().clone_count() == 0;
         });
}

Result<void> ClusterState::apply_change(proto::StateChange change) {
  if (change.schema_version() > static_cast<std::uint32_t>(kCurrentVersion)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the state has schema_version={}, which needs a later release",
                      change.schema_version());
  }
  version_ = std::max(version_, get_stated_version(change));
  sequence_ = std::max(sequence_, change.sequence());
  if (change.has_commit_history()) {
    commits_ = change.commit_history();
  } else if (change.sequence() != 0) {
    apply_commit(change);
  }
  // The changes between the parts of a checkpoint may have released names that it never had.
  if (!change.map().empty() || (change.sequence() == 0 && !change.volumes().empty())) {
    min_name_release_sequence_ = sequence_;
  }
  for (proto::VolumeRecord& volume : *change.mutable_volumes()) {
    apply_volume(std::move(volume));
  }
  for (const proto::GenerationEntry& tombstone : change.tombstones()) {
    generations_.set_entry(tombstone);
    last_volume_id_ = std::max(last_volume_id_, tombstone.volume_id());
  }
  commands_.apply_change(change);
  audit_capacity_ = std::max(audit_capacity_, change.audit_capacity());
  for (const proto::AuditEntry& entry : change.audit_entries()) {
    audit_log_.add_entry(entry,
                         audit_capacity_ == 0 ? AuditLog::kDefaultCapacity : audit_capacity_);
  }
  archived_audit_id_ = std::max(archived_audit_id_, change.archived_audit_id());
  trash_time_ = std::max(trash_time_, Duration(change.trash_time_nanoseconds()));
  for (const proto::BackupRecord& record : change.backup_records()) {
    backup_records_[record.key()] = record;
    if (record.value_case() == proto::BackupRecord::VALUE_NOT_SET) {
      backup_records_.erase(record.key());
    }
  }
  for (const proto::TokenRecord& token : change.tokens()) {
    tokens_[token.name()] = token;
    if (token.digest().empty()) {
      tokens_.erase(token.name());
    }
  }
  for (const proto::GatewayRevocation& revocation : change.revocations()) {
    revocations_[compute_gateway_id(revocation.gateway_name())] = revocation;
  }
  for (const proto::ServerRecord& server : change.servers()) {
    servers_[static_cast<ServerId>(server.server_id())] = server;
  }
  apply_copy_records(change);
  if (change.has_rebuild_progress()) {
    rebuild_progress_ = change.rebuild_progress();
  }
  if (change.has_disk_encryption()) {
    disk_encryption_ = change.disk_encryption();
  }
  if (change.has_default_limits()) {
    default_limits_ = change.default_limits();
  }
  alteration_sequence_ = std::max(alteration_sequence_, change.alteration_sequence());
  if (!change.stale_reason().empty()) {
    stale_reason_ = change.stale_reason();
  }
  if (!change.map().empty()) {
    return install_map(change.map());
  }
  return change.map_delta().empty() ? Result<void>() : apply_delta(change.map_delta());
}

void ClusterState::apply_copy_records(const proto::StateChange& change) {
  for (const proto::RetainedCopyRecord& record : change.retained_copies()) {
    const ReplicaKey copy{static_cast<ServerId>(record.server_id()), record.partition_id()};
    if (record.leave_epoch() == 0) {
      retained_copies_.erase(copy);
    } else {
      retained_copies_[copy] = record.leave_epoch();
    }
    abandoned_copies_.erase(copy);
    superseding_servers_.erase(copy);
    if (record.is_abandoned()) {
      abandoned_copies_.insert(copy);
    }
    for (const std::uint32_t server_id : record.superseding_server_ids()) {
      superseding_servers_[copy].push_back(server_id);
    }
  }
  for (const proto::SalvageRecord& salvage : change.salvages()) {
    if (salvage.begin_epoch() == 0) {
      salvages_.erase(salvage.partition_id());
    } else {
      salvages_[salvage.partition_id()] = salvage;
    }
  }
}

void ClusterState::apply_commit(const proto::StateChange& change) {
  if (!change.is_empty_commit()) {
    changed_volume_ids_.clear();
  }
  for (const proto::VolumeRecord& volume : change.volumes()) {
    changed_volume_ids_.push_back(volume.volume_id());
  }
  if (needs_migration()) {
    return;
  }
  std::vector<std::uint64_t> new_disk_ids;
  for (const proto::ServerRecord& server : change.servers()) {
    const proto::ServerRecord* previous =
        find_value(servers_, static_cast<ServerId>(server.server_id()));
    for (const proto::DiskState& disk : server.disks()) {
      if (previous == nullptr ||
          std::ranges::count(previous->disks(), disk.disk_id(), &proto::DiskState::disk_id) == 0) {
        new_disk_ids.push_back(disk.disk_id());
      }
    }
  }
  append_commit(commits_, change, new_disk_ids);
}

Result<void> ClusterState::install_map(std::string_view encoded_map) {
  return decode_map(encoded_map).map([this](ClusterMap&& map) {
    for (const PartitionRow& row : map.rows) {
      count_members(row, 1);
    }
    replica_epochs_.assign(map.rows.size(), map.epoch);
    history_.install_map(std::move(map));
  });
}

Result<void> ClusterState::apply_delta(std::string_view encoded_delta) {
  return decode_delta(encoded_delta).and_then([this](const MapDelta& delta) {
    return validate_delta(get_map(), delta).and_then([&] {
      for (const auto& [partition_id, row] : delta.changed_rows) {
        count_members(get_map().rows[partition_id], -1);
        count_members(row, 1);
        update_replica_epoch(partition_id, row);
      }
      return history_.apply_delta(delta);
    });
  });
}

void ClusterState::count_members(const PartitionRow& row, int increment) {
  for (const ServerId server_id : row.get_members()) {
    partition_counts_[server_id] += increment;
  }
}

void ClusterState::update_replica_epoch(PartitionId partition_id, const PartitionRow& next_row) {
  Epoch latest_epoch = 0;
  for (const ServerId server_id : next_row.replicas) {
    const bool is_member = get_map().rows[partition_id].has_member(server_id);
    latest_epoch = std::max(latest_epoch, is_member ? get_membership_epoch(server_id, partition_id)
                                                    : get_map().epoch + 1);
  }
  replica_epochs_[partition_id] = latest_epoch;
}

Epoch ClusterState::get_membership_epoch(ServerId server_id, PartitionId partition_id) const {
  const PartitionRow& row = get_map().rows[partition_id];
  return row.replicas.contains(server_id) ? replica_epochs_[partition_id] : row.begin_epoch;
}

void ClusterState::classify_revision(const proto::VolumeRecord& volume) {
  const GrantList* grants = generations_.get_grants().find_grants(volume.volume_id());
  const Generation generation = generations_.get_generation(volume.volume_id());
  // The members of a migration or of a snapshot group learn of a layer without a lease renewal.
  const bool changes_only_layers =
      grants != nullptr && !volume.is_deleted() && volume.generation() == generation &&
      volume.exclusive_generation() == generations_.get_exclusive_generation(volume.volume_id()) &&
      volume.standby().empty() && !volume.has_snapshot_group() &&
      differ_only_in_head_layers(volume, *grants);
  // A server accepts only one generation beyond those that it knows.
  const bool is_needed = !volume.grants().empty() || grants != nullptr ||
                         volume.generation() > std::max(generation, 1U);
  if (is_needed) {
    std::uint64_t& revision = changes_only_layers ? granted_layer_revision_ : grant_revision_;
    revision = std::max(revision, volume.revision());
  }
}

void ClusterState::apply_volume(proto::VolumeRecord volume) {
  if (volume.revision() != 0) {
    proto::GenerationEntry entry;
    entry.set_volume_id(volume.volume_id());
    entry.set_revision(volume.revision());
    entry.set_generation(volume.generation());
    entry.set_exclusive_generation(volume.exclusive_generation());
    entry.set_ended_generation(volume.ended_generation());
    entry.set_end_revision(volume.end_revision());
    entry.set_is_deleted(volume.is_deleted());
    if (volume.has_layer_map()) {
      *entry.mutable_layer_map() = volume.layer_map();
    }
    *entry.mutable_grants() = volume.grants();
    const LayerId layer_id = compute_first_mutable_layer(volume);
    if (layer_id != 0) {
      proto::AccessGrant& grant = *entry.add_grants();
      grant.set_gateway_id(kAllCallersId);
      grant.set_first_writable_layer(layer_id);
    }
    classify_revision(volume);
    if (layer_id > generations_.get_first_mutable_layer(volume.volume_id())) {
      snapshot_revision_ = std::max(snapshot_revision_, volume.revision());
    }
    generations_.set_entry(entry);
  }
  const VolumeId volume_id = volume.volume_id();
  last_volume_id_ = std::max(last_volume_id_, volume_id);
  proto::VolumeRecord& stored = volumes_[volume_id];
  std::string& encoded = encoded_volumes_[volume_id];
  catalog_totals_.record_bytes -= encoded.size();
  count_volume(stored, -1);
  index_volume(stored, false);
  if (const auto entry = volume_ids_.find(stored.name());
      (volume.name() != stored.name() || volume.has_trash()) && !stored.has_trash() &&
      entry != volume_ids_.end()) {
    release_name(stored.name());
    // Another volume of the same change may have taken the name already.
    if (entry->second == volume_id) {
      volume_ids_.erase(entry);
    }
  }
  if (volume.is_deleted()) {
    commands_.add_command(volume.delete_token(), sequence_);
    volumes_.erase(volume_id);
    encoded_volumes_.erase(volume_id);
  } else {
    if (!volume.has_trash()) {
      volume_ids_[volume.name()] = volume_id;
    }
    release_snapshot_names(stored, volume);
    stored = std::move(volume);
    encoded = stored.SerializeAsString();
    catalog_totals_.record_bytes += encoded.size();
    count_volume(stored, 1);
    index_volume(stored, true);
  }
}

void ClusterState::release_name(const std::string& name) {
  name_release_sequences_[hash_name(name)] = sequence_;
}

void ClusterState::release_snapshot_names(const proto::VolumeRecord& previous,
                                          const proto::VolumeRecord& volume) {
  // The snapshots that remain keep their order.
  auto next = volume.snapshots().begin();
  for (const proto::SnapshotRecord& snapshot : previous.snapshots()) {
    const auto found = std::find_if(next, volume.snapshots().end(), [&](const auto& other) {
      return other.info().name() == snapshot.info().name() &&
             get_top_layer(other.layers()) == get_top_layer(snapshot.layers());
    });
    if (found == volume.snapshots().end()) {
      release_name(qualify_snapshot_name(volume.volume_id(), snapshot.info().name()));
    } else {
      next = std::next(found);
    }
  }
}

std::uint64_t ClusterState::get_name_release_sequence(const std::string& name) const {
  const std::uint64_t* sequence = find_value(name_release_sequences_, hash_name(name));
  return std::max(min_name_release_sequence_, sequence == nullptr ? 0 : *sequence);
}

std::uint64_t ClusterState::get_name_release_sequence(VolumeId volume_id,
                                                      const std::string& snapshot_name) const {
  return get_name_release_sequence(qualify_snapshot_name(volume_id, snapshot_name));
}

std::uint64_t ClusterState::estimate_checkpoint_bytes() const {
  constexpr std::uint64_t kRowBytes = 8;
  return catalog_totals_.record_bytes + audit_log_.get_size_bytes() +
         commands_.estimate_encoded_bytes() + get_map().rows.size() * kRowBytes;
}

void ClusterState::index_volume(const proto::VolumeRecord& volume, bool is_added) {
  if (volume.first_unverified_layer() != 0) {
    set_membership(catalog_totals_.unverified_ids, volume.volume_id(), is_added);
  }
  if (has_unused_origin(volume)) {
    set_membership(catalog_totals_.unused_origin_ids, volume.volume_id(), is_added);
  }
  if (std::ranges::any_of(volume.snapshots(),
                          [](const auto& snapshot) { return !snapshot.info().is_ready(); })) {
    set_membership(catalog_totals_.pending_snapshot_volume_ids, volume.volume_id(), is_added);
  }
  if (volume.has_trash()) {
    set_membership(trash_, {volume.name(), volume.volume_id()}, is_added);
    set_membership(trash_expiries_,
                   {Duration(volume.trash_expiry_nanoseconds()), volume.volume_id()},
                   is_added && count_clones(volume) == 0 && !volume.trash().is_hidden());
  }
  if (volume.has_snapshot_group()) {
    set_membership(catalog_totals_.grouped_volume_ids, volume.volume_id(), is_added);
  }
  if (const auto& member_ids = volume.snapshot_group().volume_ids();
      !member_ids.empty() && member_ids[0] == volume.volume_id()) {
    set_membership(open_snapshot_groups_, volume.volume_id(), is_added);
  }
}

void ClusterState::count_volume(const proto::VolumeRecord& volume, int increment) {
  catalog_totals_.provisioned_bytes += volume.has_trash() ? 0 : increment * volume.size_bytes();
  catalog_totals_.attached_count += volume.holder().empty() ? 0 : increment;
  catalog_totals_.attachments.index_volume(volume, increment > 0);
  if (volume.is_shareable() && !volume.holder().empty()) {
    int& count = catalog_totals_.gateway_volume_counts[volume.holder()];
    count += increment;
    if (count == 0) {
      catalog_totals_.gateway_volume_counts.erase(volume.holder());
    }
  }
}

proto::StateChange ClusterState::build_snapshot() const {
  proto::StateChange snapshot = build_snapshot_without_volumes();
  for (const auto& [volume_id, encoded] : encoded_volumes_) {
    *snapshot.add_volumes() = volumes_.at(volume_id);
  }
  return snapshot;
}

std::string ClusterState::encode_snapshot() const {
  std::string message = build_snapshot_without_volumes().SerializeAsString();
  for (const auto& [volume_id, encoded] : encoded_volumes_) {
    append_field(message, proto::StateChange::kVolumesFieldNumber, encoded);
  }
  std::string bytes;
  ByteWriter<std::string>(bytes).write_sized_bytes(to_byte_span(message));
  return bytes;
}

proto::StateChange ClusterState::build_snapshot_without_volumes() const {
  proto::StateChange snapshot = build_checkpoint_base();
  commands_.write_snapshot(snapshot, !needs_migration());
  for (const auto& [entry_id, entry] : audit_log_.get_entries()) {
    *snapshot.add_audit_entries() = AuditLog::decode_entry(entry);
  }
  return snapshot;
}

proto::StateChange ClusterState::build_checkpoint_base() const {
  proto::StateChange snapshot;
  set_stated_version(snapshot, version_);
  snapshot.set_map(encode_map(get_map()));
  for (proto::GenerationEntry& tombstone : generations_.list_tombstones()) {
    *snapshot.add_tombstones() = std::move(tombstone);
  }
  for (const auto& [key, record] : backup_records_) {
    *snapshot.add_backup_records() = record;
  }
  for (const auto& [name, token] : tokens_) {
    *snapshot.add_tokens() = token;
  }
  for (const auto& [gateway_id, revocation] : revocations_) {
    *snapshot.add_revocations() = revocation;
  }
  for (const auto& [server_id, server] : servers_) {
    *snapshot.add_servers() = server;
  }
  for (const auto& [copy, leave_epoch] : retained_copies_) {
    proto::RetainedCopyRecord& record = add_retained_copy(snapshot, copy, leave_epoch);
    record.set_is_abandoned(is_abandoned(copy));
    const MemberList superseding_ids = get_superseding_servers(copy);
    record.mutable_superseding_server_ids()->Add(superseding_ids.begin(), superseding_ids.end());
  }
  for (const auto& [partition_id, salvage] : salvages_) {
    *snapshot.add_salvages() = salvage;
  }
  snapshot.set_sequence(sequence_);
  if (!needs_migration()) {
    *snapshot.mutable_commit_history() = commits_;
  }
  snapshot.set_stale_reason(stale_reason_);
  if (disk_encryption_.ByteSizeLong() > 0) {
    *snapshot.mutable_disk_encryption() = disk_encryption_;
  }
  if (default_limits_.ByteSizeLong() > 0) {
    *snapshot.mutable_default_limits() = default_limits_;
  }
  if (rebuild_progress_.ByteSizeLong() > 0) {
    *snapshot.mutable_rebuild_progress() = rebuild_progress_;
  }
  snapshot.set_alteration_sequence(alteration_sequence_);
  snapshot.set_trash_time_nanoseconds(trash_time_.count());
  snapshot.set_audit_capacity(audit_capacity_);
  snapshot.set_archived_audit_id(archived_audit_id_);
  return snapshot;
}

proto::ServerUpdate ClusterState::build_server_update(Epoch known_epoch,
                                                      std::uint64_t known_revision,
                                                      int page_size) const {
  proto::ServerUpdate update;
  update.set_cluster_version(encode_version(version_));
  update.set_founding_id(get_founding_id());
  if (!is_mutated("r3_omit_generations")) {
    *update.mutable_generations() = generations_.build_update(known_revision, page_size);
  }
  if (!update.generations().is_partial()) {
    update.set_map_update(history_.encode_update(known_epoch));
  }
  return update;
}

std::uint32_t ClusterState::get_partition_count(ServerId server_id) const {
  const std::uint32_t* count = find_value(partition_counts_, server_id);
  return count == nullptr ? 0 : *count;
}

}  // namespace kobalt
