#include "client/attachment/client_group.h"

#include <mutex>
#include <utility>

namespace kobalt {

PositionLedger::List ClientGroup::list_ledgers() {
  const std::shared_lock lock(mutex_);
  return ledgers_;
}

std::size_t ClientGroup::add_member(Thread thread, ShardHost& host,
                                    std::shared_ptr<const PositionLedger> ledger) {
  const std::scoped_lock lock(mutex_);
  ledgers_.push_back(std::move(ledger));
  members_.push_back({std::move(thread), &host});
  return members_.size() - 1;
}

void ClientGroup::remove_member(std::size_t member_index) {
  const std::scoped_lock lock(mutex_);
  members_[member_index] = {};
}

void ClientGroup::post_task(std::size_t member_index, absl::AnyInvocable<void(ShardHost&)> task) {
  const std::shared_lock lock(mutex_);
  if (members_[member_index].host == nullptr) {
    return;
  }
  members_[member_index].thread.post_task([this, member_index, task = std::move(task)]() mutable {
    // Only this thread removes the member, so the pointer stays valid without the lock.
    std::shared_lock lookup_lock(mutex_);
    ShardHost* const host = members_[member_index].host;
    lookup_lock.unlock();
    if (host != nullptr) {
      task(*host);
    }
  });
}

std::vector<std::optional<Duration>> ClientGroup::read_busy_times() {
  const std::shared_lock lock(mutex_);
  std::vector<std::optional<Duration>> times(members_.size());
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].host != nullptr) {
      times[index] = members_[index].thread.read_busy_time();
    }
  }
  return times;
}

}  // namespace kobalt
