#pragma once

#include <cstdint>

#include "base/mutation.h"
#include "base/result.h"
#include "client/quorum/replica_set.h"

namespace kobalt {

enum class WriteOutcome : std::uint8_t { kUndecided, kDurable, kNoSpace };

/// Rule R5: the replies to one write in one epoch.
class WriteQuorum {
 public:
  WriteQuorum() = default;
  explicit WriteQuorum(const ReplicaSet& replica_set) : replica_set_(replica_set) {}

  void record_requests(MemberMask members) { pending_ |= members; }

  void record_acknowledgement(std::size_t member_index) {
    pending_.reset(member_index);
    acknowledged_.set(member_index);
    full_.reset(member_index);
    refused_.reset(member_index);
    busy_.reset(member_index);
  }

  void record_failure(std::size_t member_index, ErrorCode error_code) {
    pending_.reset(member_index);
    full_[member_index] = error_code == ErrorCode::kNoSpace;
    refused_[member_index] =
        error_code == ErrorCode::kStaleSenderEpoch || error_code == ErrorCode::kStaleServerEpoch;
    busy_[member_index] =
        error_code == ErrorCode::kOverloaded || error_code == ErrorCode::kNotFound;
  }

  /// Carries the acknowledgements over to a later epoch. They form no quorum there, so this is only
  /// for a write that is already durable.
  [[nodiscard]] WriteQuorum transfer_acknowledgements(const ReplicaSet& replica_set) const {
    WriteQuorum next(replica_set);
    replica_set_.visit_members(acknowledged_,
                               [&](std::size_t /*member_index*/, ServerId holder_id) {
                                 next.acknowledged_ |= replica_set.select_server(holder_id);
                               });
    return next;
  }

  [[nodiscard]] WriteOutcome get_outcome() const {
    if (replica_set_.has_quorum(acknowledged_) ||
        (is_mutated("r5_acknowledge_one_copy") && acknowledged_.any())) {
      return WriteOutcome::kDurable;
    }
    return full_.any() && !replica_set_.has_quorum(~full_) ? WriteOutcome::kNoSpace
                                                           : WriteOutcome::kUndecided;
  }

  [[nodiscard]] const ReplicaSet& get_replica_set() const { return replica_set_; }
  [[nodiscard]] MemberMask get_pending() const { return pending_; }
  [[nodiscard]] MemberMask get_acknowledged() const { return acknowledged_; }
  /// Returns the members that were skipped or have failed.
  [[nodiscard]] MemberMask get_idle() const {
    return replica_set_.get_all_members() & ~pending_ & ~acknowledged_;
  }
  /// Returns the members that have refused the write only for its epoch, or as busy.
  [[nodiscard]] MemberMask get_refusing() const { return refused_ | busy_; }
  [[nodiscard]] MemberMask get_full() const { return full_; }
  [[nodiscard]] bool has_full_member() const { return full_.any(); }
  [[nodiscard]] bool has_epoch_refusal() const { return refused_.any(); }
  /// Returns whether a member was overloaded, or has waited in vain for forwarded data.
  [[nodiscard]] bool has_busy_member() const { return busy_.any(); }

 private:
  ReplicaSet replica_set_;
  MemberMask pending_;
  MemberMask acknowledged_;
  MemberMask full_;
  MemberMask refused_;
  MemberMask busy_;
};

}  // namespace kobalt
