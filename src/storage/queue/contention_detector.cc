#include "storage/queue/contention_detector.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace kobalt::storage {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 25ms;
/// The time constant with which a load decays.
constexpr Duration kLoadMemory = 500ms;
/// A volume that sends a request this often always finds a short queue.
constexpr Duration kProtectionTime = 5s;
constexpr Duration kBacklogProtectionTime = 1s;
constexpr Duration kSharingTime = 1s;
constexpr Duration kMinSaturationTime = 100ms;
constexpr Duration kMaxExcessGap = 50ms;
constexpr Duration kMaxDrainTime = 100ms;

}  // namespace

void ContentionDetector::Owner::advance_time(TimePoint now) {
  const Duration elapsed_time = now - std::exchange(update_time, now);
  if (unfinished_cost > 0) {
    load += static_cast<double>(elapsed_time.count()) * static_cast<double>(unfinished_cost);
    busy_time += elapsed_time;
  }
}

void ContentionDetector::record_arrival(TimePoint now, VolumeId owner_id, IoCost cost,
                                        IoCost window_size) {
  if (now - period_start_time_ >= kPeriod) {
    finish_period(now);
  }
  Owner& owner = owners_[owner_id];
  owner.advance_time(now);
  if (owner_id != kBackgroundId && unfinished_cost_ - owner.unfinished_cost > window_size &&
      is_below_share(owner)) {
    contention_end_time_ = owner.protection_end_time = now + kProtectionTime;
  }
  owner.unfinished_cost += cost;
  unfinished_cost_ += cost;
  if (unfinished_cost_ > window_size) {
    first_excess_time_ = now > last_excess_time_ + kMaxExcessGap ? now : first_excess_time_;
    last_excess_time_ = now;
  }
  if (std::exchange(last_owner_id_, owner_id).value_or(owner_id) != owner_id) {
    sharing_end_time_ = now + kSharingTime;
  }
}

bool ContentionDetector::is_saturated(TimePoint now) const {
  return now <= last_excess_time_ + kMaxExcessGap && now >= first_excess_time_ + kMinSaturationTime;
}

void ContentionDetector::record_completion(TimePoint now, VolumeId owner_id, IoCost cost) {
  Owner& owner = owners_.at(owner_id);
  owner.advance_time(now);
  owner.unfinished_cost -= cost;
  unfinished_cost_ -= cost;
  period_completed_cost_ += cost;
}

void ContentionDetector::finish_period(TimePoint now) {
  const bool has_exceeded_window = last_excess_time_ >= period_start_time_;
  const Duration period = now - std::exchange(period_start_time_, now);
  const double decay = 1.0 * kLoadMemory / (kLoadMemory + period);
  double load_sum = 0;
  double square_sum = 0;
  bool is_backlogged = unfinished_cost_ > period_completed_cost_ * (1.0 * kMaxDrainTime / period);
  for (auto& [owner_id, owner] : owners_) {
    owner.advance_time(now);
    owner.load *= decay;
    load_sum += owner.load;
    square_sum += owner.load * owner.load;
    is_backlogged |= owner_id == kBackgroundId && 2 * owner.busy_time >= period;
  }
  typical_load_ = load_sum > 0 ? square_sum / load_sum : 0;
  period_completed_cost_ = 0;
  if (has_exceeded_window && is_backlogged && now < sharing_end_time_) {
    backlog_end_time_ = now + kBacklogProtectionTime;
  }

  contention_end_time_ = backlog_end_time_;
  for (auto entry = owners_.begin(); entry != owners_.end();) {
    Owner& owner = entry->second;
    const bool is_active = std::exchange(owner.busy_time, {}) > Duration::zero();
    if (is_active && !is_below_share(owner)) {
      owner.protection_end_time = TimePoint::min();
    }
    contention_end_time_ = std::max(contention_end_time_, owner.protection_end_time);
    // Under one sector for the whole of kLoadMemory, or little beside the others.
    const bool is_negligible = owner.load < std::max(1.0 * kLoadMemory.count(), typical_load_ / 16);
    const bool is_obsolete =
        owner.unfinished_cost == 0 && owner.protection_end_time <= now && is_negligible;
    entry = is_obsolete ? owners_.erase(entry) : std::next(entry);
  }
  check_invariants();
}

void ContentionDetector::check_invariants() const {
  IoCost total_cost = 0;
  for (const auto& [owner_id, owner] : owners_) {
    KOBALT_CHECK(owner.unfinished_cost >= 0 && owner.protection_end_time <= contention_end_time_);
    total_cost += owner.unfinished_cost;
  }
  KOBALT_CHECK(total_cost == unfinished_cost_);
}

}  // namespace kobalt::storage
