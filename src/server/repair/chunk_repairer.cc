#include "server/repair/chunk_repairer.h"

#include <algorithm>

#include "base/concurrent.h"
#include "base/mutation.h"
#include "server/repair/chunk_source.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxQueuedChunks = 1024;
constexpr std::size_t kMaxRememberedRefusals = 4096;
/// Two equal requests are common by chance on a busy server.
constexpr std::uint32_t kWaitingGuestRefusalCount = 3;

}  // namespace

bool ChunkRepairer::check_vote(PartitionId partition_id, const ChunkKey& key,
                               std::uint64_t request_tag) {
  if (context_.partitions.get_chunk_recovery(partition_id, key) == RecoveryState::kNone ||
      is_mutated("r10_vote_while_recovering")) {
    return true;
  }
  if (refusal_counts_.size() == kMaxRememberedRefusals) {
    refusal_counts_.clear();
  }
  const bool is_guest_waiting = ++refusal_counts_[{key, request_tag}] >= kWaitingGuestRefusalCount;
  if (!guest_queue_.running_keys.contains(key)) {
    enqueue_recovery(is_guest_waiting ? guest_queue_ : paced_queue_, key);
  }
  return false;
}

void ChunkRepairer::enqueue_recovery(RecoveryQueue& queue, const ChunkKey& key) {
  if (!queue.running_keys.contains(key) &&
      (queue.request_counts.size() < kMaxQueuedChunks || queue.request_counts.contains(key))) {
    ++queue.request_counts[key];
    start_recoveries(queue);
  }
}

void ChunkRepairer::start_recoveries(RecoveryQueue& queue) {
  while (queue.running_keys.size() < queue.max_running_count && !queue.request_counts.empty()) {
    const auto entry = std::ranges::max_element(queue.request_counts, {},
                                                [](const auto& element) { return element.second; });
    const ChunkKey key = entry->first;
    queue.request_counts.erase(entry);
    const PartitionId partition_id = context_.locate_chunk(key);
    const RecoveryState recovery = context_.partitions.has_copy(partition_id)
                                       ? context_.partitions.get_chunk_recovery(partition_id, key)
                                       : RecoveryState::kNone;
    if (recovery != RecoveryState::kNone) {
      queue.running_keys.insert(key);
      recover_chunk(key, recovery, queue.urgency, [this, &queue, key] {
        queue.running_keys.erase(key);
        start_recoveries(queue);
      });
    }
  }
}

void ChunkRepairer::recover_chunk(const ChunkKey& key, RecoveryState recovery, Urgency urgency,
                                  Task done) {
  MemberList source_ids;
  SourceErrors skipped_sources;
  for (const ServerId member_id : list_other_members(context_, key)) {
    // Waiting for an unreachable member's timeout would add nothing to what is known of it.
    if (satisfies_recovery(recovery, MergeOutcome::kSourceLost) &&
        context_.peers.is_unreachable(member_id)) {
      skipped_sources.push_back({member_id, {ErrorCode::kUnavailable, "unreachable"}});
    } else {
      source_ids.push_back(member_id);
    }
  }
  const PartitionId partition_id = context_.locate_chunk(key);
  const bool has_dropped_writes = context_.get_store(partition_id).has_dropped_writes(key);
  auto finish = [=, this,
                 precondition = ChunkPrecondition(context_, key, context_.view.get_epoch()),
                 done = std::move(done)](SourceErrors errors) mutable {
    if (!precondition.check_unchanged()) {
      done();
      return;
    }
    errors.insert(errors.end(), skipped_sources.begin(), skipped_sources.end());
    if (const RecoveryState needed = context_.get_volume_recovery(partition_id, key.volume_id);
        needed != RecoveryState::kNone && satisfies_recovery(context_, key, needed, errors)) {
      context_.partitions.mark_chunk_recovered(key);
    }
    if (!has_dropped_writes) {
      done();
      return;
    }
    context_.get_store(partition_id)
        .resolve_dropped_writes(
            key, context_.view.get_layer_map(key.volume_id),
            satisfies_recovery(context_, key, RecoveryState::kUnverified, errors),
            context_.lifetime.guard(
                [this, done = std::move(done)](const Result<void>& /*result*/) mutable {
                  context_.partitions.invalidate_report();
                  done();
                }));
  };
  const bool needs_every_version =
      context_.may_lack_acknowledged_write(key) ||
      context_.get_volume_recovery(partition_id, key.volume_id) == RecoveryState::kTrusted;
  merge_from_sources(
      context_,
      {key, 0, context_.view.get_epoch(), urgency,
       needs_every_version ? SpacePolicy::kUseReserveOrOmitData : SpacePolicy::kKeepReserve},
      std::move(source_ids), std::move(finish));
}

void ChunkRepairer::merge_for_seal(const ChunkKey& key, MemberList source_ids,
                                   Callback<void> callback) {
  if (source_ids.empty()) {
    callback({});
    return;
  }
  // An unreachable source must not keep the others from reaching one digest.
  run_concurrently(
      source_ids.size(),
      [&](std::size_t index, Callback<void> finish) {
        start_or_join_merge(key, source_ids[index], std::move(finish));
      },
      std::move(callback));
}

/// Rule R10 depends on when a merge began, but a seal only on the digests that follow it.
void ChunkRepairer::start_or_join_merge(const ChunkKey& key, ServerId source_id,
                                        Callback<void> callback) {
  const std::pair merge_key(key, source_id);
  const auto [entry, is_new] = seal_merge_waiters_.try_emplace(merge_key);
  entry->second.push_back(std::move(callback));
  if (is_new) {
    start_seal_merge(key, source_id, [this, merge_key](const Result<std::uint64_t>& result) {
      auto waiters = seal_merge_waiters_.extract(merge_key);
      for (Callback<void>& waiter : waiters.mapped()) {
        waiter(result.map([](std::uint64_t /*block_count*/) {}));
      }
    });
  }
}

void ChunkRepairer::start_seal_merge(const ChunkKey& key, ServerId source_id,
                                     Callback<std::uint64_t> callback) {
  const ChunkMergeRequest request{key, source_id, context_.view.get_epoch(), Urgency::kGuest,
                                  SpacePolicy::kUseReserveOrOmitData};
  merge_chunk(
      context_, request,
      [this, request, callback = std::move(callback)](const Result<std::uint64_t>& result) mutable {
        if (result.value_or(0) > 0) {
          report_omitted_data(request.key);
        }
        if (get_error_code(result) != ErrorCode::kCorrupted) {
          callback(result);
          return;
        }
        // Another member may have a good copy of the block; the source is then merged once more.
        merge_from_sources(
            context_, request, list_other_members(context_, request.key),
            [this, request, callback = std::move(callback)](const SourceErrors& errors) mutable {
              // If that copy does not fit, the guest must not be told that none exists.
              const auto full =
                  std::ranges::find(errors, ErrorCode::kNoSpace,
                                    [](const SourceError& failure) { return failure.error.code; });
              full != errors.end() ? callback(tl::unexpected(full->error))
                                   : merge_chunk(context_, request, std::move(callback));
            });
      });
}

void ChunkRepairer::report_omitted_data(const ChunkKey& key) {
  const PartitionId partition_id = context_.locate_chunk(key);
  if (!context_.partitions.has_copy(partition_id)) {
    return;
  }
  const auto has_unknown_block = [](const ChunkFragment& layer) {
    return count_blocks(layer, BlockContent::kUnknown) > 0;
  };
  context_.get_store(partition_id)
      .read_layers(
          key, context_.lifetime.guard([=, this](const Result<std::vector<ChunkFragment>>& layers) {
            if (layers && std::ranges::any_of(*layers, has_unknown_block)) {
              damage_repairer_.report_damage(key);
            }
          }));
}

}  // namespace kobalt
