#include "storage/fragment_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/fragment_blocks.h"
#include "base/mutation.h"

namespace kobalt::storage {
namespace {

/// Bounds the memory for remembering corrupt blocks. A disk with more has failed.
constexpr std::size_t kMaxCorruptBlocks = 1 << 20;
constexpr Duration kBadReadPeriod = std::chrono::minutes(1);
constexpr std::uint32_t kMaxWarningsPerPeriod = 16;
/// Repair hides the errors of a disk that still accepts writes, so they are limited separately.
constexpr std::uint32_t kMaxDeviceErrorsPerPeriod = 256;

void report_block(ChunkFragment& fragment, std::uint32_t block, BlockContent content,
                  Version version) {
  if (content != BlockContent::kUnknown || !is_mutated("r1_report_unknown_as_absent")) {
    append_extent_block(fragment, block, content, version);
  }
}

/// Returns `fragment` with the data blocks at the sorted `bad_indexes` turned into unknown ones.
ChunkFragment remove_bad_blocks(const ChunkFragment& fragment,
                                std::span<const std::uint32_t> bad_indexes) {
  ChunkFragment result{
      .seal = fragment.seal,
      .data = Buffer::allocate(fragment.data.size() - bad_indexes.size() * kBlockBytes)};
  visit_fragment_blocks(fragment, [&](std::uint32_t block_index, const FragmentBlock& block) {
    BlockContent content = block.extent->content;
    if (block.data != nullptr && std::ranges::binary_search(bad_indexes, block.data_index)) {
      content = BlockContent::kUnknown;
    } else if (block.data != nullptr) {
      std::memcpy(result.data.data() + result.checksums.size() * kBlockBytes, block.data,
                  kBlockBytes);
      result.checksums.push_back(fragment.checksums[block.data_index]);
    }
    report_block(result, block_index, content, block.extent->version);
  });
  return result;
}

}  // namespace

struct FragmentReader::Read {
  ChunkKey key;
  LayerSet layers;
  BlockRange range;
  ReadMode mode;
  Callback<ChunkFragment> callback;
  ChunkFragment fragment;
  /// The blocks of `fragment.data`.
  absl::InlinedVector<BlockReference, 2> references;
  CommitId open_commit_id = 0;

  [[nodiscard]] std::uint64_t get_transfer_blocks() const {
    return mode != ReadMode::kVersionsOnly ? range.block_count : 0;
  }
  [[nodiscard]] bool is_cacheable() const {
    return mode == ReadMode::kWithCachedData && range.block_count == 1 && !references.empty();
  }
};

void FragmentReader::read_fragment(const ChunkKey& key, const LayerSet& layers, BlockRange range,
                                   ReadMode mode, Callback<ChunkFragment> callback) {
  KOBALT_CHECK(range.get_end_block() <= kBlocksPerChunk);
  auto read = std::make_unique<Read>(Read{key, layers, range, mode, std::move(callback)});
  const ResourceDemand demand{.transfer_blocks = read->get_transfer_blocks()};
  scheduler_.submit_operation(
      {key, demand, [this, read = std::move(read)](ChunkView* view) mutable {
         if (view != nullptr && view->get_chunk() != nullptr) {
           resolve_blocks(*read, *view);
           if (!view->is_complete()) {
             return;
           }
           read->fragment.seal = view->get_chunk()->attributes.seal;
           capture_blocks(*read);
         }
         read_when_durable(std::move(read));
       }});
}

void FragmentReader::read_layers(const ChunkKey& key,
                                 Callback<std::vector<ChunkFragment>> callback) {
  scheduler_.submit_operation(
      {key, ResourceDemand{}, [this, key, callback = std::move(callback)](ChunkView* view) mutable {
         std::vector<ChunkFragment> fragments;
         if (view != nullptr) {
           fragments = capture_layers(*view);
           if (!view->is_complete()) {
             return;
           }
         }
         context_.pipeline.wait_for_range(key, kWholeChunk,
                                          bind_result(std::move(fragments), std::move(callback)));
       }});
}

void FragmentReader::resolve_blocks(const Read& read, ChunkView& view) {
  blocks_.assign(read.range.block_count, IndexEntry{});
  // Upper layers normally have the higher versions, so that lower ones need no lookup.
  for (const Layer& layer : std::views::reverse(view.get_layers())) {
    LayerCursor cursor(view, &layer);
    for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
      const std::uint32_t block = read.range.first_block + index;
      const Version version = blocks_[index].get_version();
      if (layer.get_highest_version() <= version || !layer.may_contain(block)) {
        continue;
      }
      if (!read.layers.contains(layer.layer_id)) {
        break;
      }
      if (const IndexEntry& entry = cursor.find_block(block); entry.get_version() > version) {
        blocks_[index] = entry;
      }
    }
  }
}

void FragmentReader::capture_blocks(Read& read) const {
  for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
    const IndexEntry& entry = blocks_[index];
    if (entry.kind == EntryKind::kAbsent) {
      continue;
    }
    const BlockContent content = get_content(entry, read.mode);
    if (content == BlockContent::kData) {
      read.references.push_back({entry.address, entry.checksum});
      read.fragment.checksums.push_back(entry.checksum);
    }
    report_block(read.fragment, read.range.first_block + index, content, entry.get_version());
  }
}

std::vector<ChunkFragment> FragmentReader::capture_layers(ChunkView& view) const {
  const std::span<const Layer> layers = view.get_layers();
  std::vector<ChunkFragment> fragments(std::max<std::size_t>(layers.size(), 1));
  for (ChunkFragment& fragment : fragments) {
    fragment.seal = view.get_chunk() != nullptr ? view.get_chunk()->attributes.seal : Version{};
  }
  for (std::size_t index = 0; index < layers.size(); ++index) {
    fragments[index].layer_id = layers[index].layer_id;
    LayerCursor cursor(view, &layers[index]);
    for (std::uint32_t block = 0; block < kBlocksPerChunk; ++block) {
      if (const IndexEntry& entry = cursor.find_block(block); entry.kind != EntryKind::kAbsent) {
        report_block(fragments[index], block, get_content(entry, ReadMode::kVersionsOnly),
                     entry.get_version());
      }
    }
  }
  return fragments;
}

BlockContent FragmentReader::get_content(const IndexEntry& entry, ReadMode mode) const {
  if (entry.kind == EntryKind::kZero) {
    return BlockContent::kZero;
  }
  if (entry.kind == EntryKind::kUnknown ||
      context_.reclaimer.get_corrupt_blocks().contains(entry.address)) {
    return BlockContent::kUnknown;
  }
  return mode != ReadMode::kVersionsOnly ? BlockContent::kData : BlockContent::kOmittedData;
}

void FragmentReader::read_when_durable(std::unique_ptr<Read> read) {
  CommitPipeline& pipeline = context_.pipeline;
  const ChunkKey key = read->key;
  const BlockRange range = read->range;
  if (read->is_cacheable()) {
    if (std::optional<Buffer> data = context_.block_cache.find_block(
            {key, range.first_block}, read->fragment.extents.front().version,
            read->fragment.checksums.front())) {
      read->fragment.data = std::move(*data);
      read->references.clear();
    }
  }
  if (!read->references.empty()) {
    read->open_commit_id = pipeline.get_open_commit_id();
    context_.reclaimer.begin_read(read->open_commit_id);
    if (pipeline.is_range_durable(key, range)) {
      read_data(std::move(read));
      return;
    }
  }
  pipeline.wait_for_range(key, range, [this, read = std::move(read)](Result<void> result) mutable {
    if (!result) {
      complete_read(*read, forward_error(result));
    } else if (read->references.empty()) {
      complete_read(*read, std::move(read->fragment));
    } else {
      read_data(std::move(read));
    }
  });
}

void FragmentReader::read_data(std::unique_ptr<Read> read) {
  const std::span<const BlockReference> references = read->references;
  context_.device.read_verified(references, [this, read = std::move(read)](VerifiedBlocks blocks) {
    finish_read(*read, std::move(blocks));
  });
}

void FragmentReader::record_bad_blocks(const Read& read, const VerifiedBlocks& blocks) {
  if (const TimePoint time = context_.loop.get_time(); time >= bad_reads_.period_end) {
    bad_reads_ = {time + kBadReadPeriod};
  }
  if (++bad_reads_.total_count <= kMaxWarningsPerPeriod) {
    spdlog::warn("block_count={} of volume_id={} chunk_index={} became unknown: {}",
                 blocks.bad_indexes.size(), read.key.volume_id, read.key.chunk_index,
                 blocks.read_error ? blocks.read_error->message : "checksum mismatch");
  }
  for (const std::uint32_t index : blocks.bad_indexes) {
    context_.reclaimer.mark_corrupt(read.references[index].address);
  }
  if (blocks.read_error && ++bad_reads_.device_error_count >= kMaxDeviceErrorsPerPeriod) {
    context_.pipeline.fail_store(
        {ErrorCode::kIoError, fmt::format("{} reads failed within a minute, the last with: {}",
                                          kMaxDeviceErrorsPerPeriod, blocks.read_error->message)});
  } else if (context_.reclaimer.get_corrupt_blocks().size() > kMaxCorruptBlocks) {
    context_.pipeline.fail_store(
        {ErrorCode::kCorrupted,
         fmt::format("more than {} data blocks are unreadable", kMaxCorruptBlocks)});
  }
}

void FragmentReader::finish_read(Read& read, VerifiedBlocks blocks) {
  read.fragment.data = std::move(blocks.data);
  if (!blocks.bad_indexes.empty() && !context_.pipeline.get_failure()) {
    record_bad_blocks(read, blocks);
    read.fragment = remove_bad_blocks(read.fragment, blocks.bad_indexes);
  }
  if (read.is_cacheable() && blocks.bad_indexes.empty()) {
    context_.block_cache.insert_block({read.key, read.range.first_block},
                                      read.fragment.extents.front().version, read.fragment.data);
  }
  if (context_.reclaimer.end_read(read.open_commit_id)) {
    space_freed_handler_();
  }
  if (const std::optional<Error>& failure = context_.pipeline.get_failure()) {
    complete_read(read, tl::unexpected(*failure));
  } else {
    complete_read(read, std::move(read.fragment));
  }
}

void FragmentReader::complete_read(Read& read, Result<ChunkFragment> result) {
  scheduler_.finish_transfer(read.key.volume_id, read.get_transfer_blocks());
  read.callback(std::move(result));
}

}  // namespace kobalt::storage
