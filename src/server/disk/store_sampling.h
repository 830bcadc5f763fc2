#pragma once

#include <string_view>

#include "storage/disk_store.h"

namespace kobalt {

/// Reads a bounded sample of the chunks of the partitions in `partition_bitmap`, and passes on
/// whether one of their blocks has other content than it wrote. The store's destruction
/// drops `callback`.
void detect_overwritten_blocks(DiskStore& store, std::string_view partition_bitmap,
                               Callback<bool> callback);

}  // namespace kobalt
