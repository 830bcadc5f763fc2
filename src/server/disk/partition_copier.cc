#include "server/disk/partition_copier.h"

#include <algorithm>

#include "base/concurrent.h"
#include "server/repair/differing_chunks.h"

namespace kobalt {
namespace {

constexpr std::uint16_t kMaxPieceBlocks = 64;
constexpr std::uint32_t kMaxBlocksInFlight = 128;
/// The cost, in blocks, of comparing the versions of a chunk.
constexpr std::size_t kComparisonCost = 4;

}  // namespace

template <typename Value, typename Query>
void PartitionCopier::query_both_stores(Query query, Callback<std::vector<Value>> callback) {
  collect_concurrently<Value>(
      2,
      [&](std::size_t index, Callback<Value> finish) {
        query(index == 0 ? source_ : target_, std::move(finish));
      },
      lifetime_.guard(std::move(callback)));
}

template <typename Function>
auto PartitionCopier::make_continuation(Function function) {
  return lifetime_.guard([this, function]<typename Value>(Result<Value> result) {
    result ? function(std::move(*result))
           : std::exchange(callback_, nullptr)(forward_error(result));
  });
}

void PartitionCopier::query_digests(Callback<std::vector<std::vector<Digest>>> callback) {
  query_both_stores<std::vector<Digest>>(
      [&](DiskStore& store, auto finish) {
        store.get_partition_digests(partition_ids_, std::move(finish));
      },
      std::move(callback));
}

void PartitionCopier::list_equal_partitions(Callback<std::vector<PartitionId>> callback) {
  query_digests([this, callback = std::move(callback)](const auto& result) mutable {
    callback(result.map([&](const auto& digests) {
      // The copy would not know of the dropped writes.
      const std::vector<ListedChunk> dropped = source_.list_chunks_with_dropped_writes();
      std::vector<PartitionId> equal_partitions;
      for (std::size_t index = 0; index < partition_ids_.size(); ++index) {
        if (digests[0][index] == digests[1][index] &&
            std::ranges::count(dropped, partition_ids_[index], &ListedChunk::partition_id) == 0) {
          equal_partitions.push_back(partition_ids_[index]);
        }
      }
      return equal_partitions;
    }));
  });
}

void PartitionCopier::copy_differences(Urgency urgency, Callback<std::uint64_t> callback) {
  urgency_ = urgency;
  callback_ = std::move(callback);
  copied_block_count_ = 0;
  remaining_pages_.clear();
  query_digests(make_continuation([this](const std::vector<std::vector<Digest>>& digests) {
    for (std::size_t index = 0; index < partition_ids_.size(); ++index) {
      if (digests[0][index] != digests[1][index]) {
        remaining_pages_.emplace_back(partition_ids_[index], ChunkKey{});
      }
    }
    compare_next_page();
  }));
}

void PartitionCopier::compare_next_page() {
  std::erase_if(remaining_pages_,
                [&](const auto& page) { return damaged_partitions_.contains(page.first); });
  if (remaining_pages_.empty()) {
    std::exchange(callback_, nullptr)(copied_block_count_);
    return;
  }
  target_.get_bucket_digests(
      remaining_pages_.back().first, make_continuation([this](std::vector<Digest> digests) {
        const auto& [partition_id, first_key] = remaining_pages_.back();
        source_.list_differing_chunks(
            partition_id, std::move(digests), first_key,
            make_continuation(std::bind_front(&PartitionCopier::select_chunks, this)));
      }));
}

void PartitionCopier::select_chunks(ChunkPage page) {
  const PartitionId partition_id = remaining_pages_.back().first;
  remaining_pages_.pop_back();
  if (page.next_key) {
    remaining_pages_.emplace_back(partition_id, *page.next_key);
  }
  select_differing_chunks(
      target_, std::move(page.chunks),
      make_continuation([this, partition_id](const std::vector<ChunkSummary>& chunks) {
        for (const ChunkSummary& chunk : chunks) {
          remaining_chunks_.emplace_back(partition_id, chunk.key);
        }
        copy_next_chunk();
      }));
}

void PartitionCopier::copy_next_chunk() {
  while (!remaining_chunks_.empty() &&
         damaged_partitions_.contains(remaining_chunks_.back().first)) {
    remaining_chunks_.pop_back();
  }
  if (remaining_chunks_.empty()) {
    compare_next_page();
  } else {
    scheduler_.submit_work(urgency_, kComparisonCost,
                           lifetime_.guard([this] { compare_layers(); }));
  }
}

void PartitionCopier::compare_layers() {
  query_both_stores<Layers>(
      [&](DiskStore& store, auto finish) {
        store.read_layers(remaining_chunks_.back().second, std::move(finish));
      },
      [this](Result<std::vector<Layers>> layers) {
        if (!layers) {
          finish_chunk(forward_error(layers));
          return;
        }
        source_layers_ = std::move(layers->front());
        select_pieces(layers->back());
        copy_next_pieces();
      });
}

void PartitionCopier::select_pieces(const Layers& target_layers) {
  needs_seal_ = source_layers_.front().seal > target_layers.front().seal;
  remaining_pieces_.clear();
  for (const ChunkFragment& layer : source_layers_) {
    BlockTable offered;
    BlockTable stored;
    offered.add_fragment(layer);
    if (const auto copy =
            std::ranges::find(target_layers, layer.layer_id, &ChunkFragment::layer_id);
        copy != target_layers.end()) {
      stored.add_fragment(*copy);
    }
    BlockRange* range = nullptr;
    for (BlockIndex index = 0; index < kBlocksPerChunk; ++index) {
      if (offered[index].version <= stored[index].version) {
        range = nullptr;
        continue;
      }
      if (range == nullptr || range->block_count == kMaxPieceBlocks) {
        range = &remaining_pieces_.emplace_back(Piece{layer.layer_id, {index, 0}}).range;
      }
      ++range->block_count;
    }
  }
  std::ranges::reverse(remaining_pieces_);
}

void PartitionCopier::copy_next_pieces() {
  std::vector<Piece> pieces;
  std::uint32_t block_count = 0;
  for (; block_count < kMaxBlocksInFlight && !remaining_pieces_.empty();
       remaining_pieces_.pop_back()) {
    block_count += pieces.emplace_back(remaining_pieces_.back()).range.block_count;
  }
  if (!pieces.empty()) {
    scheduler_.submit_work(urgency_, block_count,
                           lifetime_.guard([this, pieces] { copy_pieces(pieces); }));
  } else if (needs_seal_) {
    // The data is in place, so the versions suffice. If that of an unknown block is not, the
    // adoption must fail.
    for (ChunkFragment& layer : source_layers_) {
      for (BlockExtent& extent : layer.extents) {
        if (extent.content == BlockContent::kUnknown) {
          extent.content = BlockContent::kOmittedData;
        }
      }
    }
    const auto& [partition_id, key] = remaining_chunks_.back();
    const Version seal = source_layers_.front().seal;
    target_.adopt_seal(
        partition_id, key, seal, std::move(source_layers_), space_policy_,
        lifetime_.guard([this](const Result<void>& result) { finish_chunk(result); }));
  } else {
    finish_chunk({});
  }
}

void PartitionCopier::copy_pieces(const std::vector<Piece>& pieces) {
  run_concurrently(
      pieces.size(),
      [&](std::size_t index, Callback<void> finish) {
        copy_piece(pieces[index], std::move(finish));
      },
      lifetime_.guard([this](const Result<void>& result) {
        result ? copy_next_pieces() : finish_chunk(result);
      }));
}

void PartitionCopier::copy_piece(const Piece& piece, Callback<void> callback) {
  copied_block_count_ += piece.range.block_count;
  auto store_blocks = [this, piece,
                       callback = std::move(callback)](Result<ChunkFragment> blocks) mutable {
    if (!blocks || blocks->extents.empty()) {
      callback(blocks.map([](const ChunkFragment& /*folded*/) {}));
      return;
    }
    blocks->layer_id = piece.layer_id;
    store_piece(std::move(*blocks), std::move(callback));
  };
  source_.read_fragment(remaining_chunks_.back().second, LayerSet(piece.layer_id), piece.range,
                        ReadMode::kWithData, kBackgroundIo,
                        lifetime_.guard(std::move(store_blocks)));
}

void PartitionCopier::store_piece(ChunkFragment blocks, Callback<void> callback) {
  const auto unknown =
      std::ranges::find(blocks.extents, BlockContent::kUnknown, &BlockExtent::content);
  if (unknown == blocks.extents.end()) {
    store_fragment(std::move(blocks), std::move(callback));
    return;
  }
  const BlockExtent extent = *unknown;
  const LayerId layer_id = blocks.layer_id;
  blocks.extents.erase(unknown);
  auto store_fetched = [this, blocks = std::move(blocks),
                        callback = std::move(callback)](Result<ChunkFragment> fetched) mutable {
    if (!fetched) {
      callback(make_error(ErrorCode::kRecovering, "{}", fetched.error().message));
      return;
    }
    fetched->layer_id = blocks.layer_id;
    store_fragment(
        std::move(*fetched),
        lifetime_.guard([this, blocks = std::move(blocks),
                         callback = std::move(callback)](const Result<void>& stored) mutable {
          stored && !blocks.extents.empty() ? store_piece(std::move(blocks), std::move(callback))
                                            : callback(stored);
        }));
  };
  fetch_extent_(remaining_chunks_.back().second, layer_id, extent,
                lifetime_.guard(std::move(store_fetched)));
}

void PartitionCopier::store_fragment(ChunkFragment blocks, Callback<void> callback) {
  const auto& [partition_id, key] = remaining_chunks_.back();
  target_.merge_fragment(partition_id, key, std::move(blocks), space_policy_, kBackgroundIo,
                         std::move(callback));
}

void PartitionCopier::finish_chunk(const Result<void>& result) {
  if (get_error_code(result) == ErrorCode::kRecovering) {
    damaged_partitions_.insert(remaining_chunks_.back().first);
  }
  remaining_chunks_.pop_back();
  if (result || result.error().code == ErrorCode::kRecovering ||
      result.error().code == ErrorCode::kConflict) {
    copy_next_chunk();
  } else {
    remaining_chunks_.clear();
    std::exchange(callback_, nullptr)(forward_error(result));
  }
}

}  // namespace kobalt
