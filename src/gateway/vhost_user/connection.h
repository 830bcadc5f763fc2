#pragma once

#include <functional>
#include <span>
#include <string>

#include "gateway/exports/export_state.pb.h"
#include "gateway/vhost_user/session.h"
#include "io/poller.h"

namespace kobalt::vhost_user {

/// A connection for which Session::is_idle holds.
struct IdleConnection {
  FileDescriptor socket;
  /// May be closed.
  FileDescriptor back_end_channel;
  proto::ClientId client;
  /// Answers the front end's request to stop a queue, if one is pending.
  std::string pending_reply;
  /// See Connection::is_silent.
  bool is_silent = false;
};

/// Gets duplicates of a connection's descriptors whenever it becomes idle. Its result runs before
/// the connection is read, written or closed. May be empty.
using IdleHandler = std::function<Task(IdleConnection)>;

/// One front end's socket. It reads no request while another is being handled.
class Connection final : private DescriptorWatcher {
 public:
  /// `close_handler` must destroy this object. The references outlive it.
  Connection(LinuxEventLoop& loop, Executor& executor, const DiskIdentity& identity,
             proto::ClientId client, IdleHandler idle_handler,
             absl::AnyInvocable<void(const Connection&)> close_handler);
  ~Connection() override { end_idle_period(); }

  Result<void> adopt_socket(FileDescriptor socket, bool is_silent);

  [[nodiscard]] bool is_peer_closed() const;
  /// Whether the front end has sent nothing, to this process or an earlier one.
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  [[nodiscard]] const proto::ClientId& get_client() const { return client_; }
  Session& get_session() { return session_; }
  /// Whether the socket is known to have outlived the process that connected.
  [[nodiscard]] bool is_passed_on() const { return is_passed_on_; }
  void mark_passed_on() { is_passed_on_ = true; }

 private:
  enum class State : std::uint8_t { kHeader, kPayload, kHandling };

  void handle_events(std::uint32_t events) override;
  /// Returns whether the request is complete.
  Result<bool> receive_request();
  Result<bool> receive_missing_bytes();
  void finish_request(Result<Session::Reply> reply);
  void expect_header();
  void report_if_idle();
  void report_idle(std::string pending_reply);
  void end_idle_period();
  void close_connection(const Error& error);

  const DiskIdentity& identity_;
  proto::ClientId client_;
  IdleHandler idle_handler_;
  /// The result of `idle_handler_`, while the connection is idle.
  Task idle_end_task_;
  absl::AnyInvocable<void(const Connection&)> close_handler_;
  Session session_;
  State state_ = State::kHeader;
  bool has_logged_failure_ = false;
  bool is_passed_on_ = false;
  bool is_silent_ = false;
  Header header_{};
  Body request_;
  /// The part of `header_` or of the payload that has not arrived yet.
  std::span<std::byte> missing_bytes_;
};

}  // namespace kobalt::vhost_user
