#pragma once

#include <string>

#include "base/result.h"

namespace kobalt {

/// Returns the bytes of an X25519 public key that is given in hexadecimal.
Result<std::string> parse_public_key(const std::string& digits);

}  // namespace kobalt
