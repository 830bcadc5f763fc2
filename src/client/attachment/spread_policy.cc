#include "client/attachment/spread_policy.h"

#include <algorithm>

namespace kobalt {
namespace {

constexpr double kSaturatedLoad = 0.92;
/// What each thread may have after a helper was removed.
constexpr double kSustainableLoad = 0.75;
constexpr double kIdleLoad = 0.5;

}  // namespace

std::optional<std::size_t> SpreadPolicy::update_helpers(std::span<const double> loads,
                                                        double operation_rate,
                                                        bool may_add_helper) {
  if (mode_ != SpreadMode::kByLoad) {
    return mode_ == SpreadMode::kRotating ? rotate_helpers(loads.size()) : std::nullopt;
  }
  if (operation_rate < kMinOperationRate / 2) {
    helpers_.clear();
  }
  const double home_load = loads[home_index_];
  double total_load = home_load;
  for (const std::size_t helper : helpers_) {
    total_load += loads[helper];
  }
  const auto busiest =
      std::ranges::max_element(helpers_, {}, [&](std::size_t helper) { return loads[helper]; });
  const bool is_helper_saturated = !helpers_.empty() && loads[*busiest] >= kSaturatedLoad;
  // Beside an idle helper, the home thread is saturated by other volumes.
  const bool can_relieve_home =
      helpers_.empty() || (helpers_.size() == 1 && loads[*busiest] >= kIdleLoad);
  const bool needs_helper = home_load >= kSaturatedLoad ? can_relieve_home : is_helper_saturated;
  if (needs_helper && may_add_helper && operation_rate >= kMinOperationRate &&
      helpers_.size() < kMaxHelperCount) {
    if (const std::optional<std::size_t> helper = find_idle_thread(loads, 0)) {
      return helpers_.emplace_back(*helper);
    }
  }
  // In the second case the helper is busy with other volumes.
  if (!helpers_.empty() &&
      (total_load < kSustainableLoad * helpers_.size() ||
       (is_helper_saturated && helpers_.size() == 1 && home_load < kIdleLoad))) {
    helpers_.erase(busiest);
  }
  return std::nullopt;
}

std::optional<std::size_t> SpreadPolicy::rotate_helpers(std::size_t thread_count) {
  if (const auto helper = find_idle_thread(std::vector<double>(thread_count), seed_)) {
    return helpers_.emplace_back(*helper);
  }
  helpers_.clear();
  ++seed_;
  return std::nullopt;
}

std::optional<std::size_t> SpreadPolicy::find_idle_thread(std::span<const double> loads,
                                                          std::size_t first_index) const {
  for (std::size_t offset = 0; offset < loads.size(); ++offset) {
    const std::size_t index = (first_index + offset) % loads.size();
    if (index != home_index_ && loads[index] < kIdleLoad &&
        std::ranges::count(helpers_, index) == 0) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace kobalt
