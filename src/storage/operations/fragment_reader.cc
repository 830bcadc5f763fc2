#include "storage/operations/fragment_reader.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/fragment_blocks.h"
#include "base/mutation.h"
#include "base/omitted_versions.h"
#include "base/random.h"
#include "storage/device/prefetch.h"
#include "storage/index/merge_rules.h"

namespace kobalt::storage {
namespace {

/// Beyond this load, the device's bandwidth matters more than one round trip.
constexpr std::uint32_t kMaxPrefetchingReads = 16;
constexpr std::uint64_t kMaxPrefetchBlocks = 32;

void report_block(ChunkFragment& fragment, std::uint32_t block, BlockContent content,
                  Version version) {
  if (content != BlockContent::kUnknown || !is_mutated("r1_report_unknown_as_absent")) {
    append_extent_block(fragment, block, content, version);
  }
}

/// Returns `fragment` with its `bad_blocks` turned into unknown ones.
ChunkFragment remove_bad_blocks(const ChunkFragment& fragment,
                                std::span<const BadBlock> bad_blocks) {
  ChunkFragment result{
      .seal = fragment.seal,
      .data = Buffer::allocate(fragment.data.size() - bad_blocks.size() * kBlockBytes)};
  visit_fragment_blocks(fragment, [&](std::uint32_t block_index, const FragmentBlock& block) {
    BlockContent content = block.extent->content;
    if (block.data != nullptr &&
        std::ranges::binary_search(bad_blocks, block.data_index, {}, &BadBlock::index)) {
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

tl::unexpected<Error> make_change_error(const ChunkKey& key) {
  return make_error(ErrorCode::kConflict,
                    "volume_id={} chunk_index={} changed before a failed read was repeated",
                    key.volume_id, key.chunk_index);
}

/// Identifies the content of `entries`, whether they come from index pages or from compact pages.
std::uint64_t compute_fingerprint(std::span<const IndexEntry> entries) {
  std::uint64_t fingerprint = 0;
  for (const IndexEntry& entry : entries) {
    fingerprint = Random::mix_bits(fingerprint + static_cast<std::uint64_t>(entry.kind) + 1);
    if (entry.kind == EntryKind::kData) {
      fingerprint = Random::mix_bits(fingerprint + entry.address) +
                    combine_check_values(entry.get_hash(), entry.checksum);
    }
  }
  return fingerprint;
}

}  // namespace

void report_version(DamageTracker& damage, ChunkFragment& fragment, std::uint32_t block,
                    const IndexEntry& entry) {
  if (entry.kind == EntryKind::kAbsent) {
    return;
  }
  BlockContent content =
      entry.kind == EntryKind::kZero ? BlockContent::kZero : BlockContent::kUnknown;
  if (damage.get_bad_blocks().contains(entry.get_reference())) {
    damage.recheck_block(entry.get_reference());
  } else if (entry.kind == EntryKind::kData) {
    content = BlockContent::kOmittedData;
  }
  report_block(fragment, block, content, entry.get_version());
}

struct FragmentReader::Read {
  Read(const ChunkKey& chunk_key, LayerSet layer_set, BlockRange block_range, ReadMode read_mode,
       TimePoint start_deadline, Callback<ChunkFragment>&& completion)
      : key(chunk_key),
        layers(std::move(layer_set)),
        range(block_range),
        mode(read_mode),
        deadline(start_deadline),
        callback(std::move(completion)) {}

  ChunkKey key;
  LayerSet layers;
  BlockRange range;
  ReadMode mode;
  TimePoint deadline;
  Callback<ChunkFragment> callback;
  Result<void> admission;
  ChunkFragment fragment;
  /// The blocks of `fragment.data`.
  absl::InlinedVector<BlockReference, 2> references;
  CommitId open_commit_id = 0;
  std::uint32_t max_running_blocks = 0;
  DeviceShare share;
  std::optional<LatencySample> sample;
  /// The index page for which a read within one slot has waited, and the data read meanwhile.
  BlockReference awaited_page;
  std::unique_ptr<Prefetch> prefetch;
  TimePoint prefetch_time;
  /// Whether `references` have the check values of combine_check_values, and the checksums of
  /// `fragment` are not computed yet.
  bool has_combined_checks = false;
  bool is_repeated = false;
  /// Of the entries that the ReadIndex has supplied to this read, or to the one that it repeats.
  std::uint64_t fingerprint = 0;

  [[nodiscard]] SlotId get_slot_id() const { return {key, range.first_block / kBlocksPerSlot}; }
  [[nodiscard]] bool is_cacheable() const {
    return (mode == ReadMode::kWithCachedData || mode == ReadMode::kWithOptionalVersions) &&
           range.block_count == 1 && !references.empty();
  }
  /// Identifies the content of a cacheable block. Without a version, its location does.
  [[nodiscard]] Version get_cache_version() const {
    constexpr std::uint64_t kAddressFlag = std::uint64_t{1} << 63;
    const BlockReference block = references.front();
    return has_combined_checks ? Version{block.checksum, kAddressFlag | block.address}
                               : fragment.extents.front().version;
  }
};

void FragmentReader::read_fragment(const ChunkKey& key, const LayerSet& layers, BlockRange range,
                                   ReadMode mode, const IoContext& io,
                                   Callback<ChunkFragment> callback) {
  KOBALT_CHECK(range.get_end_block() <= kBlocksPerChunk);
  auto read = std::make_unique<Read>(key, layers, range, mode, io.deadline, std::move(callback));
  ++running_count_;
  const std::uint32_t data_blocks = mode != ReadMode::kVersionsOnly ? range.block_count : 0;
  read->max_running_blocks = scheduler_.get_max_transfer_blocks();
  const DeviceShare share{
      estimate_cost(data_blocks, range.block_count), io.is_background,
      estimate_cost(std::min(data_blocks, read->max_running_blocks), range.block_count)};
  read->share = share;
  submit_read(std::move(read));
}

void FragmentReader::submit_read(std::unique_ptr<Read> read) {
  const ChunkKey key = read->key;
  const DeviceShare share = read->share;
  auto execute = [this, read = std::move(read)](ChunkView* view) mutable {
    if (view == nullptr || prepare_read(*read, *view)) {
      read_when_durable(std::move(read));
    }
  };
  scheduler_.submit_operation({.key = key, .execute = std::move(execute), .share = share});
}

bool FragmentReader::prepare_read(Read& read, ChunkView& view) {
  // Once it has caused a page to be loaded, the read has started.
  if (read.deadline != TimePoint::max() &&
      std::exchange(read.deadline, TimePoint::max()) < context_.loop.get_time()) {
    read.admission =
        make_error(ErrorCode::kTimeout, "the read's deadline passed while it waited for the disk");
  } else if (view.is_damaged() && read.mode != ReadMode::kSurvivingData) {
    read.admission = make_damage_error(*view.get_chunk());
  } else if (view.get_chunk() == nullptr && read.is_repeated) {
    read.admission = make_change_error(read.key);
  } else if (view.get_chunk() != nullptr) {
    read.fragment.seal = view.get_chunk()->attributes.seal;
    if (read.mode == ReadMode::kWithOptionalVersions && capture_without_pages(read, view)) {
      return true;
    }
    if (view.is_complete()) {
      resolve_blocks(read, view, false);
    }
    if (!view.is_complete()) {
      start_prefetch(read, view);
      return false;
    }
    // The repetition has lost its position in the chunk's queue, so a deletion or a fold that was
    // submitted after the read may have run.
    if (read.is_repeated && compute_fingerprint(blocks_) != read.fingerprint) {
      read.admission = make_change_error(read.key);
      return true;
    }
    record_hint(read, view);
    capture_blocks(read);
  }
  return true;
}

void FragmentReader::start_prefetch(Read& read, const ChunkView& view) {
  const MissingPage& page = view.get_missing_pages().front();
  if (running_count_ > kMaxPrefetchingReads || read.mode == ReadMode::kVersionsOnly ||
      page.kind != PageKind::kIndex || get_touched_slots(read.range).count() > 1) {
    return;
  }
  read.awaited_page = page.reference;
  const BlockRun run =
      context_.address_hints.predict_run(read.get_slot_id(), page.reference, read.range);
  if (run.block_count <= kMaxPrefetchBlocks && view.get_geometry().is_in_data_area(run)) {
    read.prefetch = std::make_unique<Prefetch>(context_.device, run);
    read.prefetch_time = context_.loop.get_time();
  }
}

void FragmentReader::record_hint(const Read& read, ChunkView& view) {
  if (!read.awaited_page.is_hashed || !context_.page_cache.is_nearly_full() ||
      context_.address_hints.has_page(read.get_slot_id(), read.awaited_page)) {
    return;
  }
  if (const Page* page = view.peek_page(read.awaited_page)) {
    context_.address_hints.record_page(read.get_slot_id(), *page);
  }
}

bool FragmentReader::resolve_blocks(const Read& read, ChunkView& view, bool uses_read_index) {
  const auto clear_blocks = [&] {
    blocks_.assign(read.range.block_count, IndexEntry{});
    compact_blocks_.reset();
  };
  clear_blocks();
  LayerList layers = view.list_resident_layers();
  const PagedLayers* paged = view.get_chunk()->paged_layers.get();
  if (paged != nullptr) {
    const auto* first_layer =
        std::ranges::upper_bound(layers, paged->highest_layer_id, {}, &Layer::layer_id);
    if (!merge_layers(read, view, {first_layer, layers.cend()}, uses_read_index)) {
      return false;
    }
    for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
      if (paged->highest_version > blocks_[index].get_version() &&
          is_present(paged->presence, read.range.first_block + index)) {
        layers = view.list_layers();
        break;
      }
    }
  }
  if (paged != nullptr && uses_read_index) {
    // A compact entry would be incomparable with itself.
    clear_blocks();
  }
  return view.is_complete() && merge_layers(read, view, layers, uses_read_index);
}

bool FragmentReader::merge_layers(const Read& read, ChunkView& view,
                                  std::span<const Layer* const> layers, bool uses_read_index) {
  // Upper layers normally have the higher versions, so that lower ones need no lookup.
  for (const Layer* layer : std::views::reverse(layers)) {
    LayerCursor cursor(view, layer, uses_read_index ? PageAccess::kCachedOnly : PageAccess::kLoad);
    const CompactPage* page = nullptr;
    std::uint32_t page_slot = kSlotCount;
    for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
      const std::uint32_t block = read.range.first_block + index;
      const Version version = blocks_[index].get_version();
      if (layer->get_highest_version() <= version || !layer->may_contain(block)) {
        continue;
      }
      if (!read.layers.contains(layer->layer_id)) {
        break;
      }
      const IndexEntry& entry = cursor.find_block(block);
      if (uses_read_index && cursor.is_skipped(entry)) {
        if (const std::uint32_t slot = block / kBlocksPerSlot;
            std::exchange(page_slot, slot) != slot) {
          page = context_.read_index.find_page(layer->pages[slot]);
        }
        if (!merge_compact_entry(page, block, index)) {
          return false;
        }
      } else if (entry.get_version() > version) {
        if (compact_blocks_[index]) {
          return false;
        }
        blocks_[index] = entry;
      }
    }
  }
  return true;
}

bool FragmentReader::merge_compact_entry(const CompactPage* page, std::uint32_t block,
                                         std::uint32_t index) {
  if (page == nullptr) {
    return false;
  }
  const IndexEntry entry = page->get_entry(block);
  if (entry.kind == EntryKind::kAbsent) {
    return true;
  }
  // Its version is only a lower bound, so it cannot be compared with another layer's.
  const bool is_first = blocks_[index].kind == EntryKind::kAbsent;
  blocks_[index] = entry;
  compact_blocks_.set(index);
  return is_first && is_entry_valid(entry, context_.state.superblock.geometry);
}

bool FragmentReader::capture_without_pages(Read& read, ChunkView& view) {
  if (context_.read_index.get_size_bytes() == 0 || read.prefetch ||
      !resolve_blocks(read, view, true)) {
    return false;
  }
  if (compact_blocks_.none()) {
    capture_blocks(read);
    return true;
  }
  for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
    // Only DamageTracker can find that a bad block is readable again.
    const IndexEntry& entry = blocks_[index];
    if (entry.kind == EntryKind::kUnknown ||
        (entry.kind == EntryKind::kData && !compact_blocks_[index] && entry.get_hash() == 0) ||
        context_.damage.get_bad_blocks().contains_address(entry.address)) {
      return false;
    }
  }
  read.has_combined_checks = true;
  read.fingerprint = compute_fingerprint(blocks_);
  read.fragment.seal = view.get_chunk()->attributes.highest_version;
  for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
    const IndexEntry& entry = blocks_[index];
    if (entry.kind == EntryKind::kData) {
      // The hash of a compact entry is 0.
      read.references.push_back(
          {entry.address, true, combine_check_values(entry.get_hash(), entry.checksum)});
    }
    if (entry.kind != EntryKind::kAbsent) {
      append_extent_block(
          read.fragment, read.range.first_block + index,
          entry.kind == EntryKind::kData ? BlockContent::kData : BlockContent::kZero,
          kOmittedVersion);
    }
  }
  read.fragment.checksums.resize(read.references.size());
  return true;
}

bool FragmentReader::verify_combined_check(Read& read, std::uint32_t index, ByteSpan block) const {
  const std::uint32_t checksum = read.fragment.checksums[index] = compute_crc32c(block);
  return combine_check_values(compute_block_hash(block, context_.state.superblock.format_id),
                              checksum) == read.references[index].checksum;
}

void FragmentReader::repeat_with_pages(std::unique_ptr<Read> read) {
  scheduler_.end_read(read->open_commit_id);
  scheduler_.finish_transfer(read->key, read->share, read->sample);
  auto repetition =
      std::make_unique<Read>(read->key, std::move(read->layers), read->range, ReadMode::kWithData,
                             TimePoint::max(), std::move(read->callback));
  repetition->max_running_blocks = read->max_running_blocks;
  repetition->share = read->share;
  repetition->is_repeated = true;
  repetition->fingerprint = read->fingerprint;
  submit_read(std::move(repetition));
}

void FragmentReader::capture_blocks(Read& read) const {
  for (std::uint32_t index = 0; index < blocks_.size(); ++index) {
    const IndexEntry& entry = blocks_[index];
    const std::uint32_t block = read.range.first_block + index;
    if (entry.kind == EntryKind::kData && read.mode != ReadMode::kVersionsOnly) {
      read.references.push_back(entry.get_reference());
      read.fragment.checksums.push_back(entry.checksum);
      report_block(read.fragment, block, BlockContent::kData, entry.get_version());
    } else {
      report_version(context_.damage, read.fragment, block, entry);
    }
  }
}

void FragmentReader::read_when_durable(std::unique_ptr<Read> read) {
  CommitPipeline& pipeline = context_.pipeline;
  const ChunkKey key = read->key;
  const BlockRange range = read->range;
  if (read->is_cacheable()) {
    const auto is_valid = [&](const Buffer& data) {
      return read->has_combined_checks
                 ? verify_combined_check(*read, 0, data.get_span())
                 : compute_crc32c(data.get_span()) == read->fragment.checksums.front();
    };
    if (std::optional<Buffer> data = context_.block_cache.find_block(
            {key, range.first_block}, read->get_cache_version(), is_valid)) {
      read->fragment.data = std::move(*data);
      read->references.clear();
    }
  }
  if (!read->references.empty()) {
    read->open_commit_id = pipeline.get_open_commit_id();
    context_.reclaimer.begin_read(read->open_commit_id);
    // Prefetched data could complete the read inside the operation.
    if (!read->prefetch && pipeline.is_range_durable(key, range)) {
      read_data(std::move(read));
      return;
    }
  }
  pipeline.wait_for_range(key, range, [this, read = std::move(read)](Result<void> result) mutable {
    if (!result || !read->admission) {
      complete_read(*read, forward_error(result ? read->admission : result));
    } else if (read->references.empty()) {
      complete_read(*read, std::move(read->fragment));
    } else {
      read_data(std::move(read));
    }
  });
}

void FragmentReader::take_prefetched_data(std::unique_ptr<Read> read) {
  std::optional<Buffer> data =
      std::exchange(read->prefetch, nullptr)
          ->extract_blocks(read->references, context_.state.superblock.format_id);
  if (data) {
    read->sample = LatencySample{.latency = context_.loop.get_time() - read->prefetch_time};
    finish_read(*read, {std::move(*data)});
  } else {
    read_data(std::move(read));
  }
}

void FragmentReader::read_data(std::unique_ptr<Read> read) {
  // Only DamageTracker can find that a bad block is readable again.
  if (Prefetch* prefetch = read->prefetch.get(); prefetch != nullptr &&
                                                 prefetch->covers_blocks(read->references) &&
                                                 context_.damage.get_bad_blocks().empty()) {
    prefetch->run_when_finished(
        [this, read = std::move(read)]() mutable { take_prefetched_data(std::move(read)); });
    return;
  }
  const std::span<const BlockReference> references = read->references;
  const std::uint32_t max_running_blocks = read->max_running_blocks;
  const auto step_count =
      static_cast<std::uint32_t>((references.size() - 1) / max_running_blocks + 1);
  const auto take_sample = [this, step_count, start_time = context_.loop.get_time()] {
    return LatencySample{.latency = (context_.loop.get_time() - start_time) / step_count};
  };
  if (read->has_combined_checks) {
    // A scattered block is checked when it is copied, while it is in the processor's cache.
    const auto check = [this, &checked_read = *read](std::uint32_t index, ByteSpan block) {
      return verify_combined_check(checked_read, index, block);
    };
    context_.device.gather_checked(
        references, max_running_blocks, check,
        [this, take_sample, read = std::move(read)](Buffer&& data) mutable {
          read->sample = take_sample();
          if (!data.empty()) {
            finish_read(*read, {std::move(data)});
          } else {
            repeat_with_pages(std::move(read));
          }
        });
    return;
  }
  context_.damage.read_blocks(references, max_running_blocks,
                              [this, take_sample, read = std::move(read)](VerifiedBlocks&& blocks) {
                                read->sample = take_sample();
                                finish_read(*read, std::move(blocks));
                              });
}

void FragmentReader::finish_read(Read& read, VerifiedBlocks&& blocks) {
  read.fragment.data = std::move(blocks.data);
  if (!blocks.bad_blocks.empty()) {
    read.fragment = remove_bad_blocks(read.fragment, blocks.bad_blocks);
  }
  if (read.is_cacheable() && blocks.bad_blocks.empty()) {
    context_.block_cache.insert_block({read.key, read.range.first_block}, read.get_cache_version(),
                                      read.fragment.data);
  }
  if (read.is_repeated && blocks.bad_blocks.empty() && !blocks.read_error) {
    context_.device.report_transient_error();
  }
  scheduler_.end_read(read.open_commit_id);
  if (const std::optional<Error>& failure = context_.pipeline.get_failure()) {
    complete_read(read, tl::unexpected(*failure));
  } else {
    complete_read(read, std::move(read.fragment));
  }
}

void FragmentReader::complete_read(Read& read, Result<ChunkFragment>&& result) {
  --running_count_;
  scheduler_.finish_transfer(read.key, read.share, read.sample);
  read.callback(std::move(result));
}

}  // namespace kobalt::storage
