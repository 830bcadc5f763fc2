#include "client/attachment/spread_policy.h"

#include <algorithm>
#include <cmath>

namespace kobalt {
namespace {

/// The thread's iterations then take 125 us or more.
constexpr double kSaturatedLoad = 0.6;
/// A thread below this load takes slots back.
constexpr double kModerateLoad = 0.35;
/// Of two threads. A smaller one does not repay the messages between them.
constexpr double kMinLoadDifference = 0.2;
/// With a smaller one, slots return from another home thread.
constexpr double kRetentionDifference = 0.05;
/// A generous estimate of the load that one slot adds.
constexpr double kSlotLoad = 0.1;
constexpr double kLightLoad = 0.2;
/// Below this, slots return at once, because a helper doubles the latency of a single request.
constexpr double kNegligibleLoad = 0.02;

/// The kernel queues threads on busy cores well before the last core is in use. So a spare thread
/// needs this share of the cores to be idle, or this number.
constexpr double kIdleCoreShare = 1.0 / 3;
constexpr double kIdleCoreCount = 8;
/// It keeps its slots down to this fraction of that.
constexpr double kRetentionFactor = 0.55;

/// Of the last interval in a moving mean.
constexpr double kShortTermWeight = 1.0 / 2;
constexpr double kLongTermWeight = 1.0 / 8;

}  // namespace

SpreadPolicy::SpreadPolicy(std::size_t home_index, int core_count)
    : home_index_(home_index),
      min_idle_core_count_(std::min(kIdleCoreShare * core_count, kIdleCoreCount)) {
  owners_.fill(home_index);
}

void SpreadPolicy::update_slots(std::span<const ThreadState> threads,
                                absl::FunctionRef<double()> measure_idle_cores) {
  record_interval(threads, measure_idle_cores);
  const bool is_machine_full = idle_core_count_ < kRetentionFactor * min_idle_core_count_;
  for (const std::size_t owner : owners_) {
    const bool is_unneeded = std::max(get_load(owner), get_load(home_index_)) < kNegligibleLoad;
    if (owner != home_index_ &&
        (is_unneeded || (is_machine_full && !threads_[owner].has_volumes))) {
      move_slots(owner, home_index_, kSlotCount);
    }
  }
  const std::size_t busiest =
      std::ranges::max(owners_, {}, [this](std::size_t owner) { return get_load(owner); });
  const double load = get_load(busiest);
  unsaturated_count_ = load < kSaturatedLoad ? unsaturated_count_ + 1 : 0;
  if (stable_count_ < kSettleCount) {
    return;
  }
  if (const auto target = load >= kSaturatedLoad ? find_target(busiest) : std::nullopt) {
    const double share = get_excess_load(busiest, *target) / (2 * load);
    move_slots(busiest, *target, std::ceil(share * count_slots(busiest)));
    return;
  }
  reclaim_slot();
  if (unsaturated_count_ >= kConsolidationDelayCount) {
    consolidate_slots();
  }
}

void SpreadPolicy::record_interval(std::span<const ThreadState> threads,
                                   absl::FunctionRef<double()> measure_idle_cores) {
  threads_.resize(threads.size());
  for (std::size_t index = 0; index < threads.size(); ++index) {
    MeanState& mean = threads_[index];
    // A long iteration counts entirely in the interval in which it ends.
    const double load = std::min(threads[index].load, 1.0);
    mean.load += kShortTermWeight * (load - mean.load);
    mean.long_term_load += kLongTermWeight * (load - mean.long_term_load);
    mean.has_volumes = threads[index].has_volumes;
  }
  ++stable_count_;
  if (get_load(home_index_) < kLightLoad && count_slots(home_index_) == kSlotCount) {
    idle_core_count_.reset();
  } else if (const double count = measure_idle_cores(); idle_core_count_) {
    *idle_core_count_ += kLongTermWeight * (count - *idle_core_count_);
  } else {
    // This sample covers the time before the load.
    idle_core_count_ = 0;
  }
}

std::size_t SpreadPolicy::count_slots(std::size_t thread_index) const {
  return std::ranges::count(owners_, thread_index);
}

double SpreadPolicy::get_excess_load(std::size_t first_index, std::size_t second_index) const {
  return std::min(get_load(first_index) - get_load(second_index),
                  threads_[first_index].long_term_load - threads_[second_index].long_term_load);
}

std::optional<std::size_t> SpreadPolicy::find_target(std::size_t source_index) const {
  std::optional<std::size_t> in_use;
  // All home threads try the spare ones in the same order, and so share them.
  std::optional<std::size_t> spare;
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    if (get_load(index) >
        (in_use ? get_load(*in_use) : get_load(source_index) - kMinLoadDifference)) {
      continue;
    }
    if (threads_[index].has_volumes || count_slots(index) > 0) {
      in_use = index;
    } else if (!spare && idle_core_count_ >= min_idle_core_count_) {
      spare = index;
    }
  }
  const std::optional<std::size_t> target = in_use ? in_use : spare;
  return target && get_excess_load(source_index, *target) >= kMinLoadDifference ? target
                                                                                : std::nullopt;
}

void SpreadPolicy::reclaim_slot() {
  for (const std::size_t owner : owners_) {
    if (owner != home_index_ && threads_[owner].has_volumes &&
        get_excess_load(owner, home_index_) > -kRetentionDifference) {
      move_slots(owner, home_index_, 1);
      return;
    }
  }
}

void SpreadPolicy::consolidate_slots() {
  const std::size_t last_helper = std::ranges::max(
      owners_, {}, [this](std::size_t owner) { return owner == home_index_ ? 0 : owner + 1; });
  std::size_t target = home_index_;
  for (const std::size_t owner : owners_) {
    if (get_load(home_index_) >= kModerateLoad && owner != last_helper &&
        get_load(owner) < get_load(target)) {
      target = owner;
    }
  }
  if (last_helper != home_index_ && get_load(target) < kModerateLoad) {
    move_slots(last_helper, target, std::ceil((kModerateLoad - get_load(target)) / kSlotLoad));
  }
}

void SpreadPolicy::move_slots(std::size_t source_index, std::size_t target_index,
                              std::size_t slot_count) {
  // The stride keeps the slots of each thread apart, so that a small volume is divided too.
  constexpr std::size_t kStride = 5;
  for (std::size_t step = 0; step < kSlotCount && slot_count > 0; ++step) {
    if (std::size_t& owner = owners_[step * kStride % kSlotCount]; owner == source_index) {
      owner = target_index;
      --slot_count;
    }
  }
  stable_count_ = 0;
}

}  // namespace kobalt
