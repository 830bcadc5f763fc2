#include "server/disk/position_file.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "io/test_support.h"

namespace kobalt {
namespace {

class PositionFileTest : public testing::Test {
 protected:
  PositionFileTest() {
    record_.add_incarnations()->set_incarnation(3);
    const std::shared_ptr<PositionFile> file = PositionFile::map_file(path_).value();
    file->start_incarnation(record_.incarnations(0));
    std::filesystem::copy_file(path_, copy_path_);
    // File times have the granularity of the kernel's tick, which is at most 10 ms.
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    file->record_position(7);
  }

  [[nodiscard]] bool is_valid_for_successor() const {
    return PositionFile::map_file(path_).value()->covers_last_incarnation(record_);
  }

  TemporaryDirectory directory_{"/dev/shm"};
  std::filesystem::path path_ = directory_.get_path("position");
  std::filesystem::path copy_path_ = directory_.get_path("copy");
  proto::DiskRecord record_;
};

TEST_F(PositionFileTest, IsValidForEachSuccessor) {
  EXPECT_TRUE(is_valid_for_successor());
  EXPECT_TRUE(is_valid_for_successor());
}

TEST_F(PositionFileTest, OverwrittenFileIsInvalid) {
  std::filesystem::copy_file(copy_path_, path_, std::filesystem::copy_options::overwrite_existing);
  EXPECT_FALSE(is_valid_for_successor());
  EXPECT_FALSE(is_valid_for_successor());
}

TEST_F(PositionFileTest, ReplacedFileIsInvalid) {
  std::filesystem::rename(copy_path_, path_);
  EXPECT_FALSE(is_valid_for_successor());
}

}  // namespace
}  // namespace kobalt
