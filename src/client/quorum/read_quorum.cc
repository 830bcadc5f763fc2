#include "client/quorum/read_quorum.h"

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {

void ReadQuorum::start_attempt(const ReplicaSet& replica_set, bool needs_all_members) {
  replica_set_ = replica_set;
  required_ = needs_all_members ? replica_set.get_all_members() : MemberMask();
  sufficient_ = pending_ = failed_ = replied_ = data_requested_ = data_received_ = {};
  replies_.clear();
}

void ReadQuorum::record_request(std::size_t member_index, ReadContent content) {
  pending_.set(member_index);
  data_requested_[member_index] = content == ReadContent::kData;
}

void ReadQuorum::record_reply(std::size_t member_index, ChunkFragment fragment) {
  pending_.reset(member_index);
  data_received_[member_index] = data_requested_[member_index];
  if (replied_[member_index]) {
    std::ranges::find(replies_, member_index, &Reply::member_index)->fragment = std::move(fragment);
  } else {
    replied_.set(member_index);
    replies_.push_back({member_index, std::move(fragment)});
  }
}

void ReadQuorum::record_failure(std::size_t member_index) {
  pending_.reset(member_index);
  failed_.set(member_index);
}

std::optional<ChunkFragment> ReadQuorum::resolve_replies(BlockRange range,
                                                         ReadContent content) const {
  if (!is_decisive(replied_) && !(is_mutated("r7_read_one_copy") && replied_.any())) {
    return std::nullopt;
  }
  absl::InlinedVector<const ChunkFragment*, kMaxMemberCount> fragments;
  for (const Reply& reply : replies_) {
    fragments.push_back(&reply.fragment);
  }
  return resolve_read(fragments, range, content);
}

MemberMask ReadQuorum::select_outdated(const ChunkFragment& result) const {
  MemberMask members;
  for (const Reply& reply : replies_) {
    members[reply.member_index] = !has_same_versions(reply.fragment, result);
  }
  return members;
}

bool ReadQuorum::has_final_result(BlockRange range) const {
  if (replied_ != replica_set_.get_all_members()) {
    return false;
  }
  absl::InlinedVector<const ChunkFragment*, kMaxMemberCount> fragments(replies_.size());
  for (const Reply& reply : replies_) {
    fragments[reply.member_index] = &reply.fragment;
  }
  return is_result_final(fragments, range, replica_set_);
}

bool ReadQuorum::has_unknown_block() const {
  return std::ranges::any_of(replies_, [](const Reply& reply) {
    return std::ranges::count(reply.fragment.extents, BlockContent::kUnknown,
                              &BlockExtent::content) > 0;
  });
}

MemberMask ReadQuorum::get_eligible(ReadContent content) const {
  const MemberMask satisfied = content == ReadContent::kData ? data_received_ : replied_;
  return replica_set_.get_all_members() & ~(pending_ | failed_ | satisfied);
}

bool ReadQuorum::is_exhausted() const {
  return data_received_.any() && data_received_ == replica_set_.get_all_members();
}

}  // namespace kobalt
