#pragma once

#include "base/result.h"
#include "protocol/messages/import.pb.h"
#include "protocol/messages/message.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

/// The snapshot that exists while an import runs on a cluster without Feature::kAtomicImport.
inline constexpr const char* kImportMarker = "kobalt-incomplete-import";

/// Fails with kFenced if content that was read after `read_sequence` may have been altered since.
inline Result<void> check_alteration_sequence(std::uint64_t alteration_sequence,
                                              std::uint64_t read_sequence) {
  if (alteration_sequence > read_sequence) {
    return make_error(ErrorCode::kFenced,
                      "a loss or a repair may have altered the volume during the command");
  }
  return {};
}

// Served by the leading monitor. See monitor/catalog/imports.h.

inline constexpr Method<proto::ImportRequest, proto::VolumeInfo> kBeginImport{157};
inline constexpr Method<proto::ImportRequest, proto::VolumeInfo> kCommitImport{158};

}  // namespace kobalt
