#pragma once

#include <string>
#include <string_view>

#include "config/text_file.h"

namespace kobalt {

/// Reads a key or credentials file, without the byte order mark that an editor may have added.
/// Fails with kPermissionDenied if other users can access it.
inline Result<std::string> read_secret_file(const std::string& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return read_private_file(path).map([&](const std::string& text) {
    return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  });
}

}  // namespace kobalt
