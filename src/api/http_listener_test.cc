#include "api/http_listener.h"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

namespace kobalt {
namespace {

TEST(HttpListenerTest, OversizedResponseHeaderFailsOnlyItsRequest) {
  HttpListener listener([](const HttpRequest& /*request*/, ResponseCallback callback) {
    callback({200, "[]", {{"Link", std::string(70'000, 'x')}}});
  });
  const Result<std::uint16_t> port = listener.listen("127.0.0.1:0");
  ASSERT_TRUE(port);
  boost::asio::ip::tcp::iostream stream("127.0.0.1", std::to_string(*port));
  stream << "GET / HTTP/1.1\r\n\r\n" << std::flush;
  std::string version;
  int status = 0;
  stream >> version >> status;
  EXPECT_EQ(status, 500);
}

}  // namespace
}  // namespace kobalt
