#include "client/state/current_replicas.h"

#include <algorithm>

#include "base/byte_range.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

std::uint8_t to_bits(MemberMask members) { return static_cast<std::uint8_t>(members.to_ulong()); }

}  // namespace

void CurrentReplicas::Entry::disqualify_members(MemberMask members) {
  current_bits &= to_bits(~members);
  candidate_bits &= to_bits(~members);
}

MemberMask CurrentReplicas::get_readable_members(ChunkIndex chunk_index, BlockRange range) {
  const MemberMask members = get_entry(chunk_index).current_bits;
  return is_mutated("r8_ignore_trailing_write")
             ? members
             : members & ~get_trailing_members(chunk_index, range);
}

MemberMask CurrentReplicas::get_trailing_members(ChunkIndex chunk_index, BlockRange range) const {
  MemberMask members;
  if (const auto position = trailing_writes_.find(chunk_index);
      position != trailing_writes_.end()) {
    for (const TrailingWrite& write : position->second) {
      if (has_overlap(write.range, range)) {
        members.set(write.member_index);
      }
    }
  }
  return members;
}

bool CurrentReplicas::record_read(ChunkIndex chunk_index, const ReplicaSet& replica_set) {
  Entry& entry = get_entry(chunk_index);
  if (entry.is_checking || replica_set.get_all_members() == entry.current_bits ||
      --entry.reads_until_check > 0) {
    return false;
  }
  entry.is_checking = true;
  return true;
}

void CurrentReplicas::start_check(ChunkIndex chunk_index) {
  get_entry(chunk_index).candidate_bits = to_bits(MemberMask().set());
}

void CurrentReplicas::finish_check(ChunkIndex chunk_index, const DigestTally& tally) {
  Entry& entry = get_entry(chunk_index);
  if (const std::optional<Digest> digest = tally.find_agreed_digest()) {
    const MemberMask holders =
        is_mutated("r8_trust_any_digest") ? tally.get_reporters() : tally.get_holders(*digest);
    entry.current_bits |= to_bits(holders & MemberMask(entry.candidate_bits));
  }
  entry.candidate_bits = 0;
  entry.is_checking = false;
  entry.reads_until_check = tally.get_replica_set().get_all_members() == entry.current_bits
                                ? kReadsBeforeFirstCheck
                                : kReadsBetweenChecks;
}

void CurrentReplicas::record_quorum(ChunkIndex chunk_index, const BlockExtent& write,
                                    const WriteQuorum& quorum) {
  const ReplicaSet& replica_set = quorum.get_replica_set();
  if (have_members_changed(chunk_index, replica_set.get_epoch())) {
    forget_chunk(chunk_index);
    return;
  }
  MemberMask missing = is_mutated("r8_ignore_missed_write") ? MemberMask() : quorum.get_idle();
  replica_set.visit_members(
      quorum.get_pending(), [&](std::uint32_t member_index, ServerId /*server_id*/) {
        auto& writes = trailing_writes_[chunk_index];
        if (writes.size() < kMaxTrailingWriteCount) {
          writes.push_back({write.version.sequence, write.range, member_index});
        } else {
          missing.set(member_index);
        }
      });
  if (missing.any()) {
    disqualify_members(chunk_index, missing);
  }
}

void CurrentReplicas::record_trailing_reply(ChunkIndex chunk_index, Version version,
                                            std::size_t member_index, bool is_acknowledged) {
  const auto position = trailing_writes_.find(chunk_index);
  if (position == trailing_writes_.end()) {
    return;
  }
  auto& writes = position->second;
  const auto write = std::ranges::find_if(writes, [&](const TrailingWrite& candidate) {
    return candidate.sequence == version.sequence && candidate.member_index == member_index;
  });
  if (write == writes.end()) {
    return;
  }
  *write = writes.back();
  writes.pop_back();
  if (writes.empty()) {
    trailing_writes_.erase(position);
  }
  if (!is_acknowledged && !is_mutated("r8_ignore_missed_write")) {
    disqualify_members(chunk_index, MemberMask().set(member_index));
  }
}

void CurrentReplicas::disqualify_members(ChunkIndex chunk_index, MemberMask members) {
  if (Entry* entry = find_entry(chunk_index)) {
    entry->disqualify_members(members);
  }
}

CurrentReplicas::Entry* CurrentReplicas::find_entry(ChunkIndex chunk_index) {
  const ChunkIndex page_index = chunk_index / kChunksPerPage;
  if (page_index >= pages_.size() || !pages_[page_index]) {
    return nullptr;
  }
  Page& page = *pages_[page_index];
  if (page.epoch != cluster_.get_epoch()) {
    update_page(page, page_index * kChunksPerPage);
  }
  return &page.entries[chunk_index % kChunksPerPage];
}

CurrentReplicas::Entry& CurrentReplicas::get_entry(ChunkIndex chunk_index) {
  if (Entry* entry = find_entry(chunk_index)) {
    return *entry;
  }
  const ChunkIndex page_index = chunk_index / kChunksPerPage;
  pages_.resize(std::max<std::size_t>(pages_.size(), page_index + 1));
  pages_[page_index] = std::make_unique<Page>(Page{.epoch = cluster_.get_epoch()});
  return pages_[page_index]->entries[chunk_index % kChunksPerPage];
}

void CurrentReplicas::update_page(Page& page, ChunkIndex first_chunk) const {
  for (ChunkIndex chunk_index = first_chunk; Entry & entry : page.entries) {
    if (entry.get_tracked().any() && have_members_changed(chunk_index, page.epoch)) {
      entry.disqualify_members(MemberMask().set());
      entry.reads_until_check = kReadsBeforeFirstCheck;
    }
    ++chunk_index;
  }
  page.epoch = cluster_.get_epoch();
}

bool CurrentReplicas::have_members_changed(ChunkIndex chunk_index, Epoch since_epoch) const {
  const ClusterMap& map = cluster_.get_map();
  return since_epoch != map.epoch && !is_mutated("r8_ignore_member_change") &&
         cluster_.have_members_changed(map.locate_chunk(volume_id_, chunk_index), since_epoch);
}

}  // namespace kobalt
