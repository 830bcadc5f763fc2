#include "base/huge_pages.h"

#include <sys/mman.h>

#include <new>

namespace kobalt {

std::shared_ptr<std::byte> map_huge_pages(std::size_t size_bytes) {
  const std::size_t mapped_bytes = size_bytes + kHugePageBytes;
  void* mapping =
      ::mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) {
    throw std::bad_alloc();
  }
  void* memory = mapping;
  std::size_t remaining_bytes = mapped_bytes;
  std::align(kHugePageBytes, size_bytes, memory, remaining_bytes);
  // Only a hint: without huge pages the memory is the same, in small ones.
  ::madvise(memory, size_bytes, MADV_HUGEPAGE);
  return {static_cast<std::byte*>(memory),
          [mapping, mapped_bytes](std::byte*) { ::munmap(mapping, mapped_bytes); }};
}

}  // namespace kobalt
