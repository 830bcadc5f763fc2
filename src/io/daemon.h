#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "io/linux_event_loop.h"
#include "io/notifier.h"

namespace kobalt {

/// Raises the process's soft descriptor limit to its hard limit, and sizes its descriptor
/// table. Call it before starting a thread.
void raise_descriptor_limit();

/// Prepares a long-running process: raises the descriptor limit, ignores SIGPIPE, and makes the
/// default logger write to standard error from its own thread. Logging never blocks: the oldest of
/// 1,024 unwritten messages is dropped. Returning from main writes the rest. `log_level` is trace,
/// debug, info, warn, error or off.
Result<void> initialize_daemon(const std::string& program_name, const std::string& log_level);

/// Ends the process with status 0, and without cleanup, if it still runs after `timeout`.
void start_exit_timeout(Duration timeout);

/// Handles SIGTERM, SIGINT and, unless it is ignored, SIGHUP while it exists. A process has at most
/// one.
class SignalWatcher {
 public:
  SignalWatcher(LinuxEventLoop& loop, Task handler);
  ~SignalWatcher();

  Result<void> install_handlers();

 private:
  Notifier notifier_;
};

/// Runs `handler` on the loop after a signal of SignalWatcher. Repeating SIGTERM or SIGINT ends the
/// process at once.
Result<std::unique_ptr<SignalWatcher>> watch_shutdown_signals(LinuxEventLoop& loop, Task handler);

}  // namespace kobalt
