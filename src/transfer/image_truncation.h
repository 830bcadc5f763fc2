#pragma once

#include <absl/functional/function_ref.h>

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "transfer/input.h"

namespace kobalt {

tl::unexpected<Error> make_truncation_error(const InputFile& file, std::uint64_t end_offset_bytes);

/// Returns the output of `qemu-img map --output=json` for a range of the disk, or a prefix of it.
using MapFunction = absl::FunctionRef<Result<std::string>(ByteRange)>;

/// Fails if a qcow2 or VMDK image needs bytes beyond the end of one of its files. QEMU reads those
/// as zeros, and `qemu-img check` reports only clusters that are missing completely. It also
/// fails if QEMU would leave out an extent.
///
/// `layers` has what `qemu-img info` says about the image and each backing file. QEMU opens `file`
/// at the first layer's path.
Result<void> check_not_truncated(const InputFile& file, const nlohmann::json& layers,
                                 MapFunction map_range);

}  // namespace kobalt
