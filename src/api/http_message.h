#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

namespace kobalt {

inline constexpr const char* kSequenceHeader = "Kobalt-Sequence";

struct HttpRequest {
  /// In upper case.
  std::string method;
  /// The path and the query, as they were sent.
  std::string target;
  std::string body;
  /// The values of three headers, or empty.
  std::string authorization;
  std::string idempotency_key;
  std::string known_sequence;
  /// Returns whether the connection is closed or half-closed. It may be called on any thread, until
  /// the ResponseCallback is called or destroyed.
  std::function<bool()> is_abandoned;
  /// See FailedRequestTable::get_failure_sequence.
  std::uint64_t failure_sequence = 0;
};

struct HttpResponse {
  unsigned status = 0;
  /// JSON text.
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;
};

/// May be called on any thread, once.
using ResponseCallback = absl::AnyInvocable<void(HttpResponse)>;

}  // namespace kobalt
