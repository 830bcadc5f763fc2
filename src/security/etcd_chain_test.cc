#include <gtest/gtest.h>

#include "security/etcd_certificates.h"

namespace kobalt {
namespace {

std::size_t count_certificates(const std::string& chain) {
  std::size_t count = 0;
  for (std::size_t offset = chain.find("-----END"); offset != std::string::npos;
       offset = chain.find("-----END", offset + 1)) {
    ++count;
  }
  return count;
}

TEST(EtcdChainTest, KeepsTheCertificatesOfTheLast90Rotations) {
  Authority authority = create_authority(1);
  for (std::size_t rotation_count = 1; rotation_count <= 100; ++rotation_count) {
    const std::string previous_chain = authority.etcd_chain;
    add_root_secret(authority);
    extend_etcd_chain(authority);
    authority.root_secrets.erase(authority.root_secrets.begin());

    const std::string& chain = authority.etcd_chain;
    ASSERT_EQ(count_certificates(chain), std::min<std::size_t>(rotation_count, 90));
    ASSERT_TRUE(chain.ends_with("-----END CERTIFICATE-----\n"));
    if (rotation_count > 1) {
      ASSERT_TRUE(previous_chain.starts_with(chain.substr(chain.find("-----BEGIN", 1))));
    }
  }
}

}  // namespace
}  // namespace kobalt
