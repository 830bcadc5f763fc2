#pragma once

#include <string>

#include "admin/session.h"

namespace kobalt {

struct ImportOptions {
  /// As for open_input.
  std::string path;
  std::string name;
  /// The input is a raw image, whatever its first and last bytes are.
  bool is_raw = false;
  /// One of kConvertedFormats, or empty.
  std::string converted_format;
  /// An image of that format may refer to any other file.
  bool follows_backing_files = false;
  /// If not 0, the size that a raw image must have. Nothing else shows that a pipe ended early.
  std::uint64_t expected_bytes = 0;
  /// Accepts a delta file of format 1, which cannot prove its base.
  bool allows_unverified_base = false;
};

/// Creates a volume from a raw image, or applies a delta file to an existing one. A failure deletes
/// the new volume, unless another client has used it. Returns the number of data bytes copied.
Result<std::uint64_t> import_volume(Session& session, const ImportOptions& options);

}  // namespace kobalt
