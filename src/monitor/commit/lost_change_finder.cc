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
/// Each measurement makes every server read index pages.
constexpr Duration kMeasurementInterval = std::chrono::milliseconds(20);

}  // namespace

LostChangeFinder::LostChangeFinder(const RpcContext& context, const ClusterState& state,
                                   SpaceMeter& space_meter)
    : state_(state),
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

proto::OfferArchiveReply LostChangeFinder::handle_offer(const proto::OfferArchiveRequest& offer) {
  proto::OfferArchiveReply reply;
  const std::uint64_t sequence = offer.known_state().archive_sequence();
  if (!find_range(sequence) || archives_.contains(sequence)) {
    downloads_.erase(offer.server_id());
    return reply;
  }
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
  if (!archives_.empty()) {
    return make_error(ErrorCode::kUnavailable, "the leader is taking over a later archive");
  }
  return deletions_.check_complete();
}

void LostChangeFinder::start_survey() {
  space_meter_.measure_volumes(
      lifetime_.guard([this](const Result<std::shared_ptr<const SpaceMeter::VolumeBytes>>& usage) {
        if (usage) {
          for (const auto& [volume_id, used_bytes] : **usage) {
            if (!state_.get_volumes().contains(volume_id) && !state_.is_deleted(volume_id)) {
              unknown_volume_ids_.insert(volume_id);
            }
          }
        }
        measure_next_volume(0);
      }));
}

void LostChangeFinder::measure_next_volume(VolumeId previous_id) {
  const auto& volume_ids = state_.get_catalog_totals().unverified_ids;
  const auto next = volume_ids.upper_bound(previous_id);
  if (next == volume_ids.end()) {
    const bool is_accepted =
        volume_ids.empty() && state_.get_commits().lost_changes().is_accepted();
    survey_timer_.start(is_accepted ? kAcceptedSurveyInterval : kSurveyInterval,
                        [this] { start_survey(); });
    return;
  }
  const VolumeId volume_id = *next;
  const proto::VolumeRecord& volume = state_.get_volumes().at(volume_id);
  LayerSet later_layers;
  later_layers.add_range({volume.first_unverified_layer(), get_top_layer(volume.layers())});
  space_meter_.measure_exclusive_bytes(
      volume_id, {later_layers},
      lifetime_.guard([this, volume_id](const Result<std::vector<std::uint64_t>>& used_bytes) {
        if (used_bytes && used_bytes->front() > 0) {
          changed_volume_ids_.insert(volume_id);
        }
        survey_timer_.start(kMeasurementInterval,
                            [this, volume_id] { measure_next_volume(volume_id); });
      }));
}

void LostChangeFinder::add_to_status(proto::ClusterStatus& status) const {
  const auto& unverified_ids = state_.get_catalog_totals().unverified_ids;
  std::vector<proto::Finding> findings;
  if (!unverified_ids.empty()) {
    findings.push_back(make_finding(
        "unverified_volumes", "the cluster",
        fmt::format("has {} unverified volumes after a recovery from an outdated state; start "
                    "every server that is not lost, then run `kobalt volume accept`",
                    unverified_ids.size())));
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
