#include "event_search.h"

#include <algorithm>
#include <set>
#include <utility>

namespace kobalt {
namespace {

using Kind = ChunkEvent::Kind;

/// Ends the search for a history that has no explanation in reasonable time.
constexpr int kMaxBranchCount = 200'000;

bool apply_mutation(const ChunkEvent& event, ChunkModel& model) {
  if (event.kind == Kind::kMerge) {
    return model.merge_fragment(event.fragments.at(0));
  }
  return event.kind == Kind::kAdopt ? model.adopt_seal(event.seal, event.fragments)
                                    : model.seal_chunk(event.seal, event.expected_digest);
}

/// Has one bit for each kMinPieceBlocks of a write.
using PieceMask = std::uint64_t;
static_assert(kBlocksPerChunk / kMinPieceBlocks <= 64);

std::vector<BlockExtent> list_pieces(const ChunkEvent& write) {
  std::vector<BlockExtent> pieces;
  const BlockExtent& extent = write.fragments.at(0).extents.at(0);
  for (int offset = 0; offset < extent.range.block_count; offset += kMinPieceBlocks) {
    pieces.emplace_back(extent).range = {
        static_cast<std::uint16_t>(extent.range.first_block + offset),
        static_cast<std::uint16_t>(
            std::min<int>(kMinPieceBlocks, extent.range.block_count - offset))};
  }
  return pieces;
}

bool has_returned_piece(const ChunkEvent& event, const BlockExtent& piece) {
  const auto matches_piece = [&](const BlockExtent& extent) {
    return extent.version == piece.version &&
           extent.range.first_block < piece.range.get_end_block() &&
           piece.range.first_block < extent.range.get_end_block();
  };
  return event.kind > Kind::kRemove &&
         std::ranges::any_of(event.fragments, [&](const ChunkFragment& fragment) {
           return std::ranges::any_of(fragment.extents, matches_piece);
         });
}

/// A depth-first search through the choices that the contract leaves to the store.
class EventSearch {
 public:
  /// The state before one event.
  struct Node {
    ChunkModel model;
    std::size_t index = 0;
    const ChunkEvent* running_removal = nullptr;
    /// The summaries that no state since their submission has matched.
    std::vector<const ChunkEvent*> unmatched_summaries;

    void match_summaries() {
      std::erase_if(unmatched_summaries, [this](const ChunkEvent* event) {
        return event->summary == model.get_summary();
      });
    }
  };

  /// Without `allows_gaps`, a split write stores only a prefix of its pieces.
  EventSearch(const std::deque<ChunkEvent>& events, const InjectedDamage& damage, bool allows_gaps)
      : events_(events), damage_(damage), allows_gaps_(allows_gaps) {}

  std::optional<ChunkModel> search_from(Node node) {
    if (++branch_count_ > kMaxBranchCount) {
      return std::nullopt;
    }
    for (;; ++node.index) {
      node.match_summaries();
      if (const ChunkEvent* removal = node.running_removal) {
        Node next = node;
        const bool has_step = next.model.remove_layer(removal->layer_map);
        if (auto model = has_step ? search_from(std::move(next)) : std::nullopt) {
          return model;
        }
        if (node.index == removal->end_index && has_step && removal->result &&
            !(removal->layer_map && damage_.may_have_lost_page)) {
          return std::nullopt;
        }
        node.running_removal = node.index == removal->end_index ? nullptr : removal;
      }
      if (std::ranges::count(node.unmatched_summaries, node.index, &ChunkEvent::end_index) > 0) {
        return std::nullopt;
      }
      if (node.index == events_.size()) {
        return std::move(node.model);
      }
      if (auto model = search_with_unfinished_mutation(node)) {
        return model;
      }
      if (auto model = search_with_partial_merge(node)) {
        return model;
      }
      if (!apply_event(events_[node.index], node)) {
        return std::nullopt;
      }
    }
  }

 private:
  std::optional<ChunkModel> search_with_unfinished_mutation(const Node& node) {
    const ChunkEvent& event = events_[node.index];
    if (event.result || event.kind >= Kind::kRemove) {
      return std::nullopt;
    }
    Node next = node;
    ++next.index;
    return apply_whole_mutation(event, next) && next.model != node.model
               ? search_from(std::move(next))
               : std::nullopt;
  }

  std::optional<ChunkModel> search_with_partial_merge(const Node& node) {
    const ChunkEvent& event = events_[node.index];
    if (!event.may_be_split || (event.result && event.result->has_value())) {
      return std::nullopt;
    }
    for (const PieceMask mask : list_partial_outcomes(node.index)) {
      Node next = node;
      ++next.index;
      apply_pieces(event, mask, next);
      if (next.model == node.model) {
        continue;
      }
      if (auto model = search_from(std::move(next))) {
        return model;
      }
    }
    return std::nullopt;
  }

  /// A full disk refuses each piece separately. There are too many subsets to try, so one with gaps
  /// consists of a prefix, the pieces that a later read has returned, and one further piece.
  [[nodiscard]] std::set<PieceMask> list_partial_outcomes(std::size_t event_index) const {
    const std::vector<BlockExtent> pieces = list_pieces(events_[event_index]);
    PieceMask returned = 0;
    for (std::size_t index = 0; allows_gaps_ && index < pieces.size(); ++index) {
      const bool is_returned = std::any_of(
          events_.begin() + static_cast<std::ptrdiff_t>(event_index), events_.end(),
          [&](const ChunkEvent& event) { return has_returned_piece(event, pieces[index]); });
      returned |= is_returned ? PieceMask{1} << index : 0;
    }
    std::set<PieceMask> masks;
    for (std::size_t count = 0; count < pieces.size(); ++count) {
      const PieceMask prefix = (PieceMask{1} << count) - 1;
      masks.insert({prefix, prefix | returned});
      for (std::size_t index = count; allows_gaps_ && index < pieces.size(); ++index) {
        masks.insert(prefix | returned | PieceMask{1} << index);
      }
    }
    // A write that has failed lacks at least one piece.
    masks.erase(~PieceMask{0} >> (64 - pieces.size()));
    return masks;
  }

  /// A summary that was submitted before the write may take effect between two of its pieces.
  static void apply_pieces(const ChunkEvent& event, PieceMask mask, Node& node) {
    for (const BlockExtent& piece : list_pieces(event)) {
      if ((std::exchange(mask, mask >> 1) & 1) != 0) {
        node.model.merge_fragment({.extents = {piece}, .layer_id = event.fragments[0].layer_id});
        node.match_summaries();
      }
    }
  }

  static bool apply_whole_mutation(const ChunkEvent& event, Node& node) {
    if (event.may_be_split && !node.unmatched_summaries.empty()) {
      apply_pieces(event, ~PieceMask{0}, node);
    }
    return apply_mutation(event, node.model);
  }

  /// Returns false if the event's result contradicts the node.
  bool apply_event(const ChunkEvent& event, Node& node) const {
    if (event.kind == Kind::kRemove) {
      node.running_removal = &event;
      return !event.result || event.result->has_value();
    }
    if (!event.result ||
        (damage_.may_have_lost_page && (get_error_code(*event.result) == ErrorCode::kRecovering ||
                                        event.summary.lost_slots.any()))) {
      return true;
    }
    const Result<void>& result = *event.result;
    switch (event.kind) {
      case Kind::kRead:
        return result && node.model.matches_read(event.layers, event.range, event.mode,
                                                 event.fragments.at(0), damage_.blocks);
      case Kind::kReadLayers:
        return result && node.model.matches_layers(event.fragments, damage_.blocks);
      case Kind::kSummary:
        node.unmatched_summaries.push_back(&event);
        return result.has_value();
      default:
        if (!result && result.error().code == ErrorCode::kNoSpace) {
          return true;
        }
        return apply_whole_mutation(event, node)
                   ? result.has_value()
                   : !result && result.error().code == ErrorCode::kConflict;
    }
  }

  const std::deque<ChunkEvent>& events_;
  const InjectedDamage& damage_;
  bool allows_gaps_;
  int branch_count_ = 0;
};

}  // namespace

std::optional<ChunkModel> explain_events(const ChunkModel& model,
                                         const std::deque<ChunkEvent>& events,
                                         const InjectedDamage& damage) {
  std::optional<ChunkModel> result = EventSearch(events, damage, false).search_from({model});
  return result ? result : EventSearch(events, damage, true).search_from({model});
}

}  // namespace kobalt
