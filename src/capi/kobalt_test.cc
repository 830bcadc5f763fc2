#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <kobalt/kobalt.h>

#include <array>
#include <cerrno>

#include "config/cluster_config.h"
#include "io/linux_event_loop.h"
#include "io/socket_network.h"
#include "io/test_support.h"
#include "security/credential_directory.h"

namespace kobalt {
namespace {

using ::testing::HasSubstr;

/// A client whose monitor never answers. tests/cluster has the tests that need a cluster.
class CApiTest : public ::testing::Test {
 protected:
  void SetUp() override {
    const std::string path = directory_.get_path("kobalt.toml");
    const ClusterConfig config =
        save_cluster_config({.cluster_id = 1, .monitor_addresses = {monitor_->get_address()}}, path)
            .value();
    ASSERT_TRUE(
        issue_local_credentials(create_authority(1), std::array{PeerRole::kClient}, config));
    ASSERT_EQ(kobalt_create_client(path.c_str(), "test", &client_), 0)
        << kobalt_get_error_message();
  }
  void TearDown() override { kobalt_destroy_client(client_); }

  TemporaryDirectory directory_;
  std::unique_ptr<LinuxEventLoop> loop_ = LinuxEventLoop::create().value();
  SocketNetwork network_{*loop_};
  std::unique_ptr<Listener> monitor_ =
      network_.listen("127.0.0.1:0", [](std::unique_ptr<Stream> /*stream*/) {}).value();
  kobalt_client* client_ = nullptr;
  kobalt_volume* volume_ = nullptr;
  kobalt_completion completion_{};
};

TEST_F(CApiTest, ReturnsMetricsText) {
  EXPECT_THAT(kobalt_get_metrics(client_), HasSubstr("\nkobalt_client_attached_volumes 0\n"));
  EXPECT_EQ(kobalt_get_metrics(nullptr), nullptr);
}

TEST_F(CApiTest, NamesMissingConfigFile) {
  kobalt_client* client = nullptr;
  EXPECT_LT(kobalt_create_client(directory_.get_path("absent.toml").c_str(), "test", &client), 0);
  EXPECT_THAT(kobalt_get_error_message(), HasSubstr("absent.toml"));
  EXPECT_EQ(client, nullptr);
}

TEST_F(CApiTest, RefusesInvalidArguments) {
  EXPECT_EQ(kobalt_create_client(nullptr, "", &client_), -EINVAL);
  EXPECT_EQ(kobalt_submit_attach(client_, nullptr, 0, &volume_, nullptr), -EINVAL);
  EXPECT_EQ(kobalt_submit_attach(client_, "disk", 2, &volume_, nullptr), -EINVAL);
  EXPECT_THAT(kobalt_get_error_message(), HasSubstr("flags=0x2"));
  EXPECT_EQ(kobalt_submit_discard(nullptr, 0, 512, nullptr), -EINVAL);
  EXPECT_EQ(kobalt_wait_completions(client_, &completion_, 0, 0), -EINVAL);
}

TEST_F(CApiTest, RefusesNamesThatAreNotUtf8) {
  kobalt_client* client = nullptr;
  EXPECT_EQ(kobalt_create_client(directory_.get_path("kobalt.toml").c_str(), "\xff", &client),
            -EINVAL);
  EXPECT_EQ(kobalt_submit_attach(client_, "\xff", 0, &volume_, nullptr), -EINVAL);
}

TEST_F(CApiTest, WaitReturnsNothingAfterItsTimeout) {
  constexpr Duration kTimeout = std::chrono::milliseconds(20);
  ASSERT_EQ(kobalt_submit_attach(client_, "disk", 0, &volume_, nullptr), 0);
  const TimePoint start_time = TimePoint::clock::now();
  EXPECT_EQ(kobalt_wait_completions(client_, &completion_, 1, kTimeout.count()), 0);
  EXPECT_GE(TimePoint::clock::now() - start_time, kTimeout);
}

TEST_F(CApiTest, BoundsPendingOperations) {
  for (unsigned index = 0; index < KOBALT_MAX_PENDING_OPERATIONS; ++index) {
    ASSERT_EQ(kobalt_submit_attach(client_, "disk", 0, &volume_, nullptr), 0);
  }
  EXPECT_EQ(kobalt_submit_attach(client_, "disk", 0, &volume_, nullptr), -EAGAIN);
}

}  // namespace
}  // namespace kobalt
