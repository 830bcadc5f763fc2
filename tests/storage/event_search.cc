#include "event_search.h"

#include <algorithm>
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
  };

  EventSearch(const std::deque<ChunkEvent>& events, const InjectedDamage& damage)
      : events_(events), damage_(damage) {}

  std::optional<ChunkModel> search_from(Node node) {
    if (++branch_count_ > kMaxBranchCount) {
      return std::nullopt;
    }
    for (;; ++node.index) {
      std::erase_if(node.unmatched_summaries, [&](const ChunkEvent* event) {
        return event->summary == node.model.get_summary();
      });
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
    return apply_mutation(event, next.model) && next.model != node.model
               ? search_from(std::move(next))
               : std::nullopt;
  }

  std::optional<ChunkModel> search_with_partial_merge(const Node& node) {
    const ChunkEvent& event = events_[node.index];
    if (!event.may_be_split || (event.result && event.result->has_value())) {
      return std::nullopt;
    }
    ChunkFragment prefix = event.fragments.at(0);
    BlockRange& range = prefix.extents.at(0).range;
    for (const auto block_count = std::exchange(range.block_count, kMinPieceBlocks);
         range.block_count < block_count; range.block_count += kMinPieceBlocks) {
      Node next = node;
      ++next.index;
      if (!next.model.merge_fragment(prefix) || next.model == node.model) {
        continue;
      }
      if (auto model = search_from(std::move(next))) {
        return model;
      }
    }
    return std::nullopt;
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
        return apply_mutation(event, node.model)
                   ? result.has_value()
                   : !result && result.error().code == ErrorCode::kConflict;
    }
  }

  const std::deque<ChunkEvent>& events_;
  const InjectedDamage& damage_;
  int branch_count_ = 0;
};

}  // namespace

std::optional<ChunkModel> explain_events(const ChunkModel& model,
                                         const std::deque<ChunkEvent>& events,
                                         const InjectedDamage& damage) {
  return EventSearch(events, damage).search_from({model});
}

}  // namespace kobalt
