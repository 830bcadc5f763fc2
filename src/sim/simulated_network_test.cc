#include "sim/simulated_network.h"

#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "sim/simulated_process.h"
#include "sim/test_support.h"

namespace kobalt {
namespace {

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    network_.get_conditions().window_bytes = 1000;
    std::ranges::generate(
        payload_, [this] { return static_cast<char>(scheduler_.get_random().generate_uint64()); });
    listener_ = *server_process_.network->listen(
        "server:1",
        [this](std::unique_ptr<Stream> stream) { server_.attach_stream(std::move(stream)); });
    client_.attach_stream(client_process_.network->connect("server:1"));
    scheduler_.run_until_idle();
  }

  void send_payload(const RecordingPeer& sender) {
    sender.stream->send_bytes(to_byte_span(payload_));
    scheduler_.run_until_idle();
  }

  Scheduler scheduler_{1};
  SimulatedNetwork network_{scheduler_};
  SimulatedProcess client_process_{scheduler_, network_, "client"};
  SimulatedProcess server_process_{scheduler_, network_, "server"};
  std::unique_ptr<Listener> listener_;
  RecordingPeer client_;
  RecordingPeer server_;
  std::string payload_ = std::string(10'000, '\0');
};

TEST_F(SimulatedNetworkTest, AppliesBackpressureAndDeliversInOrder) {
  server_.stream->set_receive_paused(true);
  send_payload(client_);
  EXPECT_EQ(client_.stream->get_queued_bytes(), 9000);
  server_.stream->set_receive_paused(false);
  scheduler_.run_until_idle();
  EXPECT_EQ(server_.received, payload_);
}

TEST_F(SimulatedNetworkTest, BlocksOneDirectionUntilUnblocked) {
  network_.set_link_blocked("client", "server", true);
  send_payload(client_);
  send_payload(server_);
  EXPECT_TRUE(server_.received.empty());
  EXPECT_EQ(client_.received, payload_);
  network_.unblock_all_links();
  scheduler_.run_until_idle();
  EXPECT_EQ(server_.received, payload_);
}

TEST_F(SimulatedNetworkTest, ReportsPowerLossOnlyToPeerThatTransmits) {
  network_.set_host_powered_off("server", true);
  server_.stream.reset();
  network_.set_host_powered_off("server", false);
  scheduler_.run_until_idle();
  EXPECT_EQ(client_.close_count, 0);
  send_payload(client_);
  EXPECT_EQ(client_.close_count, 1);
}

TEST_F(SimulatedNetworkTest, ReportsResetToBothEnds) {
  network_.reset_connections("server");
  scheduler_.run_until_idle();
  EXPECT_EQ(client_.close_count, 1);
  EXPECT_EQ(server_.close_count, 1);
}

TEST_F(SimulatedNetworkTest, RefusesConnectionWithoutListener) {
  listener_.reset();
  RecordingPeer peer;
  peer.attach_stream(client_process_.network->connect("server:1"));
  scheduler_.run_until_idle();
  EXPECT_EQ(peer.close_count, 1);
}

}  // namespace
}  // namespace kobalt
