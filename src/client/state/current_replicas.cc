#include "client/state/current_replicas.h"

#include <algorithm>

#include "base/byte_range.h"
#include "base/mutation.h"
#include "base/random.h"

namespace kobalt {
namespace {

std::uint8_t to_bits(MemberMask members) { return static_cast<std::uint8_t>(members.to_ulong()); }

}  // namespace

void CurrentReplicas::Entry::disqualify_members(MemberMask members) {
  current_bits &= to_bits(~members);
  candidate_bits &= to_bits(~members);
  // Without a current replica, every read needs a quorum.
  backoff = current_bits == 0 ? 0 : backoff;
}

MemberMask CurrentReplicas::get_readable_members(ChunkIndex chunk_index, BlockRange range,
                                                 const ReplicaSet& replica_set) {
  const MemberMask members(get_entry(chunk_index).current_bits);
  return is_mutated("r8_ignore_trailing_write")
             ? members
             : members & ~get_trailing_members(chunk_index, range, replica_set);
}

MemberMask CurrentReplicas::get_trailing_members(ChunkIndex chunk_index, BlockRange range,
                                                 const ReplicaSet& replica_set) const {
  MemberMask members;
  if (const auto position = trailing_writes_.find(chunk_index);
      position != trailing_writes_.end()) {
    for (const TrailingWrite& write : position->second) {
      if (has_overlap(write.range, range)) {
        members |= replica_set.select_server(write.server_id);
      }
    }
  }
  return members;
}

bool CurrentReplicas::record_read(ChunkIndex chunk_index, const ReplicaSet& replica_set,
                                  TimePoint now) {
  Entry& entry = get_entry(chunk_index);
  const MemberMask current(entry.current_bits);
  if (entry.is_checking != 0 || current == replica_set.get_all_members()) {
    return false;
  }
  // A member that a move adds is being filled, and a check asks no unresponsive one.
  const MemberMask responsive = cluster_.select_responsive(replica_set, now);
  if ((responsive & ~current & ~replica_set.get_joining_members()).none() ||
      !replica_set.has_quorum(responsive)) {
    return false;
  }
  // The hash keeps a periodic workload from skipping every read of one chunk.
  const bool is_skipped =
      entry.backoff > 0 && Random::mix_bits(++backoff_read_count_) % (1U << 2 * entry.backoff) != 0;
  if (is_skipped || --entry.reads_until_check > 0) {
    return false;
  }
  entry.is_checking = 1;
  return true;
}

void CurrentReplicas::start_check(ChunkIndex chunk_index) {
  get_entry(chunk_index).candidate_bits = to_bits(MemberMask().set());
}

void CurrentReplicas::finish_check(ChunkIndex chunk_index, const DigestTally& tally) {
  Entry& entry = get_entry(chunk_index);
  const ReplicaSet& replica_set = tally.get_replica_set();
  if (const std::optional<Digest> digest = tally.find_agreed_digest()) {
    const MemberMask holders =
        is_mutated("r8_trust_any_digest") ? tally.get_reporters() : tally.get_holders(*digest);
    const std::uint8_t previous_bits = entry.current_bits;
    entry.current_bits |= to_bits(translate_members(replica_set, holders)) & entry.candidate_bits;
    const bool is_futile = previous_bits != 0 && entry.current_bits == previous_bits;
    entry.backoff = is_futile ? std::min<std::uint8_t>(entry.backoff + 1, kMaxBackoff) : 0;
  }
  entry.candidate_bits = 0;
  entry.is_checking = 0;
  entry.reads_until_check = replica_set.get_all_members() == MemberMask(entry.current_bits)
                                ? kReadsBeforeFirstCheck
                                : kReadsBetweenChecks;
  check_invariants(entry);
}

void CurrentReplicas::record_quorum(ChunkIndex chunk_index, const BlockExtent& write,
                                    const WriteQuorum& quorum) {
  const ReplicaSet& replica_set = quorum.get_replica_set();
  MemberMask holders = quorum.get_acknowledged();
  replica_set.visit_members((quorum.get_pending() | quorum.get_refusing()) & ~holders,
                            [&](std::uint32_t member_index, ServerId server_id) {
                              auto& writes = trailing_writes_[chunk_index];
                              if (writes.size() < kMaxTrailingWriteCount) {
                                writes.push_back({write.version.sequence, write.range, server_id});
                                holders.set(member_index);
                              }
                            });
  if (is_mutated("r8_ignore_missed_write")) {
    holders |= quorum.get_idle();
  }
  disqualify_members(chunk_index, ~translate_members(replica_set, holders));
}

void CurrentReplicas::record_trailing_acknowledgement(ChunkIndex chunk_index, Version version,
                                                      ServerId server_id) {
  const auto position = trailing_writes_.find(chunk_index);
  if (position == trailing_writes_.end()) {
    return;
  }
  auto& writes = position->second;
  const auto write = std::ranges::find_if(writes, [&](const TrailingWrite& candidate) {
    return candidate.sequence == version.sequence && candidate.server_id == server_id;
  });
  if (write == writes.end()) {
    return;
  }
  *write = writes.back();
  writes.pop_back();
  if (writes.empty()) {
    trailing_writes_.erase(position);
  }
}

void CurrentReplicas::finish_write(ChunkIndex chunk_index, Version version) {
  const auto position = trailing_writes_.find(chunk_index);
  if (position == trailing_writes_.end()) {
    return;
  }
  auto& writes = position->second;
  const auto missed = std::ranges::partition(
      writes, [&](const TrailingWrite& write) { return write.sequence != version.sequence; });
  for (const TrailingWrite& write : missed) {
    if (!is_mutated("r8_ignore_missed_write")) {
      const ReplicaSet replica_set(cluster_.get_map(), locate_chunk(chunk_index));
      disqualify_members(chunk_index, replica_set.select_server(write.server_id));
    }
  }
  writes.erase(missed.begin(), missed.end());
  if (writes.empty()) {
    trailing_writes_.erase(position);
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
  const Epoch epoch = cluster_.get_epoch();
  if (epoch < page.base_epoch || epoch - page.base_epoch > kMaxEpochOffset) {
    for (ChunkIndex index = page_index * kChunksPerPage; Entry & entry : page.entries) {
      translate_entry(entry, index++, page.base_epoch + entry.epoch_offset);
      entry.epoch_offset = 0;
    }
    page.base_epoch = epoch;
  }
  Entry& entry = page.entries[chunk_index % kChunksPerPage];
  if (const Epoch entry_epoch = page.base_epoch + entry.epoch_offset; entry_epoch != epoch) {
    translate_entry(entry, chunk_index, entry_epoch);
    entry.epoch_offset = epoch - page.base_epoch;
  }
  return &entry;
}

CurrentReplicas::Entry& CurrentReplicas::get_entry(ChunkIndex chunk_index) {
  if (Entry* entry = find_entry(chunk_index)) {
    return *entry;
  }
  const ChunkIndex page_index = chunk_index / kChunksPerPage;
  pages_.resize(std::max<std::size_t>(pages_.size(), page_index + 1));
  pages_[page_index] = std::make_unique<Page>(Page{.base_epoch = cluster_.get_epoch()});
  return pages_[page_index]->entries[chunk_index % kChunksPerPage];
}

void CurrentReplicas::translate_entry(Entry& entry, ChunkIndex chunk_index, Epoch epoch) const {
  if (entry.current_bits == 0 && entry.candidate_bits == 0) {
    return;
  }
  const PartitionId partition_id = locate_chunk(chunk_index);
  if (!cluster_.have_members_changed(partition_id, epoch)) {
    return;
  }
  const MemberHistory& history = cluster_.get_member_history();
  entry.current_bits = to_bits(history.translate_members(partition_id, epoch, entry.current_bits));
  entry.candidate_bits =
      to_bits(history.translate_members(partition_id, epoch, entry.candidate_bits));
  entry.reads_until_check = entry.current_bits == 0 ? kReadsBeforeFirstCheck : kReadsBetweenChecks;
  entry.backoff = 0;
  check_invariants(entry);
}

MemberMask CurrentReplicas::translate_members(const ReplicaSet& replica_set,
                                              MemberMask members) const {
  return cluster_.get_member_history().translate_members(replica_set.get_partition_id(),
                                                         replica_set.get_epoch(), members);
}

void CurrentReplicas::check_invariants(const Entry& entry) {
  KOBALT_CHECK(entry.is_checking != 0 || entry.reads_until_check > 0);
  KOBALT_CHECK(entry.backoff == 0 || entry.current_bits != 0);
}

}  // namespace kobalt
