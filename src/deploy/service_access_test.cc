#include "deploy/service_access.h"

#include <gtest/gtest.h>

#include "io/test_support.h"

namespace kobalt {
namespace {

TEST(ServiceAccessTest, IgnoresTheCapabilitiesOfRoot) {
  TemporaryDirectory directory("/var/tmp");
  const std::filesystem::path path = directory.create_file("disk", 4096);
  EXPECT_TRUE(check_service_access(path));
  std::filesystem::permissions(path, std::filesystem::perms::owner_read);
  const Result<void> result = check_service_access(path);
  ASSERT_FALSE(result);
  EXPECT_NE(result.error().message.find("without capabilities"), std::string::npos);
}

TEST(ServiceAccessTest, RefusesProtectedDirectories) {
  for (const char* path : {"/home/user/disk", "/root/disk", "/var/../etc/disk"}) {
    const Result<void> result = check_service_access(path);
    ASSERT_FALSE(result) << path;
    EXPECT_NE(result.error().message.find("cannot write below"), std::string::npos) << path;
  }
}

}  // namespace
}  // namespace kobalt
