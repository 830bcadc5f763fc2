#pragma once

#include <array>
#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace kobalt {

/// Signatures lie within this many bytes of either end of a file.
inline constexpr std::size_t kSignatureAreaBytes = 65536;

/// The formats that an import reads through QEMU's tools.
inline constexpr std::array<std::string_view, 3> kConvertedFormats{"qcow2", "vmdk", "vhdx"};

/// Fails, naming the format and the way to convert it, if the file `name` is a known kind of disk
/// image, archive or backup stream other than a raw image. `head` and `tail` are bytes at its
/// start and at its end. Either is empty if it is unknown.
Result<void> check_raw_image(const std::string& name, ByteSpan head, ByteSpan tail);

}  // namespace kobalt
