#pragma once

#include <filesystem>
#include <string_view>

#include "base/result.h"

namespace kobalt {

/// Replaces the file atomically. It keeps a spare file beside it, so that a later call also
/// succeeds on a full file system, unless `content` needs more blocks.
Result<void> write_state_file(const std::filesystem::path& path, std::string_view content);
/// Also removes the spare file.
void remove_state_file(const std::filesystem::path& path);

}  // namespace kobalt
