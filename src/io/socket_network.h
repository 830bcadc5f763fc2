#pragma once

#include <memory>
#include <string>

#include "io/linux_event_loop.h"
#include "io/network.h"

namespace kobalt {

class NameResolver;
class SplicePool;

/// The Network of a real process: TCP and Unix sockets.
class SocketNetwork final : public Network {
 public:
  explicit SocketNetwork(LinuxEventLoop& loop);

  /// Fails with kAlreadyExists if the address is in use. Replaces a stale Unix socket file.
  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler handler) override;
  std::unique_ptr<Stream> connect(const std::string& address) override;

  /// These two move a connection between loops. `stream` is from a SocketNetwork, and unused.
  static FileDescriptor release_socket(std::unique_ptr<Stream> stream);
  std::unique_ptr<Stream> adopt_socket(FileDescriptor socket);

 private:
  LinuxEventLoop& loop_;
  /// Shared by all streams, so that it stays in the CPU cache and an idle stream holds no buffer.
  Buffer receive_buffer_;
  std::shared_ptr<NameResolver> resolver_;
  std::shared_ptr<SplicePool> splice_pool_;
};

}  // namespace kobalt
