#pragma once

#include "protocol/messages/import.pb.h"
#include "protocol/messages/message.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

/// The snapshot that exists while an import runs on a cluster without Feature::kAtomicImport.
inline constexpr const char* kImportMarker = "kobalt-incomplete-import";

// Served by the leading monitor. See monitor/catalog/imports.h.

inline constexpr Method<proto::ImportRequest, proto::VolumeInfo> kBeginImport{157};
inline constexpr Method<proto::ImportRequest, proto::VolumeInfo> kCommitImport{158};

}  // namespace kobalt
