#include "server/repair/retained_repair.h"

#include <algorithm>
#include <deque>
#include <memory>

#include "base/concurrent.h"
#include "protocol/messages/layer_codec.h"
#include "server/repair/chunk_id.h"
#include "server/repair/chunk_source.h"

namespace kobalt {
namespace {

constexpr Duration kFetchTimeout = std::chrono::seconds(2);

/// Returns the data extents of `fetched` that have `version`.
std::vector<ChunkFragment> select_version(const ChunkFragment& fetched, Version version) {
  std::vector<ChunkFragment> fragments;
  std::size_t offset_bytes = 0;
  for (const BlockExtent& extent : fetched.extents) {
    if (extent.content != BlockContent::kData) {
      continue;
    }
    const std::size_t size_bytes = std::size_t{extent.range.block_count} * kBlockBytes;
    if (extent.version == version) {
      fragments.push_back(
          {.extents = {extent}, .data = fetched.data.slice(offset_bytes, size_bytes)});
      compute_checksums(fragments.back());
    }
    offset_bytes += size_bytes;
  }
  return fragments;
}

class RetainedRepair : public std::enable_shared_from_this<RetainedRepair> {
 public:
  RetainedRepair(const ReplicaContext& context, const ChunkKey& key, Task done)
      : context_(context),
        key_(key),
        precondition_(context, key, context.view.get_epoch()),
        done_(std::move(done)) {}

  void add_steps(ServerId source_id, const ChunkFragment& layer) {
    for (const BlockExtent& extent : layer.extents) {
      for (std::uint32_t index = extent.range.first_block;
           extent.content == BlockContent::kUnknown && index < extent.range.get_end_block();
           index += kMaxBlocksPerFetch) {
        steps_.push_back({source_id, layer.layer_id, extent.version, index,
                          std::min(index + kMaxBlocksPerFetch, extent.range.get_end_block())});
      }
    }
  }

  void start_step() {
    if (steps_.empty() || !precondition_.check_unchanged()) {
      done_();
      return;
    }
    const Step step = steps_.front();
    steps_.pop_front();
    proto::FetchBlocksRequest request;
    *request.mutable_chunk() = encode_chunk_id(key_);
    *request.mutable_layers() =
        encode_layer_set(context_.view.get_layer_map(key_.volume_id).get_sources(step.layer_id));
    for (std::uint32_t index = step.first_block; index < step.end_block; ++index) {
      request.add_block_indexes(index);
    }
    context_.peers.call_peer(
        step.source_id, kFetchRetainedBlocks, std::move(request), kFetchTimeout,
        std::bind_front(&RetainedRepair::store_blocks, shared_from_this(), step),
        {PeerPool::ReplyEpoch::kAny, 0, nullptr});
  }

 private:
  struct Step {
    ServerId source_id = 0;
    LayerId layer_id = 0;
    Version version;
    std::uint32_t first_block = 0;
    std::uint32_t end_block = 0;
  };

  void store_blocks(const Step& step, const Result<ChunkFragment>& fetched) {
    std::vector<ChunkFragment> fragments;
    if (!fetched) {
      std::erase_if(steps_, [&](const Step& later) { return later.source_id == step.source_id; });
    } else if (verify_checksums(*fetched) && precondition_.check_unchanged()) {
      fragments = select_version(*fetched, step.version);
    }
    const PartitionId partition_id = context_.locate_chunk(key_);
    run_concurrently(
        fragments.size(),
        [&](std::size_t index, Callback<void> finish) {
          fragments[index].layer_id = step.layer_id;
          context_.get_store(partition_id)
              .merge_fragment(partition_id, key_, std::move(fragments[index]),
                              SpacePolicy::kUseRepairReserve, std::move(finish));
        },
        context_.lifetime.guard(
            [self = shared_from_this()](const Result<void>& /*result*/) { self->start_step(); }));
  }

  const ReplicaContext& context_;
  ChunkKey key_;
  ChunkPrecondition precondition_;
  Task done_;
  std::deque<Step> steps_;
};

}  // namespace

void repair_from_retained_copies(const ReplicaContext& context, const ChunkKey& key,
                                 const std::vector<ChunkFragment>& own_layers,
                                 const proto::RetainedSourceList& list, Task done) {
  const auto repair = std::make_shared<RetainedRepair>(context, key, std::move(done));
  for (const proto::RetainedSource& source : list.sources()) {
    if (source.partition_id() == context.locate_chunk(key)) {
      for (const ChunkFragment& layer : own_layers) {
        repair->add_steps(static_cast<ServerId>(source.server_id()), layer);
      }
    }
  }
  repair->start_step();
}

}  // namespace kobalt
