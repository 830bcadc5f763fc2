#pragma once

#include <bitset>
#include <memory>

#include "base/layers.h"
#include "storage/operations/operation_scheduler.h"

namespace kobalt::storage {

/// Adds `entry` for `block` to a fragment that carries no data, unless it is absent.
void report_version(DamageTracker& damage, ChunkFragment& fragment, std::uint32_t block,
                    const IndexEntry& entry);

/// Implements DiskStore::read_fragment. A read captures its blocks' entries at one instant, waits
/// for a commit only if that changes those blocks, and then reads the data, which the reclaimer
/// keeps in place meanwhile.
///
/// With ReadMode::kWithOptionalVersions, the ReadIndex stands in for pages that are not cached. A
/// read that then meets an error starts again with the pages, and only that attempt judges damage.
/// It fails with kConflict if its blocks have changed between the attempts.
class FragmentReader {
 public:
  FragmentReader(StoreContext& context, OperationScheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

  void read_fragment(const ChunkKey& key, const LayerSet& layers, BlockRange range, ReadMode mode,
                     const IoContext& io, Callback<ChunkFragment> callback);

 private:
  struct Read;

  void submit_read(std::unique_ptr<Read> read);
  /// Returns false if the read must wait for pages.
  bool prepare_read(Read& read, ChunkView& view);
  /// Reads the data together with the missing page, if AddressHints knows where it is.
  void start_prefetch(Read& read, const ChunkView& view);
  void record_hint(const Read& read, ChunkView& view);
  /// Sets `blocks_` to the entry with the highest version of each block of the read.
  /// Both return false if `uses_read_index` and that does not decide every block.
  bool resolve_blocks(const Read& read, ChunkView& view, bool uses_read_index);
  bool merge_layers(const Read& read, ChunkView& view, std::span<const Layer* const> layers,
                    bool uses_read_index);
  /// Merges the entry of `page`, which may be null, into `blocks_[index]`.
  bool merge_compact_entry(const CompactPage* page, std::uint32_t block, std::uint32_t index);
  void capture_blocks(Read& read) const;
  /// Returns false unless the ReadIndex has supplied a block, and suffices for all.
  bool capture_without_pages(Read& read, ChunkView& view);
  /// Verifies the block at `index` against its combined check value, and sets its checksum.
  [[nodiscard]] bool verify_combined_check(Read& read, std::uint32_t index, ByteSpan block) const;
  void repeat_with_pages(std::unique_ptr<Read> read);
  void read_when_durable(std::unique_ptr<Read> read);
  void take_prefetched_data(std::unique_ptr<Read> read);
  void read_data(std::unique_ptr<Read> read);
  void finish_read(Read& read, VerifiedBlocks&& blocks);
  void complete_read(Read& read, Result<ChunkFragment>&& result);

  StoreContext& context_;
  OperationScheduler& scheduler_;
  std::vector<IndexEntry> blocks_;
  /// Which of `blocks_` are results of CompactPage::get_entry.
  std::bitset<kBlocksPerChunk> compact_blocks_;
  std::uint32_t running_count_ = 0;
};

}  // namespace kobalt::storage
