#pragma once

#include <cstddef>
#include <memory>

namespace kobalt {

inline constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

/// Returns memory that is aligned to a huge page. `size_bytes` is a multiple of that.
std::shared_ptr<std::byte> map_huge_pages(std::size_t size_bytes);

}  // namespace kobalt
