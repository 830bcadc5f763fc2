#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/slot_table.h"
#include "gateway/vhost_user/block_format.h"
#include "gateway/vhost_user/request_admission.h"

namespace kobalt::vhost_user {

/// What the queues of one front end share. The references outlive them.
struct DeviceContext {
  Executor& executor;
  const GuestMemory& memory;
  const DiskIdentity& identity;
  RequestAdmission& admission;
  /// Runs whenever a queue finds that `memory` has faulted.
  std::function<void()> fault_handler;
};

/// Carries out the requests of one virtqueue. A write's data is copied out of the guest's memory
/// first, so the checksums and all replicas agree whatever the guest does meanwhile.
class RequestRunner final : private RequestSource {
 public:
  /// `progress_handler` runs when start_requests or publish_completions may have new work. It must
  /// not call into this object. `queue` outlives it.
  RequestRunner(EventLoop& loop, const DeviceContext& context, Virtqueue& queue,
                Task progress_handler);
  ~RequestRunner() override;

  /// Starts a bounded amount of work, and returns whether more may be ready. Without
  /// `takes_new_requests`, it starts only what was taken before. Fails if the queue is broken,
  /// or a request's status cannot be stored. That request stays pending, because its guest would
  /// take the status byte's earlier value for the result.
  Result<bool> start_requests(bool takes_new_requests);
  /// Lets the writes start that wait for complete ones. Runs after publish_completions.
  void release_completed_writes();

  /// Returns whether every request that was taken from the queue is complete.
  [[nodiscard]] bool is_idle() const { return requests_.get_used_count() == 0; }

 private:
  struct Request {
    DescriptorChain chain;
    BlockCommand command;
    /// A large request runs in pieces, one at a time.
    std::uint64_t completed_bytes = 0;
    std::optional<std::uint64_t> write_id;
  };

  /// Returns false if the queue has no request.
  Result<bool> take_request();
  /// Returns the cost of the piece, or 0 if it must wait for memory.
  std::size_t start_piece(std::size_t request_index);
  void handle_completion(const GuestRequest& piece, Result<GuestReply> reply) override;
  void finish_request(std::size_t request_index, BlockStatus status, std::uint64_t written_bytes);

  DeviceContext context_;
  Virtqueue& queue_;
  Task progress_handler_;
  /// Reused, so that a request allocates nothing.
  SlotTable<Request> requests_;
  /// The requests whose next piece has not started.
  std::deque<std::size_t> waiting_indexes_;
  std::vector<std::uint64_t> completed_write_ids_;
  /// The next result of start_requests.
  std::optional<Error> delivery_error_;
  MemoryRetryTimer memory_timer_;
};

}  // namespace kobalt::vhost_user
