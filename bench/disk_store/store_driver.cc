#include "store_driver.h"

#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <numeric>

#include "base/units.h"
#include "io/file_block_device.h"

namespace kobalt {
namespace {

/// As many as a server prefetches together.
constexpr std::size_t kGroupRequests = 12;
constexpr VolumeId kVolumeId = 1;
/// About what one of four disks holds in a cluster of 400 servers.
constexpr PartitionId kPartitionCount = 128;
constexpr std::uint32_t kSourceBlocks = 2 * kBlocksPerChunk;
constexpr std::byte kDroppedByte{0xdd};

template <typename Value>
Value require_success(Result<Value> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

ChunkKey get_chunk_key(const StoreRequest& request) {
  return {kVolumeId, static_cast<ChunkIndex>(request.first_block / kBlocksPerChunk)};
}

BlockRange get_block_range(const StoreRequest& request) {
  return {static_cast<std::uint16_t>(request.first_block % kBlocksPerChunk), request.block_count};
}

/// Skips the value 0, which stands for a block that was never written.
std::uint64_t combine_checksums(std::span<const std::uint32_t> checksums) {
  constexpr std::uint64_t kOddFactor = 0x9e3779b97f4a7c15;
  return std::accumulate(checksums.begin(), checksums.end(), std::uint64_t{0},
                         [](std::uint64_t sum, std::uint32_t checksum) {
                           return checksum != 0 ? sum * kOddFactor + checksum : sum;
                         });
}

/// On tmpfs, that is all of the device's cost.
double read_kernel_microseconds() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_stime.tv_sec * std::micro::den + usage.ru_stime.tv_usec);
}

}  // namespace

StoreDriver::StoreDriver(const std::string& path, std::uint64_t size_bytes,
                         const StoreOptions& options)
    : options_(options), loop_(require_success(LinuxEventLoop::create())) {
  if (std::filesystem::exists(path)) {
    throw std::runtime_error(path + " exists already");
  }
  std::ofstream(path).close();
  std::filesystem::resize_file(path, size_bytes);
  file_ = require_success(open_block_device(*loop_, path));
  std::filesystem::remove(path);
  device_ = std::make_unique<MeasuredDevice>(*loop_, *file_);
  source_.data = Buffer::allocate(kSourceBlocks * kBlockBytes);
  Random(loop_->generate_random()).fill_bytes(source_.data.get_span());
  compute_checksums(source_);
}

void StoreDriver::prewrite_file() {
  const std::uint64_t size_bytes = file_->get_size_bytes();
  for (std::uint64_t offset = 0; offset < size_bytes; offset += source_.data.size()) {
    file_->write_blocks(offset,
                        source_.data.slice(0, std::min(source_.data.size(), size_bytes - offset)),
                        start_operation());
    wait_until_running_below(1);
  }
}

void StoreDriver::drop_data_writes() {
  std::ranges::fill(source_.data.get_span(), kDroppedByte);
  compute_checksums(source_);
  device_->is_dropped = [](const Buffer& blocks) {
    for (std::size_t offset = 0; offset < blocks.size(); offset += kBlockBytes) {
      if (std::ranges::count(blocks.get_span().subspan(offset, 16), kDroppedByte) != 16) {
        return false;
      }
    }
    return true;
  };
}

void StoreDriver::crash_store() {
  store_->write_owner_record("", start_operation());
  wait_until_running_below(1);
  store_.reset();
}

void StoreDriver::format_store() {
  store_ = DiskStore::create(*loop_, *device_, options_, [](const Error&) {});
  store_->format_disk({}, DiskFormat::kVersion2, start_operation());
  wait_until_running_below(1);
}

void StoreDriver::open_store() {
  store_ = DiskStore::create(*loop_, *device_, options_, [](const Error&) {});
  store_->open_disk(start_operation());
  wait_until_running_below(1);
}

void StoreDriver::print_header() {
  fmt::print("{:28} {:>9} {:>8} {:>8} {:>9} {:>7} {:>9} {:>7} {:>9} {:>7}\n", "per request", "IOPS",
             "MiB/s", "CPU us", "kernel us", "reads", "read KiB", "writes", "write KiB", "flushes");
}

void StoreDriver::print_used_space() {
  std::vector<PartitionId> partition_ids(kPartitionCount);
  std::iota(partition_ids.begin(), partition_ids.end(), 0);
  ++running_count_;
  store_->measure_volumes(partition_ids, [this](Result<std::vector<VolumeUsage>> volumes) {
    const double data_bytes =
        require_success(std::move(volumes)).at(0).data_block_count * kBlockBytes;
    fmt::print("used space: {:.2f}% of the data\n",
               100 * store_->get_usage().used_bytes / data_bytes);
    --running_count_;
  });
  wait_until_running_below(1);
}

std::uint64_t StoreDriver::run_requests(
    std::uint64_t request_count, std::uint32_t depth,
    absl::FunctionRef<StoreRequest(std::uint64_t)> get_request) {
  std::uint64_t block_count = 0;
  for (std::uint64_t index = 0; index < request_count;) {
    wait_until_running_below(depth);
    // As in a server, requests arrive inside the loop, where reading the time is free.
    loop_->defer_task([&] {
      while (index < request_count && running_count_ < depth) {
        absl::InlinedVector<StoreRequest, kGroupRequests> requests;
        absl::InlinedVector<BlockAccess, kGroupRequests> accesses;
        for (; index < request_count && running_count_ + requests.size() < depth &&
               requests.size() < kGroupRequests;
             ++index) {
          const StoreRequest& request = requests.emplace_back(get_request(index));
          const ChunkKey key = get_chunk_key(request);
          accesses.push_back({key.volume_id, key.chunk_index, get_block_range(request).first_block,
                              request.is_write});
        }
        store_->prefetch_index(accesses);
        for (const StoreRequest& request : requests) {
          block_count += request.block_count;
          request.is_write ? submit_write(request) : submit_read(request);
        }
      }
    });
    loop_->run_once(Duration::zero());
  }
  wait_until_running_below(1);
  return block_count;
}

void StoreDriver::measure_requests(std::string_view name, std::uint64_t request_count,
                                   std::uint32_t depth,
                                   absl::FunctionRef<StoreRequest(std::uint64_t)> get_request) {
  device_->counters = {};
  const TimePoint start_time = TimePoint::clock::now();
  const std::clock_t start_cpu = std::clock();
  const double start_kernel_microseconds = read_kernel_microseconds();
  const std::uint64_t block_count = run_requests(request_count, depth, get_request);

  const double seconds = convert_to_seconds(TimePoint::clock::now() - start_time);
  const double count = request_count;
  const DeviceCounters& counters = device_->counters;
  fmt::print("{:28} {:9.0f} {:8.0f} {:8.2f} {:9.2f} {:7.2f} {:9.1f} {:7.2f} {:9.1f} {:7.3f}\n",
             name, count / seconds, block_count / 256.0 / seconds,
             (std::clock() - start_cpu) * 1e6 / CLOCKS_PER_SEC / count,
             (read_kernel_microseconds() - start_kernel_microseconds) / count,
             counters.read_count / count, counters.read_bytes / 1024.0 / count,
             counters.write_count / count, counters.written_bytes / 1024.0 / count,
             counters.flush_count / count);
}

void StoreDriver::submit_write(const StoreRequest& request) {
  const std::uint64_t source_block =
      loop_->generate_random() % (kSourceBlocks - request.block_count);
  const auto checksums = std::span(source_.checksums).subspan(source_block, request.block_count);
  if (!expected_checksums_.empty()) {
    std::ranges::copy(checksums, &expected_checksums_.at(request.first_block));
  }
  const ChunkKey key = get_chunk_key(request);
  store_->merge_fragment(
      key.chunk_index % kPartitionCount, key,
      {.extents = {{get_block_range(request), BlockContent::kData, {1, ++last_sequence_}}},
       .checksums = {checksums.begin(), checksums.end()},
       .data = source_.data.slice(source_block * kBlockBytes, request.block_count * kBlockBytes),
       .layer_id = layers_.get_ranges().back().last},
      SpacePolicy::kKeepReserve, start_operation());
}

void StoreDriver::submit_read(const StoreRequest& request) {
  // The store verifies the data against the checksums that it returns.
  const std::uint64_t expected = combine_checksums(
      std::span(expected_checksums_).subspan(request.first_block, request.block_count));
  ++running_count_;
  store_->read_fragment(get_chunk_key(request), layers_, get_block_range(request),
                        ReadMode::kWithOptionalVersions,
                        [this, expected](Result<ChunkFragment> result) {
                          const ChunkFragment fragment = require_success(std::move(result));
                          KOBALT_CHECK(combine_checksums(fragment.checksums) == expected);
                          --running_count_;
                        });
}

Callback<void> StoreDriver::start_operation() {
  ++running_count_;
  return [this](Result<void> result) {
    require_success(std::move(result));
    --running_count_;
  };
}

void StoreDriver::wait_until_running_below(std::uint32_t count) {
  while (running_count_ >= count) {
    loop_->run_once(std::chrono::seconds(1));
  }
}

}  // namespace kobalt
