#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <string>

#include "base/lifetime.h"
#include "io/linux_event_loop.h"
#include "io/network.h"
#include "io/timer.h"

namespace kobalt {

/// A listening TCP or Unix socket. Its handler may destroy it. While the process is out of
/// descriptors, new connections wait in the kernel's backlog.
class SocketListener final : public Listener, private DescriptorWatcher {
 public:
  using Handler = absl::AnyInvocable<void(FileDescriptor)>;

  SocketListener(LinuxEventLoop& loop, Handler handler);
  /// Removes the file of a Unix socket.
  ~SocketListener() override;

  /// Replaces the file of a Unix socket on which nothing listens. Blocks to resolve a host name.
  Result<void> start_listening(const std::string& address);
  /// Continues with `socket`, which listens at `address` already.
  Result<void> adopt_socket(const std::string& address, FileDescriptor socket);
  using DescriptorWatcher::get_descriptor;

  [[nodiscard]] std::string get_address() const override { return address_; }

 private:
  void handle_events(std::uint32_t events) override;
  void suspend_accepting(int error_number);

  Handler handler_;
  std::string address_;
  bool has_reported_failure_ = false;
  Timer resume_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
