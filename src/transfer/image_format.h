#pragma once

#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace kobalt {

/// Signatures lie within this many bytes of either end of a file.
inline constexpr std::size_t kSignatureAreaBytes = 65536;

/// Fails, naming the format and the way to convert it, if the file `name` is a known kind of disk
/// image, archive or backup stream other than a raw image. `head` and `tail` are bytes at its
/// start and at its end. Either is empty if it is unknown.
Result<void> check_raw_image(const std::string& name, ByteSpan head, ByteSpan tail);

}  // namespace kobalt
