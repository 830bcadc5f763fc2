#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/result.h"

namespace kobalt {

/// Returns the code that scripts see. The names are stable, and docs/reference/cli.md lists them.
/// Values of `code` that a script cannot usefully tell apart share one.
std::string_view get_error_code_name(ErrorCode code);

/// Returns {"error": {"code": ..., "message": ...}}.
nlohmann::ordered_json convert_to_json(const Error& error);

}  // namespace kobalt
