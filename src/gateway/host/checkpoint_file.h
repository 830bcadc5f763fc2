#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace kobalt {

// A checkpoint's file names its own inode, so that a restored copy is invalid. With an outdated
// checkpoint, a successor would reuse versions and miss the latest layers (rule R14).

/// Replaces the file atomically.
Result<void> write_checkpoint_file(const std::filesystem::path& path, std::string_view content);

/// Returns nothing unless write_checkpoint_file has created this very file, on a file system that
/// cannot roll back.
std::optional<std::string> read_checkpoint_file(const std::filesystem::path& path);

}  // namespace kobalt
