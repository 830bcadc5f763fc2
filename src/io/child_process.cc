#include "io/child_process.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "io/file_descriptor.h"

namespace kobalt {
namespace {

constexpr int kCheckIntervalMilliseconds = 50;
constexpr off_t kMaxOutputBytes = 16 << 20;
constexpr int kSignalStatusBase = 128;

std::string read_output(const FileDescriptor& file) {
  std::string text(std::clamp<off_t>(::lseek(file.get_number(), 0, SEEK_END), 0, kMaxOutputBytes),
                   '\0');
  text.resize(std::max<ssize_t>(::pread(file.get_number(), text.data(), text.size(), 0), 0));
  return text;
}

Result<pid_t> spawn_program(std::vector<std::string>& arguments, const FileDescriptor& output,
                            const FileDescriptor& error_output) {
  posix_spawn_file_actions_t actions{};
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output.get_number(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, error_output.get_number(), STDERR_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& word) { return word.data(); });
  pid_t pid = 0;
  const int error_number =
      ::posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_system_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                             "cannot run " + arguments.front(), error_number);
  }
  return pid;
}

}  // namespace

Result<ProgramOutcome> run_program(std::vector<std::string> arguments,
                                   const std::function<Result<void>()>& check_progress) {
  // Unlike a pipe, a file never makes the program wait for its reader.
  const FileDescriptor output(::memfd_create("output", MFD_CLOEXEC));
  const FileDescriptor error_output(::memfd_create("error_output", MFD_CLOEXEC));
  if (!output.is_open() || !error_output.is_open()) {
    return make_system_error(ErrorCode::kIoError, "cannot run " + arguments.front());
  }
  const Result<pid_t> pid = spawn_program(arguments, output, error_output);
  if (!pid) {
    return forward_error(pid);
  }
  // Without this descriptor, poll only sleeps.
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, *pid, 0)));
  int status = 0;
  pid_t exited_pid = 0;
  while ((exited_pid = ::waitpid(*pid, &status, WNOHANG)) == 0) {
    if (const Result<void> progress = check_progress(); !progress) {
      ::kill(*pid, SIGKILL);
      ::waitpid(*pid, nullptr, 0);
      return forward_error(progress);
    }
    pollfd request{.fd = process.get_number(), .events = POLLIN};
    ::poll(&request, 1, kCheckIntervalMilliseconds);
  }
  if (exited_pid < 0) {
    return make_system_error(ErrorCode::kIoError, "cannot wait for " + arguments.front());
  }
  return ProgramOutcome{
      WIFEXITED(status) ? WEXITSTATUS(status) : kSignalStatusBase + WTERMSIG(status),
      read_output(output),
      std::string(absl::StripTrailingAsciiWhitespace(read_output(error_output)))};
}

}  // namespace kobalt
