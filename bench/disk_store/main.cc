// Measures one DiskStore without the network. docs/internals/storage-engine.md has the commands and
// figures.

#include <malloc.h>

#include <CLI/CLI.hpp>
#include <array>
#include <barrier>
#include <cmath>
#include <ctime>
#include <numeric>
#include <random>
#include <thread>

#include "base/units.h"
#include "store_driver.h"

namespace kobalt {
namespace {

constexpr std::uint16_t kLargeBlocks = 256;
constexpr std::uint16_t kExtentBlocks = 16;
constexpr std::uint16_t kClonePieceBlocks = 4;
constexpr std::uint32_t kLargeDepth = 4;
constexpr std::uint64_t kIndexBytesPerBlock = 32;
/// The sizes of `kobalt bench --sizes mixed`, in whole blocks.
constexpr std::array<std::uint16_t, 6> kMixedBlocks = {1, 2, 4, 16, 64, 256};
constexpr std::array<double, 6> kMixedPercentages = {55, 15, 12, 12, 5, 1};

struct BenchOptions {
  std::string path;
  std::uint64_t size_bytes = 2 * kGiB;
  std::uint64_t fill_percent = 80;
  std::uint64_t cached_percent = 200;
  std::uint64_t read_index_bytes = 64 * kGiB;
  std::uint64_t written_percent = 100;
  bool is_clone = false;
  std::uint32_t depth = 64;
  std::uint64_t request_count = 200'000;
  std::uint32_t snapshot_count = 0;
  std::uint64_t cache_bytes = StoreOptions().index_cache_bytes;
  std::uint64_t chunk_count = 0;
  std::uint16_t chunk_blocks = 1;
  std::uint16_t snapshot_blocks = 10;
  std::uint64_t overwrite_count = 0;
  std::uint64_t pass_count = 1;
  std::uint32_t disk_count = 1;
};

/// The phases of the load command, on one volume.
class LoadBenchmark {
 public:
  explicit LoadBenchmark(const BenchOptions& options)
      : options_(options),
        block_count_(options.size_bytes * options.fill_percent / 100 / kMiB * kLargeBlocks),
        large_count_(block_count_ * 100 / options.written_percent / kLargeBlocks),
        driver_(
            options.path, options.size_bytes,
            {.index_cache_bytes = block_count_ * kIndexBytesPerBlock * options.cached_percent / 100,
             .read_index_bytes = options.read_index_bytes}),
        written_extents_(shuffle_indexes(large_count_ * kLargeBlocks / kExtentBlocks)) {
    written_extents_.resize(block_count_ / kExtentBlocks);
    std::ranges::sort(written_extents_);
    driver_.prewrite_file();
    driver_.format_store();
    driver_.track_blocks(large_count_ * kLargeBlocks);
  }

  void run_phases() {
    StoreDriver::print_header();
    fill_volume();
    measure_sequential("fresh, 1 MiB reads", false);
    measure_uniform("fresh, 4 KiB reads", false, options_.request_count);
    options_.snapshot_count > 0 ? run_snapshot_phases() : run_aging_phases();
    driver_.print_used_space();
  }

 private:
  [[nodiscard]] bool is_sparse() const { return options_.written_percent < 100; }

  std::vector<std::uint64_t> shuffle_indexes(std::uint64_t count) {
    std::vector<std::uint64_t> indexes(count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, engine_);
    return indexes;
  }

  /// Maps the index of a written block to its index in the volume.
  [[nodiscard]] std::uint64_t locate_block(std::uint64_t index) const {
    return is_sparse()
               ? written_extents_[index / kExtentBlocks] * kExtentBlocks + index % kExtentBlocks
               : index;
  }

  void fill_volume() {
    if (!options_.is_clone && !is_sparse()) {
      measure_sequential("fresh, 1 MiB writes", true);
      return;
    }
    const std::uint16_t piece_blocks = options_.is_clone ? kClonePieceBlocks : kExtentBlocks;
    const std::vector<std::uint64_t> pieces = shuffle_indexes(block_count_ / piece_blocks);
    driver_.measure_requests(
        "filling in random order", pieces.size(), options_.depth, [&](std::uint64_t index) {
          return StoreRequest{true, locate_block(pieces[index] * piece_blocks), piece_blocks};
        });
  }

  void run_snapshot_phases() {
    for (std::uint32_t index = 0; index < options_.snapshot_count; ++index) {
      driver_.start_layer();
      measure_uniform("new layer, 4 KiB writes", true, block_count_ / 100);
    }
    measure_uniform("layered, 4 KiB reads", false, options_.request_count);
    measure_sequential("layered, 1 MiB reads", false);
  }

  void run_aging_phases() {
    const std::uint64_t request_count = options_.request_count;
    measure_uniform("fresh, 4 KiB writes", true, std::min(request_count, block_count_ / 8));
    measure_uniform("overwriting twice", true, 2 * block_count_);
    measure_uniform("aged, 4 KiB writes", true, request_count);
    measure_uniform("aged, 4 KiB reads", false, request_count);
    measure_sequential("aged, 1 MiB reads", false);
    driver_.measure_requests("aged, 4 KiB reads, depth 1", request_count / 8, 1,
                             make_uniform_source(false));
    measure_zipf("aged, Zipf 4 KiB reads", false);
    measure_zipf("aged, Zipf 4 KiB writes", true);
    measure_mixed_writes("mixed sizes, three times", block_count_ * 3 / 9);
    measure_mixed_writes("aged, mixed-size writes", block_count_ / 32);
    measure_sequential("then 1 MiB reads", false);
    if (!is_sparse()) {
      measure_sequential("aged, 1 MiB writes", true);
    }
  }

  absl::AnyInvocable<StoreRequest(std::uint64_t) const> make_uniform_source(bool is_write) {
    return [this, is_write](std::uint64_t) {
      return StoreRequest{is_write, locate_block(random_.generate_below(block_count_))};
    };
  }

  void measure_uniform(std::string_view name, bool is_write, std::uint64_t count) {
    driver_.measure_requests(name, count, options_.depth, make_uniform_source(is_write));
  }

  void measure_sequential(std::string_view name, bool is_write) {
    driver_.measure_requests(name, large_count_, kLargeDepth, [&](std::uint64_t index) {
      return StoreRequest{is_write, index * kLargeBlocks, kLargeBlocks};
    });
  }

  /// The rank has a density of 1/x, and is scattered over the volume.
  void measure_zipf(std::string_view name, bool is_write) {
    driver_.measure_requests(name, options_.request_count, options_.depth, [&](std::uint64_t) {
      const auto rank = static_cast<std::uint64_t>(
          std::pow(block_count_, random_.generate_below(1 << 30) / double{1 << 30}));
      return StoreRequest{is_write, locate_block(Random::mix_bits(rank) % block_count_)};
    });
  }

  /// In a sparse volume, a write stays within one written extent.
  void measure_mixed_writes(std::string_view name, std::uint64_t count) {
    std::discrete_distribution<> sizes(kMixedPercentages.begin(), kMixedPercentages.end());
    driver_.measure_requests(name, count, options_.depth, [&](std::uint64_t) {
      const std::uint16_t size_blocks =
          std::min(kMixedBlocks.at(sizes(engine_)), is_sparse() ? kExtentBlocks : kLargeBlocks);
      return StoreRequest{
          true, locate_block(random_.generate_below(block_count_ / size_blocks) * size_blocks),
          size_blocks};
    });
  }

  const BenchOptions& options_;
  /// The written blocks, and the MiB of the volume.
  std::uint64_t block_count_;
  std::uint64_t large_count_;
  StoreDriver driver_;
  std::mt19937_64 engine_{std::random_device{}()};
  Random random_{engine_()};
  std::vector<std::uint64_t> written_extents_;
};

[[noreturn]] void exit_with_error(const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  std::ignore = std::fflush(stdout);
  // Other threads may be running.
  std::_Exit(1);
}

void empty_buffer_pool() {
  // The second call frees what the first one found in use.
  Buffer::trim_pool();
  Buffer::trim_pool();
}

std::uint64_t get_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

void write_chunks(const BenchOptions& options, StoreDriver& driver) {
  driver.run_requests(options.chunk_count, options.depth, [&](std::uint64_t index) {
    return StoreRequest{true, index * kBlocksPerChunk, options.chunk_blocks};
  });
  for (std::uint32_t snapshot = 0; snapshot < options.snapshot_count; ++snapshot) {
    driver.start_layer();
    driver.run_requests(options.chunk_count, options.depth, [&](std::uint64_t index) {
      return StoreRequest{true, index * kBlocksPerChunk + snapshot % 64 * 16,
                          options.snapshot_blocks};
    });
  }
}

/// Each disk has a thread, and all disks are opened at the same time.
void run_recovery(const BenchOptions& options) {
  std::uint64_t initial_heap_bytes = 0;
  std::atomic<std::uint64_t> read_bytes = 0;
  TimePoint start_time;
  std::barrier start_barrier(options.disk_count, [&]() noexcept {
    initial_heap_bytes = get_heap_bytes();
    start_time = TimePoint::clock::now();
  });
  std::barrier end_barrier(options.disk_count, [&]() noexcept {
    const Duration duration = TimePoint::clock::now() - start_time;
    const std::uint64_t disk_heap_bytes =
        (get_heap_bytes() - initial_heap_bytes) / options.disk_count;
    fmt::print("recovery: time={} read={} heap_bytes_per_chunk={} heap_per_terabyte={}\n",
               format_duration(duration), format_size(read_bytes.exchange(0)),
               disk_heap_bytes / options.chunk_count,
               format_size(std::llround(disk_heap_bytes * 1e12 / options.size_bytes)));
  });
  const auto run_disk = [&](std::uint32_t disk_index) {
    StoreDriver driver(fmt::format("{}.{}", options.path, disk_index), options.size_bytes,
                       {.index_cache_bytes = options.cache_bytes});
    driver.drop_data_writes();
    driver.format_store();
    write_chunks(options, driver);
    Random random(disk_index);
    for (std::uint64_t pass = 0; pass < options.pass_count; ++pass) {
      const std::clock_t start_cpu = std::clock();
      driver.run_requests(options.overwrite_count, options.depth, [&](std::uint64_t) {
        return StoreRequest{true, random.generate_below(options.chunk_count) * kBlocksPerChunk +
                                      random.generate_below(options.chunk_blocks)};
      });
      if (options.overwrite_count > 0 && options.disk_count == 1) {
        fmt::print("overwrites: cpu_us_per_write={:.2f}\n",
                   (std::clock() - start_cpu) * 1e6 / CLOCKS_PER_SEC / options.overwrite_count);
      }
      driver.crash_store();
      empty_buffer_pool();
      start_barrier.arrive_and_wait();
      read_bytes -= driver.get_counters().read_bytes;
      driver.open_store();
      read_bytes += driver.get_counters().read_bytes;
      empty_buffer_pool();
      end_barrier.arrive_and_wait();
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(options.disk_count);
  for (std::uint32_t disk_index = 0; disk_index < options.disk_count; ++disk_index) {
    threads.emplace_back([&, disk_index] {
      try {
        run_disk(disk_index);
      } catch (const std::exception& error) {
        exit_with_error(error);
      }
    });
  }
}

int run_program(int argument_count, char** arguments) {
  BenchOptions options;
  CLI::App app("Measures the storage engine on a temporary file.");
  app.option_defaults()->always_capture_default();
  app.add_option("file", options.path, "The file to create and remove")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--size", options.size_bytes, "The size of the file")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--depth", options.depth, "Concurrent small requests")->check(CLI::Range(1, 4096));
  app.require_subcommand(1);

  CLI::App& load = *app.add_subcommand("load", "Throughput and device cost, fresh and aged");
  load.add_option("--fill-percent", options.fill_percent, "Data, relative to the file")
      ->check(CLI::Range(1, 85));
  load.add_option("--cached-percent", options.cached_percent, "Index cache, relative to the index");
  load.add_option("--read-index", options.read_index_bytes, "The limit of the read index")
      ->transform(CLI::AsSizeValue(false));
  load.add_option("--requests", options.request_count, "Small requests per measurement");
  load.add_option("--snapshots", options.snapshot_count,
                  "Instead of aging, add layers that each overwrite 1% of the data");
  load.add_option("--written-percent", options.written_percent,
                  "The share of the volume that has data, in random extents of 64 KiB")
      ->check(CLI::Range(1, 100));
  load.add_flag("--clone", options.is_clone,
                "Fill the volume as a clone is filled, by small writes in random order");
  load.callback([&] { LoadBenchmark(options).run_phases(); });

  CLI::App& recovery = *app.add_subcommand(
      "recovery",
      "Restart time and memory. Only the log and the index are stored; data is dropped.");
  recovery.add_option("--chunks", options.chunk_count, "Chunks to write to each disk")
      ->required()
      ->check(CLI::PositiveNumber);
  recovery.add_option("--chunk-blocks", options.chunk_blocks, "Blocks to write per chunk")
      ->check(CLI::Range(1U, kBlocksPerChunk));
  recovery.add_option("--overwrites", options.overwrite_count,
                      "Writes of one block to random chunks before each restart");
  recovery.add_option("--passes", options.pass_count, "Times to overwrite and restart");
  recovery.add_option("--snapshots", options.snapshot_count, "Layers to add to each chunk");
  recovery.add_option("--snapshot-blocks", options.snapshot_blocks, "Blocks per added layer")
      ->check(CLI::Range(1, 16));
  recovery.add_option("--cache", options.cache_bytes, "The index cache")
      ->transform(CLI::AsSizeValue(false));
  recovery.add_option("--disks", options.disk_count, "Disks to restart together")
      ->check(CLI::Range(1, 64));
  recovery.callback([&] { run_recovery(options); });

  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace
}  // namespace kobalt

int main(int argument_count, char** arguments) {
  try {
    return kobalt::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    kobalt::exit_with_error(error);
  }
}
