#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/byte_range.h"
#include "gateway/block/executor.h"
#include "gateway/nbd/nbd_handshake.h"
#include "gateway/nbd/nbd_liveness_probe.h"
#include "gateway/nbd/nbd_overtaking_requests.h"
#include "gateway/nbd/nbd_reply_writer.h"
#include "gateway/nbd/nbd_session.pb.h"
#include "gateway/nbd/nbd_unsent_replies.h"
#include "gateway/nbd/nbd_write_log.h"
#include "io/network.h"
#include "io/timer.h"

namespace kobalt::nbd {

/// A connection starts no request while its pending requests and unsent replies cost this much.
inline constexpr std::size_t kConnectionBudgetBytes = 64U << 20;
inline constexpr Duration kHandshakeTimeout = std::chrono::seconds(30);
/// While others wait for its memory, a client has this long to receive a reply or send a payload.
inline constexpr Duration kStallTimeout = std::chrono::seconds(5);

class Connection;

/// Returns the ranges of the writes before NBD_CMD_DISC, or nothing if `input` has no such request.
std::optional<std::deque<ByteRange>> find_final_writes(ByteSpan input);

/// Receives the events of connections.
class ConnectionOwner {
 public:
  virtual ~ConnectionOwner() = default;

  /// Decides whether the handshake may end.
  [[nodiscard]] virtual bool admit_connection(const Connection& connection) = 0;
  /// Runs before a connection starts requests. Calls Connection::poll_peer_close on each one whose
  /// writes could otherwise take effect after a request that its client sent after closing it.
  virtual void poll_peer_closes() = 0;
  /// Makes the connection the successor of all whose closes were recorded earlier.
  virtual void record_peer_close(const Connection& connection) = 0;
  /// Returns whether Connection::has_final_write holds for a predecessor of `connection`. If so, it
  /// sets `input_ticket`, unless that is nonzero. See LivenessProbe::has_outlived_ticket.
  virtual bool must_wait_for_predecessor(const Connection& connection, ByteRange range,
                                         std::uint64_t& input_ticket) = 0;
  /// Calls Connection::mark_overlapped_writes on each connection. Returns whether any marked one.
  virtual bool mark_overlapped_writes(ByteRange range) = 0;
  /// Calls Connection::record_unix_request on each connection.
  virtual void record_unix_request(const GuestRequest& request) = 0;
  /// Returns whether Connection::has_repeated_requests holds for any connection.
  [[nodiscard]] virtual bool has_repeated_requests() const = 0;
  /// Returns whether Connection::is_draining_input holds for any connection.
  [[nodiscard]] virtual bool has_draining_connection() const = 0;
  /// Must destroy the connection.
  virtual void remove_connection(const Connection& connection) = 0;
};

/// One client's session, from the greeting to the disconnect. Destruction closes the stream and
/// drops the requests that have not started.
///
/// Once the client has closed its end, the rest of the input is read without starting a request. If
/// NBD_CMD_DISC ends it, the connection remains until its *final writes*, the unanswered mutations,
/// have completed. Otherwise it is removed.
class Connection final : private StreamHandler, private RequestSource {
 public:
  /// `executor` and `owner` outlive this object. Call start_handshake or resume_session next.
  Connection(EventLoop& loop, std::unique_ptr<Stream> stream, proto::ClientId client,
             OutputQuery query_output, ExportDescription description, Executor& executor,
             ConnectionOwner& owner);
  ~Connection() override;

  void start_handshake();
  /// Continues from a result of save_session, but starts no request before resume_input. A kernel
  /// device has a `write_log`, which outlives this object.
  void restore_session(const proto::NbdSession& session, WriteLog* write_log);
  /// Ends the handling of every event, because it may destroy this object.
  void resume_input();
  /// Looks for NBD_CMD_DISC in the input, of which `unread_input` is the rest. If there is one, the
  /// connection counts as closed by its client, but still sends replies.
  void accept_final_input(ByteSpan unread_input);

  /// Stops reading requests for good. The pending ones are still answered.
  void suspend_session();
  /// Sets all but `export_state` and `output`. Returns nothing unless the handshake has
  /// succeeded, or if a pending write is marked: repeating it could revert the overlapping write.
  [[nodiscard]] std::optional<proto::NbdSession> save_session() const;
  /// Marks the pending writes that overlap a new write of `range`. Returns whether there are any.
  bool mark_overlapped_writes(ByteRange range);
  /// See OvertakingRequests.
  void record_unix_request(const GuestRequest& request);
  /// Whether a request that an earlier gateway had started has not been started again.
  [[nodiscard]] bool has_repeated_requests() const { return repeated_request_count_ > 0; }

  /// Notices a close that precedes the end of the input. On TCP, a shutdown of the client's sending
  /// side counts too.
  void poll_peer_close();
  /// Advances `open_generation_` if the client is known to have the connection open.
  void update_open_generation();
  /// Confirms that the client is open once a migration has ended, because its close may arrive
  /// together with its next write. Returns whether to call this again soon.
  bool probe_after_migration();
  [[nodiscard]] bool has_peer_closed() const { return has_peer_closed_; }
  /// Whether the rest of the input is being read, which shows if the writes must take effect.
  [[nodiscard]] bool is_draining_input() const { return has_peer_closed_ && !has_disconnected_; }
  /// Whether it has received NBD_CMD_DISC.
  [[nodiscard]] bool has_disconnected() const { return has_disconnected_; }
  /// Whether another connection's request of `range` must wait. The writes of an open TCP
  /// connection count too, because its close may be in transit.
  [[nodiscard]] bool has_final_write(ByteRange range) const;
  /// See LivenessProbe.
  bool has_outlived_ticket(std::uint64_t ticket, std::uint64_t last_ticket) {
    return !has_peer_closed_ && !has_disconnected_ &&
           probe_.has_outlived_ticket(ticket, last_ticket);
  }
  /// From now on, a client that has disconnected and stalls loses its replies.
  void mark_awaited() { is_awaited_ = true; }
  /// Returns true only the first time.
  bool claim_end_report() { return !std::exchange(is_end_reported_, true); }

  [[nodiscard]] const Stream& get_stream() const { return *stream_; }
  [[nodiscard]] const proto::ClientId& get_client() const { return client_; }
  /// The memory of the input that waits to be parsed.
  [[nodiscard]] std::size_t get_backlog_bytes() const { return backlog_.capacity(); }
  /// The rest of the header or the payload that is being received.
  [[nodiscard]] std::size_t get_missing_bytes() const { return missing_bytes_.size(); }
  /// The size that the handshake has stated.
  [[nodiscard]] std::uint64_t get_size_bytes() const { return description_.size_bytes; }
  /// Whether it has carried a request, or was passed on by an earlier gateway.
  [[nodiscard]] bool is_in_use() const { return is_in_use_; }
  [[nodiscard]] bool is_tcp() const { return !client_.has_process(); }
  [[nodiscard]] bool is_admitted() const { return !handshake_; }
  /// Whether its end is to be reported with ClientGate::record_close.
  [[nodiscard]] bool belongs_to_process() const {
    return is_admitted() && !is_tcp() && !has_disconnected_ && !is_passed_on_;
  }
  void mark_passed_on() { is_passed_on_ = true; }

 private:
  enum class State {
    kHandshake,
    kRequestHeader,
    /// `request_` waits for its cost to be charged.
    kAwaitingMemory,
    kWritePayload,
    /// `request_` is complete, and waits while OvertakingRequests may follow its client's close.
    kAwaitingProbe,
    /// The client ended the session. The pending requests are still answered.
    kDisconnecting,
    kFailed,
  };

  /// An unanswered mutation.
  struct PendingWrite {
    ByteRange range;
    std::uint64_t cookie = 0;
    /// Another write of some of these bytes was pending at the same time.
    bool is_overlapped = false;
    /// Whether an earlier gateway process may have started it.
    bool is_repeated = false;
    /// The first one in which it may have started.
    Generation generation = 0;

    [[nodiscard]] bool matches_request(const GuestRequest& request) const {
      return cookie == request.source_tag &&
             range == ByteRange{request.offset_bytes, request.size_bytes};
    }
  };

  void handle_bytes(ByteSpan bytes) override;
  Buffer get_receive_space(std::size_t pending_bytes) override;
  void handle_close(const Error& error) override;
  void handle_drain() override;
  void handle_completion(const GuestRequest& block_request, Result<GuestReply> reply) override;
  [[nodiscard]] bool is_cancelled(const GuestRequest& request) const override;
  /// Whether the repeated writes could revert one of the other side of a migration.
  [[nodiscard]] bool are_repeated_writes_stale() const;
  /// Whether the writes of a closed connection could do so.
  [[nodiscard]] bool has_other_writer_since_close() const;
  bool confirm_liveness() override;
  /// Returns whether the client is known to have been alive in `generation`.
  bool probe_client(Generation generation);
  void fail_unconfirmed_client();

  void mark_peer_closed();
  /// Sets `has_disconnected_` and `unstarted_writes_` if NBD_CMD_DISC is in the unparsed input.
  void scan_for_disconnect();
  /// Like scan_for_disconnect, but decodes each header only once during a drain.
  void scan_drained_input();
  /// Appends the input from the header of the first request that has not been dispatched.
  void append_unparsed_input(std::string& input) const;
  void poll_peer_closes_once();
  void drop_replies();
  [[nodiscard]] bool has_ended() const;

  /// Removes from `input` as much as the budgets permit.
  void consume_bytes(ByteSpan& input);
  /// Returns whether it has made progress.
  bool run_step(ByteSpan& input);
  void consume_handshake_bytes(ByteSpan& input);
  void expect_request_header();
  void handle_request_header();
  bool charge_request();
  /// Returns false while `request_` waits for a probe.
  bool try_dispatch_request();
  void dispatch_request(bool is_overtaken);
  /// Starts the writes that `write_log_` no longer defers.
  void start_logged_writes();
  /// Answers or submits a request whose cost is charged.
  void start_request(const Request& request, Buffer payload, bool is_repeated,
                     std::optional<RequestError> error);
  [[nodiscard]] RequestError refuse_write(const Request& request, const char* reason) const;
  void record_reply(std::size_t data_bytes, std::size_t cost_bytes);
  void send_reply(const Request& request, Result<GuestReply> reply, std::size_t cost_bytes);
  void release_sent_replies();
  void release_bytes(std::size_t size_bytes);
  void check_stall();

  std::unique_ptr<Stream> stream_;
  proto::ClientId client_;
  ExportDescription description_;
  Executor& executor_;
  ConnectionOwner& owner_;

  State state_ = State::kHandshake;
  bool is_suspended_ = false;
  bool has_peer_closed_ = false;
  bool is_in_use_ = false;
  bool has_disconnected_ = false;
  /// Only after NBD_CMD_DISC: the stream has closed, or the client has stalled.
  bool drops_replies_ = false;
  bool is_awaited_ = false;
  bool is_end_reported_ = false;
  /// The socket was passed on, as to the kernel, so an unknown process may reconnect for it.
  bool is_passed_on_ = false;
  /// Whether the running call of consume_bytes has looked for closed connections.
  bool has_polled_ = false;
  /// Present until the handshake succeeds.
  std::optional<Handshake> handshake_;
  Timer handshake_timer_;
  SessionFeatures features_;
  ReplyWriter writer_;
  LivenessProbe probe_;
  OvertakingRequests overtaking_writes_;
  OvertakingRequests overtaking_reads_;
  /// In State::kAwaitingProbe, the results of their find_confirmation_bytes for `request_`.
  std::uint64_t write_confirmation_bytes_ = 0;
  std::uint64_t read_confirmation_bytes_ = 0;
  WriteLog* write_log_ = nullptr;

  std::array<std::byte, kRequestHeaderBytes> header_{};
  Request request_;
  Buffer payload_;
  /// The part of `header_` or `payload_` that has not arrived yet.
  std::span<std::byte> missing_bytes_;
  /// Bytes that arrived while a budget was exhausted. Receiving is paused while there are any.
  std::vector<std::byte> backlog_;
  std::size_t backlog_offset_bytes_ = 0;
  /// The offset, in the unparsed input, of the first header that scan_drained_input has not seen.
  std::size_t scanned_bytes_ = 0;
  /// Issued after all of the input had arrived, or 0.
  std::uint64_t input_ticket_ = 0;

  /// The costs of the requests from their header until their reply is sent.
  std::size_t charged_bytes_ = 0;
  /// The part of `charged_bytes_` whose requests the executor has.
  std::size_t executing_bytes_ = 0;
  std::vector<PendingWrite> pending_writes_;
  /// The final writes that have not been dispatched, in the order of the input.
  std::deque<ByteRange> unstarted_writes_;
  /// See NbdSession.open_generation.
  Generation open_generation_ = 0;
  std::uint32_t repeated_request_count_ = 0;
  /// See NbdSession.write_generation.
  Generation repeated_write_generation_ = 0;
  UnsentReplies unsent_replies_;
  MemoryRetryTimer memory_timer_;
  Timer drain_timer_;
  /// Pending while memory waits for the client.
  Timer stall_timer_;
  bool has_client_progressed_ = false;
};

}  // namespace kobalt::nbd
