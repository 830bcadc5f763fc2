#pragma once

#include <string>

#include "admin/session.h"

namespace kobalt {

struct ExportOptions {
  /// A detached VOLUME, or VOLUME@SNAPSHOT.
  std::string name;
  /// This and `should_overwrite` are as for open_output.
  std::string path;
  bool should_overwrite = false;
  /// If set, the output is a delta file with this base.
  std::string since_snapshot;
  /// "raw", "delta", or empty for the one that `since_snapshot` implies.
  std::string format;
};

/// Returns the number of data bytes that were copied.
Result<std::uint64_t> export_volume(Session& session, const ExportOptions& options);

}  // namespace kobalt
