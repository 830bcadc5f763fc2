#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace kobalt {

// A structure in a shared file outlives its process, also if that is killed.

/// Creates the file if it is missing.
Result<FileDescriptor> open_shared_file(const std::filesystem::path& path);

/// Allocates the first `size_bytes` of `file`, and maps them. `path` is for error messages.
Result<std::shared_ptr<void>> map_shared_bytes(const FileDescriptor& file,
                                               const std::filesystem::path& path,
                                               std::size_t size_bytes);

/// Zeros must be a valid `Structure`.
template <typename Structure>
Result<std::shared_ptr<Structure>> map_shared_file(const FileDescriptor& file,
                                                   const std::filesystem::path& path) {
  return map_shared_bytes(file, path, sizeof(Structure))
      .map([](const std::shared_ptr<void>& bytes) {
        return std::static_pointer_cast<Structure>(bytes);
      });
}

}  // namespace kobalt
