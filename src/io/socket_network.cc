#include "io/socket_network.h"

#include <utility>

#include "io/socket_listener.h"
#include "io/socket_stream.h"

namespace kobalt {

SocketNetwork::SocketNetwork(LinuxEventLoop& loop)
    : loop_(loop),
      resolver_(std::make_shared<NameResolver>(loop,
                                               [](const std::string& address) {
                                                 return resolve_address(address,
                                                                        NameLookup::kAllowed);
                                               })),
      splice_pool_(SpliceSender::create_pool(loop)) {}

Result<std::unique_ptr<Listener>> SocketNetwork::listen(const std::string& address,
                                                        AcceptHandler handler) {
  auto listener = std::make_unique<SocketListener>(
      loop_, [network = *this, handler = std::move(handler)](FileDescriptor socket) mutable {
        handler(network.adopt_socket(std::move(socket)));
      });
  if (Result<void> started = listener->start_listening(address); !started) {
    return forward_error(started);
  }
  return listener;
}

std::unique_ptr<Stream> SocketNetwork::connect(const std::string& address) {
  // Until now the streams used their thread's buffer. A caller cannot, because an application may
  // use libkobalt after its thread-local objects have been destroyed.
  if (receive_buffer_.empty()) {
    // Zeroing makes it resident, so that no later burst changes the size of the process.
    receive_buffer_ = Buffer::allocate_zeroed(StreamHandler::kOutputSpaceBytes);
  }
  auto stream = std::make_unique<SocketStream>(loop_, receive_buffer_);
  stream->start_connecting(address, *resolver_, splice_pool_);
  return stream;
}

FileDescriptor SocketNetwork::release_socket(std::unique_ptr<Stream> stream) {
  return dynamic_cast<SocketStream&>(*stream).release_descriptor();
}

std::unique_ptr<Stream> SocketNetwork::adopt_socket(FileDescriptor socket) {
  auto stream = std::make_unique<SocketStream>(loop_, receive_buffer_);
  stream->adopt_socket(std::move(socket));
  return stream;
}

}  // namespace kobalt
