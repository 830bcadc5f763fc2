#include "server/disk/position_tag.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/mutation.h"

namespace kobalt {
namespace {

constexpr unsigned kTagBits = 24;
/// Later positions are reported as this one, which understates them.
constexpr LogPosition kMaxTaggedPosition = std::numeric_limits<LogPosition>::max() >> kTagBits;

const proto::IncarnationEntry* find_entry(const proto::DiskRecord& record,
                                          Incarnation incarnation) {
  // An earlier entry with the same number is that of a process that ended before it served.
  const auto& entries = record.incarnations();
  const auto entry = std::find_if(entries.rbegin(), entries.rend(), [&](const auto& candidate) {
    return candidate.incarnation() == incarnation;
  });
  return entry == entries.rend() ? nullptr : &*entry;
}

LogPosition append_tag(const proto::IncarnationEntry& entry, LogPosition position) {
  const std::uint64_t hash =
      compute_siphash({entry.position_key(), entry.nonce()},
                      {position, (std::uint64_t{entry.incarnation()} << 32U) | entry.disk_index()});
  return (position << kTagBits) | (hash >> (64 - kTagBits));
}

}  // namespace

std::uint64_t compute_siphash(std::array<std::uint64_t, 2> key,
                              std::array<std::uint64_t, 2> words) {
  std::array<std::uint64_t, 4> state{key[0] ^ 0x736f6d6570736575U, key[1] ^ 0x646f72616e646f6dU,
                                     key[0] ^ 0x6c7967656e657261U, key[1] ^ 0x7465646279746573U};
  const auto run_rounds = [&state](int round_count) {
    for (int round = 0; round < round_count; ++round) {
      state[0] += state[1];
      state[2] += state[3];
      state[1] = std::rotl(state[1], 13) ^ state[0];
      state[3] = std::rotl(state[3], 16) ^ state[2];
      state[0] = std::rotl(state[0], 32) + state[3];
      state[2] += state[1];
      state[1] = std::rotl(state[1], 17) ^ state[2];
      state[3] = std::rotl(state[3], 21) ^ state[0];
      state[2] = std::rotl(state[2], 32);
    }
  };
  for (const std::uint64_t word : {words[0], words[1], std::uint64_t{sizeof(words)} << 56U}) {
    state[3] ^= word;
    run_rounds(2);
    state[0] ^= word;
  }
  state[2] ^= 0xffU;
  run_rounds(4);
  return state[0] ^ state[1] ^ state[2] ^ state[3];
}

DiskPosition tag_position(const proto::DiskRecord& record, Incarnation incarnation,
                          LogPosition position) {
  const proto::IncarnationEntry* entry = find_entry(record, incarnation);
  if (entry == nullptr) {
    return {.incarnation = incarnation};
  }
  return {incarnation, static_cast<std::uint16_t>(entry->disk_index()),
          entry->has_position_key() ? append_tag(*entry, std::min(position, kMaxTaggedPosition))
                                    : position};
}

PositionVerdict check_reported_position(const proto::DiskRecord& record,
                                        const proto::DiskPosition& position, bool is_finalized) {
  const proto::IncarnationEntry* entry = find_entry(record, position.incarnation());
  if (entry == nullptr || entry->disk_index() != position.disk_index() ||
      !entry->has_final_log_position() || is_mutated("r10_ignore_client_position")) {
    return PositionVerdict::kPassed;
  }
  const bool has_tag = entry->has_position_key();
  const LogPosition reported = position.log_position() >> (has_tag ? kTagBits : 0);
  if (reported <= entry->final_log_position() || (is_finalized && !has_tag)) {
    return PositionVerdict::kPassed;
  }
  return !has_tag || append_tag(*entry, reported) == position.log_position()
             ? PositionVerdict::kRolledBack
             : PositionVerdict::kForged;
}

}  // namespace kobalt
