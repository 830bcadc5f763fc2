#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/lifetime.h"
#include "io/block_device.h"
#include "io/device_signatures.h"
#include "io/timer.h"

namespace kobalt {

/// The searched offsets of a device at which a signature is no evidence of another program. See
/// docs/reference/disk-format.md.
struct SignatureRecord {
  /// Nothing is known of the later offsets, which the device did not have at the last search.
  std::uint64_t searched_count = 0;
  /// One bit for each offset.
  std::array<std::uint64_t, 2> words{};

  friend bool operator==(const SignatureRecord&, const SignatureRecord&) = default;

  /// Returns an empty record for a block that has none.
  static SignatureRecord decode_block(ByteSpan block);
  [[nodiscard]] Buffer encode_block() const;

  [[nodiscard]] bool has_offset(std::uint32_t index) const;
  void add_offset(std::uint32_t index);
  /// Fails with kConflict for a signature that is newer than the record. On an unencrypted device
  /// only those count that a SignatureTracker notices.
  [[nodiscard]] Result<void> check_signatures(std::span<const EmbeddedSignature> signatures,
                                              bool is_encrypted) const;
};

/// Tells a guest's superblock from the file system of another program. Guests choose the bytes of
/// an unencrypted disk, so only the history of a block can do that: before a write puts a common
/// magic number at a searched offset, that offset is added to the device's SignatureRecord.
class SignatureTracker final : public BlockDevice {
 public:
  SignatureTracker(EventLoop& loop, BlockDevice& device) : device_(device), retry_timer_(loop) {}

  /// Takes the record that the device has, before the first write.
  void adopt_record(const SignatureRecord& record) { record_ = stored_record_ = record; }
  /// Adds the result of a search that preceded the first write, and stores the record. A device
  /// without a record gets none before this call.
  void record_search(std::span<const EmbeddedSignature> signatures);

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  [[nodiscard]] bool is_memory() const override { return device_.is_memory(); }
  [[nodiscard]] bool has_queue() const override { return device_.has_queue(); }
  void read_blocks(std::uint64_t offset_bytes, Buffer destination,
                   Callback<void> callback) override {
    device_.read_blocks(offset_bytes, std::move(destination), std::move(callback));
  }
  void write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override;
  void flush_writes(Callback<void> callback) override { device_.flush_writes(std::move(callback)); }
  void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<void> callback) override {
    device_.discard_blocks(offset_bytes, size_bytes, std::move(callback));
  }

 private:
  /// Adds the offsets at which `data` has a magic number. Returns whether the stored record lacks
  /// one.
  bool add_offsets(std::uint64_t offset_bytes, ByteSpan data);
  void store_record();
  void finish_store(const SignatureRecord& record, const Result<void>& result);

  BlockDevice& device_;
  SignatureRecord record_;
  SignatureRecord stored_record_;
  bool is_storing_ = false;
  /// The writes that wait for the record.
  std::vector<Task> waiting_writes_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
