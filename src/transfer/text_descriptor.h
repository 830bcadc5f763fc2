#pragma once

#include <optional>
#include <string_view>

namespace kobalt {

/// Returns a description, with its article, if `head` begins a text file that refers to a disk's
/// data in place of holding it. Byte order marks, UTF-16, line ends, case and comments are ignored.
std::optional<std::string_view> find_descriptor_format(std::string_view head);

}  // namespace kobalt
