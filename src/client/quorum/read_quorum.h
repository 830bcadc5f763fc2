#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "client/quorum/read_resolution.h"
#include "client/quorum/replica_set.h"

namespace kobalt {

/// Rule R7: the replies to one read in one epoch. A member has at most one request pending.
class ReadQuorum {
 public:
  /// With `needs_all_members`, only the replies of all members are decisive.
  void start_attempt(const ReplicaSet& replica_set, bool needs_all_members = false);

  /// Rule R8: the reply of any one of `members` counts as a quorum.
  void set_sufficient_members(MemberMask members) { sufficient_ = members; }

  void record_request(std::size_t member_index, ReadContent content);
  /// Replaces an earlier reply of the member.
  void record_reply(std::size_t member_index, ChunkFragment fragment);
  void record_failure(std::size_t member_index);
  /// Makes the members that have failed eligible again.
  void clear_failures() { failed_.reset(); }

  /// Returns whether the replies of `members` decide the highest version of each block.
  [[nodiscard]] bool is_decisive(MemberMask members) const {
    return (members & sufficient_).any() ||
           (replica_set_.has_quorum(members) && (required_ & ~members).none());
  }
  /// Returns the result, once a quorum has replied and the replies include the data.
  [[nodiscard]] std::optional<ChunkFragment> resolve_replies(BlockRange range,
                                                             ReadContent content) const;

  /// Returns the members whose replies have other versions than `result`.
  [[nodiscard]] MemberMask select_outdated(const ChunkFragment& result) const;

  /// Whether all members have replied, and is_result_final holds.
  [[nodiscard]] bool has_final_result(BlockRange range) const;

  /// Returns whether a reply has a block as unknown.
  [[nodiscard]] bool has_unknown_block() const;

  /// Returns the members from which a request for `content` could add information.
  [[nodiscard]] MemberMask get_eligible(ReadContent content) const;
  /// Returns whether every member has replied with all the data that it holds.
  [[nodiscard]] bool is_exhausted() const;

  [[nodiscard]] const ReplicaSet& get_replica_set() const { return replica_set_; }
  [[nodiscard]] MemberMask get_sufficient_members() const { return sufficient_; }
  [[nodiscard]] MemberMask get_pending() const { return pending_; }
  [[nodiscard]] MemberMask get_replied() const { return replied_; }
  [[nodiscard]] MemberMask get_data_requested() const { return data_requested_; }
  [[nodiscard]] bool has_data_reply() const { return data_received_.any(); }
  [[nodiscard]] bool has_failure() const { return failed_.any(); }

 private:
  struct Reply {
    std::size_t member_index = 0;
    ChunkFragment fragment;
  };

  ReplicaSet replica_set_;
  MemberMask sufficient_;
  MemberMask required_;
  MemberMask pending_;
  MemberMask failed_;
  MemberMask replied_;
  MemberMask data_requested_;
  MemberMask data_received_;
  absl::InlinedVector<Reply, 2> replies_;
};

}  // namespace kobalt
