#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace kobalt {

// Blocking access to small files, for programs that are starting and for the command line.

/// Fails with kNotFound if `path` does not exist. The limit is 16 MiB.
Result<std::string> read_text_file(const std::filesystem::path& path);

/// Replaces the file atomically: a concurrent reader sees either the old or the new content.
Result<void> write_text_file(const std::filesystem::path& path, std::string_view text);

/// Like write_text_file, but it creates missing directories, and flushes them and the file.
Result<void> write_durable_file(const std::filesystem::path& path, std::string_view text);

/// Like read_text_file, but fails with kPermissionDenied if other users can access the file.
Result<std::string> read_private_file(const std::filesystem::path& path);

/// Like write_text_file, but the file has mode 0600 from its creation and is flushed to the disk.
Result<void> write_private_file(const std::filesystem::path& path, std::string_view text);

/// Durably creates a directory with mode 0700, unless it exists.
Result<void> create_private_directory(const std::filesystem::path& path);

}  // namespace kobalt
