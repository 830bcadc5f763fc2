#include "protocol/rpc/request_table.h"

#include <algorithm>
#include <utility>

namespace kobalt {

RequestTable::Request& RequestTable::add_request(TimePoint deadline, Callback<Message> callback) {
  const std::size_t index = slots_.acquire_slot();
  KOBALT_CHECK(index < kCapacity);
  Request& slot = slots_[index];
  slot.request_id = (++last_sequence_ * kCapacity) + index;
  slot.deadline = deadline;
  slot.callback = std::move(callback);
  return slot;
}

RequestTable::Request RequestTable::take_request(std::uint64_t request_id) {
  const std::size_t index = request_id % kCapacity;
  if (request_id == 0 || index >= slots_.get_slots().size() ||
      slots_[index].request_id != request_id) {
    return {};
  }
  return slots_.take_value(index);
}

std::vector<Callback<Message>> RequestTable::take_expired_requests(TimePoint time) {
  std::vector<std::uint64_t> request_ids;
  for (const Request& slot : slots_.get_slots()) {
    if (slot.request_id != 0 && slot.deadline <= time) {
      request_ids.push_back(slot.request_id);
    }
  }
  std::ranges::sort(request_ids);
  std::vector<Callback<Message>> callbacks;
  callbacks.reserve(request_ids.size());
  for (const std::uint64_t request_id : request_ids) {
    callbacks.push_back(take_request(request_id).callback);
  }
  return callbacks;
}

TimePoint RequestTable::find_earliest_deadline() const {
  const std::vector<Request>& slots = slots_.get_slots();
  return slots.empty() ? TimePoint::max()
                       : std::ranges::min_element(slots, {}, &Request::deadline)->deadline;
}

}  // namespace kobalt
