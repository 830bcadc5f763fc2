#pragma once

#include <cstdint>
#include <utility>

#include "gateway/block/executor.h"

namespace kobalt {

/// Reads one sector, which succeeds only if no later attachment has fenced the volume. Destruction
/// cancels the read.
class FenceCheck final : private RequestSource {
 public:
  /// `success_handler` never runs if the read fails, or if memory is short.
  FenceCheck(Executor& executor, std::uint64_t offset_bytes, Task success_handler)
      : executor_(executor), success_handler_(std::move(success_handler)) {
    const GuestRequest request{.offset_bytes = offset_bytes, .size_bytes = kSectorBytes};
    if (executor.get_memory().try_charge(request.get_cost_bytes())) {
      executor.submit_request(*this, request, {});
    }
  }
  FenceCheck(const FenceCheck&) = delete;
  FenceCheck& operator=(const FenceCheck&) = delete;
  ~FenceCheck() override { executor_.remove_source(*this); }

 private:
  void handle_completion(const GuestRequest& request, Result<GuestReply> reply) override {
    executor_.get_memory().release_bytes(request.get_cost_bytes());
    if (reply) {
      success_handler_();
    }
  }

  Executor& executor_;
  Task success_handler_;
};

}  // namespace kobalt
