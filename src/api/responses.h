#pragma once

#include <boost/beast/http/status.hpp>
#include <nlohmann/json_fwd.hpp>

#include "api/http_message.h"
#include "base/result.h"

namespace kobalt {

using HttpStatus = boost::beast::http::status;

HttpResponse make_json_response(const nlohmann::ordered_json& body,
                                HttpStatus status = HttpStatus::ok);

/// The body is the command line's. Without `status`, the error's code determines it.
HttpResponse make_error_response(const Error& error, std::optional<HttpStatus> status = {});

/// Logs `error`, which must fail only its request, and not the monitor.
HttpResponse make_exception_response(const std::exception& error);

}  // namespace kobalt
