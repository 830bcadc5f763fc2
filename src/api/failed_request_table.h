#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>

#include "api/http_message.h"

namespace kobalt {

/// The changes with an idempotency key and no sequence that this monitor has answered with status
/// 429 or 503. The leader may have recorded nothing of them, so each gets the StateSequence of its
/// failure, against which a repetition's names are checked. Thread-safe.
class FailedRequestTable {
 public:
  /// A further request replaces the oldest.
  static constexpr std::size_t kMaxRequestCount = 65'536;

  /// Returns a hash that repetitions share, or 0 for a request that the table does not cover.
  [[nodiscard]] static std::uint64_t compute_request_id(const HttpRequest& request);

  /// `sequence` is one that the cluster has reached. The first also applies to earlier failures.
  void advance_sequence(std::uint64_t sequence);
  /// Also advances the sequence to that of `response`. A later failure of a request changes
  /// nothing.
  void record_response(std::uint64_t request_id, const HttpResponse& response);
  /// Returns 0 if the request has not failed, or if no sequence is known yet.
  [[nodiscard]] std::uint64_t get_failure_sequence(std::uint64_t request_id) const;

 private:
  mutable std::mutex mutex_;
  std::uint64_t sequence_ = 0;
  /// By request id.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> failure_sequences_;
  /// The keys of `failure_sequences_`, the oldest first.
  std::deque<std::uint64_t> request_ids_;
};

}  // namespace kobalt
