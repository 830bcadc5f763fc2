#include "server/machine_id.h"

#include <gtest/gtest.h>

#include <optional>

#include "io/test_support.h"

namespace kobalt {
namespace {

class NamespaceIdFileTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path("runtime/namespace");
  std::optional<NamespaceIdFile> holder_{std::in_place, path_, "net:[1]", Duration()};
};

TEST_F(NamespaceIdFileTest, SuccessorInheritsTheId) {
  EXPECT_EQ(holder_->get_id(), "net:[1]");
  holder_.emplace(path_, "net:[2]", Duration());
  EXPECT_EQ(holder_->get_id(), "net:[1]");
}

TEST_F(NamespaceIdFileTest, ConcurrentProcessHasAnotherId) {
  EXPECT_EQ(NamespaceIdFile(path_, "net:[2]", Duration()).get_id(), "net:[2]");
  holder_.emplace(path_, "net:[2]", Duration());
  EXPECT_NE(NamespaceIdFile(path_, "net:[1]", Duration()).get_id(), holder_->get_id());
}

TEST_F(NamespaceIdFileTest, CopyOfTheFileIsIgnored) {
  const std::filesystem::path copy_path = directory_.get_path("copy");
  std::filesystem::copy(path_, copy_path);
  EXPECT_EQ(NamespaceIdFile(copy_path, "net:[2]", Duration()).get_id(), "net:[2]");
}

}  // namespace
}  // namespace kobalt
