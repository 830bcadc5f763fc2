#include "io/daemon.h"

#include <fcntl.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <future>
#include <thread>
#include <utility>

#include "base/check.h"
#include "io/file_descriptor.h"

namespace kobalt {
namespace {

constexpr rlim_t kPreallocatedDescriptors = 65536;

constexpr std::size_t kLogQueueSize = 1024;
constexpr std::chrono::seconds kLogFlushTimeout{2};

// NOLINTNEXTLINE(*-avoid-non-const-global-variables): a signal handler takes no context.
std::atomic<const Notifier*> shutdown_notifier;

void notify_shutdown(int /*signal_number*/) {
  if (const Notifier* notifier = shutdown_notifier.load()) {
    notifier->request_run();
  }
}

void set_signal_action(int signal_number, void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  // The end of a terminal session can send SIGHUP twice.
  action.sa_flags =
      static_cast<int>(signal_number == SIGHUP ? SA_RESTART : SA_RESTART | SA_RESETHAND);
  KOBALT_CHECK(::sigaction(signal_number, &action, nullptr) == 0);
}

void set_shutdown_action(void (*handler)(int)) {
  set_signal_action(SIGTERM, handler);
  set_signal_action(SIGINT, handler);
  // Daemons and nohup ignore it.
  if (struct sigaction present{};
      ::sigaction(SIGHUP, nullptr, &present) == 0 && present.sa_handler != SIG_IGN) {
    set_signal_action(SIGHUP, handler);
  }
}

/// Without a timeout, a log pipe that nobody reads would keep the process from exiting.
void flush_log_at_exit(int exit_status, void* /*context*/) {
  const std::future<void> flushed = std::async(std::launch::async, spdlog::shutdown);
  if (flushed.wait_for(kLogFlushTimeout) == std::future_status::timeout) {
    std::_Exit(exit_status);
  }
}

}  // namespace

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
    // Once a process has threads, each doubling of its descriptor table blocks for an RCU grace
    // period of tens of milliseconds. One high descriptor makes the table grow now, and for good.
    const auto highest = static_cast<int>(std::min(limit.rlim_max, kPreallocatedDescriptors) - 1);
    const FileDescriptor duplicate(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, highest));
  }
}

Result<void> initialize_daemon(const std::string& program_name, const std::string& log_level) {
  const spdlog::level::level_enum level = spdlog::level::from_str(log_level);
  if (level == spdlog::level::off && log_level != "off") {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid log level \"{}\": expected trace, debug, info, warn, error or off",
                      log_level);
  }
  raise_descriptor_limit();
  set_signal_action(SIGPIPE, SIG_IGN);
  // Operators send it to request a reload, and daemons reload their files by themselves.
  set_signal_action(SIGHUP, SIG_IGN);
  spdlog::init_thread_pool(kLogQueueSize, 1);
  // Destroyed after the log's thread has been joined. ThreadSanitizer cannot see the reference
  // counts inside libspdlog, and would report an earlier destruction as a data race.
  static const auto kLogger = spdlog::create_async_nb<spdlog::sinks::stderr_sink_st>(program_name);
  spdlog::set_default_logger(kLogger);
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %n: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(level);
  ::on_exit(flush_log_at_exit, nullptr);
  return {};
}

void start_exit_timeout(Duration timeout) {
  std::thread([timeout] {
    std::this_thread::sleep_for(timeout);
    std::_Exit(0);
  }).detach();
}

SignalWatcher::SignalWatcher(LinuxEventLoop& loop, Task handler)
    : notifier_(loop.get_poller(), std::move(handler)) {}

SignalWatcher::~SignalWatcher() {
  set_shutdown_action(SIG_DFL);
  shutdown_notifier = nullptr;
}

Result<void> SignalWatcher::install_handlers() {
  return notifier_.open_descriptor().map([this] {
    KOBALT_CHECK(shutdown_notifier.exchange(&notifier_) == nullptr);
    set_shutdown_action(notify_shutdown);
  });
}

Result<std::unique_ptr<SignalWatcher>> watch_shutdown_signals(LinuxEventLoop& loop, Task handler) {
  auto watcher = std::make_unique<SignalWatcher>(loop, std::move(handler));
  return watcher->install_handlers().map([&] { return std::move(watcher); });
}

}  // namespace kobalt
