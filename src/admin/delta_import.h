#pragma once

#include <string>

#include "admin/volume_access.h"
#include "transfer/input.h"

namespace kobalt {

struct DeltaInput {
  std::string name;
  std::uint32_t format_version;
  /// Called once, after the checks that do not need the content, because it may read a whole pipe.
  absl::FunctionRef<Result<InputFile>()> obtain_file;
};

/// Applies a delta file to a detached volume, and takes the snapshot that the file names. Verifies
/// the whole file and then the volume's content before it writes. The verification, the writes and
/// the snapshot happen under one attachment. A failure leaves the content unchanged.
Result<void> import_delta(VolumeAccess& access, Transfer& transfer, const DeltaInput& input,
                          const std::string& volume_name, bool allows_unverified_base);

}  // namespace kobalt
