#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstddef>
#include <string_view>

#include "base/utf8.h"

namespace kobalt {

inline constexpr std::size_t kMaxLabelBytes = 255;

/// Returns whether a server may register `label`, such as its host or rack.
inline bool is_valid_label(std::string_view label) {
  return label.size() <= kMaxLabelBytes && is_valid_utf8(label) &&
         std::ranges::none_of(label, absl::ascii_iscntrl);
}

}  // namespace kobalt
