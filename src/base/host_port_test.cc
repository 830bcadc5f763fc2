#include "base/host_port.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

TEST(HostPortTest, ParsesNamesAndBracketedAddresses) {
  EXPECT_EQ(parse_host_port("server-1:0"), (HostPort{"server-1", 0}));
  EXPECT_EQ(parse_host_port("[fd00::1]:65535"), (HostPort{"fd00::1", 65535}));
  EXPECT_EQ(parse_url_host_port("https://[fd00::1]:2379"), (HostPort{"fd00::1", 2379}));
}

TEST(HostPortTest, RejectsMissingPartsAndInvalidPorts) {
  for (const char* address : {"", "host", ":1", "host:", "host:-1", "host:65536", "[fd00::1]"}) {
    EXPECT_FALSE(parse_host_port(address)) << address;
  }
  EXPECT_FALSE(parse_url_host_port("host:2379"));
  EXPECT_FALSE(parse_url_host_port("http://host"));
}

TEST(HostPortTest, ReplacesOnlyThePort) {
  EXPECT_EQ(replace_port("https://[fd00::1]:2379", 2380), "https://[fd00::1]:2380");
}

}  // namespace
}  // namespace kobalt
