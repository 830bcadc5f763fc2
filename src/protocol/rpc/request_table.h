#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "base/slot_table.h"
#include "base/types.h"
#include "protocol/messages/message.h"

namespace kobalt {

/// The unanswered requests of one connection. A request id contains the index of its slot, so no
/// operation hashes or, once the table has grown, allocates.
class RequestTable {
 public:
  static constexpr std::size_t kCapacity = 65536;

  struct Request {
    /// 0 if the slot is free.
    std::uint64_t request_id = 0;
    TimePoint deadline = TimePoint::max();
    /// The caller sets it to FrameStream::get_send_position after the request.
    std::uint64_t end_position = 0;
    Callback<Message> callback;
  };

  /// Assigns an id higher than all earlier ones. Requires get_count() < kCapacity.
  /// The reference is valid until the next call.
  Request& add_request(TimePoint deadline, Callback<Message> callback);

  /// Removes a request. The result has an empty callback if there is none with this id.
  Request take_request(std::uint64_t request_id);

  /// Removes the requests whose deadline is at most `time`, and returns them oldest first.
  std::vector<Callback<Message>> take_expired_requests(TimePoint time);

  /// Returns TimePoint::max() for an empty table.
  [[nodiscard]] TimePoint find_earliest_deadline() const;
  [[nodiscard]] std::size_t get_count() const { return slots_.get_used_count(); }

 private:
  SlotTable<Request> slots_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace kobalt
