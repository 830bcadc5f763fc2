#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/block_table.h"
#include "base/layers.h"
#include "storage/common/store_types.h"

namespace kobalt {

inline constexpr std::uint32_t kBlocksPerRange = 32;
inline constexpr std::uint32_t kRangesPerChunk = kBlocksPerChunk / kBlocksPerRange;

/// What a member reports of a chunk.
struct ChunkVersions {
  /// At least one fragment, without data. A lost entry appears as an absent block.
  std::vector<ChunkFragment> layers;
  SlotMask lost_slots;
};

std::uint64_t count_blocks(const ChunkFragment& fragment, BlockContent content);
/// Returns `fragment` with unknown blocks in place of its data blocks.
ChunkFragment discard_data(const ChunkFragment& fragment);
std::vector<ChunkFragment> discard_data(std::vector<ChunkFragment> layers);
bool has_data(std::span<const ChunkFragment> layers);
/// Returns consecutive parts of `blocks`, with `max_count` elements in each but the last.
std::vector<std::span<const BlockIndex>> split_blocks(std::span<const BlockIndex> blocks,
                                                      std::size_t max_count);

/// Blocks of one layer that a replica takes from another in one step.
struct MergeStep {
  enum class Kind : std::uint8_t {
    kStoreZeros,
    kStoreUnknown,
    kFetchAndStore,
    /// The blocks are older than the replica's own, which only the source's seal overrules. They
    /// must be stored in the commit that adopts it.
    kFetchForSeal,
  };

  Kind kind = Kind::kStoreZeros;
  LayerId layer_id = 0;
  /// Ascending. At most kMaxBlocksPerFetch if the step fetches them.
  std::vector<BlockIndex> blocks;

  friend bool operator==(const MergeStep&, const MergeStep&) = default;
};

/// What a replica must take from another to have merged it (rules R1 and R6).
struct ChunkDifference {
  std::vector<MergeStep> steps;
  /// The source's seal is newer, and is adopted after the steps.
  bool adopts_seal = false;
  /// The needed blocks that are unknown at the source, ascending, in each layer that has any.
  absl::btree_map<LayerId, std::vector<BlockIndex>> unknown_blocks;
};

/// The versions in one replica of a chunk, indexed by layer and block.
class ChunkImage {
 public:
  ChunkImage() = default;
  /// Holds what `layers`, which carry one seal, become when they are folded with `layer_map`.
  explicit ChunkImage(std::span<const ChunkFragment> layers, const LayerMap& layer_map = {});

  [[nodiscard]] Version get_seal() const { return seal_; }
  void remove_seal() { seal_ = {}; }
  [[nodiscard]] const BlockTable& get_layer(LayerId layer_id) const;
  /// Overwrites the blocks that `fragment` covers.
  void add_fragment(LayerId layer_id, const ChunkFragment& fragment) {
    layers_[layer_id].add_fragment(fragment);
  }

  /// Returns a hash of the versions in each range. A range with an unknown block hashes
  /// differently, so that a source offers its copy of that block.
  [[nodiscard]] std::array<Digest, kRangesPerChunk> compute_range_digests() const;

  /// Compares the versions in each layer, and not the seals.
  [[nodiscard]] bool has_same_blocks(const ChunkImage& other) const;

  [[nodiscard]] ChunkDifference plan_merge(const ChunkImage& source) const;

  /// Returns the blocks at the ascending `indexes` in each layer, and at least one fragment.
  [[nodiscard]] std::vector<ChunkFragment> build_layers(std::span<const BlockIndex> indexes) const;
  [[nodiscard]] std::vector<ChunkFragment> build_layers() const;

 private:
  void plan_layer(LayerId layer_id, const ChunkImage& source, ChunkDifference& plan) const;

  Version seal_;
  absl::btree_map<LayerId, BlockTable> layers_;
};

}  // namespace kobalt
