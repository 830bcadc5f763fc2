#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace kobalt {

/// With an outdated checkpoint, a successor would reuse versions and miss the latest layers (rule
/// R14). So the file names its own inode, which invalidates a copy, and is emptied when it is
/// superseded, which invalidates its hard links.
class CheckpointFile {
 public:
  explicit CheckpointFile(std::filesystem::path path) : path_(std::move(path)) {}

  /// Replaces the file atomically.
  Result<void> write_content(std::string_view content);
  void remove_content();

 private:
  /// Has the superseded file until it is empty, so that a crash does not leave it valid.
  [[nodiscard]] std::string get_superseded_path() const { return path_.string() + ".old"; }
  void discard_superseded_file();

  std::filesystem::path path_;
  /// The last one that this object has written, wherever it has been moved since.
  FileDescriptor file_;
};

/// Returns nothing unless a CheckpointFile has created this very file, on a file system that cannot
/// roll back, and has not superseded it.
std::optional<std::string> read_checkpoint_file(const std::filesystem::path& path);

}  // namespace kobalt
