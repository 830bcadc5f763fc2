#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "base/lifetime.h"
#include "io/linux_event_loop.h"
#include "io/name_resolver.h"
#include "io/network.h"
#include "io/send_queue.h"
#include "io/socket_address.h"
#include "io/splice_sender.h"

namespace kobalt {

/// On TCP, but not on a Unix socket, a shutdown of the peer's sending side also counts.
[[nodiscard]] bool has_peer_closed(int socket);

/// One TCP or Unix connection. It makes at most one receive call and, while the socket has room,
/// one send call per loop iteration, so that no connection starves the others.
///
/// An accepted connection has low priority while it is set up and once it is broken, so that a
/// storm of connections delays no established one.
class SocketStream final : public Stream, private DescriptorWatcher {
 public:
  /// All streams of a loop may share one `receive_buffer`. It is also the space for
  /// StreamHandler::produce_output.
  SocketStream(LinuxEventLoop& loop, Buffer receive_buffer);

  // Call one of these two, once. A failure arrives as handle_close.
  void start_connecting(const std::string& address, NameResolver& resolver,
                        std::shared_ptr<SplicePool> splice_pool);
  void adopt_socket(FileDescriptor socket);

  /// After a failed send, the bytes that have arrived are still delivered before handle_close.
  void keep_input_after_send_failure() { keeps_input_ = true; }
  /// `get_limit` returns the most bytes that the next receive call may deliver, and never 0.
  void set_receive_limit(absl::AnyInvocable<std::size_t()> get_limit) {
    get_receive_limit_ = std::move(get_limit);
  }
  /// Follows adopt_socket, for a Unix socket. `handler` runs once, before the first bytes are
  /// delivered that another process than the connecting one has sent. It must not destroy the
  /// stream.
  void watch_senders(Task handler);

  void set_handler(StreamHandler& handler) override { handler_ = &handler; }
  void send_bytes(ByteSpan bytes) override;
  void send_buffer(Buffer buffer) override;
  bool request_output() override;
  void confirm_receipt(std::uint64_t position) override;
  void send_final_bytes(ByteSpan bytes) override;
  [[nodiscard]] std::size_t get_queued_bytes() const override { return queue_.get_size_bytes(); }
  void set_receive_paused(bool is_paused) override;
  [[nodiscard]] bool is_peer_closed() const override;

  // For passing the connection to another process or loop.
  using DescriptorWatcher::get_descriptor;
  using DescriptorWatcher::release_descriptor;
  [[nodiscard]] std::string copy_queued_bytes() const { return queue_.copy_contents(); }

 private:
  enum class State : std::uint8_t {
    /// There is no socket yet.
    kResolving,
    /// The socket is connecting or full: sending resumes when it is writable.
    kAwaitingWritable,
    kWritable,
    kClosed,
  };

  void handle_events(std::uint32_t events) override;
  void flush_output() override;

  void connect_socket(const Result<SocketAddress>& address);
  void start_watching(Result<FileDescriptor> socket, State state);
  /// These three return false if that has closed the stream.
  bool send_queued_bytes();
  bool send_produced_bytes();
  bool handle_send_failure();
  void receive_bytes();
  /// Like recv.
  ssize_t receive_and_check_sender(const Buffer& buffer);
  void update_events();
  [[nodiscard]] std::uint32_t get_required_events() const;
  void close_with_error(const Error& error);

  LinuxEventLoop& loop_;
  Buffer receive_buffer_;
  StreamHandler* handler_ = nullptr;
  State state_ = State::kResolving;
  bool is_output_requested_ = false;
  bool is_receive_paused_ = false;
  bool keeps_input_ = false;
  bool should_postpone_failure_ = false;
  /// The receive calls until an accepted connection counts as established.
  std::uint8_t remaining_setup_count_ = 0;
  pid_t peer_pid_ = 0;
  Task other_sender_handler_;
  absl::AnyInvocable<std::size_t()> get_receive_limit_;
  SendQueue queue_;
  /// Null for an accepted connection, whose peer sends no replies.
  std::unique_ptr<SpliceSender> splice_sender_;
  Lifetime lifetime_;
};

}  // namespace kobalt
