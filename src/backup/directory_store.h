#pragma once

#include "backup/object_store.h"

namespace kobalt {

/// Stores each object as a file below the directory in `options.url`.
Result<std::unique_ptr<ObjectStore>> open_directory_store(const ObjectStoreOptions& options);

}  // namespace kobalt
