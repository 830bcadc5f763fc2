#pragma once

#include <filesystem>

#include "base/result.h"

namespace kobalt {

/// Fails, naming the cause, unless kobalt-server@.service can open `path` for writing. That unit
/// has no capabilities, hides the home directories, and has read-only system directories.
Result<void> check_service_access(const std::filesystem::path& path);

}  // namespace kobalt
