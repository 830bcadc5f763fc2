#include "monitor/commit/transaction_pipeline.h"

#include <gmock/gmock.h>

#include "monitor/monitor_fixture.h"
#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTransactionDuration = 200us;

class MockStore : public KeyValueStore {
 public:
  MOCK_METHOD(void, read_range, (KeyRange, std::size_t, Callback<RangePage>), (override));
  MOCK_METHOD(void, commit_transaction, (Transaction, Callback<TransactionOutcome>), (override));
  MOCK_METHOD(void, compact_history, (std::int64_t, Callback<void>), (override));
  MOCK_METHOD(std::vector<std::string>, list_members, (), (const, override));
  MOCK_METHOD(void, probe_member, (std::size_t, Callback<void>), (override));
};

/// The cluster has no servers, so a commit needs only its transaction.
class TransactionPipelineTest : public MonitorFixture {
 protected:
  TransactionPipelineTest() {
    ON_CALL(store, commit_transaction).WillByDefault([this](const auto&, auto callback) {
      ++transaction_count;
      loop.start_timer(kTransactionDuration, [finish = std::move(callback)]() mutable {
        finish(TransactionOutcome{.is_applied = true});
      });
    });
    EXPECT_TRUE(scheduler.run_until([this] { return pipeline.is_established(); }));
    transaction_count = 0;
  }

  void submit_query() {
    pipeline.submit_operation(TransactionPipeline::Scope::kQuery,
                              [this, start_time = loop.get_time()](ChangeDraft&) -> Task {
                                return [this, start_time] {
                                  latencies.push_back(loop.get_time() - start_time);
                                };
                              });
  }

  Scheduler scheduler{1};
  SimulatedLoop loop{scheduler};
  testing::NiceMock<MockStore> store;
  KeyValueContext context{loop, store, options, LogLayout(1), 1};
  ChangeLog log{context, "", [](const Error& error) { ADD_FAILURE() << error.message; }};
  CommitQuorum quorum{loop, state, {}};
  TransactionPipeline pipeline{loop, {log, quorum}, state, 1s, [] {}};
  std::size_t transaction_count = 0;
  std::vector<Duration> latencies;
};

TEST_F(TransactionPipelineTest, DoesNotDelayALoneSender) {
  for (std::size_t count = 1; count <= 100; ++count) {
    submit_query();
    ASSERT_TRUE(scheduler.run_until([&] { return latencies.size() == count; }));
  }
  EXPECT_LT(std::ranges::max(latencies), 2 * kTransactionDuration);
}

TEST_F(TransactionPipelineTest, ConcurrentOperationsShareCommitsAfterABoundedWait) {
  constexpr std::size_t kOperationCount = 3000;
  for (std::size_t count = 0; count < kOperationCount; count += 3) {
    submit_query();
    submit_query();
    submit_query();
    scheduler.run_for(1ms);
  }
  ASSERT_TRUE(scheduler.run_until([&] { return latencies.size() == kOperationCount; }));
  EXPECT_LT(transaction_count, 400);
  EXPECT_LT(std::ranges::max(latencies), 9ms);
}

}  // namespace
}  // namespace kobalt
