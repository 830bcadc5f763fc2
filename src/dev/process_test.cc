#include "dev/process.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "config/text_file.h"
#include "io/test_support.h"

namespace kobalt {
namespace {

class ProcessTest : public testing::Test {
 protected:
  pid_t spawn_sleep() {
    EXPECT_TRUE(spawn_process({"sleep", "60"}, log_path, pid_path));
    return get_process_status(pid_path).pid;
  }

  /// Waits for a change of the child's state without reaping it.
  static siginfo_t wait_for_child(pid_t pid, int event) {
    siginfo_t info{};
    EXPECT_EQ(waitid(P_PID, pid, &info, event | WNOWAIT), 0);
    return info;
  }

  TemporaryDirectory directory;
  std::filesystem::path log_path = directory.get_path("log");
  std::filesystem::path pid_path = directory.get_path("pid");
};

TEST_F(ProcessTest, ReportsRunningPausedAndUnreapedProcess) {
  EXPECT_EQ(get_process_status(pid_path).state, ProcessState::kStopped);
  const pid_t pid = spawn_sleep();
  ASSERT_GT(pid, 0);
  EXPECT_EQ(get_process_status(pid_path).state, ProcessState::kRunning);
  EXPECT_EQ(getsid(pid), pid);

  signal_process(pid_path, SIGSTOP);
  wait_for_child(pid, WSTOPPED);
  EXPECT_EQ(get_process_status(pid_path).state, ProcessState::kPaused);

  signal_process(pid_path, SIGKILL);
  EXPECT_FALSE(get_process_status(pid_path).is_alive());
  wait_for_child(pid, WEXITED);
  EXPECT_EQ(get_process_status(pid_path).state, ProcessState::kStopped);
}

TEST_F(ProcessTest, IgnoresProcessThatReusesPid) {
  const pid_t pid = spawn_sleep();
  ASSERT_GT(pid, 0);
  std::string identity = read_text_file(pid_path).value();
  identity.insert(identity.find(' ') + 1, "1");
  ASSERT_TRUE(write_text_file(pid_path, identity));

  EXPECT_EQ(get_process_status(pid_path).state, ProcessState::kStopped);
  signal_process(pid_path, SIGKILL);
  kill(pid, SIGTERM);
  EXPECT_EQ(wait_for_child(pid, WEXITED).si_status, SIGTERM);
}

TEST_F(ProcessTest, NamesMissingProgram) {
  const Result<void> result = spawn_process({directory.get_path("absent")}, log_path, pid_path);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("absent: No such file"));
}

}  // namespace
}  // namespace kobalt
