#include "server/salvage_merge.h"

#include "server/repair/partition_merge.h"

namespace kobalt {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr std::size_t kMaxRunningCount = 8;

}  // namespace

SalvageMerge::SalvageMerge(const ReplicaContext& context,
                           std::span<const PartitionId> partition_ids)
    : context_(context), retry_timer_(context.loop) {
  for (const PartitionId partition_id : partition_ids) {
    for (const ServerId server_id : context.get_row(partition_id).get_members()) {
      if (server_id != context.options.server_id && context.partitions.has_copy(partition_id)) {
        sources_.push_back({server_id, partition_id});
      }
    }
  }
  start_merges();
}

void SalvageMerge::start_merges() {
  while (due_count_ > 0 && running_count_ < kMaxRunningCount) {
    --due_count_;
    const ReplicaKey source = sources_.front();
    sources_.pop_front();
    // The recovery transfers the data, so this merge usually finds equal digests.
    if (!context_.partitions.has_copy(source.partition_id) ||
        context_.partitions.get_progress(source.partition_id).get_recovery() !=
            RecoveryState::kNone) {
      sources_.push_back(source);
      continue;
    }
    ++running_count_;
    merge_partition(context_, {source.partition_id, source.server_id, Urgency::kUrgent},
                    lifetime_.guard([this, source](const PartitionMergeResult& result) {
                      --running_count_;
                      // After kCorrupted, every block that the source can read has been merged.
                      if (result.error ? result.error->code != ErrorCode::kCorrupted
                                       : result.outcome == MergeOutcome::kSourceUnusable) {
                        sources_.push_back(source);
                      }
                      start_merges();
                    }));
  }
  if (!sources_.empty() && !retry_timer_.is_pending()) {
    retry_timer_.start(kRetryDelay, [this] {
      due_count_ = sources_.size();
      start_merges();
    });
  }
}

}  // namespace kobalt
