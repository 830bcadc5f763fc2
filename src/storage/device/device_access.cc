#include "storage/device/device_access.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bitset>
#include <cstring>
#include <utility>

#include "base/concurrent.h"
#include "base/mutation.h"
#include "storage/format/superblock.h"

namespace kobalt::storage {
namespace {

/// Transferring this many unneeded blocks costs about as much as another device operation.
constexpr std::uint64_t kMaxGapBlocks = 16;
/// The same for a device without a queue, whose operation is only a system call.
constexpr std::uint64_t kMaxMemoryGapBlocks = 2;
constexpr std::uint64_t kMaxGroupBlocks = kBlocksPerChunk;
/// With 32, scattered reads raised other volumes' p99 to 40 ms (journal/storage-engine.md).
constexpr std::uint32_t kMaxRunningGroups = 8;

struct RequestedBlock {
  BlockReference reference;
  /// Whether every attempt so far has failed.
  bool is_unreadable;
  /// The position in the result.
  std::uint32_t index;

  [[nodiscard]] BlockAddress get_address() const { return reference.address; }
};

/// Returns whether the blocks are consecutive both on the device and in the result.
bool is_contiguous(std::span<const RequestedBlock> group) {
  return std::ranges::adjacent_find(group, [](const auto& block, const auto& next) {
           return next.get_address() != block.get_address() + 1 || next.index != block.index + 1;
         }) == group.end();
}

bool is_zeroed(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](std::byte value) { return value == std::byte{0}; });
}

}  // namespace

struct DeviceAccess::Read {
  /// Those of the present attempt, sorted by address.
  absl::InlinedVector<RequestedBlock, 2> blocks;
  /// The first of `blocks` that no device operation has requested yet.
  std::uint32_t next_index = 0;
  std::size_t remaining_blocks = 0;
  std::vector<RequestedBlock> failed_blocks;
  /// If null, the references verify the blocks.
  BlockCheck check;
  std::uint32_t retry_count = 0;
  ReadLimits limits;
  std::uint32_t running_group_count = 0;
  std::uint32_t running_blocks = 0;
  std::bitset<kSuperblockAddresses.size()> failed_probes;
  bool has_successful_probe = false;
  bool is_second_series = false;
  VerifiedBlocks result;
  VerifiedCallback callback;

  /// Returns whether another attempt follows. Rare errors can hit each superblock once, which shows
  /// no outage. The attempts then start over once, and only the second series counts.
  bool prepare_retry() {
    if (retry_count == limits.retry_count && failed_probes.all() && has_successful_probe &&
        !std::exchange(is_second_series, true)) {
      retry_count = 0;
      failed_probes.reset();
    }
    return retry_count < limits.retry_count;
  }

  /// `group_data` is what the device returned from the group's first address.
  void verify_group(std::span<const RequestedBlock> group, const Buffer& group_data,
                    std::uint64_t format_id) {
    for (const RequestedBlock& block : group) {
      const ByteSpan source =
          get_block(group_data, block.get_address() - group.front().get_address());
      if (!(check ? check(block.index, source)
                  : block.reference.matches_block(source, format_id))) {
        failed_blocks.emplace_back(block).is_unreadable = false;
      }
      if (std::byte* destination = get_destination(block); source.data() != destination) {
        std::memcpy(destination, source.data(), kBlockBytes);
      }
    }
  }

  [[nodiscard]] std::byte* get_destination(const RequestedBlock& block) const {
    return result.data.data() + block.index * kBlockBytes;
  }
};

bool DeviceAccess::is_one_group(std::span<const BlockReference> references, ReadLimits limits) {
  return references.size() <= limits.running_blocks &&
         std::ranges::adjacent_find(references, [](BlockReference block, BlockReference next) {
           return next.address != BlockAddress{block.address} + 1;
         }) == references.end();
}

bool DeviceAccess::match_references(std::span<const BlockReference> references,
                                    const Buffer& data) const {
  for (std::size_t index = 0; index < references.size(); ++index) {
    if (!references[index].matches_block(get_block(data, index), format_id_)) {
      return false;
    }
  }
  return true;
}

DeviceAccess::ReadPointer DeviceAccess::make_read(std::span<const BlockReference> references,
                                                  ReadLimits limits) {
  auto read = std::make_shared<Read>();
  read->limits = limits;
  read->blocks.reserve(references.size());
  for (std::uint32_t index = 0; index < references.size(); ++index) {
    read->blocks.push_back({references[index], true, index});
  }
  return read;
}

void DeviceAccess::read_verified(std::span<const BlockReference> references, ReadLimits limits,
                                 VerifiedCallback callback) {
  start_read(make_read(references, limits), std::move(callback));
}

void DeviceAccess::gather_groups(std::span<const BlockReference> references,
                                 std::uint32_t running_blocks, BlockCheck check,
                                 absl::AnyInvocable<void(Buffer)> callback) {
  const ReadPointer read = make_read(references, {0, running_blocks});
  read->check = std::move(check);
  start_read(read, [callback = std::move(callback)](VerifiedBlocks blocks) mutable {
    callback(blocks.bad_blocks.empty() ? std::move(blocks.data) : Buffer());
  });
}

void DeviceAccess::continue_read(std::span<const BlockReference> references, ReadLimits limits,
                                 const Buffer& data, Result<void> result,
                                 VerifiedCallback callback) {
  const ReadPointer read = make_read(references, limits);
  read->result.data = data;
  read->callback = std::move(callback);
  read->next_index = references.size();
  read->remaining_blocks = references.size();
  finish_group(read, 0, references.size(), data, std::move(result));
}

void DeviceAccess::read_checked(std::span<const BlockRun> runs, BlockCheck check,
                                VerifiedCallback callback) {
  const auto read = std::make_shared<Read>();
  read->check = std::move(check);
  for (const BlockRun& run : runs) {
    for (BlockAddress address = run.address; address < run.get_end_address(); ++address) {
      read->blocks.push_back({{address}, true, static_cast<std::uint32_t>(read->blocks.size())});
    }
  }
  start_read(read, std::move(callback));
}

void DeviceAccess::start_read(const ReadPointer& read, VerifiedCallback callback) {
  KOBALT_CHECK(!read->blocks.empty());
  read->result.data = Buffer::allocate(read->blocks.size() * kBlockBytes);
  read->callback = std::move(callback);
  start_attempt(read);
}

void DeviceAccess::start_attempt(const ReadPointer& read) {
  auto& blocks = read->blocks;
  if (!std::ranges::is_sorted(blocks, {}, &RequestedBlock::get_address)) {
    std::ranges::sort(blocks, {}, &RequestedBlock::get_address);
  }
  read->next_index = 0;
  read->remaining_blocks = blocks.size();
  read_next_groups(read);
}

void DeviceAccess::read_next_groups(const ReadPointer& read) {
  const auto& blocks = read->blocks;
  const std::uint64_t max_gap_blocks = has_queue() ? kMaxGapBlocks : kMaxMemoryGapBlocks;
  while (read->next_index < blocks.size() && read->running_group_count < kMaxRunningGroups &&
         read->running_blocks < read->limits.running_blocks) {
    const std::uint32_t first = read->next_index;
    std::uint32_t end = first + 1;
    while (end < blocks.size() && end - first < read->limits.running_blocks &&
           blocks[end].get_address() <= blocks[end - 1].get_address() + 1 + max_gap_blocks &&
           blocks[end].get_address() < blocks[first].get_address() + kMaxGroupBlocks) {
      ++end;
    }
    read->next_index = end;
    read_group(read, first, end);
  }
}

void DeviceAccess::read_group(const ReadPointer& read, std::uint32_t first, std::uint32_t end) {
  const auto group = std::span(read->blocks).subspan(first, end - first);
  const BlockAddress address = group.front().get_address();
  const std::size_t size_bytes = (group.back().get_address() - address + 1) * kBlockBytes;
  const Buffer data = is_contiguous(group)
                          ? read->result.data.slice(group.front().index * kBlockBytes, size_bytes)
                          : Buffer::allocate(size_bytes);
  ++read->running_group_count;
  read->running_blocks += group.size();
  read_unverified(address, data, [this, read, first, end, data](Result<void> result) {
    --read->running_group_count;
    read->running_blocks -= end - first;
    read_next_groups(read);
    finish_group(read, first, end, data, std::move(result));
  });
}

void DeviceAccess::finish_group(const ReadPointer& read, std::uint32_t first, std::uint32_t end,
                                const Buffer& data, Result<void> result) {
  const auto group = std::span(read->blocks).subspan(first, end - first);
  if (result) {
    read->verify_group(group, data, format_id_);
  } else {
    read->result.read_error = std::move(result.error());
    if (group.size() > 1) {
      for (std::uint32_t index = first; index < end; ++index) {
        read_group(read, index, index + 1);
      }
      return;
    }
    std::ranges::fill(data.get_span(), std::byte{0});
    read->failed_blocks.push_back(group.front());
  }
  read->remaining_blocks -= group.size();
  if (read->remaining_blocks == 0) {
    finish_attempt(read);
  }
}

void DeviceAccess::finish_attempt(const ReadPointer& read) {
  VerifiedBlocks& result = read->result;
  if (read->failed_blocks.empty()) {
    if (read->retry_count > 0 || result.read_error) {
      transient_error_handler_();
    }
  } else if (read->prepare_retry() && !is_mutated("store_never_repeats_read")) {
    read->blocks.assign(read->failed_blocks.begin(), read->failed_blocks.end());
    read->failed_blocks.clear();
    schedule_retry(read->retry_count++, [this, read] { probe_device(read); });
    return;
  } else {
    for (const RequestedBlock& block : read->failed_blocks) {
      result.bad_blocks.push_back({block.index, block.is_unreadable});
    }
    std::ranges::sort(result.bad_blocks, {}, &BadBlock::index);
    if (read->failed_probes.all()) {
      result.outage = {
          ErrorCode::kIoError,
          fmt::format("reads fail all over the disk: {}",
                      result.read_error ? result.read_error->message : "they return zeros")};
    }
  }
  read->callback(std::move(result));
}

void DeviceAccess::probe_device(const ReadPointer& read) {
  const auto probe_superblock = [&](std::size_t index, Callback<void> finish) {
    const Buffer block = Buffer::allocate(kBlockBytes);
    device_.read_blocks(kSuperblockAddresses[index] * kBlockBytes, block,
                        lifetime_.guard([read, index, block,
                                         finish = std::move(finish)](Result<void> result) mutable {
                          if (!result || is_zeroed(block.get_span())) {
                            read->failed_probes.set(index);
                          } else {
                            read->has_successful_probe = true;
                          }
                          finish({});
                        }));
  };
  run_concurrently(kSuperblockAddresses.size(), probe_superblock,
                   [this, read](Result<void>) { start_attempt(read); });
}

void DeviceAccess::write_with_retries(BlockAddress address, Buffer data, std::uint32_t retry_count,
                                      Callback<void> callback) {
  auto handle_result = [this, address, data, retry_count,
                        callback = std::move(callback)](Result<void> result) mutable {
    if (result && retry_count > 0) {
      transient_error_handler_();
    }
    if (result || retry_count == kMaxRetryCount) {
      callback(std::move(result));
      return;
    }
    schedule_retry(retry_count, [=, this, callback = std::move(callback)]() mutable {
      write_with_retries(address, data, retry_count + 1, std::move(callback));
    });
  };
  device_.write_blocks(address * kBlockBytes, std::move(data),
                       lifetime_.guard(std::move(handle_result)));
}

void DeviceAccess::schedule_retry(std::uint32_t retry_count, Task task) {
  loop_.start_timer(first_retry_delay_ * (1U << retry_count), lifetime_.guard(std::move(task)));
}

void DeviceAccess::flush_writes(Callback<void> callback) {
  flush_callbacks_.push_back(std::move(callback));
  if (flush_callbacks_.size() == 1) {
    start_flush();
  }
}

void DeviceAccess::start_flush() {
  device_.flush_writes(lifetime_.guard([this](Result<void> result) {
    if (flush_result_) {
      flush_result_ = std::move(result);
    }
    Callback<void> callback = std::move(flush_callbacks_.front());
    flush_callbacks_.pop_front();
    if (!flush_callbacks_.empty()) {
      start_flush();
    }
    callback(flush_result_);
  }));
}

void DeviceAccess::write_durably(BlockAddress address, Buffer data, Callback<void> callback) {
  write_blocks(address, std::move(data),
               [this, callback = std::move(callback)](Result<void> result) mutable {
                 if (result) {
                   flush_writes(std::move(callback));
                 } else {
                   callback(std::move(result));
                 }
               });
}

}  // namespace kobalt::storage
