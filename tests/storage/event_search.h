#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "chunk_model.h"

namespace kobalt {

inline constexpr std::uint16_t kMinPieceBlocks = 16;

/// One operation on one chunk, and what the store answered.
struct ChunkEvent {
  /// The mutations come first.
  enum class Kind : std::uint8_t { kMerge, kAdopt, kSeal, kRemove, kRead, kReadLayers, kSummary };

  Kind kind;
  /// What a mutation submitted, or a read returned, without data.
  std::vector<ChunkFragment> fragments;
  Version seal;
  Digest expected_digest = 0;
  /// Set in a fold, and not in a deletion.
  std::optional<LayerMap> layer_map;
  LayerSet layers;
  BlockRange range;
  ReadMode mode = ReadMode::kWithData;
  ChunkSummary summary;
  /// The number of events when this one ended. A summary or a removal takes effect at any time
  /// until then.
  std::optional<std::size_t> end_index;
  /// Empty if the operation did not complete, or failed with kIoError.
  std::optional<Result<void>> result;
  /// Whether the store may apply this merge in pieces, of a multiple of kMinPieceBlocks.
  bool may_be_split = false;
};

/// What the test has done to the disk.
struct InjectedDamage {
  DamagedBlocks blocks;
  /// Whether the store may have found a page to be lost. An operation may then fail with
  /// kRecovering, and a fold may skip a chunk.
  bool may_have_lost_page = false;
};

/// Searches for a subset of the unfinished mutations in `events`, and for times of the steps of
/// each removal, that explain every result when the events are applied to `model` in order. Returns
/// the final model, or nothing.
[[nodiscard]] std::optional<ChunkModel> explain_events(const ChunkModel& model,
                                                       const std::deque<ChunkEvent>& events,
                                                       const InjectedDamage& damage);

}  // namespace kobalt
