#pragma once

#include <cstdint>

#include "base/mutation.h"
#include "base/result.h"
#include "client/membership.h"

namespace kobalt {

enum class WriteOutcome : std::uint8_t { kUndecided, kDurable, kNoSpace };

/// Rule R5: the replies to one write in one epoch.
class WriteQuorum {
 public:
  WriteQuorum() = default;
  explicit WriteQuorum(Membership membership) : membership_(std::move(membership)) {}

  void record_request(std::size_t member_index) { pending_.set(member_index); }

  void record_acknowledgement(std::size_t member_index) {
    pending_.reset(member_index);
    acknowledged_.set(member_index);
    full_.reset(member_index);
    refused_.reset(member_index);
  }

  void record_failure(std::size_t member_index, ErrorCode error_code) {
    pending_.reset(member_index);
    full_[member_index] = error_code == ErrorCode::kNoSpace;
    refused_[member_index] =
        error_code == ErrorCode::kStaleSenderEpoch || error_code == ErrorCode::kStaleServerEpoch;
    has_failure_ = true;
  }

  /// Carries the acknowledgements over to a later epoch. They form no quorum there, so this is only
  /// for a write that is already durable.
  [[nodiscard]] WriteQuorum transfer_acknowledgements(Membership membership) const {
    WriteQuorum next(std::move(membership));
    membership_.visit_members(acknowledged_, [&](std::size_t /*member_index*/, ServerId holder_id) {
      next.acknowledged_ |= next.membership_.select_members(
          [&](ServerId server_id) { return server_id == holder_id; });
    });
    return next;
  }

  [[nodiscard]] WriteOutcome get_outcome() const {
    if (membership_.has_quorum(acknowledged_) ||
        (is_mutated("r5_acknowledge_one_copy") && acknowledged_.any())) {
      return WriteOutcome::kDurable;
    }
    return full_.any() && !membership_.has_quorum(~full_) ? WriteOutcome::kNoSpace
                                                          : WriteOutcome::kUndecided;
  }

  [[nodiscard]] const Membership& get_membership() const { return membership_; }
  [[nodiscard]] MemberMask get_pending() const { return pending_; }
  [[nodiscard]] MemberMask get_acknowledged() const { return acknowledged_; }
  /// Returns the members that were skipped or have failed.
  [[nodiscard]] MemberMask get_idle() const {
    return membership_.get_all_members() & ~pending_ & ~acknowledged_;
  }
  [[nodiscard]] bool has_full_member() const { return full_.any(); }
  [[nodiscard]] bool has_epoch_refusal() const { return refused_.any(); }
  [[nodiscard]] bool has_failure() const { return has_failure_; }

 private:
  Membership membership_;
  MemberMask pending_;
  MemberMask acknowledged_;
  MemberMask full_;
  MemberMask refused_;
  bool has_failure_ = false;
};

}  // namespace kobalt
