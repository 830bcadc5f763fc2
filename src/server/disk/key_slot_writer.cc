#include "server/disk/key_slot_writer.h"

#include <utility>

#include "security/key_slot.h"

namespace kobalt {

KeySlotWriter::KeySlotWriter(BlockDevice& device, Buffer block, Callback<void> callback)
    : device_(device), block_(std::move(block)), callback_(std::move(callback)) {
  compare_slot();
}

void KeySlotWriter::compare_slot() {
  const Buffer stored = Buffer::allocate(kBlockBytes);
  device_.read_blocks(kKeySlotOffsetsBytes[slot_index_], stored,
                      lifetime_.guard([this, stored](const Result<void>& read) {
                        read&& to_string_view(stored.get_span()) ==
                                to_string_view(block_.get_span())
                            ? finish_slot({})
                            : write_slot();
                      }));
}

void KeySlotWriter::write_slot() {
  device_.write_blocks(
      kKeySlotOffsetsBytes[slot_index_], block_, lifetime_.guard([this](Result<void> written) {
        written ? device_.flush_writes(lifetime_.guard(
                      [this](Result<void> flushed) { finish_slot(std::move(flushed)); }))
                : finish_slot(std::move(written));
      }));
}

void KeySlotWriter::finish_slot(Result<void> result) {
  has_written_slot_ |= result.has_value();
  if (++slot_index_ < kKeySlotOffsetsBytes.size()) {
    compare_slot();
  } else {
    callback_(has_written_slot_ ? Result<void>() : std::move(result));
  }
}

}  // namespace kobalt
