#include "storage/data_writer.h"

#include <algorithm>

namespace kobalt::storage {
namespace {

constexpr std::size_t kStagingBytes = 256 << 10;
constexpr std::size_t kMinUncopiedBytes = 64 << 10;

}  // namespace

void DataWriter::write_data(BlockAddress address, const Buffer& data) {
  if (data.size() >= kMinUncopiedBytes) {
    const bool is_aligned = reinterpret_cast<std::uintptr_t>(data.data()) % kBlockBytes == 0;
    write_function_(address, is_aligned ? data : Buffer::copy_from(data.get_span()));
    return;
  }
  const bool has_capacity = pending_bytes_ + data.size() <= staging_.size();
  if (!has_capacity || address != pending_address_ + pending_bytes_ / kBlockBytes) {
    submit_pending_write();
    pending_address_ = address;
  }
  if (!has_capacity) {
    staging_ = Buffer::allocate(kStagingBytes);
  }
  copy_bytes(data.get_span(), staging_.data() + pending_bytes_);
  pending_bytes_ += data.size();
}

void DataWriter::submit_pending_write() {
  if (pending_bytes_ > 0) {
    write_function_(pending_address_, staging_.slice(0, pending_bytes_));
    staging_ = staging_.slice(pending_bytes_, staging_.size() - pending_bytes_);
    pending_bytes_ = 0;
  }
}

}  // namespace kobalt::storage
