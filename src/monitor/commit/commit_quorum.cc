#include "monitor/commit/commit_quorum.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/state/commit_history.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// How long a commit waits for all witnesses before the other voters are asked.
constexpr Duration kWitnessTimeout = 50ms;
/// The same if a witness lacks the previous commit: about what it costs to ask a voter, for each
/// one above kMaxPromptVoterCount. Otherwise the load of one commit that went to all voters would
/// make a witness late for the next, without end.
constexpr Duration kCatchUpTimeoutPerVoter = 100us;
constexpr int kMaxPromptVoterCount = 16;
constexpr Duration kPollDuration = 1500ms;
/// A server that has not polled for this long is not responsive.
constexpr Duration kReportTimeout = 2 * kPollDuration;
/// A witness that is late for this many commits in a row is avoided for some time.
constexpr std::uint32_t kMaxLateCount = 64;
constexpr Duration kDemotionDuration = 10min;
/// From a server's rollback check to the commit of its registration.
constexpr Duration kHalfQuorumDuration = 5s;
constexpr Duration kMaxCommitDuration = 15s;
constexpr std::size_t kMaxListedServers = 20;

}  // namespace

CommitQuorum::CommitQuorum(EventLoop& loop, const ClusterState& state, RecentChanges recent_changes)
    : loop_(loop),
      state_(state),
      commits_(state.get_commits()),
      recent_changes_(std::move(recent_changes)),
      witness_timer_(loop),
      listening_time_(loop.get_time()),
      expiry_time_(loop.get_time()) {}

bool CommitQuorum::is_behind(proto::KnownState known) const {
  // A server stores a change before this leader has applied it.
  if (known.archive_sequence() <= recent_changes_.get_last_sequence()) {
    known.clear_archive_sequence();
  }
  return state_.is_behind(known) || !supersedes_commit(commits_, known.commit());
}

void CommitQuorum::store_commit(const proto::StateChange& change, std::string_view bytes,
                                Task completion) {
  KOBALT_CHECK(!completion_ && change.is_empty_commit() != is_established_);
  KOBALT_CHECK(change.sequence() == recent_changes_.get_last_sequence() + 1);
  const Duration timeout = compute_witness_timeout();
  asks_all_voters_ = timeout == Duration::zero();
  append_commit(commits_, change, {});
  // No voter knows this commit: handle_poll accepts only those of `commits_`.
  stored_ids_.reset();
  recent_changes_.add_change(change.sequence(), bytes);
  is_started_ = true;
  commit_start_time_ = loop_.get_time();
  completion_ = std::move(completion);
  if (!asks_all_voters_) {
    witness_timer_.start(timeout, [this] {
      asks_all_voters_ = true;
      send_orders();
    });
  }
  send_orders();
  check_quorum();
}

Duration CommitQuorum::compute_witness_timeout() const {
  const proto::CommitSets& sets = commits_.sets();
  const auto is_current = [this](ServerId server_id) { return has_archived(server_id); };
  if (!is_established_ || absl::c_all_of(sets.witness_ids(), is_current)) {
    return kWitnessTimeout;
  }
  return std::min(kWitnessTimeout, kCatchUpTimeoutPerVoter *
                                       std::max(sets.voter_ids_size() - kMaxPromptVoterCount, 0));
}

void CommitQuorum::wait_for_majority(Task completion) {
  KOBALT_CHECK(state_.needs_migration());
  completion_ = std::move(completion);
  check_quorum();
}

void CommitQuorum::record_consistent_server(ServerId server_id) {
  if (!is_established_ && state_.needs_migration()) {
    consistent_server_ids_.insert(server_id);
    check_quorum();
  }
}

void CommitQuorum::record_registration_attempt(ServerId server_id) {
  if (is_established_ && !is_reachable() && is_responsive(server_id)) {
    half_quorum_deadline_ = loop_.get_time() + kHalfQuorumDuration;
    check_quorum();
  }
}

bool CommitQuorum::can_commit_with_half() const {
  const auto is_available = [this](ServerId server_id) { return is_responsive(server_id); };
  return is_half_accepted() && has_quorum(is_available, is_available, true);
}

void CommitQuorum::stop_ordering() {
  completion_ = nullptr;
  voters_.clear();
  stored_ids_.reset();
}

void CommitQuorum::handle_poll(const proto::CommitReport& report, Responder responder) {
  const auto server_id = static_cast<ServerId>(report.server_id());
  std::vector<std::uint64_t> disk_ids = select_intact_disks(state_, report, is_established_);
  if (disk_ids.empty()) {
    responder.send_error({ErrorCode::kConflict, "no disk passes the check of a registration"});
    return;
  }
  Voter& voter = voters_[server_id];
  if (voter.poll) {
    voter.poll->send_error({ErrorCode::kConflict, "a later poll has replaced this one"});
  }
  voter.report = report;
  stored_ids_[server_id] = is_same_commit(report.known_state().commit(), get_last_commit(commits_));
  voter.report_time = loop_.get_time();
  voter.disk_ids = std::move(disk_ids);
  voter.poll = std::move(responder);
  check_quorum();
  send_order(server_id, voter);
  if (!outage_.empty() && is_reachable()) {
    outage_.clear();
  }
}

void CommitQuorum::expire_polls() {
  const TimePoint now = loop_.get_time();
  if (now - std::exchange(expiry_time_, now) > kPollDuration / 2) {
    listening_time_ = now;
  }
  proto::CommitOrder idle_order;
  idle_order.mutable_archive()->set_offset_bytes(state_.get_catalog_totals().record_bytes);
  for (auto& [server_id, voter] : voters_) {
    if (voter.poll && now - voter.report_time >= kPollDuration) {
      std::exchange(voter.poll, std::nullopt)->send_reply(idle_order);
    }
  }
  if (state_.needs_migration()) {
    check_quorum();
  }
  outage_ = now - listening_time_ < kReportTimeout || is_reachable() ? "" : describe_outage();
}

void CommitQuorum::send_orders() {
  if (asks_all_voters_) {
    for (auto& [server_id, voter] : voters_) {
      send_order(server_id, voter);
    }
    return;
  }
  const auto& present_ids = commits_.sets().witness_ids();
  const auto& previous_ids = commits_.previous_sets().witness_ids();
  absl::btree_set<ServerId> witness_ids(present_ids.begin(), present_ids.end());
  witness_ids.insert(previous_ids.begin(), previous_ids.end());
  for (const ServerId server_id : witness_ids) {
    if (const auto voter = voters_.find(server_id); voter != voters_.end()) {
      send_order(server_id, voter->second);
    }
  }
}

void CommitQuorum::send_order(ServerId server_id, Voter& voter) {
  if (!voter.poll || !is_started_) {
    return;
  }
  if (!is_witness(commits_.sets(), server_id) &&
      !(completion_ && is_witness(commits_.previous_sets(), server_id))) {
    voter.feed.reset();
    if (!completion_ || !asks_all_voters_) {
      return;
    }
  } else if (!voter.feed) {
    voter.feed.emplace(archive_source_);
  }
  std::optional<proto::ArchiveOrder> archive;
  // The id comes first: a server that holds none may have an archive of version 1 in either slot.
  if (voter.feed && voter.report.known_state().has_commit()) {
    archive = voter.feed->build_order(voter.report, voter.disk_ids);
  }
  if (!archive && has_stored(server_id)) {
    return;
  }
  proto::CommitOrder order;
  *order.mutable_commit() = get_last_commit(commits_);
  order.mutable_disk_ids()->Assign(voter.disk_ids.begin(), voter.disk_ids.end());
  if (archive) {
    *order.mutable_archive() = std::move(*archive);
  }
  std::exchange(voter.poll, std::nullopt)->send_reply(order);
}

void CommitQuorum::check_quorum() {
  if (!completion_ || !(has_quorum([this](ServerId server_id) { return has_stored(server_id); },
                                   [this](ServerId server_id) { return has_archived(server_id); },
                                   is_half_accepted()) ||
                        is_mutated("commit_without_quorum"))) {
    return;
  }
  count_late_witnesses();
  witness_timer_.cancel();
  is_established_ = true;
  std::exchange(completion_, nullptr)();
}

void CommitQuorum::count_late_witnesses() {
  for (const ServerId server_id : commits_.previous_sets().witness_ids()) {
    if (!voters_.contains(server_id)) {
      continue;
    }
    Voter& voter = voters_.at(server_id);
    // A witness that stores a part of a copy is late for a good reason.
    const bool is_copying = voter.feed && voter.feed->is_copying();
    voter.late_count = has_archived(server_id) ? 0 : voter.late_count + (is_copying ? 0 : 1);
    if (voter.late_count == kMaxLateCount) {
      voter.late_count = 0;
      voter.demotion_end_time = loop_.get_time() + kDemotionDuration;
    }
  }
}

bool CommitQuorum::has_quorum(ServerPredicate has_stored, ServerPredicate has_archived,
                              bool accepts_half) const {
  if (!is_started_ && state_.needs_migration()) {
    const auto is_consistent = [this](ServerId server_id) {
      return consistent_server_ids_.contains(server_id);
    };
    if (is_established_) {
      return true;
    }
    if (loop_.get_time() < std::max(listening_time_, outdated_server_time_) + kReportTimeout) {
      return false;
    }
    const proto::CommitSets sets = select_commit_sets(state_, {}, is_consistent);
    return sets.voter_ids().empty() ||
           2 * absl::c_count_if(sets.voter_ids(), is_consistent) > sets.voter_ids_size();
  }
  // A change needs the sets from before it. A new leader cannot tell whether the last one has taken
  // effect, so its empty commit needs both.
  const bool needs_present_sets = !is_established_ || !completion_;
  const bool needs_previous_sets =
      is_established_ ? completion_ != nullptr : !is_mutated("commit_without_previous_sets");
  return (!needs_present_sets ||
          has_commit_quorum(commits_.sets(), has_stored, has_archived, accepts_half)) &&
         (!needs_previous_sets ||
          has_commit_quorum(commits_.previous_sets(), has_stored, has_archived, accepts_half));
}

bool CommitQuorum::has_stored(ServerId server_id) const { return stored_ids_[server_id]; }

bool CommitQuorum::has_archived(ServerId server_id) const {
  if (!has_stored(server_id)) {
    return false;
  }
  const Voter& voter = voters_.at(server_id);
  return absl::c_any_of(voter.report.disks(), [&](const proto::CommitDisk& disk) {
    return absl::c_linear_search(voter.disk_ids, disk.disk_id()) &&
           is_same_commit(disk.archive_commit(), get_last_commit(commits_));
  });
}

bool CommitQuorum::is_responsive(ServerId server_id) const {
  const Voter* voter = find_value(voters_, server_id);
  return voter != nullptr &&
         loop_.get_time() - std::max(voter->report_time, listening_time_) < kReportTimeout;
}

bool CommitQuorum::is_reachable(ServerPredicate is_stopping) const {
  const auto is_available = [&](ServerId server_id) {
    return is_responsive(server_id) && !is_stopping(server_id);
  };
  return has_quorum(is_available, is_available);
}

std::optional<proto::CommitSets> CommitQuorum::propose_sets(ServerPredicate loses_disks) const {
  const proto::CommitSets& present = commits_.sets();
  const bool is_warming_up = loop_.get_time() - listening_time_ < kReportTimeout;
  const auto is_eligible = [&](ServerId server_id) {
    const Voter* voter = find_value(voters_, server_id);
    return voter == nullptr
               ? is_warming_up && is_witness(present, server_id)
               : is_responsive(server_id) && loop_.get_time() >= voter->demotion_end_time;
  };
  proto::CommitSets sets = select_commit_sets(state_, present, is_eligible, loses_disks);
  // A new leader needs the sets from before the last change, and cannot count the disks that it
  // registered. One more change lifts both restrictions.
  const bool restricts_next_leader =
      !state_.get_commits().new_disk_ids().empty() ||
      commits_.previous_sets().SerializeAsString() != present.SerializeAsString();
  if (sets.SerializeAsString() != present.SerializeAsString() ||
      (restricts_next_leader && is_reachable())) {
    return sets;
  }
  return std::nullopt;
}

std::string CommitQuorum::describe_stall() const {
  if (!completion_ || !is_started_ || !outage_.empty() ||
      loop_.get_time() - std::max(commit_start_time_, listening_time_) < kMaxCommitDuration) {
    return {};
  }
  return fmt::format(
      "no commit quorum: the catalog and the map cannot change, because servers {} run but do not "
      "store the change with sequence={}; see their logs and `kobalt disk list`",
      fmt::join(commits_.previous_sets().witness_ids(), ", "), recent_changes_.get_last_sequence());
}

std::string CommitQuorum::describe_outage() const {
  if (!is_started_ && state_.needs_migration()) {
    return std::string(kMigrationAdvice);
  }
  if (const proto::CommitSets& sets = commits_.previous_sets();
      !sets.voter_ids().empty() && sets.witness_ids().empty()) {
    return "no commit quorum: an override of the quorum was interrupted; start every server that "
           "is not lost, and repeat `kobalt cluster accept-loss --confirm-data-loss`";
  }
  std::vector<ServerId> missing_ids;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    const bool is_missing =
        !is_responsive(server_id) &&
        (is_voter(commits_.sets(), server_id) || is_voter(commits_.previous_sets(), server_id));
    if (is_missing && missing_ids.size() < kMaxListedServers) {
      missing_ids.push_back(server_id);
    }
  }
  return fmt::format(
      "no commit quorum: the catalog and the map cannot change while servers {} are down or have "
      "no intact disk; start "
      "them, or run `kobalt cluster accept-loss --confirm-data-loss` if they are lost for good{}",
      fmt::join(missing_ids, ", "),
      is_established_ ? ""
                      : ". Nothing proves that etcd is current, so that fences every guest and "
                        "leaves every volume unverified");
}

}  // namespace kobalt
