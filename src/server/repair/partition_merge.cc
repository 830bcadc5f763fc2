#include "server/repair/partition_merge.h"

#include <algorithm>
#include <memory>

#include "server/repair/chunk_buckets.h"
#include "server/repair/chunk_merge.h"

namespace kobalt {
namespace {

constexpr Duration kCompareTimeout = std::chrono::seconds(2);
constexpr std::size_t kChunksPerBucket = 16;

class PartitionMerge : public std::enable_shared_from_this<PartitionMerge> {
 public:
  PartitionMerge(const ReplicaContext& context, PartitionId partition_id, ServerId source_id,
                 Urgency urgency, absl::AnyInvocable<void(PartitionMergeResult)> callback)
      : context_(context),
        partition_id_(partition_id),
        source_id_(source_id),
        urgency_(urgency),
        start_epoch_(context.view.get_epoch()),
        callback_(std::move(callback)) {}

  void start_merge() {
    context_.get_store(partition_id_)
        .list_chunks({partition_id_},
                     context_.lifetime.guard([self = shared_from_this()](auto lists) {
                       lists ? self->compare_chunks(std::move(lists->front()))
                             : self->abort_merge(lists.error());
                     }));
  }

 private:
  void compare_chunks(std::vector<ChunkSummary> own_chunks) {
    const std::size_t bucket_count =
        std::clamp<std::size_t>(own_chunks.size() / kChunksPerBucket, 1, kMaxBucketCount);
    proto::ComparePartitionRequest request;
    request.set_partition_id(partition_id_);
    for (const Digest digest : compute_bucket_digests(own_chunks, bucket_count)) {
      request.add_bucket_digests(digest);
    }
    context_.peers.call_peer(
        source_id_, kComparePartition, std::move(request), kCompareTimeout,
        [self = shared_from_this(), own_chunks = std::move(own_chunks)](const auto& reply) {
          reply ? self->select_chunks(own_chunks, *reply) : self->abort_merge(reply.error());
        });
  }

  void select_chunks(const std::vector<ChunkSummary>& own_chunks,
                     const proto::ComparePartitionReply& reply) {
    if (const auto known = context_.peers.check_deletions(source_id_, reply.deletion_revision());
        !known) {
      abort_merge(known.error());
      return;
    }
    result_.outcome = classify_source(reply.state());
    for (int index = 0; index < std::min(reply.chunks_size(), reply.digests_size()); ++index) {
      const ChunkKey key = decode_chunk_id(reply.chunks(index));
      const auto own = std::ranges::lower_bound(own_chunks, key, {}, &ChunkSummary::key);
      const bool is_equal =
          own != own_chunks.end() && own->key == key && own->digest == reply.digests(index);
      if (!is_equal && context_.locate_chunk(key) == partition_id_) {
        remaining_keys_.push_back(key);
      }
    }
    merge_next_chunk();
  }

  void merge_next_chunk() {
    if (remaining_keys_.empty()) {
      callback_(std::move(result_));
      return;
    }
    const ChunkKey key = remaining_keys_.back();
    remaining_keys_.pop_back();
    // The target of a move is expected to lack blocks.
    if (context_.get_row(partition_id_).replicas.contains(context_.options.server_id)) {
      context_.mismatches.watch_chunk(key);
    }
    merge_chunk(context_, {key, source_id_, start_epoch_, urgency_},
                [self = shared_from_this()](const Result<std::uint64_t>& block_count) {
                  self->handle_chunk(block_count);
                });
  }

  void handle_chunk(const Result<std::uint64_t>& block_count) {
    if (block_count) {
      result_.merged_block_count += *block_count;
    } else if (block_count.error().code == ErrorCode::kCorrupted) {
      record_error(block_count.error());
    } else {
      abort_merge(block_count.error());
      return;
    }
    merge_next_chunk();
  }

  void record_error(const Error& error) {
    result_.outcome = classify_merge_error(context_, source_id_, error);
    result_.error = error;
  }

  void abort_merge(const Error& error) {
    record_error(error);
    callback_(std::move(result_));
  }

  const ReplicaContext& context_;
  PartitionId partition_id_;
  ServerId source_id_;
  Urgency urgency_;
  Epoch start_epoch_;
  absl::AnyInvocable<void(PartitionMergeResult)> callback_;
  std::vector<ChunkKey> remaining_keys_;
  PartitionMergeResult result_;
};

}  // namespace

MergeOutcome classify_source(proto::CopyState state) {
  switch (state) {
    case proto::COPY_VOTING:
      return MergeOutcome::kMergedFromVoter;
    case proto::COPY_RECOVERING:
      return MergeOutcome::kMergedFromRecovering;
    case proto::COPY_AWAITING:
      return MergeOutcome::kMergedFromAwaiting;
    case proto::COPY_FAILED:
      return MergeOutcome::kSourceLost;
    default:
      return MergeOutcome::kSourceUnusable;
  }
}

void merge_partition(const ReplicaContext& context, PartitionId partition_id, ServerId source_id,
                     Urgency urgency, absl::AnyInvocable<void(PartitionMergeResult)> callback) {
  std::make_shared<PartitionMerge>(context, partition_id, source_id, urgency, std::move(callback))
      ->start_merge();
}

}  // namespace kobalt
