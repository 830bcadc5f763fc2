#pragma once

#include "storage/operations/store_context.h"

namespace kobalt::storage {

/// Implements DiskStore::prefetch_index.
void prefetch_index(const StoreContext& context, std::span<const BlockAccess> accesses);

}  // namespace kobalt::storage
