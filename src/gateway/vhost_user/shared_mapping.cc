#include "gateway/vhost_user/shared_mapping.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>
#include <map>
#include <mutex>
#include <utility>

namespace kobalt::vhost_user {
namespace {

/// The mappings of the process, and the handler of their SIGBUS. That signal is synchronous, and no
/// thread touches a mapping while it holds the lock, so the handler may take it.
class MappingRegistry {
 public:
  static MappingRegistry& get_instance() {
    static MappingRegistry instance;
    return instance;
  }

  void add_mapping(std::byte* start, std::size_t size_bytes, FaultFlag fault_flag) {
    const std::scoped_lock lock(mutex_);
    mappings_.emplace(start, Mapping{size_bytes, std::move(fault_flag)});
  }

  void unmap_pages(std::byte* start) {
    std::unique_lock lock(mutex_);
    const std::size_t size_bytes = mappings_.extract(start).mapped().size_bytes;
    lock.unlock();
    ::munmap(start, size_bytes);
  }

 private:
  struct Mapping {
    std::size_t size_bytes;
    FaultFlag fault_flag;
  };

  MappingRegistry() {
    struct sigaction action{};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int signal_number, siginfo_t* info, void* /*context*/) {
      if (!get_instance().replace_with_zeros(static_cast<std::byte*>(info->si_addr))) {
        std::signal(signal_number, SIG_DFL);
        std::raise(signal_number);
      }
    };
    KOBALT_CHECK(::sigaction(SIGBUS, &action, nullptr) == 0);
  }

  bool replace_with_zeros(std::byte* address) {
    const std::scoped_lock lock(mutex_);
    const auto next = mappings_.upper_bound(address);
    if (next == mappings_.begin()) {
      return false;
    }
    const auto& [start, mapping] = *std::prev(next);
    if (address >= start + mapping.size_bytes) {
      return false;
    }
    *mapping.fault_flag = true;
    return ::mmap(start, mapping.size_bytes, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0) != MAP_FAILED;
  }

  std::mutex mutex_;
  std::map<std::byte*, Mapping> mappings_;
};

}  // namespace

Result<SharedMapping> SharedMapping::map_file(const FileDescriptor& file, FileRange range,
                                              FaultFlag fault_flag) {
  struct stat status{};
  ::fstat(file.get_number(), &status);
  const auto file_bytes = static_cast<std::uint64_t>(status.st_size);
  if (!S_ISREG(status.st_mode) || range.size_bytes == 0 || range.size_bytes > file_bytes ||
      range.offset_bytes > file_bytes - range.size_bytes || range.offset_bytes % 8 != 0) {
    return make_error(ErrorCode::kProtocolError,
                      "cannot map offset_bytes={} size_bytes={} of a file of {} bytes",
                      range.offset_bytes, range.size_bytes, file_bytes);
  }
  // The block size of a file of huge pages is their size.
  const std::uint64_t page_bytes = std::max<std::uint64_t>(status.st_blksize, ::getpagesize());
  const std::uint64_t skipped_bytes = range.offset_bytes % page_bytes;
  const std::size_t mapped_bytes =
      (skipped_bytes + range.size_bytes + page_bytes - 1) / page_bytes * page_bytes;
  void* const start =
      ::mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
             file.get_number(), static_cast<off_t>(range.offset_bytes - skipped_bytes));
  if (start == MAP_FAILED) {
    return make_system_error(ErrorCode::kProtocolError, "cannot map the front end's memory");
  }
  // A core dump of the gateway must not hold its guests' memory.
  ::madvise(start, mapped_bytes, MADV_DONTDUMP);
  MappingRegistry::get_instance().add_mapping(static_cast<std::byte*>(start), mapped_bytes,
                                              std::move(fault_flag));
  SharedMapping mapping;
  mapping.pages_.reset(static_cast<std::byte*>(start), [](std::byte* pages) {
    MappingRegistry::get_instance().unmap_pages(pages);
  });
  mapping.bytes_ = {mapping.pages_.get() + skipped_bytes, range.size_bytes};
  return mapping;
}

}  // namespace kobalt::vhost_user
