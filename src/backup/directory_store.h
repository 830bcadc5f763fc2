#pragma once

#include <filesystem>

#include "backup/object_store.h"
#include "io/file_descriptor.h"

namespace kobalt {

/// Stores each object as a file below the directory in `options.url`.
Result<std::unique_ptr<ObjectStore>> open_directory_store(const ObjectStoreOptions& options);

/// Waits for an exclusive `flock`, which lasts until the result is closed.
Result<FileDescriptor> lock_directory(const std::filesystem::path& path);

}  // namespace kobalt
