#include "gateway/host/checkpoint_file.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "io/file_system.h"
#include "io/test_support.h"

namespace kobalt {
namespace {

TEST(CheckpointFileTest, RestoredCopyIsInvalid) {
  const TemporaryDirectory directory("/dev/shm");
  const std::filesystem::path path = directory.get_path("1.checkpoint");
  const std::filesystem::path copy_path = directory.get_path("copy");
  ASSERT_TRUE(CheckpointFile(path).write_content("first"));
  EXPECT_EQ(read_checkpoint_file(path), "first");
  std::filesystem::copy_file(path, copy_path);
  // File times have the granularity of the kernel's tick, which is at most 10 ms.
  std::this_thread::sleep_for(std::chrono::milliseconds(20));

  // A file system may give the second replacement the number of the first inode.
  for (const char* content : {"second", "third"}) {
    ASSERT_TRUE(CheckpointFile(path).write_content(content));
    EXPECT_EQ(read_checkpoint_file(path), content);
    std::filesystem::copy_file(copy_path, path, std::filesystem::copy_options::overwrite_existing);
    EXPECT_EQ(read_checkpoint_file(path), std::nullopt);
  }

  std::filesystem::remove(path);
  EXPECT_EQ(read_checkpoint_file(path), std::nullopt);
  std::filesystem::copy_file(copy_path, path);
  EXPECT_EQ(read_checkpoint_file(path), std::nullopt);
}

TEST(CheckpointFileTest, HardLinkIsValidOnlyUntilTheFileIsSuperseded) {
  const TemporaryDirectory directory("/dev/shm");
  const std::filesystem::path path = directory.get_path("1.checkpoint");
  const std::filesystem::path link_path = directory.get_path("link");
  for (const bool is_removed : {false, true}) {
    ASSERT_TRUE(CheckpointFile(path).write_content("first"));
    std::filesystem::create_hard_link(path, link_path);
    EXPECT_EQ(read_checkpoint_file(path), "first");
    if (CheckpointFile successor(path); is_removed) {
      successor.remove_content();
    } else {
      ASSERT_TRUE(successor.write_content("second"));
    }
    std::filesystem::rename(link_path, path);
    EXPECT_EQ(read_checkpoint_file(path), std::nullopt);
  }
}

TEST(CheckpointFileTest, FileThatWasMovedAwayBeforeAnUpdateIsInvalid) {
  const TemporaryDirectory directory("/dev/shm");
  const std::filesystem::path path = directory.get_path("1.checkpoint");
  CheckpointFile file(path);
  ASSERT_TRUE(file.write_content("first"));
  std::filesystem::rename(path, directory.get_path("moved"));
  ASSERT_TRUE(file.write_content("second"));
  std::filesystem::rename(directory.get_path("moved"), path);
  EXPECT_EQ(read_checkpoint_file(path), std::nullopt);
}

TEST(CheckpointFileTest, IsInvalidOnFileSystemThatCanRollBack) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path("1.checkpoint");
  if (is_in_memory_file_system(path)) {
    GTEST_SKIP() << path << " is on tmpfs";
  }
  ASSERT_TRUE(CheckpointFile(path).write_content("first"));
  EXPECT_EQ(read_checkpoint_file(path), std::nullopt);
}

}  // namespace
}  // namespace kobalt
