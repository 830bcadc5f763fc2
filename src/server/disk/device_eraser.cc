#include "server/disk/device_eraser.h"

#include <utility>

#include "base/units.h"

namespace kobalt {
namespace {

constexpr std::uint64_t kPieceBytes = kMiB;

}  // namespace

DeviceEraser::DeviceEraser(BlockDevice& device, Callback<void> callback)
    : device_(device),
      callback_(std::move(callback)),
      offset_bytes_(device.get_size_bytes()),
      zeros_(Buffer::allocate_zeroed(kPieceBytes)) {
  erase_previous_piece();
}

Callback<void> DeviceEraser::continue_with(Task next) {
  return lifetime_.guard([this, next = std::move(next)](Result<void> result) mutable {
    result ? next() : callback_(std::move(result));
  });
}

void DeviceEraser::erase_previous_piece() {
  const std::uint64_t end_bytes =
      std::exchange(offset_bytes_, (offset_bytes_ - 1) / kPieceBytes * kPieceBytes);
  if (offset_bytes_ == 0) {
    device_.flush_writes(continue_with([this] { write_zeros(kPieceBytes); }));
    return;
  }
  // Writing only what is not zeros keeps a sparse file or a thin volume small.
  const Buffer piece = Buffer::allocate(end_bytes - offset_bytes_);
  device_.read_blocks(
      offset_bytes_, piece, lifetime_.guard([this, piece](const Result<void>& read) {
        const bool is_blank =
            read && to_string_view(zeros_.get_span()).starts_with(to_string_view(piece.get_span()));
        is_blank ? erase_previous_piece() : write_zeros(piece.size());
      }));
}

void DeviceEraser::write_zeros(std::size_t size_bytes) {
  device_.write_blocks(offset_bytes_, zeros_.slice(0, size_bytes), continue_with([this] {
                         offset_bytes_ > 0 ? erase_previous_piece()
                                           : device_.flush_writes(std::move(callback_));
                       }));
}

}  // namespace kobalt
