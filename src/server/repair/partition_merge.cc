#include "server/repair/partition_merge.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <deque>
#include <memory>

#include "server/repair/chunk_id.h"
#include "server/repair/chunk_merge.h"
#include "server/repair/differing_chunks.h"
#include "server/repair/empty_chunk_seals.h"

namespace kobalt {
namespace {

constexpr Duration kCompareTimeout = std::chrono::seconds(2);
/// Release 0.2.0 replies with the whole partition, which is then compared in pages of this size.
constexpr std::size_t kMaxPageChunks = 256;
/// A chunk of one piece spends most of its time in round trips, so more of them run at once.
constexpr std::size_t kMaxRunningSmallChunks = 4;
constexpr std::size_t kMaxRunningLargeChunks = 2;
constexpr std::size_t kMaxDamagedChunkCount = 1024;

class PartitionMerge : public std::enable_shared_from_this<PartitionMerge> {
 public:
  PartitionMerge(const ReplicaContext& context, const PartitionMergeRequest& request,
                 absl::AnyInvocable<void(PartitionMergeResult)> callback)
      : context_(context),
        request_(request),
        claims_(request.claims != nullptr ? *request.claims : unshared_claims_),
        start_epoch_(context.view.get_epoch()),
        copy_revision_(context.partitions.get_copy_revision(request_.partition_id)),
        callback_(std::move(callback)) {}

  /// Pays for `block_count`, and then compares the page at `next_key_`.
  void start_page(std::size_t block_count) {
    context_.background.submit_work(request_.urgency, block_count,
                                    context_.lifetime.guard([self = shared_from_this()] {
                                      if (self->check_copy()) {
                                        self->get_store().get_bucket_digests(
                                            self->request_.partition_id,
                                            self->make_continuation(&PartitionMerge::request_page));
                                      }
                                    }));
  }

 private:
  template <typename Value>
  Callback<Value> make_continuation(void (PartitionMerge::*method)(const Value&)) {
    return context_.lifetime.guard(
        [self = shared_from_this(), method](const Result<Value>& result) {
          if (!result) {
            self->abort_merge(result.error());
          } else if (self->check_copy()) {
            (*self.*method)(*result);
          }
        });
  }

  /// Ends the merge if the copy or the members have changed. Returns whether it goes on.
  bool check_copy() {
    const PartitionId partition_id = request_.partition_id;
    const bool is_unchanged =
        context_.partitions.has_copy(partition_id) &&
        context_.partitions.get_copy_revision(partition_id) == copy_revision_ &&
        context_.is_unchanged_since(partition_id, start_epoch_);
    if (!is_unchanged) {
      abort_merge({ErrorCode::kConflict, "the copy or the members of the partition changed"});
    }
    return is_unchanged;
  }

  void request_page(const std::vector<Digest>& bucket_digests) {
    proto::ComparePartitionRequest request;
    request.set_partition_id(request_.partition_id);
    request.mutable_bucket_digests()->Add(bucket_digests.begin(), bucket_digests.end());
    *request.mutable_first_chunk() = encode_chunk_id(*next_key_);
    // check_copy covers the epoch.
    context_.peers.call_peer(request_.source_id, kComparePartition, std::move(request),
                             kCompareTimeout, make_continuation(&PartitionMerge::handle_page),
                             {PeerPool::ReplyEpoch::kAny, 0, nullptr});
  }

  void handle_page(const proto::ComparePartitionReply& reply) {
    if (const auto known =
            context_.peers.check_deletions(request_.source_id, reply.deletion_revision());
        !known) {
      abort_merge(known.error());
      return;
    }
    // The worst state of the source during the merge counts.
    record_outcome(classify_source(reply.state()));
    if (classify_source(reply.state()) >= MergeOutcome::kSourceUnusable) {
      // An earlier page's kCorrupted would claim that the remaining pages were merged.
      result_.error.reset();
    }
    const bool has_next_page =
        reply.has_next_chunk() && decode_chunk_id(reply.next_chunk()) > *next_key_;
    if (has_next_page != reply.has_next_chunk()) {
      abort_merge({ErrorCode::kProtocolError, "next_chunk does not follow first_chunk"});
      return;
    }
    next_key_ = has_next_page ? std::optional(decode_chunk_id(reply.next_chunk())) : std::nullopt;
    for (int index = 0; index < std::min(reply.chunks_size(), reply.digests_size()); ++index) {
      const ChunkKey key = decode_chunk_id(reply.chunks(index));
      if (context_.locate_chunk(key) == request_.partition_id) {
        listed_chunks_.push_back({.key = key, .digest = reply.digests(index)});
      }
    }
    // About the CPU time of a page on both servers.
    page_cost_ = 4 + std::min(listed_chunks_.size(), kMaxPageChunks) / 8;
    select_chunks();
  }

  /// The own digests are read after the source's, so they include most writes that were in flight.
  void select_chunks() {
    const auto end = listed_chunks_.begin() +
                     static_cast<std::ptrdiff_t>(std::min(listed_chunks_.size(), kMaxPageChunks));
    std::vector<ChunkSummary> chunks(listed_chunks_.begin(), end);
    listed_chunks_.erase(listed_chunks_.begin(), end);
    select_differing_chunks(get_store(), std::move(chunks),
                            make_continuation(&PartitionMerge::merge_chunks));
  }

  void merge_chunks(const std::vector<ChunkSummary>& chunks) {
    remaining_chunks_.assign(chunks.begin(), chunks.end());
    copied_seals_.clear();
    start_chunks();
  }

  void start_chunks() {
    for (auto chunk = remaining_chunks_.begin();
         chunk != remaining_chunks_.end() && running_count_ < max_running_count_;) {
      const ChunkClaims::Outcome outcome = claims_.claim_chunk(*chunk);
      if (outcome == ChunkClaims::Outcome::kClaimed) {
        start_chunk(*chunk);
      }
      chunk = outcome == ChunkClaims::Outcome::kBusy ? chunk + 1 : remaining_chunks_.erase(chunk);
    }
    if (running_count_ > 0) {
      return;
    }
    if (!remaining_chunks_.empty()) {
      claims_.wait_for_release([self = shared_from_this()] { self->start_chunks(); });
    } else if (!listed_chunks_.empty()) {
      if (check_copy()) {
        select_chunks();
      }
    } else if (next_key_) {
      start_page(page_cost_);
    } else {
      callback_(std::move(result_));
    }
  }

  void start_chunk(const ChunkSummary& chunk) {
    ++running_count_;
    // The target of a move is expected to lack blocks.
    if (context_.get_row(request_.partition_id).replicas.contains(context_.options.server_id)) {
      context_.mismatches.watch_chunk(chunk.key);
    }
    merge_chunk(context_, {chunk.key, request_.source_id, start_epoch_, request_.urgency},
                std::bind_front(&PartitionMerge::handle_chunk, shared_from_this(), chunk));
  }

  void handle_chunk(const ChunkSummary& chunk, const Result<std::uint64_t>& block_count) {
    --running_count_;
    if (block_count) {
      result_.merged_block_count += *block_count;
      max_running_count_ =
          *block_count > kMaxBlocksPerFetch ? kMaxRunningLargeChunks : kMaxRunningSmallChunks;
    } else {
      const MergeOutcome partial_outcome = result_.partial_outcome;
      record_error(block_count.error());
      if (block_count.error().code == ErrorCode::kCorrupted &&
          result_.damaged_keys.size() < kMaxDamagedChunkCount) {
        result_.damaged_keys.push_back(chunk.key);
        result_.partial_outcome = partial_outcome;
      }
      if (block_count.error().code != ErrorCode::kCorrupted) {
        remaining_chunks_.clear();
        listed_chunks_.clear();
        next_key_.reset();
      }
    }
    claims_.release_chunk(chunk, block_count.has_value());
    if (block_count.value_or(1) == 0) {
      copy_seal(chunk);
    }
    start_chunks();
  }

  /// Handles the remaining chunks that have the digest of `merged` together.
  void copy_seal(const ChunkSummary& merged) {
    const auto is_equal = [&](const ChunkSummary& chunk) {
      return chunk.key.volume_id == merged.key.volume_id && chunk.digest == merged.digest;
    };
    std::vector<ChunkSummary> chunks;
    std::ranges::copy_if(remaining_chunks_, std::back_inserter(chunks), is_equal);
    if (chunks.empty() || !copied_seals_.emplace(merged.key.volume_id, merged.digest).second) {
      return;
    }
    std::erase_if(remaining_chunks_, is_equal);
    ++running_count_;
    copy_empty_chunk_seal(
        context_, {merged.key, request_.source_id, start_epoch_, request_.urgency},
        std::move(chunks),
        [self = shared_from_this()](const std::vector<ChunkSummary>& unsealed_chunks) {
          --self->running_count_;
          if (!self->result_.error || self->result_.error->code == ErrorCode::kCorrupted) {
            std::ranges::copy(unsealed_chunks, std::back_inserter(self->remaining_chunks_));
          }
          self->start_chunks();
        });
  }

  void record_error(const Error& error) {
    if (!result_.error || error.code != ErrorCode::kCorrupted) {
      result_.error = error;
    }
    record_outcome(classify_merge_error(context_, request_.source_id, error));
  }

  void record_outcome(MergeOutcome outcome) {
    result_.outcome = std::max(result_.outcome, outcome);
    result_.partial_outcome = std::max(result_.partial_outcome, outcome);
  }

  /// Requires that no chunk is running.
  void abort_merge(const Error& error) {
    KOBALT_CHECK(running_count_ == 0);
    record_error(error);
    callback_(std::move(result_));
  }

  [[nodiscard]] DiskStore& get_store() const { return context_.get_store(request_.partition_id); }

  const ReplicaContext& context_;
  PartitionMergeRequest request_;
  ChunkClaims unshared_claims_;
  ChunkClaims& claims_;
  Epoch start_epoch_;
  std::uint16_t copy_revision_;
  absl::AnyInvocable<void(PartitionMergeResult)> callback_;
  /// Unset once the last page has arrived.
  std::optional<ChunkKey> next_key_ = ChunkKey{};
  std::size_t page_cost_ = 0;
  /// The source's chunks that have not been compared with the own yet.
  std::deque<ChunkSummary> listed_chunks_;
  /// Those that differ and have not started.
  std::deque<ChunkSummary> remaining_chunks_;
  /// The volumes and digests of this page for which copy_seal has run.
  absl::btree_set<std::pair<VolumeId, Digest>> copied_seals_;
  std::size_t running_count_ = 0;
  std::size_t max_running_count_ = 1;
  PartitionMergeResult result_{.outcome = MergeOutcome::kMergedFromVoter,
                               .partial_outcome = MergeOutcome::kMergedFromVoter};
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

void merge_partition(const ReplicaContext& context, const PartitionMergeRequest& request,
                     absl::AnyInvocable<void(PartitionMergeResult)> callback) {
  std::make_shared<PartitionMerge>(context, request, std::move(callback))->start_page(1);
}

}  // namespace kobalt
