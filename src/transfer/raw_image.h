#pragma once

#include <absl/functional/function_ref.h>

#include "client/volume/volume.h"
#include "transfer/content_id.h"
#include "transfer/input.h"
#include "transfer/output.h"

namespace kobalt {

/// Writes the data of a raw image to `volume`, which reads as zeros and is large enough.
Result<void> import_raw_file(Transfer& transfer, const ImageSource& file, Volume& volume);

struct StreamSummary {
  std::uint64_t size_bytes = 0;
  /// The last kSignatureAreaBytes of the stream, or all of it.
  std::string tail;
};

/// Returns when the volume's attachment has at least `size_bytes`.
using VolumeGrower = absl::FunctionRef<Result<void>(std::uint64_t size_bytes)>;

/// Like import_raw_file, for an image of unknown size. A volume cannot shrink, so `grow_volume` is
/// never asked for more than has been received, rounded up to a block.
Result<StreamSummary> import_raw_stream(Transfer& transfer, InputStream& stream, Volume& volume,
                                        VolumeGrower grow_volume);

/// Writes and commits a raw image, and returns the id of its content.
Result<ContentId> export_raw_image(Transfer& transfer, Volume& volume, Output& output);

}  // namespace kobalt
