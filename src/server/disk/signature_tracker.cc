#include "server/disk/signature_tracker.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/content_hash.h"
#include "base/types.h"

namespace kobalt {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(10);
constexpr std::uint32_t kWordBits = 64;

/// It fits in one sector.
struct StoredRecord {
  std::array<char, 8> magic = {'K', 'O', 'B', 'A', 'L', 'T', 'S', 'R'};
  SignatureRecord record;
  std::uint64_t hash = 0;
};

std::uint64_t hash_record(const SignatureRecord& record) {
  return compute_content_hash(std::as_bytes(std::span(&record, 1)));
}

}  // namespace

SignatureRecord SignatureRecord::decode_block(ByteSpan block) {
  StoredRecord stored;
  std::memcpy(&stored, block.data(), sizeof(stored));
  const bool is_valid =
      stored.magic == StoredRecord().magic && stored.hash == hash_record(stored.record);
  return is_valid ? stored.record : SignatureRecord();
}

Buffer SignatureRecord::encode_block() const {
  const StoredRecord stored{.record = *this, .hash = hash_record(*this)};
  Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  std::memcpy(block.data(), &stored, sizeof(stored));
  return block;
}

bool SignatureRecord::has_offset(std::uint32_t index) const {
  return (words.at(index / kWordBits) >> (index % kWordBits) & 1U) != 0;
}

void SignatureRecord::add_offset(std::uint32_t index) {
  words.at(index / kWordBits) |= std::uint64_t{1} << (index % kWordBits);
}

Result<void> SignatureRecord::check_signatures(std::span<const EmbeddedSignature> signatures,
                                               bool is_encrypted) const {
  for (std::uint32_t index = 0; index < std::min(searched_count, signatures.size()); ++index) {
    if (const EmbeddedSignature& signature = signatures[index];
        !signature.type.empty() && (is_encrypted || signature.has_common_magic) &&
        !has_offset(index)) {
      return make_error(ErrorCode::kConflict, "it holds data of type {} at offset_bytes={}",
                        signature.type, get_searched_offset(index));
    }
  }
  return {};
}

void SignatureTracker::record_search(std::span<const EmbeddedSignature> signatures) {
  record_.searched_count = std::max(record_.searched_count, signatures.size());
  for (std::uint32_t index = 0; index < signatures.size(); ++index) {
    if (signatures[index].has_common_magic || !signatures[index].type.empty()) {
      record_.add_offset(index);
    }
  }
  if (record_.searched_count > 0 && record_ != stored_record_) {
    store_record();
  }
}

bool SignatureTracker::add_offsets(std::uint64_t offset_bytes, ByteSpan data) {
  const std::uint64_t end_bytes = offset_bytes + data.size();
  bool has_new_offset = false;
  for (std::uint32_t index = find_searched_offset_index(
           offset_bytes - std::min(offset_bytes, kSignatureBlockOffsetsBytes.back()));
       get_searched_offset(index) < end_bytes; ++index) {
    for (const std::uint64_t block_offset_bytes : kSignatureBlockOffsetsBytes) {
      const std::uint64_t position = get_searched_offset(index) + block_offset_bytes - offset_bytes;
      if (position < data.size() &&
          has_common_magic(block_offset_bytes, data.subspan(position, kBlockBytes))) {
        record_.add_offset(index);
        has_new_offset |= !stored_record_.has_offset(index);
      }
    }
  }
  return has_new_offset;
}

void SignatureTracker::write_blocks(std::uint64_t offset_bytes, Buffer data,
                                    Callback<void> callback) {
  if (!add_offsets(offset_bytes, data.get_span()) || record_.searched_count == 0) {
    device_.write_blocks(offset_bytes, std::move(data), std::move(callback));
    return;
  }
  waiting_writes_.emplace_back([=, this, callback = std::move(callback)]() mutable {
    device_.write_blocks(offset_bytes, std::move(data), std::move(callback));
  });
  store_record();
}

void SignatureTracker::store_record() {
  if (std::exchange(is_storing_, true)) {
    return;
  }
  retry_timer_.cancel();
  auto finish = std::bind_front(&SignatureTracker::finish_store, this, record_);
  device_.write_blocks(kSignatureRecordOffsetBytes, record_.encode_block(),
                       lifetime_.guard([this, finish](const Result<void>& written) {
                         written ? device_.flush_writes(lifetime_.guard(finish)) : finish(written);
                       }));
}

void SignatureTracker::finish_store(const SignatureRecord& record, const Result<void>& result) {
  is_storing_ = false;
  if (result) {
    stored_record_ = record;
  } else {
    // One bad sector must not stop the disk, so the writes continue.
    retry_timer_.start(kRetryDelay, [this] { store_record(); });
  }
  if (result && record != record_) {
    store_record();
    return;
  }
  for (Task& write : std::exchange(waiting_writes_, {})) {
    write();
  }
}

}  // namespace kobalt
