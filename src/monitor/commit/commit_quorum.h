#pragma once

#include <bitset>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "io/timer.h"
#include "monitor/commit/archive_feed.h"
#include "monitor/commit/commit_sets.h"
#include "protocol/rpc/responder.h"

namespace kobalt {

/// Has the servers store each commit that is in etcd, and tells when it takes effect. A restored
/// etcd cannot get that far, because every quorum has a server that knows a later commit.
///
/// It answers the long polls of kPollCommits. The witnesses get every commit, and the other voters
/// only those for which a witness is late.
class CommitQuorum {
 public:
  /// `state` outlives the quorum, and `recent_changes` ends at its last commit.
  CommitQuorum(EventLoop& loop, const ClusterState& state, RecentChanges recent_changes);

  /// Includes the commit that is being stored.
  [[nodiscard]] const proto::CommitHistory& get_commits() const { return commits_; }

  /// Returns whether a server that reports `known` holds a change that this leader's log lacks.
  [[nodiscard]] bool is_behind(proto::KnownState known) const;

  /// Takes the next commit of the log and its encoding, before it is applied to the state.
  /// `completion` runs once it takes effect, possibly within this call.
  void store_commit(const proto::StateChange& change, std::string_view bytes, Task completion);
  /// Stands for a term's first commit while the state needs its migration. `completion` runs once a
  /// majority of the servers has shown that it knows no later state, and no outdated server runs.
  void wait_for_majority(Task completion);
  void record_consistent_server(ServerId server_id);
  /// A server of an earlier release runs, so the cluster was not stopped for the migration.
  void record_outdated_server() { outdated_server_time_ = loop_.get_time(); }
  /// Lets half of the voters commit for a few seconds, if `server_id` has an intact disk and the
  /// term is established. The first commit of any other term needs one server of each half.
  void record_registration_attempt(ServerId server_id);
  /// Returns whether half of the voters may commit now, and report.
  [[nodiscard]] bool can_commit_with_half() const;
  /// Sends no further order, and drops the completion. The state has been found to be stale.
  void stop_ordering();

  /// Requires that the reported commit is superseded by get_commits().
  void handle_poll(const proto::CommitReport& report, Responder responder);
  /// Answers the polls that have waited long enough. Call it periodically.
  void expire_polls();

  /// Returns the sets that the next change should name, if they differ from the present ones or a
  /// change is needed. See select_commit_sets() for `loses_disks`.
  [[nodiscard]] std::optional<proto::CommitSets> propose_sets(ServerPredicate loses_disks) const;
  /// Returns whether the servers that report are a quorum, also without those that `is_stopping`.
  [[nodiscard]] bool is_reachable(ServerPredicate is_stopping = [](ServerId) {
    return false;
  }) const;
  /// Says which servers the next commit lacks. Empty if it can take effect, and while a new leader
  /// has not given the servers time to report.
  [[nodiscard]] const std::string& get_outage() const { return outage_; }
  /// Describes a commit that has waited long although a quorum reports. Otherwise it is empty.
  [[nodiscard]] std::string describe_stall() const;

 private:
  struct Voter {
    proto::CommitReport report;
    TimePoint report_time;
    /// The reported disks that count. Not empty.
    std::vector<std::uint64_t> disk_ids;
    /// Empty while the server carries out an order.
    std::optional<Responder> poll;
    /// Set while the server is a witness.
    std::optional<ArchiveFeed> feed;
    /// How many commits in a row took effect without this witness.
    std::uint32_t late_count = 0;
    TimePoint demotion_end_time = TimePoint::min();
  };

  /// Returns how long the next commit goes to the witnesses alone.
  [[nodiscard]] Duration compute_witness_timeout() const;
  void send_order(ServerId server_id, Voter& voter);
  void send_orders();
  void check_quorum();
  void count_late_witnesses();
  [[nodiscard]] bool has_quorum(ServerPredicate has_stored, ServerPredicate has_archived,
                                bool accepts_half = false) const;
  [[nodiscard]] bool is_half_accepted() const { return loop_.get_time() < half_quorum_deadline_; }
  [[nodiscard]] bool has_stored(ServerId server_id) const;
  [[nodiscard]] bool has_archived(ServerId server_id) const;
  [[nodiscard]] bool is_responsive(ServerId server_id) const;
  [[nodiscard]] std::string describe_outage() const;

  EventLoop& loop_;
  const ClusterState& state_;
  proto::CommitHistory commits_;
  RecentChanges recent_changes_;
  ArchiveSource archive_source_{loop_, state_, commits_, recent_changes_};
  std::map<ServerId, Voter> voters_;
  /// By server id, the voters that report the last commit. Each poll counts them.
  std::bitset<std::numeric_limits<ServerId>::max() + 1> stored_ids_;
  absl::btree_set<ServerId> consistent_server_ids_;
  /// Set while a commit waits for its quorum.
  Task completion_;
  TimePoint commit_start_time_;
  /// The term's first commit has been written, and has taken effect.
  bool is_started_ = false;
  bool is_established_ = false;
  bool asks_all_voters_ = false;
  TimePoint half_quorum_deadline_ = TimePoint::min();
  Timer witness_timer_;
  /// Since when this monitor has run without a pause.
  TimePoint listening_time_;
  TimePoint expiry_time_;
  TimePoint outdated_server_time_ = TimePoint::min();
  std::string outage_;
};

}  // namespace kobalt
