#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "io/event_loop.h"

namespace kobalt {

/// The memory and the pipe that the SpliceSenders of one event loop share.
class SplicePool;

/// Passes the output of one socket to the kernel by reference, with vmsplice and splice, which
/// saves the allocation of socket memory and the copy into it.
///
/// The kernel reads such memory until the peer has acknowledged it, and for a peer on the same host
/// until that has read it. No system call reports the latter, so a region is reused only after
/// confirm_receipt. The memory is for authenticated ciphertext alone: a redundant retransmission
/// that is still queued then may carry its next content.
class SpliceSender {
 public:
  /// For less, the second system call costs more than the copy.
  static constexpr std::size_t kMinOutputBytes = std::size_t{32} << 10;
  /// The regions of one pool, and of one sender, so that a paused peer leaves most to the others.
  static constexpr std::size_t kPoolRegionCount = 60;
  static constexpr std::size_t kMaxSenderRegionCount = 15;

  /// Lets every pool provide memory from now on. The process must ignore SIGPIPE, which splice has
  /// no flag to suppress.
  static void enable_pools();
  /// An unused pool holds no memory and no descriptor.
  static std::shared_ptr<SplicePool> create_pool(EventLoop& loop);

  explicit SpliceSender(std::shared_ptr<SplicePool> pool) : pool_(std::move(pool)) {}
  SpliceSender(const SpliceSender&) = delete;
  SpliceSender& operator=(const SpliceSender&) = delete;
  /// Frees the regions. A peer on the same host that has yet to read one may then get other bytes,
  /// which fail its authentication, so it loses the rest of the closed connection.
  ~SpliceSender();

  /// Returns StreamHandler::kOutputSpaceBytes for the next send_region, or nothing.
  std::span<std::byte> acquire_region();
  /// Like send, for the first `size_bytes` of the last acquired region. They encode the stream up
  /// to `end_position`, and stay valid until the next call.
  ssize_t send_region(int socket, std::size_t size_bytes, std::uint64_t end_position);
  /// See Stream::confirm_receipt.
  void confirm_receipt(std::uint64_t position);

 private:
  struct Region {
    std::byte* memory = nullptr;
    std::uint64_t end_position = UINT64_MAX;
  };

  std::shared_ptr<SplicePool> pool_;
  /// In the order of sending.
  std::vector<Region> regions_;
};

}  // namespace kobalt
