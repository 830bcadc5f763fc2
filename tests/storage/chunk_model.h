#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <vector>

#include "block_pattern.h"
#include "storage/disk_store.h"

namespace kobalt {

/// The content identities of the blocks that were damaged. A read may report them as unknown.
using DamagedBlocks = absl::btree_set<BlockIdentity>;

/// One replica of one chunk, as the contract of DiskStore describes it. It shares no code with the
/// store.
class ChunkModel {
 public:
  explicit ChunkModel(const ChunkKey& key) : key_(key) {}
  /// Every block of `layers` that is not discarded becomes data.
  ChunkModel(const ChunkSummary& summary, std::span<const ChunkFragment> layers);

  /// These three return false, with no effect, where the store must fail with kConflict.
  bool merge_fragment(const ChunkFragment& fragment) { return adopt_seal({}, {&fragment, 1}); }
  bool adopt_seal(Version seal, std::span<const ChunkFragment> layers);
  bool seal_chunk(Version seal, Digest expected_digest);
  /// Folds the lowest layer that needs it, or with no map deletes the lowest layer and, after the
  /// last one, the chunk. Returns false if there is nothing to do.
  bool remove_layer(const std::optional<LayerMap>& layer_map);

  [[nodiscard]] bool matches_read(const LayerSet& layers, BlockRange range, ReadMode mode,
                                  const ChunkFragment& fragment,
                                  const DamagedBlocks& damaged_blocks) const;
  [[nodiscard]] bool matches_layers(std::span<const ChunkFragment> fragments,
                                    const DamagedBlocks& damaged_blocks) const;
  [[nodiscard]] ChunkSummary get_summary() const { return {key_, digest_, highest_version_}; }
  [[nodiscard]] std::uint64_t count_data_blocks() const;
  /// Returns 0 if the chunk has no data.
  [[nodiscard]] LayerId find_highest_data_layer() const;
  [[nodiscard]] std::uint64_t count_layers() const { return layers_.size(); }
  /// Returns the blocks without their data, and a data block as `data_content`.
  [[nodiscard]] std::vector<ChunkFragment> describe_layers(BlockContent data_content) const;

  friend bool operator==(const ChunkModel&, const ChunkModel&) = default;

 private:
  struct Block {
    /// The default value for an absent block.
    Version version;
    BlockContent content = BlockContent::kZero;

    friend bool operator==(const Block&, const Block&) = default;
  };
  using Blocks = std::vector<Block>;

  static Blocks expand_extents(const ChunkFragment& fragment);
  static bool is_absent(const Block& block) { return block.version == Version{}; }
  /// Removes the empty layers, and computes the summary.
  void update_summary();

  ChunkKey key_;
  Version seal_;
  std::map<LayerId, Blocks> layers_;
  Digest digest_ = 0;
  Version highest_version_;
};

}  // namespace kobalt
