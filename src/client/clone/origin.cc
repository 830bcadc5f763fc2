#include "client/clone/origin.h"

#include <algorithm>

#include "base/block_table.h"
#include "base/concurrent.h"
#include "base/mutation.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

constexpr Duration kMinStallTimeout = std::chrono::seconds(1);

OriginKey get_origin_key(const proto::Origin& snapshot) {
  return {snapshot.volume_id(), get_top_layer(snapshot.layers())};
}

proto::VolumeInfo describe_snapshot(const proto::Origin& snapshot) {
  proto::VolumeInfo volume;
  volume.set_volume_id(snapshot.volume_id());
  volume.set_name(snapshot.name());
  *volume.mutable_layers() = snapshot.layers();
  return volume;
}

bool covers_range(const ChunkFragment& fragment, BlockRange range) {
  std::uint32_t block_count = 0;
  for (const BlockExtent& extent : fragment.extents) {
    block_count += extent.range.block_count;
  }
  return block_count == range.block_count;
}

/// Returns the maximal ranges of consecutive `blocks` within `range`.
std::vector<BlockRange> list_block_ranges(const BlockMask& blocks, BlockRange range) {
  std::vector<BlockRange> ranges;
  for (std::uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
    if (!blocks[block]) {
      continue;
    }
    if (ranges.empty() || ranges.back().get_end_block() != block) {
      ranges.push_back({static_cast<BlockIndex>(block), 0});
    }
    ++ranges.back().block_count;
  }
  return ranges;
}

ChunkFragment overlay_fragments(BlockRange range, ChunkFragment lower, const ChunkFragment& upper) {
  if (upper.extents.empty()) {
    return lower;
  }
  BlockTable table(range);
  table.add_fragment(lower);
  table.add_fragment(upper);
  return table.build_fragment();
}

}  // namespace

Origin::Origin(AttachmentContext& context, OriginCache& cache, const proto::Origin& snapshot,
               std::uint64_t founding_id, std::shared_ptr<Origin> parent)
    : cache_(cache),
      key_(get_origin_key(snapshot)),
      parent_(std::move(parent)),
      parent_reader_(parent_ ? parent_->add_reader() : nullptr),
      snapshot_(context, describe_snapshot(snapshot), {.founding_id = founding_id}),
      fence_timer_(snapshot_.get_loop()) {
  // Nobody can write to a snapshot, so a replica that is current (rule R8) stays so without a
  // lease.
  snapshot_.extend_lease(snapshot_.get_loop().get_time(), kNever);
}

std::shared_ptr<void> Origin::add_reader() {
  ++reader_count_;
  fence_timer_.cancel();
  return {this, std::mem_fn(&Origin::remove_reader)};
}

void Origin::remove_reader() {
  if (--reader_count_ == 0 && !is_mutated("grant_keep_reading_lost_origin")) {
    // Usually the last clone is being destroyed, and the origin with it.
    fence_timer_.start({}, [this] {
      snapshot_.fence_without_warning();
      parent_reader_.reset();
    });
  }
}

void Origin::fill_absent_blocks(const ChunkRead& request, ChunkFragment own_blocks,
                                Callback<ChunkFragment> callback) {
  if (request.content == ReadContent::kVersionsOnly || covers_range(own_blocks, request.range)) {
    read_beneath({request.chunk_index, request.range, request.content},
                 to_block_mask(request.range), std::move(own_blocks), std::move(callback));
    return;
  }
  continue_read(
      std::make_unique<CachedRead>(cache_, key_, request.chunk_index, request.range, own_blocks),
      request.reader_id, snapshot_.get_loop().get_time(), std::move(callback));
}

void Origin::read_beneath(const ChunkRead& request, BlockMask needed, ChunkFragment upper,
                          Callback<ChunkFragment> callback) {
  for (const BlockExtent& extent : upper.extents) {
    needed &= ~to_block_mask(extent.range);
  }
  if (needed.none()) {
    callback(std::move(upper));
    return;
  }
  if (upper.extents.empty() && !parent_) {
    read_needed_blocks(request, needed, std::move(callback));
    return;
  }
  read_needed_blocks(request, needed,
                     [this, request, needed, upper = std::move(upper),
                      callback = std::move(callback)](Result<ChunkFragment> blocks) mutable {
                       if (blocks) {
                         blocks = overlay_fragments(request.range, std::move(*blocks), upper);
                       }
                       blocks&& parent_ ? parent_->read_beneath(request, needed, std::move(*blocks),
                                                                std::move(callback))
                                        : callback(std::move(blocks));
                     });
}

void Origin::read_needed_blocks(ChunkRead request, const BlockMask& needed,
                                Callback<ChunkFragment> callback) {
  std::vector<BlockRange> ranges = list_block_ranges(needed, request.range);
  const BlockIndex first_block = ranges.front().first_block;
  request.range = {first_block,
                   static_cast<BlockIndex>(ranges.back().get_end_block() - first_block)};
  if (ranges.size() == 1) {
    snapshot_.get_driver().read_blocks(request, std::move(callback));
    return;
  }
  // One request across the gaps is cheaper than one per range, but a block in a gap may be damaged,
  // or have its only good copy on an absent server.
  ChunkRead spanning_request = request;
  spanning_request.reader_id = generate_reader_id();
  auto timer = std::make_unique<Timer>(snapshot_.get_loop());
  timer->start(get_stall_timeout(), [this, reader_id = spanning_request.reader_id] {
    snapshot_.get_driver().cancel_reads(reader_id);
  });
  snapshot_.get_driver().read_blocks(
      spanning_request, [this, request, ranges = std::move(ranges), timer = std::move(timer),
                         poll = polling_reads_.insert(polling_reads_.end(), {request.reader_id}),
                         callback = std::move(callback)](Result<ChunkFragment> blocks) mutable {
        const bool is_cancelled = poll->is_cancelled;
        polling_reads_.erase(poll);
        timer->cancel();
        if (is_cancelled) {
          callback(make_cancellation_error());
        } else if (blocks) {
          callback(std::move(blocks));
        } else {
          read_ranges(request, ranges, std::move(callback));
        }
      });
}

void Origin::read_ranges(const ChunkRead& request, const std::vector<BlockRange>& ranges,
                         Callback<ChunkFragment> callback) {
  const auto read_range = [&](std::size_t index, Callback<ChunkFragment> range_callback) {
    ChunkRead range_request = request;
    range_request.range = ranges[index];
    snapshot_.get_driver().read_blocks(range_request, std::move(range_callback));
  };
  collect_concurrently<ChunkFragment>(
      ranges.size(), read_range,
      [range = request.range,
       callback = std::move(callback)](const Result<std::vector<ChunkFragment>>& result) mutable {
        callback(result.map([&](const std::vector<ChunkFragment>& fragments) {
          BlockTable table(range);
          for (const ChunkFragment& fragment : fragments) {
            table.add_fragment(fragment);
          }
          return table.build_fragment();
        }));
      });
}

Duration Origin::get_stall_timeout() {
  return std::max(kMinStallTimeout,
                  kOverdueMultiplier * snapshot_.get_chunks().load.large_read_delay.get_delay());
}

void Origin::continue_read(std::unique_ptr<CachedRead> read, ReaderId reader_id,
                           TimePoint start_time, Callback<ChunkFragment> callback) {
  EventLoop& loop = snapshot_.get_loop();
  // The holder of a claim may be waiting for a block that this read does not need.
  const BlockMask needed =
      read->claim_missing_blocks(loop.get_time() - start_time >= get_stall_timeout());
  if (read->is_complete()) {
    callback(read->take_result());
    return;
  }
  const ChunkRead fetch{
      .chunk_index = read->get_chunk_index(), .range = read->get_range(), .reader_id = reader_id};
  auto handle_blocks = lifetime_.guard(
      [this, reader_id, start_time, read = std::move(read),
       callback = std::move(callback)](const Result<ChunkFragment>& blocks) mutable {
        if (!blocks) {
          read.reset();
          callback(forward_error(blocks));
          return;
        }
        read->add_fetched_blocks(*blocks);
        continue_read(std::move(read), reader_id, start_time, std::move(callback));
      });
  if (needed.any()) {
    read_beneath(fetch, needed, {}, std::move(handle_blocks));
    return;
  }
  // The claims may be another thread's, so the read polls for their blocks.
  loop.start_timer(
      get_retry_delay(loop.get_time() - start_time),
      lifetime_.guard([this, poll = polling_reads_.insert(polling_reads_.end(), {reader_id}),
                       handle_blocks = std::move(handle_blocks)]() mutable {
        const bool is_cancelled = poll->is_cancelled;
        polling_reads_.erase(poll);
        handle_blocks(is_cancelled ? make_cancellation_error() : Result<ChunkFragment>());
      }));
}

void Origin::cancel_reads(ReaderId reader_id) {
  for (PollingRead& read : polling_reads_) {
    read.is_cancelled |= read.reader_id == reader_id;
  }
  snapshot_.get_driver().cancel_reads(reader_id);
  if (parent_) {
    parent_->cancel_reads(reader_id);
  }
}

void Origin::list_chunks(ChunkRange range, std::vector<ChunkIndex> listed,
                         Callback<std::vector<ChunkIndex>> callback) {
  snapshot_.get_driver().list_chunks(
      range, [this, range, listed = std::move(listed),
              callback = std::move(callback)](const Result<std::vector<ChunkIndex>>& own) mutable {
        if (!own) {
          callback(own);
          return;
        }
        std::vector<ChunkIndex> all;
        std::ranges::set_union(listed, *own, std::back_inserter(all));
        parent_ ? parent_->list_chunks(range, std::move(all), std::move(callback))
                : callback(std::move(all));
      });
}

std::shared_ptr<Origin> OriginTable::open_origin(
    const google::protobuf::RepeatedPtrField<proto::Origin>& snapshots, std::uint64_t founding_id) {
  absl::erase_if(origins_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Origin> origin;
  for (int depth = 0; depth < snapshots.size(); ++depth) {
    const proto::Origin& snapshot = snapshots[snapshots.size() - 1 - depth];
    std::weak_ptr<Origin>& shared = origins_[{get_origin_key(snapshot), depth}];
    origin = shared.expired() || shared.lock()->is_fenced()
                 ? std::make_shared<Origin>(context_, *cache_, snapshot, founding_id, origin)
                 : shared.lock();
    shared = origin;
  }
  return origin;
}

}  // namespace kobalt
