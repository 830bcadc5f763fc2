#include "protocol/messages/export_address.h"

#include <gtest/gtest.h>
#include <sys/un.h>

#include "protocol/messages/gateway_methods.h"

namespace kobalt {
namespace {

TEST(ExportAddressTest, AddressIsStableAndEscaped) {
  proto::ExportRecord record;
  record.set_socket_directory("/run/a b,c&d/é");
  EXPECT_EQ(format_export_address(0xab, record),
            "nbd+unix:///?socket=/run/a%20b%2Cc%26d/%C3%A9/00000000000000ab.sock");
  record.set_protocol(proto::PROTOCOL_VHOST_USER);
  EXPECT_EQ(format_export_address(0xab, record), "/run/a b,c&d/é/00000000000000ab.blk");
}

TEST(ExportAddressTest, SocketPathFitsForLongestDirectory) {
  proto::ExportRecord record;
  record.set_socket_directory(std::string(kMaxGatewayDirectoryBytes, 'd'));
  EXPECT_EQ(get_export_socket_path(1, record).size(), sizeof(sockaddr_un::sun_path) - 1);
}

TEST(ExportAddressTest, AnotherTcpAddressKeepsTheSecretName) {
  proto::ExportRecord record;
  record.set_tcp_address("192.0.2.1:1");
  proto::ExportSettings settings;
  settings.set_proposed_tcp_name("first");
  ASSERT_TRUE(apply_export_settings(record, settings));

  settings.set_proposed_tcp_name("second");
  settings.set_tcp_address("192.0.2.1:2");
  ASSERT_TRUE(apply_export_settings(record, settings));
  EXPECT_EQ(format_export_address(1, record), "nbd://192.0.2.1:2/first");
}

}  // namespace
}  // namespace kobalt
