#include "backup/pack_slots.h"

#include <condition_variable>
#include <map>
#include <mutex>

namespace kobalt {
namespace {

struct SharedSlots {
  /// Also guards PackSlots::used_count_.
  std::mutex mutex;
  std::condition_variable release_condition;
  /// By target key.
  std::map<std::string, std::size_t> used_counts;
};

SharedSlots& get_shared_slots() {
  static SharedSlots slots;
  return slots;
}

}  // namespace

void PackSlots::wait_for_slot() {
  SharedSlots& shared = get_shared_slots();
  std::unique_lock lock(shared.mutex);
  std::size_t& shared_count = shared.used_counts[target_key_];
  shared.release_condition.wait(lock,
                                [&] { return used_count_ == 0 || shared_count < kSharedCount; });
  shared_count += used_count_++ == 0 ? 0 : 1;
}

void PackSlots::release_slot() {
  SharedSlots& shared = get_shared_slots();
  const std::scoped_lock lock(shared.mutex);
  shared.used_counts[target_key_] -= --used_count_ == 0 ? 0 : 1;
  shared.release_condition.notify_all();
}

}  // namespace kobalt
