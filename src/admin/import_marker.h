#pragma once

#include "admin/volume_access.h"

namespace kobalt {

/// Makes an import atomic without Feature::kAtomicImport, with requests that release 0.2.0 knows.
/// The snapshot kImportMarker keeps the earlier content, and hides the volume while it exists.
class ImportMarker {
 public:
  ImportMarker(VolumeAccess& access, VolumeReference reference)
      : access_(access), reference_(std::move(reference)) {}

  /// Runs `write_content` while the marker exists. The workflow must hold the volume.
  Result<void> run_import(absl::FunctionRef<Result<void>()> write_content);

  /// Undoes a failed run_import, once the workflow has detached the volume.
  Result<void> restore_content();

 private:
  VolumeAccess& access_;
  VolumeReference reference_;
  /// Set while the marker of this import exists.
  std::optional<VolumeReference> marker_;
};

}  // namespace kobalt
