#pragma once

#include <cstdint>
#include <vector>

#include "transfer/input.h"

namespace kobalt {

/// The blocks that a VHDX file stores. QEMU reports every byte of such an image as data.
class VhdxBlocks {
 public:
  /// QEMU has accepted `file`, as a disk of `disk_size_bytes`. Fails if a block exceeds the file.
  static Result<VhdxBlocks> read_table(const InputFile& file, std::uint64_t disk_size_bytes);

  /// Skips holes. The result is at least the disk's size if only a hole remains.
  [[nodiscard]] std::uint64_t find_data(std::uint64_t offset_bytes) const;

 private:
  std::uint64_t block_bytes_ = 0;
  /// By block index.
  std::vector<bool> is_stored_;
};

}  // namespace kobalt
