#include "server/repair/empty_chunk_seals.h"

#include <memory>

#include "base/concurrent.h"
#include "server/repair/chunk_source.h"

namespace kobalt {
namespace {

/// For pacing.
constexpr std::size_t kSealsPerBlock = 4;

bool is_empty(const ChunkSummary& chunk) {
  return chunk.lost_slots.none() && chunk.digest == hash_seal(chunk.highest_version);
}

class SealCopy : public std::enable_shared_from_this<SealCopy> {
 public:
  SealCopy(const ReplicaContext& context, const ChunkMergeRequest& merged,
           std::vector<ChunkSummary> chunks,
           absl::AnyInvocable<void(std::vector<ChunkSummary>)> callback)
      : context_(context),
        merged_key_(merged.key),
        partition_id_(context.locate_chunk(merged.key)),
        precondition_(context, merged.key, merged.start_epoch),
        chunks_(std::move(chunks)),
        callback_(std::move(callback)) {}

  void read_own_chunks() {
    if (!precondition_.check_unchanged()) {
      callback_(std::move(chunks_));
      return;
    }
    std::vector<ChunkKey> keys;
    std::ranges::transform(chunks_, std::back_inserter(keys), &ChunkSummary::key);
    keys.push_back(merged_key_);
    context_.get_store(partition_id_)
        .summarize_chunks(std::move(keys), context_.lifetime.guard(std::bind_front(
                                               &SealCopy::store_seals, shared_from_this())));
  }

 private:
  void store_seals(const Result<std::vector<ChunkSummary>>& own_chunks) {
    if (!own_chunks || !precondition_.check_unchanged() || !is_empty(own_chunks->back()) ||
        own_chunks->back().digest != chunks_.front().digest) {
      callback_(std::move(chunks_));
      return;
    }
    const auto store_seal = [&](std::size_t index, Callback<void> finish) {
      auto record_result = [this, index,
                            finish = std::move(finish)](const Result<void>& result) mutable {
        if (!result) {
          unsealed_chunks_.push_back(chunks_[index]);
        }
        finish({});
      };
      // The seal is refused if a block has arrived meanwhile.
      const ChunkSummary& own_chunk = (*own_chunks)[index];
      context_.get_store(partition_id_)
          .seal_chunk(partition_id_, own_chunk.key, own_chunks->back().highest_version,
                      hash_seal(own_chunk.highest_version),
                      context_.lifetime.guard(std::move(record_result)));
    };
    run_concurrently(chunks_.size(), store_seal,
                     [self = shared_from_this()](const Result<void>& /*result*/) {
                       self->callback_(std::move(self->unsealed_chunks_));
                     });
  }

  const ReplicaContext& context_;
  ChunkKey merged_key_;
  PartitionId partition_id_;
  ChunkPrecondition precondition_;
  std::vector<ChunkSummary> chunks_;
  std::vector<ChunkSummary> unsealed_chunks_;
  absl::AnyInvocable<void(std::vector<ChunkSummary>)> callback_;
};

}  // namespace

void copy_empty_chunk_seal(const ReplicaContext& context, const ChunkMergeRequest& merged,
                           std::vector<ChunkSummary> chunks,
                           absl::AnyInvocable<void(std::vector<ChunkSummary>)> callback) {
  const std::size_t block_count = chunks.size() / kSealsPerBlock + 1;
  const auto copy =
      std::make_shared<SealCopy>(context, merged, std::move(chunks), std::move(callback));
  context.background.submit_work(merged.urgency, block_count,
                                 context.lifetime.guard([copy] { copy->read_own_chunks(); }));
}

}  // namespace kobalt
