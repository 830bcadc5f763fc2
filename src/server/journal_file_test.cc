#include "server/journal_file.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "io/test_support.h"

namespace kobalt {
namespace {

class JournalFileTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(journal_->append_replacement("first"));
    ASSERT_TRUE(journal_->commit_replacement());
    std::filesystem::copy(runtime_path_, copy_path_);
    ASSERT_TRUE(journal_->append_content(" second"));
    // File times have the granularity of the kernel's tick, which is at most 10 ms.
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }

  [[nodiscard]] std::string read_as_successor() const {
    return JournalFile::create(runtime_path_ / "view")->read_content();
  }

  TemporaryDirectory directory_;
  std::filesystem::path runtime_path_ = directory_.get_path("runtime");
  std::filesystem::path copy_path_ = directory_.get_path("copy");
  std::unique_ptr<JournalFile> journal_ = JournalFile::create(runtime_path_ / "view");
};

TEST_F(JournalFileTest, SuccessorReadsAllContent) {
  EXPECT_EQ(read_as_successor(), "first second");
}

TEST_F(JournalFileTest, RestoredDirectoryHasNoContent) {
  journal_.reset();
  std::filesystem::remove_all(runtime_path_);
  std::filesystem::copy(copy_path_, runtime_path_);
  EXPECT_EQ(read_as_successor(), "");
}

TEST_F(JournalFileTest, OverwrittenFilesHaveNoContent) {
  std::filesystem::copy(
      copy_path_, runtime_path_,
      std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(read_as_successor(), "");
}

TEST_F(JournalFileTest, TruncatedFileHasNoContentUntilItIsReplaced) {
  std::filesystem::resize_file(runtime_path_ / "view",
                               std::filesystem::file_size(copy_path_ / "view"));
  EXPECT_EQ(read_as_successor(), "");

  journal_ = JournalFile::create(runtime_path_ / "view");
  ASSERT_TRUE(journal_->append_replacement("third"));
  ASSERT_TRUE(journal_->commit_replacement());
  EXPECT_EQ(read_as_successor(), "third");
}

}  // namespace
}  // namespace kobalt
