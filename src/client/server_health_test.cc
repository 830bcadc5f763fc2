#include "client/server_health.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kBackpressureBytes = 1000;
constexpr TimePoint kStart(1h);

class ServerHealthTest : public testing::Test {
 protected:
  void complete_request(RequestKind kind, Duration latency, std::optional<ErrorCode> error = {}) {
    health.record_request(kind, kStart - latency);
    health.record_reply(kind, kStart - latency, kStart, error);
  }

  LatencyModel latency_model{ClientTuning()};
  ServerHealth health{latency_model, kBackpressureBytes};
};

TEST_F(ServerHealthTest, SilenceEndsBackpressureBeforeWritesAreSkipped) {
  health.record_request(RequestKind::kWrite, kStart);
  health.add_backlog(2 * kBackpressureBytes);
  EXPECT_TRUE(health.should_delay_write(kStart + 1ms));
  EXPECT_FALSE(health.should_delay_write(kStart + 11ms));
  EXPECT_FALSE(health.should_skip_write(kStart + 11ms));
  health.add_backlog(3 * kBackpressureBytes);
  EXPECT_FALSE(health.should_skip_write(kStart + 1ms));
  EXPECT_TRUE(health.should_skip_write(kStart + 11ms));
}

TEST_F(ServerHealthTest, FarSlowerServerIsSkippedUntilItRepliesQuickly) {
  health.add_backlog(2 * kBackpressureBytes);
  complete_request(RequestKind::kWrite, 200ms);
  EXPECT_TRUE(health.should_skip_write(kStart));
  EXPECT_FALSE(health.should_delay_write(kStart));
  complete_request(RequestKind::kWrite, 1ms);
  EXPECT_FALSE(health.should_skip_write(kStart));
}

TEST_F(ServerHealthTest, WriteTimeoutMarksTheServerAsFarSlower) {
  complete_request(RequestKind::kWrite, 3s, ErrorCode::kTimeout);
  health.mark_reachable();
  health.add_backlog(kBackpressureBytes / 2);
  EXPECT_TRUE(health.should_skip_write(kStart));
  complete_request(RequestKind::kWrite, 1ms);
  EXPECT_FALSE(health.should_skip_write(kStart));
}

TEST_F(ServerHealthTest, ServerStaysFarSlowerAfterQuickEpochRefusal) {
  health.add_backlog(kBackpressureBytes / 2);
  complete_request(RequestKind::kWrite, 200ms);
  complete_request(RequestKind::kWrite, 1ms, ErrorCode::kStaleSenderEpoch);
  EXPECT_TRUE(health.should_skip_write(kStart));
}

TEST_F(ServerHealthTest, RepliesThatOvertakeAnOlderWriteAreNotProgress) {
  health.add_backlog(2 * kBackpressureBytes);
  health.record_request(RequestKind::kWrite, kStart - 20ms);
  complete_request(RequestKind::kWrite, 1ms);
  EXPECT_FALSE(health.should_delay_write(kStart));
  health.record_request(RequestKind::kWrite, kStart);
  health.record_reply(RequestKind::kWrite, kStart - 20ms, kStart + 1ms, std::nullopt);
  EXPECT_TRUE(health.should_delay_write(kStart + 1ms));
}

TEST_F(ServerHealthTest, LateReplyIsAvoidedInProportionAndProbed) {
  complete_request(RequestKind::kRead, 100ms);
  EXPECT_TRUE(health.is_suspect(kStart + 399ms));
  EXPECT_FALSE(health.is_suspect(kStart + 401ms));
  EXPECT_TRUE(health.claim_probe(kStart));
  EXPECT_FALSE(health.claim_probe(kStart + 1ms));
}

TEST_F(ServerHealthTest, UnavailableServerIsDownUntilItReplies) {
  complete_request(RequestKind::kRead, 1ms, ErrorCode::kUnavailable);
  EXPECT_TRUE(health.is_suspect(kStart + 1h));
  EXPECT_TRUE(health.should_skip_write(kStart + 1h));
  complete_request(RequestKind::kRead, 1ms, ErrorCode::kStaleSenderEpoch);
  EXPECT_FALSE(health.is_suspect(kStart));
}

TEST(AdaptiveDelayTest, FollowsSustainedLatencyButNotOneOutage) {
  AdaptiveDelay delay(2ms);
  delay.add_sample(60s);
  EXPECT_EQ(delay.get_delay(), 2ms);
  for (int sample = 0; sample < 1000; ++sample) {
    delay.add_sample(10ms);
  }
  EXPECT_GT(delay.get_delay(), 39ms);
  EXPECT_LE(delay.get_delay(), 40ms);
}

}  // namespace
}  // namespace kobalt
