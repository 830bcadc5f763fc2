#include "monitor/log/etcd_store.h"

#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <optional>

#include "io/linux_event_loop.h"
#include "io/socket_network.h"
#include "io/test_support.h"
#include "monitor/log/change_log.h"
#include "monitor/log/log_follower.h"
#include "monitor/state/checkpoint_encoder.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Returns a change that renames the volume.
std::string encode_volume(VolumeId volume_id, const std::string& name) {
  proto::StateChange change;
  proto::VolumeRecord& volume = *change.add_volumes();
  volume.set_volume_id(volume_id);
  volume.set_name(name);
  return encode_change(change);
}

/// Runs the adapter, and the log on top of it, against a real etcd on loopback.
class EtcdStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::vector<std::string> urls = reserve_urls(3);
    std::vector<std::string> arguments = {"etcd",
                                          "--data-dir=" + directory.get_path("etcd"),
                                          "--listen-client-urls=" + urls[1],
                                          "--advertise-client-urls=" + urls[1],
                                          "--listen-peer-urls=" + urls[2],
                                          "--initial-advertise-peer-urls=" + urls[2],
                                          "--initial-cluster=default=" + urls[2],
                                          "--logger=zap",
                                          "--log-level=error"};
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
    ASSERT_EQ(posix_spawnp(&etcd_pid, "etcd", nullptr, nullptr, pointers.data(), environ), 0);
    port = urls[1].substr(urls[1].rfind(':') + 1);
    // Nothing listens on the first endpoint.
    store = EtcdStore::create(*loop, {urls[0], urls[1]}).value();
    context.emplace(KeyValueContext{*loop, *store, options, LogLayout(1), 1});
    const TimePoint deadline = loop->get_time() + 30s;
    while (!read_range({"a", "b"}, 1)) {
      ASSERT_LT(loop->get_time(), deadline);
      loop->run_once(20ms);
    }
  }

  void TearDown() override {
    if (etcd_pid != 0) {
      kill(etcd_pid, SIGKILL);
      waitpid(etcd_pid, nullptr, 0);
    }
  }

  std::vector<std::string> reserve_urls(std::size_t count) {
    SocketNetwork network(*loop);
    std::vector<std::unique_ptr<Listener>> listeners;
    std::vector<std::string> urls;
    while (urls.size() < count) {
      listeners.push_back(network.listen("127.0.0.1:0", [](auto) {}).value());
      urls.push_back("http://" + listeners.back()->get_address());
    }
    return urls;
  }

  /// Calls `start` with a callback, and returns the callback's argument.
  template <typename T, typename Start>
  Result<T> wait_for_result(Start start) {
    std::optional<Result<T>> result;
    complete_with_error = [&](const Error& error) { result = tl::unexpected(error); };
    start([&](Result<T> value) { result = std::move(value); });
    KOBALT_CHECK(run_loop_until(*loop, [&] { return result.has_value(); }));
    return *result;
  }

  Result<RangePage> read_range(const KeyRange& range, std::size_t max_count) {
    return wait_for_result<RangePage>(
        [&](auto callback) { store->read_range(range, max_count, callback); });
  }

  Result<TransactionOutcome> commit_transaction(const Transaction& transaction) {
    return wait_for_result<TransactionOutcome>(
        [&](auto callback) { store->commit_transaction(transaction, callback); });
  }

  /// Returns the value of the head.
  Result<std::string> follow_log() {
    if (!follower) {
      follower.emplace(*context);
    }
    std::string head_value = wait_for_result<std::string>([&](auto callback) {
                               context->layout.read_head(*store, callback);
                             }).value();
    return wait_for_result<void>([&](auto callback) {
             follower->follow_head(decode_head(head_value, kCurrentVersion).value(), callback);
           })
        .map([&] { return head_value; });
  }

  ClusterState claim_log(std::unique_ptr<ChangeLog>& log) {
    log = std::make_unique<ChangeLog>(*context, follow_log().value(),
                                      [this](const Error& error) { complete_with_error(error); });
    log->set_next_schema(kCurrentVersion);
    EXPECT_TRUE(wait_for_result<void>([&](auto callback) {
      log->claim_log(follower->get_end_hash(), [callback] { callback({}); });
    }));
    return follower->take_log().value().state;
  }

  std::size_t count_pages() {
    return read_range(context->layout.get_page_range(0, 1000), 100).value().entries.size();
  }

  Result<void> append_bytes(ChangeLog& log, const std::string& bytes) {
    return wait_for_result<void>(
        [&](auto callback) { log.append_bytes(bytes, [callback] { callback({}); }); });
  }

  TemporaryDirectory directory;
  pid_t etcd_pid = 0;
  std::string port;
  std::unique_ptr<LinuxEventLoop> loop = LinuxEventLoop::create().value();
  std::unique_ptr<EtcdStore> store;
  MonitorOptions options{.election_timeout = 10s};
  std::optional<KeyValueContext> context;
  std::optional<LogFollower> follower;
  std::function<void(const Error&)> complete_with_error;
};

TEST_F(EtcdStoreTest, SwapsOnlyExpectedValueAndPagesRanges) {
  const std::string binary_value("\0\xff\n", 3);
  EXPECT_FALSE(commit_transaction({"a", "absent", {{"a", "1"}}}).value().is_applied);
  const auto first = commit_transaction({"a", "", {{"a", binary_value}, {"b", "2"}, {"c", "3"}}});
  EXPECT_TRUE(first.value().is_applied);
  EXPECT_EQ(commit_transaction({"a", "", {{"a", "1"}}}).value().guard_value, binary_value);

  const RangePage page = read_range({"a", "z"}, 2).value();
  EXPECT_TRUE(page.has_more);
  ASSERT_EQ(page.entries.size(), 2);
  EXPECT_EQ(page.entries[1].key, "b");

  const auto second = commit_transaction({"a", binary_value, {}, KeyRange{"b", "c"}});
  EXPECT_GT(second.value().revision, first->revision);
  EXPECT_TRUE(wait_for_result<void>(
      [&](auto callback) { store->compact_history(second->revision, callback); }));
  EXPECT_EQ(read_range({"b", "z"}, 2).value().entries.at(0).key, "c");
}

TEST_F(EtcdStoreTest, ReportsTheTextOfAnErrorReply) {
  const auto result =
      wait_for_result<void>([&](auto callback) { store->compact_history(1000, callback); });
  EXPECT_THAT(result.error().message, testing::HasSubstr("future revision"));
}

TEST_F(EtcdStoreTest, ConnectsToIpv6AddressWithHexadecimalLetters) {
  if (!FileDescriptor(::socket(AF_INET6, SOCK_STREAM, 0)).is_open()) {
    GTEST_SKIP() << "the kernel has no IPv6";
  }
  // The IPv4-mapped form of 127.0.0.1.
  const auto ipv6_store = EtcdStore::create(*loop, {"http://[::ffff:7f00:1]:" + port}).value();
  EXPECT_TRUE(wait_for_result<RangePage>(
      [&](auto callback) { ipv6_store->read_range({"a", "b"}, 1, callback); }));
}

TEST_F(EtcdStoreTest, LogHoldsChangesBeyondRequestLimitAndFencesOldLeader) {
  std::unique_ptr<ChangeLog> old_log;
  std::unique_ptr<ChangeLog> new_log;
  EXPECT_TRUE(claim_log(old_log).get_volumes().empty());
  const std::string large_name(6 * kMaxTransactionBytes + 1, 'x');
  ASSERT_TRUE(append_bytes(*old_log, encode_volume(1, "small")));
  ASSERT_TRUE(append_bytes(*old_log, encode_volume(2, large_name)));
  const ClusterState state = claim_log(new_log);
  EXPECT_EQ(state.get_volumes().at(1).name(), "small");
  EXPECT_TRUE(state.get_volumes().at(2).name() == large_name);
  EXPECT_EQ(append_bytes(*old_log, "").error().code, ErrorCode::kNotLeader);

  ASSERT_TRUE(wait_for_result<void>([&](auto callback) {
    new_log->replace_content(encode_volume(3, "snapshot"), [callback] { callback({}); });
  }));
  EXPECT_EQ(count_pages(), 1);
  EXPECT_THAT(claim_log(old_log).get_volume_ids(), testing::ElementsAre(testing::Key("snapshot")));
  EXPECT_EQ(append_bytes(*new_log, "late").error().code, ErrorCode::kNotLeader);
}

TEST_F(EtcdStoreTest, CheckpointBetweenChangesReplacesTheLog) {
  constexpr VolumeId kVolumeCount = 5;
  std::unique_ptr<ChangeLog> log;
  claim_log(log);
  std::string changes;
  const auto append_change = [&](const std::string& bytes) {
    changes += bytes;
    ASSERT_TRUE(append_bytes(*log, bytes));
  };
  append_change(encode_change(build_initial_snapshot(1)));
  for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
    append_change(encode_volume(volume_id, fmt::format("old-{}", volume_id)));
  }

  log->begin_checkpoint();
  VolumeId renamed_id = kVolumeCount;
  for (CheckpointEncoder encoder; !encoder.is_complete(); --renamed_id) {
    ASSERT_TRUE(append_bytes(*log, encoder.encode_next_part(load_state(changes).value(), 1)));
    if (renamed_id % 2 == 1) {
      append_change(encode_volume(renamed_id, fmt::format("new-{}", renamed_id)));
    }
    ASSERT_TRUE(follow_log());
  }
  ASSERT_TRUE(wait_for_result<void>(
      [&](auto callback) { log->finish_checkpoint([callback] { callback({}); }); }));
  EXPECT_EQ(count_pages(), kVolumeCount + 3);

  // The first claim continues the follower's copy, and the second reads the checkpoint.
  const std::string expected = load_state(changes).value().encode_snapshot();
  EXPECT_EQ(claim_log(log).encode_snapshot(), expected);
  EXPECT_EQ(claim_log(log).encode_snapshot(), expected);
}

TEST_F(EtcdStoreTest, FollowerDiscardsPagesOfAnErasedLog) {
  std::unique_ptr<ChangeLog> log;
  claim_log(log);
  ASSERT_TRUE(append_bytes(*log, encode_volume(1, "erased")));
  ASSERT_TRUE(commit_transaction(
      {context->layout.get_head_key(), follow_log().value(), {}, KeyRange{"/", "0"}}));

  ChangeLog other_log(*context, "", [this](const Error& error) { complete_with_error(error); });
  other_log.set_next_schema(kCurrentVersion);
  ASSERT_TRUE(append_bytes(other_log, encode_volume(1, "current")));
  EXPECT_FALSE(follow_log());
  EXPECT_EQ(claim_log(log).get_volumes().at(1).name(), "current");
}

TEST_F(EtcdStoreTest, LogResolvesTransactionThatTimedOut) {
  std::unique_ptr<ChangeLog> log;
  claim_log(log);
  kill(etcd_pid, SIGSTOP);
  // The signal is asynchronous, so etcd could otherwise still commit the transaction.
  ASSERT_EQ(waitpid(etcd_pid, nullptr, WUNTRACED), etcd_pid);
  loop->start_timer(2500ms, [&] { kill(etcd_pid, SIGCONT); });
  ASSERT_TRUE(append_bytes(*log, encode_volume(1, "once")));
  EXPECT_EQ(count_pages(), 1);
  EXPECT_EQ(claim_log(log).get_volumes().at(1).name(), "once");
}

TEST(EtcdEndpointTest, RefusesEndpointWithoutScheme) {
  const auto loop = LinuxEventLoop::create().value();
  EXPECT_THAT(EtcdStore::create(*loop, {"127.0.0.1:2379"}).error().message,
              testing::HasSubstr("http://"));
}

}  // namespace
}  // namespace kobalt
