#include "server/chunk_repairer.h"

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxQueuedChunks = 1024;
constexpr std::size_t kMaxRunningRepairs = 8;
constexpr Duration kRetryInterval = std::chrono::seconds(5);

}  // namespace

bool ChunkRepairer::check_vote(PartitionId partition_id, const ChunkKey& key) {
  if (context_.partitions.get_chunk_recovery(partition_id, key) == RecoveryState::kNone ||
      is_mutated("r10_vote_while_recovering")) {
    return true;
  }
  request_repair(key);
  return false;
}

void ChunkRepairer::request_repair(const ChunkKey& key) {
  if (!running_keys_.contains(key) &&
      (request_counts_.size() < kMaxQueuedChunks || request_counts_.contains(key))) {
    ++request_counts_[key];
    start_repairs();
  }
}

void ChunkRepairer::retry_repair(const ChunkKey& key) {
  if (retried_keys_.size() < kMaxQueuedChunks) {
    retried_keys_.insert(key);
    schedule_retries();
  }
}

void ChunkRepairer::schedule_retries() {
  if (!retried_keys_.empty() && !retry_timer_.is_pending()) {
    retry_timer_.start(kRetryInterval, [this] {
      // A repair may erase its key.
      for (const ChunkKey& key : absl::btree_set<ChunkKey>(retried_keys_)) {
        request_repair(key);
      }
      schedule_retries();
    });
  }
}

void ChunkRepairer::start_repairs() {
  while (running_keys_.size() < kMaxRunningRepairs && !request_counts_.empty()) {
    const auto entry = std::ranges::max_element(request_counts_, {},
                                                [](const auto& element) { return element.second; });
    const ChunkKey key = entry->first;
    request_counts_.erase(entry);
    running_keys_.insert(key);
    repair_chunk(key, [this, key] {
      running_keys_.erase(key);
      start_repairs();
    });
  }
}

void ChunkRepairer::repair_chunk(const ChunkKey& key, Task done) {
  const PartitionId partition_id = context_.locate_chunk(key);
  if (!context_.partitions.is_member(partition_id)) {
    retried_keys_.erase(key);
    context_.loop.defer_task(context_.lifetime.guard(std::move(done)));
    return;
  }
  const RecoveryState recovery = context_.partitions.get_chunk_recovery(partition_id, key);
  MemberList source_ids = get_other_members(key);
  // Waiting for an unreachable member's timeout would add nothing to what is known of it.
  if (satisfies_recovery(recovery, MergeOutcome::kSourceUnusable)) {
    source_ids.erase(std::remove_if(source_ids.begin(), source_ids.end(),
                                    [&](ServerId id) { return context_.peers.is_unreachable(id); }),
                     source_ids.end());
  }
  const bool has_every_source = source_ids.size() == get_other_members(key).size();
  merge_from_sources(
      {key, 0, context_.view.get_epoch(), Urgency::kUrgent}, std::move(source_ids), {},
      [this, key, recovery, has_every_source,
       done = std::move(done)](const std::vector<SourceError>& errors) mutable {
        if (has_every_source && std::ranges::all_of(errors, [](const SourceError& failure) {
              return failure.error.code == ErrorCode::kCorrupted;
            })) {
          retried_keys_.erase(key);
        }
        if (recovery != RecoveryState::kNone &&
            std::ranges::all_of(errors, [&](const SourceError& failure) {
              return satisfies_recovery(
                  recovery, classify_merge_error(context_, failure.source_id, failure.error));
            })) {
          context_.partitions.mark_chunk_recovered(key);
        }
        done();
      });
}

void ChunkRepairer::merge_for_seal(const ChunkKey& key, MemberList source_ids,
                                   Callback<void> callback) {
  ChunkMergeRequest request{key, 0, context_.view.get_epoch(), Urgency::kUrgent,
                            SpacePolicy::kUseReserve};
  merge_from_sources(
      request, std::move(source_ids), {},
      [this, request,
       callback = std::move(callback)](const std::vector<SourceError>& errors) mutable {
        if (errors.empty() || errors.front().error.code != ErrorCode::kCorrupted) {
          callback(errors.empty() ? Result<void>() : tl::unexpected(errors.front().error));
          return;
        }
        // Another member may have a good copy of the block; the source is then merged once more.
        repair_chunk(request.key, [this, request, source_id = errors.front().source_id,
                                   callback = std::move(callback)]() mutable {
          request.source_id = source_id;
          merge_chunk(context_, request,
                      [callback = std::move(callback)](const auto& result) mutable {
                        callback(result.map([](std::uint64_t /*block_count*/) {}));
                      });
        });
      });
}

void ChunkRepairer::merge_from_sources(ChunkMergeRequest request, MemberList source_ids,
                                       std::vector<SourceError> errors,
                                       ErrorListCallback callback) {
  if (source_ids.empty()) {
    context_.loop.defer_task(context_.lifetime.guard(
        [errors = std::move(errors), callback = std::move(callback)]() mutable {
          callback(std::move(errors));
        }));
    return;
  }
  request.source_id = source_ids.front();
  source_ids.erase(source_ids.begin());
  start_or_join_merge(
      request, [this, request, source_ids, errors = std::move(errors),
                callback = std::move(callback)](const Result<std::uint64_t>& result) mutable {
        if (!result) {
          errors.push_back({request.source_id, result.error()});
        }
        merge_from_sources(request, std::move(source_ids), std::move(errors), std::move(callback));
      });
}

void ChunkRepairer::start_or_join_merge(const ChunkMergeRequest& request,
                                        Callback<std::uint64_t> callback) {
  // Rule R10 depends on when a merge began. A seal, which alone uses the reserve, depends only on
  // the digests that follow.
  if (request.space_policy != SpacePolicy::kUseReserve) {
    merge_chunk(context_, request, std::move(callback));
    return;
  }
  const std::pair merge_key(request.key, request.source_id);
  const auto [entry, is_new] = seal_merge_waiters_.try_emplace(merge_key);
  entry->second.push_back(std::move(callback));
  if (is_new) {
    merge_chunk(context_, request, [this, merge_key](const Result<std::uint64_t>& result) {
      auto waiters = seal_merge_waiters_.extract(merge_key);
      for (Callback<std::uint64_t>& waiter : waiters.mapped()) {
        waiter(result);
      }
    });
  }
}

MemberList ChunkRepairer::get_other_members(const ChunkKey& key) const {
  MemberList members = context_.get_row(context_.locate_chunk(key)).get_members();
  members.erase(std::remove(members.begin(), members.end(), context_.options.server_id),
                members.end());
  return members;
}

}  // namespace kobalt
