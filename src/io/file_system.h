#pragma once

#include <filesystem>

namespace kobalt {

/// Returns whether `path`, or else its nearest existing ancestor, is on tmpfs or ramfs. Unlike any
/// other file system, these cannot return to an earlier state together with their inodes.
bool is_in_memory_file_system(std::filesystem::path path);

}  // namespace kobalt
