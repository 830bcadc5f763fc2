#pragma once

#include "backup/object_store.h"

namespace kobalt {

/// Uses path-style requests, and repeats those that fail transiently. The bucket must exist.
Result<std::unique_ptr<ObjectStore>> open_s3_store(const ObjectStoreOptions& options);

}  // namespace kobalt
