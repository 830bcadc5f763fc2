#pragma once

#include <libnbd.h>
#include <poll.h>

#include <array>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "loadgen/data_verifier.h"
#include "nbd_reply.h"

namespace kobalt::guests {

/// What a guest sends for a request of IoType::kDiscard.
enum class RangeCommand : std::uint8_t { kTrim, kWriteZeroes, kBlockStatus };

struct Completion {
  IoRequest request;
  TimePoint due_time;
};

/// One NBD connection on which every read is verified. Not thread-safe.
///
/// libnbd performs only the handshake, because it makes four receive calls per read, which would
/// limit the main job. Like libnbd and QEMU, it sends each header and payload with its own call.
class NbdGuest {
 public:
  /// `is_verified` is false only for a control, which stores nothing.
  static Result<std::unique_ptr<NbdGuest>> connect_export(const std::string& uri,
                                                          std::uint64_t volume_seed,
                                                          bool is_verified);

  [[nodiscard]] std::uint64_t get_size_bytes() const { return nbd_get_size(handle_.get()); }
  [[nodiscard]] std::size_t get_pending_count() const {
    return slots_.size() - free_cookies_.size();
  }

  Result<void> submit_request(const IoRequest& request, RangeCommand command, TimePoint due_time);

  [[nodiscard]] pollfd get_poll_entry() const;
  /// Appends to `completions`. Fails on an error reply or a read with wrong data.
  Result<void> handle_events(int events, std::vector<Completion>& completions);

 private:
  using Handle = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

  struct Slot : Completion {
    bool is_pending = false;
    /// 0 unless the request changes data.
    WriteStamp stamp = 0;
    std::vector<WriteStamp> min_stamps;
    std::array<std::byte, nbd::kRequestHeaderBytes> header{};
    Buffer payload;
  };

  NbdGuest(Handle handle, std::uint64_t volume_seed, bool is_verified)
      : handle_(std::move(handle)),
        socket_(nbd_aio_get_fd(handle_.get())),
        verifier_({.volume_seed = volume_seed, .range_bytes = get_size_bytes()}),
        is_verified_(is_verified) {}

  /// Tells the verifier about the request, and fills its payload.
  nbd::Command begin_request(Slot& slot, RangeCommand command);
  Result<void> send_output();
  Result<void> receive_replies(std::vector<Completion>& completions);
  Result<Completion> finish_request(const NbdReply& reply);

  Handle handle_;
  int socket_;
  DataVerifier verifier_;
  bool is_verified_;
  /// By cookie.
  std::deque<Slot> slots_;
  std::vector<std::uint64_t> free_cookies_;
  /// The unsent parts of the slots.
  std::deque<ByteSpan> output_;
  /// It starts with `input_bytes_` of an incomplete reply.
  std::vector<std::byte> input_;
  std::size_t input_bytes_ = 0;
};

}  // namespace kobalt::guests
