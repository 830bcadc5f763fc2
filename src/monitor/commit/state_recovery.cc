#include "monitor/commit/state_recovery.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/catalog/unverified_volumes.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/commit/archive_proof.h"
#include "monitor/commit/commit_sets.h"
#include "monitor/commit/lost_deletions.h"
#include "monitor/commit/outdated_decisions.h"
#include "monitor/recovery/unconfirmed_rows.h"
#include "monitor/state/commit_history.h"
#include "monitor/state/log_replayer.h"
#include "placement/map_codec.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {
namespace {

constexpr Incarnation kIncarnationGap = 1 << 10;
constexpr std::size_t kMaxListedServers = 20;

/// The entry's id exceeds those of the lost entries. Even the latest archive lacks some events.
void log_recovery(proto::StateChange& snapshot, RecoveryEvidence evidence,
                  const AuditAuthor& author) {
  if (get_stated_version(snapshot) == ClusterVersion::kVersion1) {
    return;
  }
  auto& entries = *snapshot.mutable_audit_entries();
  proto::AuditEntry entry = make_audit_entry(
      author, {"cluster.recover", "cluster",
               evidence == RecoveryEvidence::kAllVoters ? "" : "with possible data loss"});
  entry.set_entry_id((entries.empty() ? 0 : entries.rbegin()->entry_id()) + kCounterGap);
  entries.Add(std::move(entry));
}

/// Returns the start of what a recovery from `source` may lose.
proto::LostRange begin_lost_range(const ClusterState& source) {
  proto::LostRange range;
  range.set_archive_sequence(source.get_change_sequence());
  if (source.is_enabled(Feature::kDeletionLogs)) {
    // While no volume has been accepted, the deletions that an earlier recovery lost still count.
    const auto& ranges = source.get_commits().lost_changes().ranges();
    const bool continues_range =
        !ranges.empty() && ranges.rbegin()->recovery_revision() != 0 &&
        source.get_catalog_totals().unverified_ids.size() == source.get_volumes().size();
    range.set_source_revision(continues_range ? ranges.rbegin()->source_revision()
                                              : source.get_generation_revision());
  }
  return range;
}

/// Returns `snapshot` with records that are safe although it may lack changes.
proto::StateChange guard_records(proto::StateChange snapshot, RecoveryEvidence evidence,
                                 proto::LostRange range, const AuditAuthor& author) {
  log_recovery(snapshot, evidence, author);
  if (evidence == RecoveryEvidence::kAllVoters) {
    return snapshot;
  }
  snapshot.set_alteration_sequence(snapshot.sequence());
  ClusterState state;
  KOBALT_CHECK(state.apply_change(std::move(snapshot)).has_value());
  const bool is_outdated =
      evidence == RecoveryEvidence::kNone && state.is_enabled(Feature::kProvenRecovery);
  if (state.is_enabled(Feature::kDeletionLogs)) {
    range.set_recovery_revision(state.get_generation_revision());
  }
  ChangeDraft draft(state);
  draft.set_author(author);
  if (is_outdated) {
    withdraw_outdated_decisions(draft);
  }
  LeaseTable leases({}, {});
  for (const auto& [volume_id, encoded] : state.get_encoded_volumes()) {
    const proto::VolumeRecord& volume = state.get_volumes().at(volume_id);
    is_outdated ? mark_unverified(draft, leases, volume) : assume_unarchived_changes(draft, volume);
  }
  proto::StateChange change = std::move(draft).build_change();
  change.clear_sequence();
  KOBALT_CHECK(state.apply_change(std::move(change)).has_value());
  proto::StateChange guarded = state.build_snapshot();
  if (is_outdated) {
    proto::LostChanges& lost = *guarded.mutable_commit_history()->mutable_lost_changes();
    range.set_recovery_sequence(guarded.sequence());
    *lost.add_ranges() = range;
    lost.set_is_accepted(false);
    guarded.mutable_disk_encryption()->set_may_be_outdated(true);
  }
  return guarded;
}

/// Returns the snapshot of `state` with `map`, and with counters far above its own and `known`.
proto::StateChange skip_counters(const ClusterState& state, ClusterMap map,
                                 const proto::KnownState& known, std::uint64_t random) {
  proto::StateChange snapshot = state.build_snapshot();
  snapshot.set_sequence(std::max(state.get_sequence(), known.archive_sequence()) + kCounterGap);
  map.epoch = std::max(map.epoch, known.epoch()) + kCounterGap;
  snapshot.set_map(encode_map(map));

  for (proto::VolumeRecord& volume : *snapshot.mutable_volumes()) {
    skip_generations(volume, snapshot.sequence());
  }
  for (proto::ServerRecord& record : *snapshot.mutable_servers()) {
    // The server may have started again, unknown to the state.
    record.set_is_stopped_cleanly(false);
    record.clear_stopped_disk_ids();
    record.set_command_sequence(snapshot.sequence());
  }
  // Ids and revisions continue from the highest in the catalog. With a constant gap, two recoveries
  // from one state would issue the same ids.
  proto::GenerationEntry& tombstone = *snapshot.add_tombstones();
  tombstone.set_volume_id(state.get_last_volume_id() + kCounterGap +
                          (is_mutated("recovery_constant_id_gap") ? 0 : random >> 32U));
  tombstone.set_is_deleted(true);
  tombstone.set_revision(std::max(state.get_generation_revision(), known.generation_revision()) +
                         kCounterGap);

  // An archive of release 0.1.0 has no commits.
  if (snapshot.has_commit_history()) {
    proto::CommitHistory& commits = *snapshot.mutable_commit_history();
    if (state.is_enabled(Feature::kClusterHistory)) {
      commits.mutable_history_id()->set_recovery_id(random | 1U);
    }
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

/// Orders archives. A second founding, with a permit from a backup, never displaces the first.
auto rank_archive(const proto::CommitId& last_commit, std::uint64_t change_sequence) {
  return std::tuple(~last_commit.history_id().founding_id(), change_sequence,
                    last_commit.sequence());
}

auto rank_archive(const proto::OfferArchiveRequest& offer) {
  proto::CommitId last_commit;
  *last_commit.mutable_history_id() = offer.known_state().commit().history_id();
  for (const proto::CommitDisk& disk : offer.report().disks()) {
    last_commit.set_sequence(std::max(last_commit.sequence(), disk.archive_commit().sequence()));
  }
  return rank_archive(last_commit, offer.known_state().archive_sequence());
}

bool has_disk(const proto::ServerRecord& record, std::uint64_t disk_id) {
  return std::ranges::count(record.disks(), disk_id, &proto::DiskState::disk_id) > 0;
}

}  // namespace

RecoveryPlan plan_quorum_override(const ClusterState& state, bool is_current, std::uint64_t random,
                                  const AuditAuthor& author) {
  RecoveryPlan plan;
  plan.evidence = is_current ? RecoveryEvidence::kQuorum : RecoveryEvidence::kNone;
  plan.snapshot = guard_records(skip_counters(state, state.get_map(), {}, random), plan.evidence,
                                begin_lost_range(state), author);
  if (plan.evidence == RecoveryEvidence::kNone) {
    mark_rows_unconfirmed(state, plan.snapshot);
  }
  return plan;
}

proto::OfferArchiveReply StateRecovery::handle_offer(proto::OfferArchiveRequest request,
                                                     const proto::CommitHistory& stale_commits,
                                                     bool is_ahead) {
  stale_commits_ = stale_commits;
  has_offer_ahead_ |= is_ahead;
  Offer& offer = offers_[request.server_id()];
  proto::OfferArchiveReply reply;
  if (request.known_state().archive_sequence() == 0 ||
      (archive_ && rank_archive(request) <= rank_archive(get_last_commit(archive_->get_commits()),
                                                         archive_->get_change_sequence()))) {
    offer.download = {};
  } else if (auto state = offer.download.add_piece(request, reply); state && *state) {
    archive_ = std::move(**state);
  }
  request.clear_content();
  offer.request = std::move(request);
  return reply;
}

proto::RecoverClusterReply StateRecovery::check_request(const proto::RecoverClusterRequest& request,
                                                        std::uint64_t outage_token) const {
  proto::RecoverClusterReply reply;
  if (!archive_) {
    reply.set_refusal_reason("no server has sent its copy of the state; start the servers");
    return reply;
  }
  const RecoveryEvidence evidence = assess_evidence();
  reply.set_may_be_outdated(evidence == RecoveryEvidence::kNone);
  const bool is_confirmed = request.has_outage_token() && request.outage_token() == outage_token &&
                            (!reply.may_be_outdated() || request.accepts_outdated_archive());
  if (evidence != RecoveryEvidence::kAllVoters && !is_confirmed) {
    reply.set_refusal_reason(describe_uncertainty());
    reply.set_outage_token(outage_token);
  } else if (reply.may_be_outdated() && !archive_->is_enabled(Feature::kProvenRecovery)) {
    reply.set_refusal_reason(
        "the best copy is from before the upgrade was finalized, and may be outdated; start more "
        "servers, or recover with the previous release if the upgrade was never finalized");
  }
  reply.set_was_recovered(reply.refusal_reason().empty());
  reply.set_volume_count(archive_->get_volume_ids().size());
  return reply;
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

bool StateRecovery::has_intact_offer(ServerId server_id) const {
  const Offer* offer = find_known_offer(server_id);
  // Release 0.1.0 stored no commit ids.
  return offer != nullptr && (archive_->get_commits().terms().empty() ||
                              !select_intact_disks(*archive_, offer->request.report(),
                                                   offer->request.known_state().has_commit())
                                   .empty());
}

std::string StateRecovery::describe_missing_voters() const {
  std::vector<ServerId> silent_ids;
  for (const ServerId server_id : list_voters()) {
    if (!offers_.contains(server_id)) {
      silent_ids.push_back(server_id);
    } else if (!has_intact_offer(server_id)) {
      return fmt::format("server {} has lost its disks, which may have held a later copy",
                         server_id);
    }
  }
  silent_ids.resize(std::min(silent_ids.size(), kMaxListedServers));
  return silent_ids.empty() ? ""
                            : fmt::format("servers {} have not reported, and may hold a later copy",
                                          fmt::join(silent_ids, ", "));
}

std::string StateRecovery::describe_later_state(bool includes_commits) const {
  for (const auto& [server_id, offer] : offers_) {
    const proto::KnownState& known = offer.request.known_state();
    if (known.commit().history_id().founding_id() >
        archive_->get_commits().history_id().founding_id()) {
      continue;
    }
    const bool is_unknown = !archive_->get_servers().contains(static_cast<ServerId>(server_id));
    if (archive_->is_behind(known) ||
        offer.request.report().archived_sequence() > archive_->get_change_sequence() ||
        ((includes_commits || is_unknown) &&
         may_follow_later_change(known.commit(), archive_->get_commits(), stale_commits_))) {
      return fmt::format("server {} knows a later state (epoch={}) than the best copy (epoch={})",
                         server_id, known.epoch(), archive_->get_map().epoch);
    }
  }
  return "";
}

std::string StateRecovery::describe_uncertainty() const {
  if (std::string missing = describe_missing_voters(); !missing.empty()) {
    return missing;
  }
  // Some witness has archived each change, so with all of them a later commit id is of no change.
  if (std::string later = describe_later_state(false); !later.empty()) {
    return later;
  }
  return has_offer_ahead_ ? ""
                          : "no server that knows a later state than etcd has reported, so the "
                            "best copy may be that of a second founding";
}

RecoveryEvidence StateRecovery::assess_evidence() const {
  if (describe_uncertainty().empty()) {
    return RecoveryEvidence::kAllVoters;
  }
  const auto has_reported = [this](ServerId server_id) { return has_intact_offer(server_id); };
  return intersects_every_quorum(archive_->get_commits(), has_reported) &&
                 describe_later_state(!is_mutated("recovery_proof_ignores_commits")).empty()
             ? RecoveryEvidence::kQuorum
             : RecoveryEvidence::kNone;
}

RecoveryPlan StateRecovery::plan_recovery(const ClusterState& stale_state, std::uint64_t random,
                                          const AuditAuthor& author) {
  RecoveryPlan plan;
  plan.evidence = assess_evidence();
  plan.source_commits = archive_->get_commits();
  if (plan.evidence != RecoveryEvidence::kNone) {
    plan.expected_commits.emplace();
    for (const ServerId server_id : list_voters()) {
      if (has_intact_offer(server_id)) {
        (*plan.expected_commits)[server_id] = offers_.at(server_id).request.known_state().commit();
      }
    }
  }
  proto::KnownState latest;
  for (const auto& [server_id, offer] : offers_) {
    const proto::KnownState& known = offer.request.known_state();
    latest.set_epoch(std::max(latest.epoch(), known.epoch()));
    latest.set_generation_revision(
        std::max(latest.generation_revision(), known.generation_revision()));
    latest.set_archive_sequence(
        std::max({latest.archive_sequence(), known.archive_sequence(), known.commit().sequence()}));
  }
  // The next two steps add changes that no server has.
  const proto::LostRange lost_range = begin_lost_range(*archive_);
  repeat_lost_deletions();
  delete_second_cluster(stale_state);
  ClusterMap map = archive_->get_map();
  for (auto& [server_id, entry] : map.servers) {
    // Lost changes may have issued further incarnations to a server that has not reported.
    const Offer* offer = find_known_offer(server_id);
    entry.incarnation = offer == nullptr
                            ? entry.incarnation + kIncarnationGap
                            : std::max(entry.incarnation, offer->request.incarnation());
  }
  plan.snapshot = guard_records(skip_counters(*archive_, std::move(map), latest, random),
                                plan.evidence, lost_range, author);
  adopt_disks(plan.snapshot);
  if (plan.evidence == RecoveryEvidence::kNone) {
    mark_rows_unconfirmed(*archive_, plan.snapshot);
  }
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

void StateRecovery::repeat_lost_deletions() {
  LostDeletions deletions;
  for (const auto& [server_id, server] : archive_->get_map().servers) {
    if (const Offer* offer = find_known_offer(server_id)) {
      for (const proto::GenerationEntry& entry : offer->request.deletions()) {
        if (entry.revision() > archive_->get_generation_revision()) {
          deletions.add_entry(entry);
        }
      }
    }
  }
  ChangeDraft draft(*archive_);
  LeaseTable leases({}, {});
  deletions.repeat_deletions(draft, leases, LostDeletions::Scope::kArchive);
  KOBALT_CHECK(archive_->apply_change(std::move(draft).build_change()).has_value());
}

void StateRecovery::delete_second_cluster(const ClusterState& stale_state) {
  if (stale_state.get_commits().history_id().founding_id() <=
      archive_->get_commits().history_id().founding_id()) {
    return;
  }
  ChangeDraft draft(*archive_);
  for (const auto& [volume_id, encoded] : stale_state.get_encoded_volumes()) {
    if (draft.find_volume(volume_id) == nullptr) {
      put_tombstone(draft, volume_id);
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
