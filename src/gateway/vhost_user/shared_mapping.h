#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <span>

#include "gateway/vhost_user/protocol.h"

namespace kobalt::vhost_user {

using FaultFlag = std::shared_ptr<std::atomic<bool>>;

/// A writable mapping of a front end's file. If an access fails, because the file was truncated or
/// has no free page, the mapping becomes private zeros, so that only that front end is affected.
class SharedMapping {
 public:
  /// `range` may start at any offset that is a multiple of 8. A failed access sets `fault_flag`.
  static Result<SharedMapping> map_file(
      const FileDescriptor& file, FileRange range,
      FaultFlag fault_flag = std::make_shared<std::atomic<bool>>());

  [[nodiscard]] std::span<std::byte> get_bytes() const { return bytes_; }

 private:
  std::shared_ptr<std::byte> pages_;
  std::span<std::byte> bytes_;
};

}  // namespace kobalt::vhost_user
