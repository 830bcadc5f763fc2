#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/volume/volume.h"
#include "gateway/exports/export_state.pb.h"
#include "io/event_loop.h"

namespace kobalt {

/// Consulted by a protocol's server for each connection.
class ClientGate {
 public:
  virtual ~ClientGate() = default;

  /// Called before the end of the handshake. The connection must be closed unless it returns true.
  [[nodiscard]] virtual bool admit_client(const proto::ClientId& client) = 0;
  /// An admitted client has declared that it will not use the connection or open it again.
  virtual void release_client(const proto::ClientId& client) = 0;
  /// A connection of an admitted client has ended without that, and not by the end of the export.
  virtual void record_close(const proto::ClientId& /*client*/) {}
  /// Whether the process that connected is known to have exited.
  [[nodiscard]] virtual bool has_exited(const proto::ClientId& /*client*/) const { return false; }
  /// An admitted client runs a guest on vhost-user. Returns whether it may.
  [[nodiscard]] virtual bool admit_guest(const proto::ClientId& /*client*/) { return true; }
};

/// The listeners and the connections of one export. Destruction closes them all.
class ExportServer {
 public:
  virtual ~ExportServer() = default;

  /// Has no effect if the server listens there already.
  virtual Result<void> listen_on_socket(const std::string& path) = 0;
  /// Replaces the TCP listener, or removes it if `address` is empty. A client must send one of
  /// `export_names`.
  virtual Result<void> listen_on_tcp(const std::string& address,
                                     std::vector<std::string> export_names) = 0;

  /// Follows listen_on_socket. Completes when a client can open the address. `callback` may destroy
  /// the server.
  virtual void wait_until_ready(Callback<void> callback) { callback({}); }
  /// Fails with kInUse if stop_serving would lose data that this machine's kernel has cached.
  [[nodiscard]] virtual Result<void> check_unused() const { return {}; }
  /// Whether a client that ClientGate does not know has used the export.
  [[nodiscard]] virtual bool has_unrecorded_client() const { return false; }
  /// Completes when the volume has the writes that this machine's kernel has cached for the
  /// clients, and may fail like check_unused. May read from the volume. `callback` may destroy the
  /// server.
  virtual void flush_host_cache(Callback<void> callback) { callback({}); }

  /// Closes the listeners and the connections. Requests that are running on the volume continue.
  virtual void stop_serving() = 0;
  /// Follows stop_serving. Waits for the writes of the clients that had disconnected by then.
  /// `completion` may destroy the server.
  virtual void wait_for_final_writes(Task completion) { completion(); }
  /// Replaces stop_serving when the process stops. Connections may be left to its successor.
  virtual void suspend_serving() { stop_serving(); }
};

/// Belongs to one thread.
class ExportServerFactory {
 public:
  virtual ~ExportServerFactory() = default;

  /// Succeeds if a server could listen at `address` now.
  virtual Result<void> check_tcp_address(const std::string& address) = 0;
  /// Fails if this machine cannot serve `protocol`.
  virtual Result<void> check_protocol(proto::ExportProtocol /*protocol*/) { return {}; }
  /// `volume` must run no callback after the server is destroyed. `gate` outlives the server.
  virtual std::unique_ptr<ExportServer> create_server(const proto::LocalExport& state,
                                                      Volume& volume, ClientGate& gate) = 0;
};

}  // namespace kobalt
