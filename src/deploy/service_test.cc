#include "deploy/service.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/text_file.h"
#include "io/test_support.h"

namespace kobalt {
namespace {

using testing::ElementsAre;

class ServiceDirectoryTest : public testing::Test {
 protected:
  std::vector<std::string> merge_arguments(const std::string& saved_text,
                                           std::vector<std::string> arguments) {
    EXPECT_TRUE(write_durable_file(services_.get_path("unit"), saved_text));
    Service service{"unit", "program", std::move(arguments)};
    EXPECT_TRUE(services_.append_saved_options(service));
    return service.arguments;
  }

  TemporaryDirectory directory_;
  ServiceDirectory services_{directory_.get_path("kobalt.toml")};
};

TEST_F(ServiceDirectoryTest, KeepsAddedOptionsInEverySyntaxOfSystemd) {
  for (const char* text : {"ARGUMENTS=\"--address=old --api-address host:8400 \"\n",
                           "ARGUMENTS=\"--address=old --api-address host:8400\"\r\n",
                           "ARGUMENTS='--address old\n  --api-address host:8400'",
                           "ARGUMENTS=--address=old \\\n--api-address host:8400\nOTHER=--x\n",
                           "ARGUMENTS=\"--address=old \" --api-address host:8400\n",
                           "ARGUMENTS=--x\nARGUMENTS=\"--api-address\thost:8400\"\n",
                           "# It's --y\nARGUMENTS=\"--api-address host:8400\"\n#ARGUMENTS=--z\n"}) {
    EXPECT_THAT(merge_arguments(text, {"--address=new"}),
                ElementsAre("--address=new", "--api-address", "host:8400"))
        << text;
  }
}

TEST_F(ServiceDirectoryTest, DropsEarlierDisksAndOptionsOfOneJoin) {
  EXPECT_THAT(merge_arguments("ARGUMENTS=\"--disk=a --disk b --take-over-incarnation=3 "
                              "--initial-cluster-state=existing --threads=2\"",
                              {"--disk=c"}),
              ElementsAre("--disk=c", "--threads=2"));
}

}  // namespace
}  // namespace kobalt
