#include "config/public_key.h"

#include <absl/strings/escaping.h>

namespace kobalt {

Result<std::string> parse_public_key(const std::string& digits) {
  constexpr std::size_t kDigitCount = 64;
  if (digits.size() != kDigitCount ||
      digits.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "expected {} hexadecimal digits", kDigitCount);
  }
  return absl::HexStringToBytes(digits);
}

}  // namespace kobalt
