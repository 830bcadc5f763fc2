#include "base/buffer.h"

#include <absl/base/config.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <map>
#include <mutex>
#include <new>
#include <utility>
#include <vector>

#include "base/adaptive_mutex.h"
#include "base/huge_pages.h"
#include "base/types.h"

namespace kobalt {
namespace {

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
// Reuse and rounded sizes would hide use-after-free and overflow errors from AddressSanitizer.
constexpr std::size_t kMaxPooledSizeBytes = 0;
#else
constexpr std::size_t kMaxPooledSizeBytes = kChunkBytes;
#endif
constexpr std::size_t kMinPooledSizeBytes = 64;
/// The shared pool's capacity, for each thread that uses buffers.
constexpr std::size_t kSharedBytesPerThread = std::size_t{56} << 20;
/// A thread's own capacity, for each size class. Other threads cannot use that memory, so it is
/// small except for the frequent sizes of up to one block.
constexpr std::size_t kCachedBytesPerClass = std::size_t{256} << 10;
constexpr std::size_t kCachedSmallEntryCount = 256;
/// The shared pool's capacity for each size class of up to one block. The heap reuses these sizes
/// cheaply, so the pool need not keep all the buffers of a burst.
constexpr std::size_t kSharedBytesPerSmallClass = std::size_t{512} << 10;
/// Trimming returns the pages of these to the kernel, which free does only at the end of the heap.
constexpr std::size_t kMinReturnedBytes = std::size_t{64} << 10;
/// The first slab is resident from the start and never unmapped, so ordinary bursts neither wait
/// for the kernel to find a huge page nor change the process's size.
constexpr std::size_t kReservedSlabBytes = 8 * kHugePageBytes;

// Size class n holds allocations of 2^n bytes.
constexpr std::uint32_t kUnpooledClass = 0;
constexpr std::size_t kClassCount = std::bit_width(kChunkBytes);

constexpr std::size_t get_class_bytes(std::uint32_t size_class) {
  return std::size_t{1} << size_class;
}

constexpr std::size_t get_cache_capacity(std::uint32_t size_class) {
  return get_class_bytes(size_class) <= kBlockBytes ? kCachedSmallEntryCount
                                                    : kCachedBytesPerClass >> size_class;
}

}  // namespace

/// One thread's cache of free allocations, which needs no lock. What does not fit goes to a pool
/// that all threads share, so memory that one thread allocates and another releases is reused. It
/// is trivially destructible, so that a Buffer may be destroyed at any point of the thread's exit.
class Buffer::Pool {
 public:
  struct Entry : Allocation {
    std::uint32_t size_class = kUnpooledClass;
    std::byte* memory = nullptr;
    Entry* next_free = nullptr;
    /// The huge pages that `memory` is a part of, or null if it is from the heap. No thread
    /// caches such an entry, because that would keep the whole slab mapped.
    std::shared_ptr<std::byte> slab;
  };

  static Pool& get_instance() {
    thread_local constinit Pool pool;
    return pool;
  }

  Entry* acquire_entry(std::size_t size_bytes) {
    if (size_bytes > kMaxPooledSizeBytes) {
      return allocate_from_heap(size_bytes, kUnpooledClass);
    }
    const auto size_class =
        static_cast<std::uint32_t>(std::bit_width(std::max(size_bytes, kMinPooledSizeBytes) - 1));
    FreeList& list = free_lists_[size_class];
    return list.count > 0 ? list.pop_entry() : get_shared_pool().acquire_entry(size_class);
  }

  void release_entry(Entry* entry) {
    FreeList& list = free_lists_[entry->size_class];
    if (entry->size_class == kUnpooledClass) {
      destroy_entry(entry);
    } else if (is_enabled_ && !entry->slab && list.count < get_cache_capacity(entry->size_class)) {
      list.push_entry(entry);
    } else {
      get_shared_pool().release_entry(entry);
    }
  }

  void flush_cache() {
    for (FreeList& list : free_lists_) {
      while (list.count > 0) {
        get_shared_pool().release_entry(list.pop_entry());
      }
    }
  }

  void trim_entries() { get_shared_pool().trim_entries(free_lists_); }
  static void enable_huge_pages() { get_shared_pool().enable_huge_pages(); }

 private:
  struct FreeList {
    void push_entry(Entry* entry) {
      entry->next_free = std::exchange(head, entry);
      ++count;
    }
    Entry* pop_entry() {
      min_count = std::min(min_count, --count);
      return std::exchange(head, head->next_free);
    }

    Entry* head = nullptr;
    std::size_t count = 0;
    /// The lowest `count` since the previous trim.
    std::size_t min_count = 0;
  };
  using FreeLists = std::array<FreeList, kClassCount>;

  /// Thread-safe.
  class SharedPool {
   public:
    Entry* acquire_entry(std::uint32_t size_class) {
      const std::size_t size_bytes = get_class_bytes(size_class);
      std::unique_lock lock(mutex_);
      if (free_lists_[size_class].count > 0) {
        free_bytes_ -= size_bytes;
        return free_lists_[size_class].pop_entry();
      }
      if (reserved_slab_ && size_bytes > kBlockBytes) {
        return cut_from_slab(open_slab_, size_class);
      }
      lock.unlock();
      return allocate_from_heap(size_bytes, size_class);
    }

    void release_entry(Entry* entry) {
      const std::size_t size_bytes = get_class_bytes(entry->size_class);
      std::unique_lock lock(mutex_);
      const bool is_class_full =
          size_bytes <= kBlockBytes &&
          free_lists_[entry->size_class].count * size_bytes >= kSharedBytesPerSmallClass;
      if (is_class_full || free_bytes_ + size_bytes > thread_count_ * kSharedBytesPerThread) {
        lock.unlock();
        destroy_entry(entry);
        return;
      }
      free_lists_[entry->size_class].push_entry(entry);
      free_bytes_ += size_bytes;
    }

    /// Frees the unused entries of this pool and of the calling thread's `cache`.
    void trim_entries(FreeLists& cache) {
      EntriesBySlab unused_entries;
      take_unused_entries(cache, unused_entries);
      {
        const std::scoped_lock lock(mutex_);
        free_bytes_ -= take_unused_entries(free_lists_, unused_entries);
      }
      for (const auto& [slab, entries] : unused_entries) {
        // No part of a slab is cut twice, so its entries stay in the pool until all are unused.
        const bool is_needed =
            slab != nullptr && std::cmp_less(entries.size(), entries.front()->slab.use_count());
        for (Entry* entry : entries) {
          if (slab == nullptr && get_class_bytes(entry->size_class) >= kMinReturnedBytes) {
            ::madvise(entry->memory, get_class_bytes(entry->size_class), MADV_DONTNEED);
          }
          is_needed ? release_entry(entry) : destroy_entry(entry);
        }
      }
    }

    void enable_huge_pages() {
      const std::scoped_lock lock(mutex_);
      if (!reserved_slab_) {
        reserved_slab_ = map_huge_pages(kReservedSlabBytes);
        std::memset(reserved_slab_.get(), 0, kReservedSlabBytes);
        open_slab_ = {reserved_slab_, kReservedSlabBytes};
      }
    }
    AdaptiveMutex& get_mutex() { return mutex_; }
    void add_thread() { ++thread_count_; }
    void remove_thread() { --thread_count_; }

   private:
    using EntriesBySlab = std::map<const std::byte*, std::vector<Entry*>>;

    /// The slab that new allocations are cut from. It is unmapped with the last of them.
    struct OpenSlab {
      std::weak_ptr<std::byte> memory;
      std::size_t unused_bytes = 0;
    };

    /// Returns their total size.
    static std::size_t take_unused_entries(FreeLists& lists, EntriesBySlab& unused_entries) {
      std::size_t size_bytes = 0;
      for (FreeList& list : lists) {
        for (std::size_t unused_count = list.min_count; unused_count > 0; --unused_count) {
          Entry* entry = list.pop_entry();
          size_bytes += get_class_bytes(entry->size_class);
          unused_entries[entry->slab.get()].push_back(entry);
        }
        list.min_count = list.count;
      }
      return size_bytes;
    }

    static Entry* cut_from_slab(OpenSlab& open_slab, std::uint32_t size_class) {
      const std::size_t size_bytes = get_class_bytes(size_class);
      std::shared_ptr<std::byte> slab = open_slab.memory.lock();
      if (!slab || open_slab.unused_bytes < size_bytes) {
        const std::size_t slab_bytes = std::max(size_bytes, kHugePageBytes);
        slab = map_huge_pages(slab_bytes);
        open_slab = {slab, slab_bytes};
      }
      open_slab.unused_bytes -= size_bytes;
      return new Entry{{}, size_class, slab.get() + open_slab.unused_bytes, nullptr, slab};
    }

    std::atomic<std::size_t> thread_count_;
    AdaptiveMutex mutex_;
    FreeLists free_lists_{};
    std::size_t free_bytes_ = 0;
    /// Null unless huge pages are enabled.
    std::shared_ptr<std::byte> reserved_slab_;
    OpenSlab open_slab_;
  };

  /// Enables a thread's cache, and empties and disables it when the thread exits.
  struct ThreadRegistration {
    explicit ThreadRegistration(SharedPool& pool) : shared_pool(pool) {
      shared_pool.add_thread();
      get_instance().is_enabled_ = true;
    }
    ~ThreadRegistration() {
      Pool& cache = get_instance();
      cache.is_enabled_ = false;
      for (FreeList& list : cache.free_lists_) {
        list.min_count = list.count;
      }
      shared_pool.remove_thread();
      shared_pool.trim_entries(cache.free_lists_);
    }

    SharedPool& shared_pool;
  };

  [[gnu::noinline]] static SharedPool& get_shared_pool() {
    // It is never destroyed, because threads may outlive the process's static objects.
    static SharedPool* const kSharedPool = [] {  // NOLINT(*-non-const-global-variables)
      // A child must not inherit the mutex from a thread that it lacks.
      const auto unlock = [] { get_shared_pool().get_mutex().unlock(); };
      KOBALT_CHECK(::pthread_atfork([] { get_shared_pool().get_mutex().lock(); }, unlock, unlock) ==
                   0);
      return new SharedPool();
    }();
    thread_local const ThreadRegistration registration(*kSharedPool);
    return *kSharedPool;
  }

  static Entry* allocate_from_heap(std::size_t size_bytes, std::uint32_t size_class) {
    const std::size_t alignment = size_bytes >= kBlockBytes ? kBlockBytes : alignof(max_align_t);
    void* memory = nullptr;
    if (::posix_memalign(&memory, alignment, size_bytes) != 0) {
      throw std::bad_alloc();
    }
    return new Entry{{}, size_class, static_cast<std::byte*>(memory), nullptr, nullptr};
  }

  static void destroy_entry(Entry* entry) {
    if (!entry->slab) {
      std::free(entry->memory);
    }
    delete entry;
  }

  FreeLists free_lists_{};
  bool is_enabled_ = false;
};

Buffer Buffer::allocate(std::size_t size_bytes) {
  Buffer buffer;
  if (size_bytes > 0) {
    Pool::Entry* entry = Pool::get_instance().acquire_entry(size_bytes);
    entry->reference_count.store(1, std::memory_order_relaxed);
    buffer.allocation_ = entry;
    buffer.data_ = entry->memory;
    buffer.size_ = size_bytes;
  }
  return buffer;
}

Buffer Buffer::allocate_zeroed(std::size_t size_bytes) {
  Buffer buffer = allocate(size_bytes);
  if (size_bytes > 0) {
    std::memset(buffer.data(), 0, size_bytes);
  }
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  copy_bytes(bytes, buffer.data());
  return buffer;
}

void Buffer::flush_thread_cache() { Pool::get_instance().flush_cache(); }

void Buffer::trim_pool() { Pool::get_instance().trim_entries(); }

void Buffer::enable_huge_pages() { Pool::enable_huge_pages(); }

void Buffer::release_reference(Allocation* allocation) {
  // Nothing can copy the only view concurrently, so its release needs no atomic modification.
  if (allocation->reference_count.load(std::memory_order_acquire) == 1 ||
      allocation->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
    Pool::get_instance().release_entry(static_cast<Pool::Entry*>(allocation));
  }
}

}  // namespace kobalt
