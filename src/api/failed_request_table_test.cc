#include "api/failed_request_table.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

TEST(FailedRequestTableTest, KeepsTheSequenceOfTheFirstFailure) {
  FailedRequestTable table;
  table.advance_sequence(5);
  table.record_response(1, {.status = 503});
  table.record_response(2, {.status = 200, .headers = {{kSequenceHeader, "7"}}});
  table.advance_sequence(6);
  table.record_response(1, {.status = 503});
  table.record_response(3, {.status = 429});
  table.record_response(0, {.status = 429});
  EXPECT_EQ(table.get_failure_sequence(0), 0U);
  EXPECT_EQ(table.get_failure_sequence(1), 5U);
  EXPECT_EQ(table.get_failure_sequence(2), 0U);
  EXPECT_EQ(table.get_failure_sequence(3), 7U);
}

TEST(FailedRequestTableTest, AppliesTheFirstKnownSequenceToEarlierFailures) {
  FailedRequestTable table;
  table.advance_sequence(0);
  table.record_response(1, {.status = 503});
  table.advance_sequence(5);
  table.advance_sequence(6);
  EXPECT_EQ(table.get_failure_sequence(1), 5U);
}

TEST(FailedRequestTableTest, ReplacesTheOldestRequest) {
  FailedRequestTable table;
  table.advance_sequence(5);
  for (std::uint64_t id = 1; id <= FailedRequestTable::kMaxRequestCount + 1; ++id) {
    table.record_response(id, {.status = 503});
  }
  EXPECT_EQ(table.get_failure_sequence(1), 0U);
  EXPECT_EQ(table.get_failure_sequence(2), 5U);
}

TEST(FailedRequestTableTest, CoversOnlyChangesWithAKeyAndNoSequence) {
  const HttpRequest request{.method = "POST", .target = "/v1/volumes", .idempotency_key = "key"};
  const auto compute_id_with = [&](std::string HttpRequest::* field, const char* value) {
    HttpRequest changed = request;
    changed.*field = value;
    return FailedRequestTable::compute_request_id(changed);
  };
  const std::uint64_t request_id = FailedRequestTable::compute_request_id(request);
  EXPECT_NE(request_id, 0U);
  EXPECT_EQ(compute_id_with(&HttpRequest::method, "GET"), 0U);
  EXPECT_EQ(compute_id_with(&HttpRequest::idempotency_key, ""), 0U);
  EXPECT_EQ(compute_id_with(&HttpRequest::known_sequence, "1"), 0U);
  for (const auto field : {&HttpRequest::authorization, &HttpRequest::idempotency_key,
                           &HttpRequest::target, &HttpRequest::body}) {
    EXPECT_NE(compute_id_with(field, "other"), request_id);
  }
}

}  // namespace
}  // namespace kobalt
