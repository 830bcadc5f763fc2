#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace kobalt {

/// An append-only file that outlives its process, but not the machine's restart. It is never
/// synced.
class JournalFile {
 public:
  /// Creates the directory of `path` when it is first written.
  static std::unique_ptr<JournalFile> create(std::filesystem::path path);

  virtual ~JournalFile() = default;

  /// Returns an empty string unless the file is as a JournalFile of this boot has left it.
  [[nodiscard]] virtual std::string read_content() const = 0;
  /// Requires that this object has committed a replacement.
  virtual Result<void> append_content(std::string_view bytes) = 0;
  /// Appends to the replacement, which is empty after commit_replacement and remove_content.
  virtual Result<void> append_replacement(std::string_view bytes) = 0;
  /// Atomic. Requires a nonempty replacement.
  virtual Result<void> commit_replacement() = 0;
  virtual void remove_content() = 0;
};

}  // namespace kobalt
