#pragma once

#include <cstddef>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "client/volume/volume.h"
#include "gateway/exports/export_server.h"
#include "gateway/nbd/nbd_connection.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace kobalt::nbd {

inline constexpr std::size_t kMaxConnectionCount = 256;
/// Anybody can start a TCP handshake, so a further one replaces the oldest.
inline constexpr std::ptrdiff_t kMaxTcpHandshakeCount = 16;
/// A stream delivers at most this much at once. See also Server::get_receive_limit.
inline constexpr std::size_t kReceiveBufferBytes = 256U << 10;

struct SavedConnection {
  std::unique_ptr<Stream> stream;
  proto::NbdSession session;
  /// See Server::accept_connection.
  OutputQuery query_output;
};

/// Exports one volume. No write from a connection that its client has closed takes effect after
/// an overlapping request that was sent after that close. The writes that precede NBD_CMD_DISC take
/// effect even so, and such a request waits for them.
///
/// It admits one TCP client at a time, because the network may deliver the writes of a connection
/// long after its client has closed it and connected again.
class Server final : private ConnectionOwner {
 public:
  /// `volume` must run no callback after this object is destroyed. The references outlive it.
  Server(EventLoop& loop, Volume& volume, ClientGate& gate, std::string volume_name,
         MemoryPool& request_memory);

  /// `query_output` is for a TCP connection. See LivenessProbe.
  void accept_connection(std::unique_ptr<Stream> stream, const proto::ClientId& client,
                         OutputQuery query_output = {});
  /// Continues the sessions that the gate has admitted in an earlier process, in the order of its
  /// get_connections. No request starts before all of them exist.
  void resume_connections(std::vector<SavedConnection> connections);
  /// Continues one session. See Connection::restore_session for `write_log`.
  void resume_connection(std::unique_ptr<Stream> stream, const proto::NbdSession& session,
                         WriteLog* write_log = nullptr);
  /// Starts the requests that may start now, as after WriteLog::end_recovery.
  void resume_inputs();
  /// Another process than the one that connected has sent bytes on `stream`.
  void mark_passed_on(const Stream& stream);
  /// Returns how many bytes `stream` may deliver next. It bounds the input that the connections
  /// hold unparsed to 4 MiB, however many of them are waiting.
  [[nodiscard]] std::size_t get_receive_limit(const Stream& stream) const;
  /// Calls Connection::probe_after_migration on each connection. Returns whether any has returned
  /// true.
  bool probe_after_migration();
  /// Sets the export names of which a new TCP client must know one.
  void set_tcp_names(std::vector<std::string> names) { tcp_names_ = std::move(names); }

  /// It sends no error replies, because QEMU would pass them to the guest, whereas it repeats the
  /// requests of a closed connection. The connections that may have final writes remain.
  /// `read_input` returns the bytes that have arrived on an open stream but are not delivered.
  void close_connections(absl::FunctionRef<std::string(const Stream&)> read_input =
                             [](const Stream& /*stream*/) { return std::string(); });
  /// Requires close_connections. `completion` may destroy this object.
  void wait_for_final_writes(Task completion);
  void remove_connections_if(absl::FunctionRef<bool(const Connection&)> predicate);
  /// Stops reading requests, and answers the pending ones only if they succeed.
  void suspend_connections();

  [[nodiscard]] const std::list<Connection>& get_connections() const { return connections_; }
  [[nodiscard]] const Executor& get_executor() const { return executor_; }
  [[nodiscard]] Executor& get_executor() { return executor_; }

 private:
  [[nodiscard]] bool admit_connection(const Connection& connection) override;
  void poll_peer_closes() override;
  void record_peer_close(const Connection& connection) override;
  bool must_wait_for_predecessor(const Connection& connection, ByteRange range,
                                 std::uint64_t& input_ticket) override;
  bool mark_overlapped_writes(ByteRange range) override;
  void record_unix_request(const GuestRequest& request) override;
  [[nodiscard]] bool has_repeated_requests() const override;
  [[nodiscard]] bool has_draining_connection() const override;
  void remove_connection(const Connection& connection) override;
  void restore_connection(SavedConnection saved, WriteLog* write_log);
  /// Returns null at kMaxConnectionCount.
  Connection* add_connection(std::unique_ptr<Stream> stream, const proto::ClientId& client,
                             OutputQuery query_output);
  /// For a loop that reorders `connections_`.
  std::vector<Connection*> list_connections();
  void limit_tcp_handshakes();
  void poll_all_connections();
  /// Tells the gate how the client has ended the connection.
  void report_end(Connection& connection);
  void schedule_completions();
  /// Looks for connections that have outlived their processes, at doubling intervals.
  void schedule_process_check(Duration delay);

  EventLoop& loop_;
  Volume& volume_;
  ClientGate& gate_;
  std::string volume_name_;
  std::vector<std::string> tcp_names_;
  Executor executor_;
  /// The closed ones are in the order of their closes.
  std::list<Connection> connections_;
  std::uint64_t last_ticket_ = 0;
  Timer process_check_timer_;
  std::vector<Task> completions_;
  Timer completion_timer_;
};

}  // namespace kobalt::nbd
