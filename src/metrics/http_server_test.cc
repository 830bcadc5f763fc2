#include "metrics/http_server.h"

#include <gmock/gmock.h>

#include <deque>

#include "sim/simulated_process.h"
#include "sim/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  HttpServerTest() {
    server.add_route("/now", "text/plain", [](auto callback) { callback("body"); });
    server.add_route("/later", "text/plain",
                     [this](auto callback) { held_callback = std::move(callback); });
    KOBALT_CHECK(server.listen(address));
  }

  RecordingPeer& send_request(std::string_view request) {
    RecordingPeer& peer = peers.emplace_back();
    peer.attach_stream(process.network->connect(address));
    peer.stream->send_bytes(to_byte_span(request));
    scheduler.run_for(50ms);
    return peer;
  }

  std::string fetch_response(std::string_view request_line, std::string_view host = "localhost") {
    return send_request(fmt::format("{}\r\nhOsT: {}\r\n\r\n", request_line, host)).received;
  }

  Scheduler scheduler{1};
  SimulatedNetwork network{scheduler};
  SimulatedProcess process{scheduler, network, "127.0.0.1"};
  std::string address = "127.0.0.1:80";
  HttpServer server{process.loop, *process.network};
  HttpServer::BodyCallback held_callback;
  std::deque<RecordingPeer> peers;
};

TEST_F(HttpServerTest, AnswersOnlyGetAndHeadOfKnownPaths) {
  EXPECT_THAT(fetch_response("GET /now?x=1 HTTP/1.1"), EndsWith("Length: 4\r\n\r\nbody"));
  EXPECT_THAT(fetch_response("HEAD /now HTTP/1.1"), EndsWith("Length: 4\r\n\r\n"));
  EXPECT_THAT(fetch_response("POST /now HTTP/1.1"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(fetch_response("GET /other HTTP/1.1"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(fetch_response(""), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(fetch_response(std::string(HttpServer::kMaxRequestBytes, 'x')),
              StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, RefusesForeignHostOnLoopback) {
  for (const char* host : {"LocalHost:9", "127.8.9.1:80", "[::1]", "[::1]:80"}) {
    EXPECT_THAT(fetch_response("GET /now HTTP/1.1", host), StartsWith("HTTP/1.1 200")) << host;
  }
  for (const char* host : {"", "a.example", "127.0.0.1.example", "localhost.example:80"}) {
    EXPECT_THAT(fetch_response("GET /now HTTP/1.1", host), StartsWith("HTTP/1.1 403")) << host;
  }
}

TEST_F(HttpServerTest, AcceptsAnyHostOnOtherAddress) {
  address = "monitor:80";
  ASSERT_TRUE(server.listen(address));
  EXPECT_THAT(fetch_response("GET /now HTTP/1.1", "a.example"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, AnswersRequestThatArrivesInPieces) {
  const RecordingPeer& peer = send_request("GET /later HTTP/1.0\r\nHost: localhost\r\n\r");
  peer.stream->send_bytes(to_byte_span("\n"));
  scheduler.run_for(50ms);
  held_callback("late");
  scheduler.run_for(50ms);
  EXPECT_THAT(peer.received, EndsWith("late"));
}

TEST_F(HttpServerTest, ClosesOldestAndStalledConnections) {
  const RecordingPeer& oldest = send_request("GET /later HTTP/1.1\r\nHost: localhost\r\n\r\n");
  while (peers.size() <= HttpServer::kMaxConnectionCount) {
    EXPECT_EQ(oldest.close_count, 0);
    send_request("GET");
  }
  EXPECT_EQ(oldest.close_count, 1);
  held_callback("late");
  EXPECT_EQ(peers.back().close_count, 0);
  scheduler.run_for(HttpServer::kConnectionTimeout + 1s);
  EXPECT_EQ(peers.back().close_count, 1);
}

}  // namespace
}  // namespace kobalt
