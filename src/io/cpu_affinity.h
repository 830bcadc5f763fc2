#pragma once

#include <cstddef>
#include <vector>

namespace kobalt {

/// Returns the number of cores on which the calling thread may run.
int count_allowed_cores();
/// Returns their ids in ascending order, or nothing on an error.
std::vector<int> list_allowed_cores();

/// Confines the calling thread to one of the cores that the process had before the first call:
/// the one at `core_index`, modulo their number.
void pin_thread(std::size_t core_index);

/// Gives the calling thread all of those cores, because a thread inherits its creator's.
void unpin_thread();

}  // namespace kobalt
