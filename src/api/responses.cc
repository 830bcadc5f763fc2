#include "api/responses.h"

#include <spdlog/spdlog.h>

#include "admin/error_json.h"

namespace kobalt {
namespace {

HttpStatus select_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return HttpStatus::bad_request;
    case ErrorCode::kPermissionDenied:
      return HttpStatus::forbidden;
    case ErrorCode::kNotFound:
      return HttpStatus::not_found;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kInUse:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kFenced:
      return HttpStatus::conflict;
    case ErrorCode::kCorrupted:
    case ErrorCode::kIoError:
      return HttpStatus::internal_server_error;
    case ErrorCode::kUnsupported:
    case ErrorCode::kProtocolError:
      return HttpStatus::not_implemented;
    case ErrorCode::kNoSpace:
      return HttpStatus::insufficient_storage;
    default:
      // A repetition may succeed, also after kConflict.
      return HttpStatus::service_unavailable;
  }
}

}  // namespace

HttpResponse make_json_response(const nlohmann::ordered_json& body, HttpStatus status) {
  return {static_cast<unsigned>(status),
          body.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + '\n'};
}

HttpResponse make_error_response(const Error& error, std::optional<HttpStatus> status) {
  status = status.value_or(select_status(error.code));
  HttpResponse response = make_json_response(convert_to_json(error), *status);
  if (status == HttpStatus::unauthorized) {
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
  } else if (status == HttpStatus::too_many_requests || status == HttpStatus::service_unavailable) {
    response.headers.emplace_back("Retry-After", "1");
  }
  return response;
}

HttpResponse make_exception_response(const std::exception& error) {
  spdlog::error("an API request failed with an exception: {}", error.what());
  return make_error_response({ErrorCode::kIoError, error.what()});
}

}  // namespace kobalt
