#include "monitor/commit/lost_change_finder.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "monitor/catalog/unverified_volumes.h"
#include "monitor/commit/commit_sets.h"
#include "monitor/commit/outdated_decisions.h"
#include "monitor/status/findings.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

constexpr Duration kSurveyInterval = std::chrono::seconds(2);
constexpr Duration kAcceptedSurveyInterval = std::chrono::minutes(10);
/// A survey takes at most the inverse of this as its share of the time.
constexpr int kSurveyIntervalFactor = 4;
/// A server repeats its offer well within this time.
constexpr Duration kOfferTimeout = std::chrono::seconds(10);
/// Each measurement makes every server read index pages.
constexpr Duration kMeasurementInterval = std::chrono::milliseconds(20);

}  // namespace

LostChangeFinder::LostChangeFinder(const RpcContext& context, const ClusterState& state,
                                   const ServerTracker& tracker, SpaceMeter& space_meter)
    : state_(state),
      tracker_(tracker),
      space_meter_(space_meter),
      deletions_(context, state),
      survey_timer_(context.loop) {
  // Every recovery starts a new term.
  if (state.get_commits().has_lost_changes()) {
    survey_timer_.start(kSurveyInterval, [this] { start_survey(); });
  }
}

std::optional<int> LostChangeFinder::find_range(std::uint64_t sequence) const {
  const auto& ranges = state_.get_commits().lost_changes().ranges();
  for (int index = 0; index < ranges.size(); ++index) {
    if (ranges[index].archive_sequence() < sequence &&
        sequence < ranges[index].recovery_sequence()) {
      return index;
    }
  }
  return std::nullopt;
}

Result<void> LostChangeFinder::check_archive_replaceable(const proto::CommitReport& report) const {
  const std::uint64_t sequence = report.known_state().archive_sequence();
  // The commit that adopts a voter's archive may need its vote.
  const bool is_vote_needed =
      archives_.contains(sequence) &&
      is_voter(state_.get_commits().sets(), static_cast<ServerId>(report.server_id()));
  if (!find_range(sequence) || is_vote_needed ||
      unreadable_server_ids_.contains(report.server_id()) ||
      is_mutated("recovery_overwrites_later_archive")) {
    return {};
  }
  return make_error(ErrorCode::kStaleMonitors, "the recovery lacks the archive with sequence={}",
                    sequence);
}

void LostChangeFinder::record_heartbeat(ServerId server_id, std::uint64_t archive_sequence) {
  deletions_.record_heartbeat(server_id);
  if (find_range(archive_sequence)) {
    later_archives_.try_emplace(
        server_id, LaterArchive{archive_sequence, tracker_.get_running_time() + kOfferTimeout});
  }
}

proto::OfferArchiveReply LostChangeFinder::handle_offer(const proto::OfferArchiveRequest& offer) {
  proto::OfferArchiveReply reply;
  const std::uint64_t sequence = offer.known_state().archive_sequence();
  if (!find_range(sequence) || archives_.contains(sequence)) {
    downloads_.erase(offer.server_id());
    return reply;
  }
  later_archives_[offer.server_id()] = {sequence, tracker_.get_running_time() + kOfferTimeout};
  std::optional<Result<ClusterState>> archive =
      downloads_[offer.server_id()].add_piece(offer, reply);
  if (!archive) {
    return reply;
  }
  if (*archive && (*archive)->get_commits().history_id().founding_id() ==
                      state_.get_commits().history_id().founding_id()) {
    archives_.emplace(sequence, std::move(**archive));
  } else {
    spdlog::error("the later archive of server {} is unusable: {}", offer.server_id(),
                  *archive ? "it has another founding_id" : archive->error().message);
    unreadable_server_ids_.insert(offer.server_id());
  }
  return reply;
}

void LostChangeFinder::restore_lost_changes(ChangeDraft& draft, LeaseTable& leases) {
  std::erase_if(archives_, [this](const auto& entry) { return !find_range(entry.first); });
  if (archives_.empty()) {
    deletions_.repeat_deletions(draft, leases);
    return;
  }
  const auto& [sequence, archive] = *archives_.rbegin();
  spdlog::warn("taking over the records of the later archive with sequence={}", sequence);
  adopt_volumes(draft, leases, archive);
  adopt_decisions(draft, archive);
  deletions_.record_adoption();
  proto::LostChanges lost = draft.get_lost_changes();
  lost.mutable_ranges(find_range(sequence).value())->set_archive_sequence(sequence);
  draft.set_lost_changes(lost);
}

Result<void> LostChangeFinder::check_complete() const {
  const auto is_arriving = [this](const auto& entry) {
    return find_range(entry.second.sequence) && !unreadable_server_ids_.contains(entry.first) &&
           tracker_.get_running_time() < entry.second.deadline;
  };
  if (!archives_.empty() || std::ranges::any_of(later_archives_, is_arriving)) {
    return make_error(ErrorCode::kUnavailable, "the leader is taking over a later archive");
  }
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    if (tracker_.get_view(server_id).liveness == Liveness::kUnknown) {
      return make_error(ErrorCode::kUnavailable,
                        "the leader does not know yet whether server {} has a later archive",
                        server_id);
    }
  }
  return deletions_.check_complete();
}

void LostChangeFinder::start_survey() {
  survey_start_time_ = tracker_.get_running_time();
  space_meter_.measure_highest_layers(
      lifetime_.guard([this](const Result<SpaceMeter::HighestLayers>& layers) {
        if (layers) {
          record_layers(*layers);
        }
        is_survey_complete_ = layers.has_value();
        measure_next_volume();
      }));
}

void LostChangeFinder::record_layers(const SpaceMeter::HighestLayers& layers) {
  for (const auto& [volume_id, layer_id] : layers) {
    if (!state_.get_volumes().contains(volume_id) && !state_.is_deleted(volume_id)) {
      unknown_volume_ids_.insert(volume_id);
    } else if (!state_.get_catalog_totals().unverified_ids.contains(volume_id)) {
      continue;
    } else if (layer_id == SpaceMeter::kUnknownLayer) {
      unmeasured_volume_ids_.insert(volume_id);
    } else if (layer_id >= state_.get_volumes().at(volume_id).first_unverified_layer()) {
      changed_volume_ids_.insert(volume_id);
    }
  }
}

void LostChangeFinder::measure_next_volume() {
  const auto& unverified_ids = state_.get_catalog_totals().unverified_ids;
  while (!unmeasured_volume_ids_.empty() &&
         !unverified_ids.contains(*unmeasured_volume_ids_.begin())) {
    unmeasured_volume_ids_.erase(unmeasured_volume_ids_.begin());
  }
  if (unmeasured_volume_ids_.empty()) {
    const bool is_accepted =
        unverified_ids.empty() && state_.get_commits().lost_changes().is_accepted();
    survey_timer_.start(
        std::max(is_accepted ? kAcceptedSurveyInterval : kSurveyInterval,
                 kSurveyIntervalFactor * (tracker_.get_running_time() - survey_start_time_)),
        [this] { start_survey(); });
    return;
  }
  const VolumeId volume_id = *unmeasured_volume_ids_.begin();
  const proto::VolumeRecord& volume = state_.get_volumes().at(volume_id);
  LayerSet later_layers;
  later_layers.add_range({volume.first_unverified_layer(), get_top_layer(volume.layers())});
  space_meter_.measure_exclusive_bytes(
      volume_id, {later_layers},
      lifetime_.guard([this, volume_id](const Result<std::vector<std::uint64_t>>& used_bytes) {
        if (used_bytes && used_bytes->front() > 0) {
          changed_volume_ids_.insert(volume_id);
        }
        is_survey_complete_ = is_survey_complete_ && used_bytes;
        unmeasured_volume_ids_.erase(volume_id);
        survey_timer_.start(kMeasurementInterval, [this] { measure_next_volume(); });
      }));
}

void LostChangeFinder::add_to_status(proto::ClusterStatus& status) const {
  const auto& unverified_ids = state_.get_catalog_totals().unverified_ids;
  std::vector<proto::Finding> findings;
  if (!unverified_ids.empty()) {
    findings.push_back(make_finding(
        "unverified_volumes", "the cluster",
        fmt::format("has {} unverified volumes after a recovery from an outdated state; start "
                    "every server that is not lost, {}then run `kobalt volume accept`",
                    unverified_ids.size(),
                    is_survey_complete_ && unmeasured_volume_ids_.empty() && check_complete()
                        ? ""
                        : "wait until the leader has searched them for lost changes, ")));
  }
  for (const VolumeId volume_id : changed_volume_ids_) {
    if (unverified_ids.contains(volume_id)) {
      findings.push_back(
          make_finding("later_layers", "volume " + state_.get_volumes().at(volume_id).name(),
                       "has data from after a snapshot or rollback that the recovery has lost, and "
                       "may read as a mixture of states if it is accepted"));
    }
  }
  const bool is_accepted = state_.get_commits().lost_changes().is_accepted();
  for (const VolumeId volume_id : unknown_volume_ids_) {
    if (!state_.get_volumes().contains(volume_id) && !state_.is_deleted(volume_id)) {
      findings.push_back(make_finding(
          is_accepted ? FindingName("lost_volume") : FindingName("unknown_volume"),
          fmt::format("volume_id={}", volume_id),
          "has data, but the recovery has lost its record; the data is kept until a server with "
          "a later archive starts, and `kobalt volume accept --all` acknowledges the loss"));
    }
  }
  add_findings(findings, status);
}

}  // namespace kobalt
