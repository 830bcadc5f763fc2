#pragma once

#include <cstddef>
#include <list>

#include "gateway/exports/export_server.h"
#include "gateway/vhost_user/connection.h"

namespace kobalt::vhost_user {

inline constexpr std::size_t kMaxConnectionCount = 4;

/// Exports one volume as a virtio block device. No write from a connection that its front end has
/// closed takes effect after an overlapping request from a connection that was opened later.
class Server {
 public:
  /// `volume` must run no callback after this object is destroyed. The references outlive it.
  Server(LinuxEventLoop& loop, Volume& volume, ClientGate& gate, DiskIdentity identity,
         MemoryPool& request_memory);
  ~Server() { volume_.set_resize_handler(nullptr); }

  /// The protocol has no explicit disconnect, so `client` is never released.
  /// `back_end_channel` is closed, or that of the client's previous connection.
  void accept_connection(FileDescriptor socket, const proto::ClientId& client,
                         FileDescriptor back_end_channel = {});
  /// Continues a connection that the gate has admitted in an earlier process.
  void resume_connection(IdleConnection connection);
  /// Applies to later connections.
  void set_idle_handler(IdleHandler handler) { idle_handler_ = std::move(handler); }
  /// Running requests get no completion, so a front end repeats them when it has reconnected.
  void close_connections();

  /// See Connection::is_silent.
  [[nodiscard]] bool has_silent_connection(std::uint32_t pid) const;
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }

 private:
  void remove_connections_if(absl::FunctionRef<bool(const Connection&)> predicate);
  [[nodiscard]] bool has_outlived_process(const Connection& connection) const;
  bool admit_guest(const proto::ClientId& client);
  void add_connection(IdleConnection idle);

  LinuxEventLoop& loop_;
  Volume& volume_;
  ClientGate& gate_;
  DiskIdentity identity_;
  Executor executor_;
  IdleHandler idle_handler_;
  std::list<Connection> connections_;
};

}  // namespace kobalt::vhost_user
