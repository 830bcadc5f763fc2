#include "io/socket_stream.h"

#include <poll.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <utility>

#include "io/socket_factory.h"

namespace kobalt {
namespace {

/// A caller's hello, its proof, and its two flights of the TLS handshake.
constexpr std::uint8_t kSetupReceiveCount = 4;
/// Copying fewer bytes costs less than another receive call for those that follow them.
constexpr std::size_t kMinDirectReceiveBytes = std::size_t{32} << 10;

Result<FileDescriptor> start_connection(const SocketAddress& address) {
  Result<FileDescriptor> socket = create_socket(address);
  // After an orderly close the kernel retransmits for minutes. A request that has timed out
  // would then arrive long after the caller's later ones. An abort discards only the unsent bytes:
  // the peer can still read those in its receive buffer.
  constexpr linger kAbortOnClose{.l_onoff = 1, .l_linger = 0};
  if (socket && ::setsockopt(socket->get_number(), SOL_SOCKET, SO_LINGER, &kAbortOnClose,
                             sizeof(kAbortOnClose)) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot set SO_LINGER");
  }
  if (socket && ::connect(socket->get_number(), address.get_pointer(), address.size_bytes) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error(ErrorCode::kUnavailable, "connection failed");
  }
  return socket;
}

bool is_transient(int error_number) { return error_number == EAGAIN || error_number == EINTR; }

/// The stream's buffer or, if that is empty, the calling thread's, which it takes for its lifetime.
/// A server runs many loops on one thread, and one buffer for all of them stays in the CPU cache.
class ScratchBuffer {
 public:
  explicit ScratchBuffer(const Buffer& stream_buffer) : buffer_(&stream_buffer) {
    if (stream_buffer.empty()) {
      borrowed_buffer_ = std::exchange(get_thread_buffer(), {});
      if (borrowed_buffer_.empty()) {
        borrowed_buffer_ = Buffer::allocate_zeroed(StreamHandler::kOutputSpaceBytes);
      }
      buffer_ = &borrowed_buffer_;
    }
  }
  ScratchBuffer(const ScratchBuffer&) = delete;
  ScratchBuffer& operator=(const ScratchBuffer&) = delete;
  ~ScratchBuffer() {
    if (!borrowed_buffer_.empty()) {
      get_thread_buffer() = std::move(borrowed_buffer_);
    }
  }

  [[nodiscard]] const Buffer& get_buffer() const { return *buffer_; }

 private:
  static Buffer& get_thread_buffer() {
    thread_local Buffer buffer;
    return buffer;
  }

  const Buffer* buffer_;
  Buffer borrowed_buffer_;
};

}  // namespace

SocketStream::SocketStream(LinuxEventLoop& loop, Buffer receive_buffer)
    : DescriptorWatcher(loop.get_poller()),
      loop_(loop),
      receive_buffer_(std::move(receive_buffer)) {}

void SocketStream::start_connecting(const std::string& address, NameResolver& resolver,
                                    std::shared_ptr<SplicePool> splice_pool) {
  splice_sender_ = std::make_unique<SpliceSender>(std::move(splice_pool));
  const Result<SocketAddress> numeric = resolve_address(address, NameLookup::kForbidden);
  if (numeric || numeric.error().code != ErrorCode::kNotFound) {
    connect_socket(numeric);
    return;
  }
  resolver.resolve_name(address, lifetime_.guard([this](const Result<SocketAddress>& resolved) {
    connect_socket(resolved);
  }));
}

void SocketStream::adopt_socket(FileDescriptor socket) {
  start_watching(std::move(socket), State::kWritable);
  remaining_setup_count_ = kSetupReceiveCount;
  set_low_priority(true);
}

void SocketStream::watch_senders(Task handler) {
  constexpr int kIsEnabled = 1;
  ucred peer{};
  socklen_t size_bytes = sizeof(peer);
  if (::getsockopt(get_descriptor(), SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes) == 0 &&
      ::setsockopt(get_descriptor(), SOL_SOCKET, SO_PASSCRED, &kIsEnabled, sizeof(int)) == 0) {
    peer_pid_ = peer.pid;
    other_sender_handler_ = std::move(handler);
  }
}

void SocketStream::send_bytes(ByteSpan bytes) {
  if (state_ != State::kClosed) {
    queue_.append_bytes(bytes);
    schedule_flush();
  }
}

void SocketStream::send_buffer(Buffer buffer) {
  if (state_ != State::kClosed) {
    queue_.append_buffer(std::move(buffer));
    schedule_flush();
  }
}

bool SocketStream::request_output() {
  if (state_ != State::kClosed) {
    is_output_requested_ = true;
    schedule_flush();
  }
  return true;
}

void SocketStream::confirm_receipt(std::uint64_t position) {
  if (splice_sender_ != nullptr) {
    splice_sender_->confirm_receipt(position);
  }
}

void SocketStream::send_final_bytes(ByteSpan bytes) {
  if (state_ == State::kWritable && queue_.get_size_bytes() == 0) {
    ::send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
}

void SocketStream::set_receive_paused(bool is_paused) {
  is_receive_paused_ = is_paused;
  update_events();
}

bool has_peer_closed(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP};
  if (::poll(&request, 1, 0) <= 0) {
    return false;
  }
  SocketAddress address;
  ::getsockname(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size_bytes);
  // poll always reports POLLHUP, which a Unix socket has once both directions are shut down.
  return request.revents != POLLRDHUP || !address.is_unix();
}

bool SocketStream::is_peer_closed() const {
  return state_ == State::kClosed || has_peer_closed(get_descriptor());
}

void SocketStream::handle_events(std::uint32_t events) {
  const bool is_broken = (events & (EPOLLERR | EPOLLHUP)) != 0;
  if (is_broken && std::exchange(should_postpone_failure_, false)) {
    set_low_priority(true);
    return;
  }
  if ((events & EPOLLOUT) != 0) {
    state_ = State::kWritable;
    schedule_flush();
  }
  // epoll reports a broken connection until it is closed, so that is read even while paused.
  if (is_broken || ((events & EPOLLIN) != 0 && !is_receive_paused_)) {
    receive_bytes();
  }
}

void SocketStream::flush_output() {
  if (state_ != State::kWritable) {
    return;
  }
  const bool has_queued_bytes = queue_.get_size_bytes() > 0;
  if (!has_queued_bytes && !is_output_requested_) {
    update_events();
    return;
  }
  if (!(has_queued_bytes ? send_queued_bytes() : send_produced_bytes())) {
    return;
  }
  const bool is_drained = queue_.get_size_bytes() == 0;
  state_ = is_drained ? State::kWritable : State::kAwaitingWritable;
  update_events();
  if (is_drained) {
    if (is_output_requested_) {
      schedule_flush();
    }
    handler_->handle_drain();
  }
}

bool SocketStream::send_queued_bytes() {
  std::array<iovec, IOV_MAX> vectors;  // NOLINT(*-member-init): 16 KiB, of which few are used.
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = queue_.fill_vectors(vectors)};
  const ssize_t sent_bytes = ::sendmsg(get_descriptor(), &message, MSG_NOSIGNAL);
  if (sent_bytes < 0) {
    return is_transient(errno) || handle_send_failure();
  }
  queue_.consume_bytes(sent_bytes);
  return true;
}

bool SocketStream::send_produced_bytes() {
  is_output_requested_ = false;
  const ScratchBuffer scratch(receive_buffer_);
  const bool is_large =
      splice_sender_ != nullptr &&
      handler_->get_output_position().pending_bytes >= SpliceSender::kMinOutputBytes;
  const auto region = is_large ? splice_sender_->acquire_region() : std::span<std::byte>();
  const std::span<std::byte> space = region.empty() ? scratch.get_buffer().get_span() : region;
  const ByteSpan bytes = space.first(handler_->produce_output(space));
  ssize_t sent_bytes = 0;
  if (!region.empty()) {
    sent_bytes = splice_sender_->send_region(get_descriptor(), bytes.size(),
                                             handler_->get_output_position().produced_bytes);
  } else if (!bytes.empty()) {
    sent_bytes = ::send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  if (sent_bytes < 0 && !is_transient(errno)) {
    return handle_send_failure();
  }
  queue_.append_bytes(bytes.subspan(std::max<ssize_t>(sent_bytes, 0)));
  return true;
}

bool SocketStream::handle_send_failure() {
  if (!keeps_input_) {
    close_with_error(make_system_error(ErrorCode::kUnavailable, "connection failed").value());
    return false;
  }
  // epoll now reports a broken connection, which is read to its end.
  ::shutdown(get_descriptor(), SHUT_RDWR);
  queue_ = {};
  return true;
}

void SocketStream::connect_socket(const Result<SocketAddress>& address) {
  start_watching(address.and_then(start_connection), State::kAwaitingWritable);
}

void SocketStream::start_watching(Result<FileDescriptor> socket, State state) {
  state_ = state;
  const Result<void> watched = std::move(socket).and_then([this](FileDescriptor descriptor) {
    return watch_descriptor(std::move(descriptor), get_required_events());
  });
  if (!watched) {
    state_ = State::kClosed;
    loop_.queue_completion(lifetime_.guard([this, message = watched.error().message] {
      close_with_error({ErrorCode::kUnavailable, message});
    }));
  }
}

ssize_t SocketStream::receive_and_check_sender(const Buffer& buffer) {
  iovec vector{.iov_base = buffer.data(), .iov_len = buffer.size()};
  // The credentials fill it, so no descriptor can be received.
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(ucred))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size_bytes = ::recvmsg(get_descriptor(), &message, 0);
  const cmsghdr* header = size_bytes > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_type == SCM_CREDENTIALS) {
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(header), sizeof(sender));
    if (sender.pid != peer_pid_) {
      std::exchange(other_sender_handler_, nullptr)();
    }
  }
  return size_bytes;
}

void SocketStream::receive_bytes() {
  const ScratchBuffer scratch(receive_buffer_);
  // The handler may destroy this stream, and keep reading the bytes.
  Buffer buffer = handler_->get_receive_space(0);
  if (buffer.size() < kMinDirectReceiveBytes) {
    buffer = scratch.get_buffer();
  }
  const std::size_t limit_bytes = get_receive_limit_ ? get_receive_limit_() : SIZE_MAX;
  const std::size_t max_bytes = std::min(scratch.get_buffer().size(), limit_bytes);
  if (buffer.size() > max_bytes) {
    buffer = buffer.slice(0, max_bytes);
  }
  const ssize_t size_bytes = other_sender_handler_
                                 ? receive_and_check_sender(buffer)
                                 : ::recv(get_descriptor(), buffer.data(), buffer.size(), 0);
  if (size_bytes > 0) {
    // The bytes may have arrived long after the iteration began, if the process was paused.
    loop_.update_time();
    if (remaining_setup_count_ > 0) {
      --remaining_setup_count_;
      should_postpone_failure_ = remaining_setup_count_ == 0;
      set_low_priority(remaining_setup_count_ > 0);
    }
    handler_->handle_bytes(buffer.get_span().first(size_bytes));
  } else if (size_bytes == 0) {
    close_with_error({ErrorCode::kUnavailable, "connection closed by the peer"});
  } else if (!is_transient(errno)) {
    close_with_error(make_system_error(ErrorCode::kUnavailable, "connection failed").value());
  }
}

void SocketStream::update_events() {
  if (state_ == State::kWritable || state_ == State::kAwaitingWritable) {
    set_events(get_required_events());
  }
}

std::uint32_t SocketStream::get_required_events() const {
  return (is_receive_paused_ ? 0U : EPOLLIN) | (state_ == State::kAwaitingWritable ? EPOLLOUT : 0U);
}

void SocketStream::close_with_error(const Error& error) {
  state_ = State::kClosed;
  close_descriptor();
  queue_ = {};
  handler_->handle_close(error);
}

}  // namespace kobalt
