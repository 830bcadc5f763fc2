#include "api/failed_request_table.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "api/responses.h"
#include "base/content_hash.h"
#include "base/map_lookup.h"

namespace kobalt {

std::uint64_t FailedRequestTable::compute_request_id(const HttpRequest& request) {
  if (request.method == "GET" || request.idempotency_key.empty() ||
      !request.known_sequence.empty()) {
    return 0;
  }
  const std::string identity =
      fmt::format("{}\n{}\n{} {}\n{}", request.authorization, request.idempotency_key,
                  request.method, request.target, request.body);
  return compute_content_hash(to_byte_span(identity)) | 1U;
}

void FailedRequestTable::advance_sequence(std::uint64_t sequence) {
  const std::scoped_lock lock(mutex_);
  if (sequence_ == 0 && sequence != 0) {
    for (auto& entry : failure_sequences_) {
      entry.second = sequence;
    }
  }
  sequence_ = std::max(sequence_, sequence);
}

void FailedRequestTable::record_response(std::uint64_t request_id, const HttpResponse& response) {
  for (const auto& [name, value] : response.headers) {
    if (std::uint64_t sequence = 0; name == kSequenceHeader && absl::SimpleAtoi(value, &sequence)) {
      advance_sequence(sequence);
    }
  }
  const HttpStatus status = boost::beast::http::int_to_status(response.status);
  if (request_id == 0 ||
      (status != HttpStatus::too_many_requests && status != HttpStatus::service_unavailable)) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (failure_sequences_.try_emplace(request_id, sequence_).second) {
    request_ids_.push_back(request_id);
  }
  if (request_ids_.size() > kMaxRequestCount) {
    failure_sequences_.erase(request_ids_.front());
    request_ids_.pop_front();
  }
}

std::uint64_t FailedRequestTable::get_failure_sequence(std::uint64_t request_id) const {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t* sequence = find_value(failure_sequences_, request_id);
  return sequence == nullptr ? 0 : *sequence;
}

}  // namespace kobalt
