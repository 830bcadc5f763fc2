#include "monitor/commit/state_recovery.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/attachments.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/commit/commit_sets.h"
#include "monitor/recovery/unconfirmed_rows.h"
#include "monitor/state/commit_history.h"
#include "monitor/state/log_replayer.h"
#include "monitor/upgrade/finalization.h"
#include "placement/map_codec.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

constexpr std::uint32_t kPerVolumeGap = 1 << 12;
constexpr Incarnation kIncarnationGap = 1 << 10;
constexpr std::size_t kMaxListedServers = 20;

/// Makes a volume safe to use although some of its attachments and snapshots may be unknown.
void assume_unarchived_changes(proto::VolumeRecord& volume, std::uint64_t revision) {
  LayerSet layers = decode_layer_set(volume.layers());
  layers.add_range({layers.get_top(), layers.get_top() + kPerVolumeGap});
  *volume.mutable_layers() = encode_layer_set(layers);
  update_layer_map(volume, revision);
  volume.set_settings_revision(volume.settings_revision() + kPerVolumeGap);
  volume.set_is_clean(false);
  volume.set_has_fenced_lease(true);
  // A lost change may have restored it, so only an operator may purge it.
  if (volume.has_trash()) {
    volume.set_trash_expiry_nanoseconds(Duration::max().count());
  }
}

/// Returns the snapshot of `state` with `map`, and with counters far above its own and `known`.
proto::StateChange skip_counters(const ClusterState& state, ClusterMap map,
                                 const proto::KnownState& known, bool may_be_outdated,
                                 std::uint64_t random) {
  proto::StateChange snapshot = state.build_snapshot();
  snapshot.set_sequence(std::max(state.get_sequence(), known.archive_sequence()) + kCounterGap);
  map.epoch = std::max(map.epoch, known.epoch()) + kCounterGap;
  snapshot.set_map(encode_map(map));

  std::uint64_t revision =
      std::max(state.get_generation_revision(), known.generation_revision()) + kCounterGap;
  for (proto::VolumeRecord& volume : *snapshot.mutable_volumes()) {
    volume.set_min_next_generation(std::max(volume.generation(), volume.min_next_generation()) +
                                   kPerVolumeGap);
    volume.set_command_sequence(snapshot.sequence());
    if (may_be_outdated) {
      assume_unarchived_changes(volume, ++revision);
    }
  }
  for (proto::ServerRecord& record : *snapshot.mutable_servers()) {
    // The server may have started again, unknown to the state.
    record.set_is_stopped_cleanly(false);
  }
  // Ids and revisions continue from the highest in the catalog. With a constant gap, two recoveries
  // from one state would issue the same ids.
  proto::GenerationEntry& tombstone = *snapshot.add_tombstones();
  tombstone.set_volume_id(state.get_last_volume_id() + kCounterGap +
                          (is_mutated("recovery_constant_id_gap") ? 0 : random >> 32U));
  tombstone.set_is_deleted(true);
  tombstone.set_revision(++revision);

  if (state.is_finalized()) {
    if (may_be_outdated) {
      snapshot.set_alteration_sequence(snapshot.sequence());
      mark_rows_unconfirmed(state, snapshot);
    }
    proto::CommitHistory& commits = *snapshot.mutable_commit_history();
    commits.clear_terms();
    commits.add_terms()->set_term_id(random | 1U);
    commits.mutable_terms(0)->set_sequence(snapshot.sequence());
    commits.set_first_sequence(snapshot.sequence());
    commits.set_change_sequence(snapshot.sequence());
    *commits.mutable_previous_sets() = commits.sets();
    commits.clear_new_disk_ids();
  }
  return snapshot;
}

bool has_disk(const proto::ServerRecord& record, std::uint64_t disk_id) {
  return std::ranges::count(record.disks(), disk_id, &proto::DiskState::disk_id) > 0;
}

bool is_volume_deleted(const proto::GenerationEntry& entry, VolumeId volume_id) {
  return entry.is_deleted() && volume_id <= entry.volume_id() &&
         entry.volume_id() - volume_id <= entry.preceding_count();
}

/// By volume id and revision.
using DeletionTable =
    absl::btree_map<std::pair<VolumeId, std::uint64_t>, const proto::GenerationEntry*>;

bool has_deleted_volume(const DeletionTable& deletions, VolumeId volume_id) {
  return std::any_of(
      deletions.lower_bound({volume_id, 0}), deletions.end(),
      [&](const auto& later) { return is_volume_deleted(*later.second, volume_id); });
}

/// Returns whether a server cannot read the snapshot with `layers` any more.
bool has_deleted_snapshot(const DeletionTable& deletions, VolumeId volume_id,
                          const proto::LayerSet& layers) {
  return std::any_of(
      deletions.lower_bound({volume_id, 0}), deletions.lower_bound({volume_id + 1, 0}),
      [&](const auto& own) {
        return !decode_layer_map(own.second->layer_map()).preserves_reads(decode_layer_set(layers));
      });
}

/// Deletes the snapshots and the origin of a volume whose data the servers have deleted.
void remove_deleted_snapshots(ChangeDraft& draft, const DeletionTable& deletions,
                              VolumeId volume_id) {
  proto::VolumeRecord volume = *draft.find_volume(volume_id);
  // Its deletion required that the clone was flattened, and that no snapshot used it.
  const bool is_origin_deleted =
      !volume.origins().empty() &&
      (has_deleted_volume(deletions, volume.origins(0).volume_id()) ||
       has_deleted_snapshot(deletions, volume.origins(0).volume_id(), volume.origins(0).layers()));
  if (is_origin_deleted) {
    volume.set_uses_origins(false);
    volume.set_is_flattening(false);
    volume.set_settings_revision(volume.settings_revision() + 1);
    release_unused_origins(draft, volume);
    draft.put_volume(volume);
  }
  // The last snapshot of an open group is not ready, and ends with its group.
  for (int index = volume.snapshots_size() - (volume.has_snapshot_group() ? 2 : 1); index >= 0;
       --index) {
    const proto::SnapshotRecord& snapshot = volume.snapshots(index);
    if (snapshot.info().clone_count() == 0 &&
        ((is_origin_deleted && snapshot.uses_origins()) ||
         has_deleted_snapshot(deletions, volume_id, snapshot.layers()))) {
      remove_snapshot(draft, volume, index);
      draft.put_volume(volume);
    }
  }
}

}  // namespace

RecoveryPlan plan_lossy_recovery(const ClusterState& state, std::uint64_t random) {
  return {skip_counters(state, state.get_map(), {}, true, random)};
}

proto::OfferArchiveReply StateRecovery::handle_offer(proto::OfferArchiveRequest request,
                                                     const proto::CommitHistory& stale_commits,
                                                     bool is_ahead) {
  Offer& offer = offers_[request.server_id()];
  std::string& content = offer.received_content;
  const std::uint64_t sequence = request.known_state().archive_sequence();
  if (request.offset_bytes() == content.size() &&
      sequence == offer.request.known_state().archive_sequence()) {
    content += request.content();
  } else {
    content.clear();
  }
  request.clear_content();
  offer.request = std::move(request);
  offer.has_lost_commit = !supersedes_commit(stale_commits, offer.request.known_state().commit());
  has_offer_ahead_ |= is_ahead;

  // Blank servers form a new cluster in a wiped etcd, whose sequence may pass that of the real one.
  bool has_lost_archive =
      std::ranges::any_of(offer.request.report().disks(), [&](const proto::CommitDisk& disk) {
        return !supersedes_commit(stale_commits, disk.archive_commit());
      });
  // Before the upgrade is finalized, there are no commit ids.
  has_lost_archive |= is_ahead && !offer.request.known_state().has_commit();
  // Within one cluster the sequence decides, because the lost commit may be an unconfirmed one.
  if (archive_ && find_known_offer(static_cast<ServerId>(offer.request.server_id())) != nullptr) {
    has_lost_archive |= archive_rank_.first;
    archive_rank_.first = has_lost_archive;
  }
  proto::OfferArchiveReply reply;
  if (sequence == 0 || std::pair(has_lost_archive, sequence) <= archive_rank_) {
    content = {};
  } else if (content.size() < offer.request.size_bytes()) {
    reply.set_next_offset_bytes(content.size());
  } else if (Result<ClusterState> state = load_state(std::exchange(content, {}))) {
    archive_ = std::move(*state);
    archive_rank_ = {has_lost_archive, archive_->get_change_sequence()};
  }
  return reply;
}

proto::RecoverClusterReply StateRecovery::check_request(const proto::RecoverClusterRequest& request,
                                                        std::uint64_t outage_token) const {
  proto::RecoverClusterReply reply;
  if (!archive_) {
    reply.set_refusal_reason("no server has sent its copy of the state; start the servers");
    return reply;
  }
  for (const auto& [server_id, entry] : archive_->get_map().servers) {
    if (const std::optional<PartitionId> partition_id = find_moved_partition(server_id)) {
      reply.set_refusal_reason(fmt::format(
          "partition {} has left server {} since the best copy (epoch={}), whose map therefore "
          "does "
          "not locate the data; start the other servers, of which up to five hold a current copy",
          *partition_id, server_id, archive_->get_map().epoch));
      return reply;
    }
  }
  if (!request.has_outage_token() || request.outage_token() != outage_token) {
    reply.set_refusal_reason(describe_uncertainty());
    reply.set_outage_token(outage_token);
  }
  reply.set_was_recovered(reply.refusal_reason().empty());
  reply.set_volume_count(archive_->get_volume_ids().size());
  return reply;
}

std::optional<PartitionId> StateRecovery::find_moved_partition(ServerId server_id) const {
  const Offer* offer = find_known_offer(server_id);
  const ClusterMap& map = archive_->get_map();
  if (offer == nullptr || offer->request.known_state().epoch() <= map.epoch) {
    return std::nullopt;
  }
  // A missing or rolled-back disk also explains a missing partition.
  if (const proto::ServerRecord& record = archive_->get_servers().at(server_id);
      std::ssize(select_intact_disks(record, offer->request.report())) < record.disks_size()) {
    return std::nullopt;
  }
  for (PartitionId partition_id = 0; partition_id < map.rows.size(); ++partition_id) {
    const PartitionRow& row = map.rows[partition_id];
    if (row.replicas.contains(server_id) && (!row.is_moving() || row.target.contains(server_id)) &&
        !absl::c_binary_search(offer->request.partition_ids(), partition_id)) {
      return partition_id;
    }
  }
  return std::nullopt;
}

absl::btree_set<ServerId> StateRecovery::list_voters() const {
  const proto::CommitHistory& commits = archive_->get_commits();
  const proto::CommitSets sets =
      !commits.sets().voter_ids().empty()
          ? commits.sets()
          : select_commit_sets(*archive_, {}, [](ServerId) { return true; });
  absl::btree_set<ServerId> server_ids(sets.voter_ids().begin(), sets.voter_ids().end());
  server_ids.insert(commits.previous_sets().voter_ids().begin(),
                    commits.previous_sets().voter_ids().end());
  if (is_mutated("recovery_without_every_voter")) {
    absl::erase_if(server_ids, [this](ServerId server_id) { return !offers_.contains(server_id); });
  }
  return server_ids;
}

std::string StateRecovery::describe_uncertainty() const {
  std::vector<ServerId> silent_ids;
  for (const ServerId server_id : list_voters()) {
    const Offer* offer = find_value(offers_, server_id);
    if (offer == nullptr) {
      silent_ids.push_back(server_id);
    } else if (const proto::CommitReport& report = offer->request.report();
               archive_->is_finalized()
                   ? select_intact_disks(*archive_, report, report.known_state().has_commit())
                         .empty()
                   : report.known_state().has_commit() && find_known_offer(server_id) == nullptr) {
      return fmt::format("server {} has lost its disks, which may have held a later copy",
                         server_id);
    }
  }
  if (!silent_ids.empty()) {
    silent_ids.resize(std::min(silent_ids.size(), kMaxListedServers));
    return fmt::format("servers {} have not reported, and may hold a later copy",
                       fmt::join(silent_ids, ", "));
  }
  for (const auto& [server_id, offer] : offers_) {
    const proto::KnownState& known = offer.request.known_state();
    const bool is_unknown = offer.has_lost_commit &&
                            !archive_->get_servers().contains(static_cast<ServerId>(server_id));
    if (is_unknown || archive_->is_behind(known) ||
        offer.request.report().archived_sequence() > archive_->get_change_sequence()) {
      return fmt::format("server {} knows a later state (epoch={}) than the best copy (epoch={})",
                         server_id, known.epoch(), archive_->get_map().epoch);
    }
  }
  return has_offer_ahead_ ? ""
                          : "no server that knows a later state than etcd has reported, so the "
                            "best copy may be that of a new cluster in the wiped etcd";
}

RecoveryPlan StateRecovery::plan_recovery(const ClusterState& stale_state, std::uint64_t random) {
  RecoveryPlan plan;
  if (describe_uncertainty().empty()) {
    plan.expected_commits.emplace();
    for (const ServerId server_id : list_voters()) {
      (*plan.expected_commits)[server_id] = offers_.at(server_id).request.known_state().commit();
    }
  }
  proto::KnownState latest;
  bool has_stored_commit = false;
  for (const auto& [server_id, offer] : offers_) {
    const proto::KnownState& known = offer.request.known_state();
    latest.set_epoch(std::max(latest.epoch(), known.epoch()));
    latest.set_generation_revision(
        std::max(latest.generation_revision(), known.generation_revision()));
    latest.set_archive_sequence(
        std::max({latest.archive_sequence(), known.archive_sequence(), known.commit().sequence()}));
    // The commit of a blank server is that of a new cluster in the wiped etcd.
    has_stored_commit |=
        known.has_commit() && find_known_offer(static_cast<ServerId>(server_id)) != nullptr;
  }
  ChangeDraft draft(*archive_);
  // A server that has stored the finalizing commit would refuse an unfinalized state for good.
  if (has_stored_commit && !archive_->is_finalized()) {
    finalize_upgrade(draft);
    draft.set_commit_sets(select_commit_sets(
        *archive_, {}, [this](ServerId server_id) { return offers_.contains(server_id); }));
    KOBALT_CHECK(archive_->apply_change(std::move(draft).build_change()).has_value());
  }
  repeat_lost_deletions();
  fence_foreign_volumes(stale_state);
  ClusterMap map = archive_->get_map();
  for (auto& [server_id, entry] : map.servers) {
    entry.incarnation = select_incarnation(stale_state, server_id);
  }
  plan.snapshot = skip_counters(*archive_, std::move(map), latest, !plan.expected_commits, random);
  adopt_disks(plan.snapshot);
  return plan;
}

const StateRecovery::Offer* StateRecovery::find_known_offer(ServerId server_id) const {
  const Offer* offer = find_value(offers_, server_id);
  const proto::ServerRecord* record = find_value(archive_->get_servers(), server_id);
  if (offer == nullptr || record == nullptr) {
    return nullptr;
  }
  const auto is_known = [&](const auto& disk) { return has_disk(*record, disk.disk_id()); };
  const bool has_known_disk = std::ranges::any_of(offer->request.disks(), is_known) ||
                              std::ranges::any_of(offer->request.report().disks(), is_known);
  return has_known_disk ? offer : nullptr;
}

/// A blank server that has registered in a wiped etcd would otherwise pass for the archive's
/// incarnation of the same number, and count in quorums. Now it restarts, and follows rule R10.
Incarnation StateRecovery::select_incarnation(const ClusterState& stale_state,
                                              ServerId server_id) const {
  const Incarnation archived = archive_->get_map().servers.at(server_id).incarnation;
  const Offer* offer = find_value(offers_, server_id);
  const auto is_unknown = [&](const proto::DiskState& disk) {
    return !has_disk(archive_->get_servers().at(server_id), disk.disk_id());
  };
  if (offer == nullptr) {
    const ServerEntry* stale_entry = find_value(stale_state.get_map().servers, server_id);
    const bool is_impersonated =
        stale_entry != nullptr && stale_entry->incarnation == archived &&
        std::ranges::all_of(stale_state.get_servers().at(server_id).disks(), is_unknown);
    // Release 0.1.0 erases a disk that lacks the very incarnation of the map.
    return archive_->is_finalized() || is_impersonated ? archived + kIncarnationGap : archived;
  }
  const Incarnation offered = offer->request.incarnation();
  const bool is_foreign =
      find_known_offer(server_id) == nullptr ||
      (offered == archived && std::ranges::any_of(offer->request.disks(), is_unknown));
  return std::max(archived, offered) + (is_foreign ? kIncarnationGap : 0);
}

void StateRecovery::repeat_lost_deletions() {
  DeletionTable entries;
  for (const auto& [server_id, server] : archive_->get_map().servers) {
    if (const Offer* offer = find_known_offer(server_id)) {
      for (const proto::GenerationEntry& entry : offer->request.deletions()) {
        if (entry.revision() > archive_->get_generation_revision()) {
          entries[{entry.volume_id(), entry.revision()}] = &entry;
        }
      }
    }
  }
  if (entries.empty()) {
    return;
  }
  ChangeDraft draft(*archive_);
  LeaseTable leases({}, {});
  // A clone has a higher id than its origin, which it must release first.
  for (const auto& encoded : std::views::reverse(archive_->get_encoded_volumes())) {
    const VolumeId volume_id = encoded.first;
    remove_deleted_snapshots(draft, entries, volume_id);
    proto::VolumeRecord volume = *draft.find_volume(volume_id);
    if (count_clones(volume) == 0 && has_deleted_volume(entries, volume_id)) {
      volume.clear_holder();
      erase_volume(draft, leases, std::move(volume), "volume.delete");
    }
  }
  KOBALT_CHECK(archive_->apply_change(std::move(draft).build_change()).has_value());
}

void StateRecovery::fence_foreign_volumes(const ClusterState& stale_state) {
  const auto has_archived_disk = [this](const auto& server) {
    const proto::ServerRecord* record = find_value(archive_->get_servers(), server.first);
    return record != nullptr && std::ranges::any_of(server.second.disks(), [&](const auto& disk) {
             return has_disk(*record, disk.disk_id());
           });
  };
  if (stale_state.get_volumes().empty() ||
      std::ranges::any_of(stale_state.get_servers(), has_archived_disk)) {
    return;
  }
  ChangeDraft draft(*archive_);
  LeaseTable leases({}, {});
  for (const auto& [volume_id, encoded] : stale_state.get_encoded_volumes()) {
    const Generation generation = stale_state.get_volumes().at(volume_id).generation();
    if (const proto::VolumeRecord* volume = draft.find_volume(volume_id); volume == nullptr) {
      put_tombstone(draft, volume_id);
    } else if (generation != 0 && generation >= volume->generation()) {
      fence_generations(draft, leases, *volume, generation);
    }
  }
  KOBALT_CHECK(archive_->apply_change(std::move(draft).build_change()).has_value());
}

void StateRecovery::adopt_disks(proto::StateChange& snapshot) const {
  for (proto::ServerRecord& record : *snapshot.mutable_servers()) {
    const Offer* offer = find_known_offer(static_cast<ServerId>(record.server_id()));
    const ServerEntry* entry =
        find_value(archive_->get_map().servers, static_cast<ServerId>(record.server_id()));
    if (offer == nullptr || entry == nullptr ||
        offer->request.incarnation() <= entry->incarnation) {
      continue;
    }
    for (const proto::DiskState& disk : offer->request.disks()) {
      const auto known =
          std::ranges::find(*record.mutable_disks(), disk.disk_id(), &proto::DiskState::disk_id);
      (known == record.mutable_disks()->end() ? *record.add_disks() : *known) = disk;
    }
  }
}

}  // namespace kobalt
