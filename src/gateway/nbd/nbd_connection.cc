#include "gateway/nbd/nbd_connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "gateway/nbd/nbd_codec.h"

namespace kobalt::nbd {
namespace {

constexpr std::size_t kMaxUnsentHandshakeBytes = 16U << 10;
/// The other bytes of the next reply's prefix are left to the probes of a write.
constexpr std::uint32_t kMaxIdleProbeCount = 2;

std::size_t get_reply_cost_bytes(const Result<GuestReply>& reply) {
  // Covers an error's message, and the rest of the blocks that unaligned data belongs to.
  constexpr std::size_t kOverheadBytes = 2 * kBlockBytes;
  return kOverheadBytes + (reply ? reply->data.size() + std::span(reply->extents).size_bytes() : 0);
}

/// Advances `offset_bytes` over the requests in `input`, and adds their writes to `writes`. Returns
/// whether it has reached NBD_CMD_DISC. After an invalid header, the offset exceeds any input.
bool skip_to_disconnect(ByteSpan input, std::size_t& offset_bytes, std::deque<ByteRange>& writes) {
  while (offset_bytes + kRequestHeaderBytes <= input.size()) {
    const Result<Request> request =
        decode_request(input.subspan(offset_bytes, kRequestHeaderBytes));
    if (!request) {
      offset_bytes = std::numeric_limits<std::ptrdiff_t>::max();
      break;
    }
    if (request->command == Command::kDisconnect) {
      return true;
    }
    if (request->is_mutation()) {
      writes.push_back({request->offset_bytes, request->size_bytes});
    }
    offset_bytes +=
        kRequestHeaderBytes + (request->command == Command::kWrite ? request->size_bytes : 0);
  }
  return false;
}

}  // namespace

std::optional<std::deque<ByteRange>> find_final_writes(ByteSpan input) {
  std::deque<ByteRange> writes;
  std::size_t offset_bytes = 0;
  return skip_to_disconnect(input, offset_bytes, writes) ? std::optional(std::move(writes))
                                                         : std::nullopt;
}

Connection::Connection(EventLoop& loop, std::unique_ptr<Stream> stream, proto::ClientId client,
                       OutputQuery query_output, ExportDescription description, Executor& executor,
                       ConnectionOwner& owner)
    : stream_(std::move(stream)),
      client_(std::move(client)),
      description_(std::move(description)),
      executor_(executor),
      owner_(owner),
      handshake_timer_(loop),
      writer_(*stream_, features_),
      probe_(std::move(query_output)),
      memory_timer_(loop),
      drain_timer_(loop),
      stall_timer_(loop) {
  stream_->set_handler(*this);
}

Connection::~Connection() {
  executor_.remove_source(*this);
  release_bytes(charged_bytes_ - executing_bytes_);
}

void Connection::start_handshake() {
  // The client answers the greeting before it sends a request.
  open_generation_ = executor_.get_volume().get_generation();
  probe_.mark_confirmed(open_generation_);
  handshake_.emplace(*stream_, description_, [this] { return owner_.admit_connection(*this); });
  handshake_timer_.start(kHandshakeTimeout, [this] { owner_.remove_connection(*this); });
}

void Connection::restore_session(const proto::NbdSession& session, WriteLog* write_log) {
  write_log_ = write_log;
  description_.size_bytes = session.size_bytes();
  is_in_use_ = true;
  features_ = {session.has_structured_replies(), session.has_allocation_context(),
               session.has_thin_context()};
  stream_->send_bytes(to_byte_span(session.output()));
  writer_.set_prefix_bytes(session.reply_prefix_bytes());
  expect_request_header();
  repeated_request_count_ = session.repeated_request_count();
  repeated_write_generation_ = session.write_generation();
  open_generation_ = session.open_generation();
  is_passed_on_ = session.is_passed_on();
  if (session.is_overtaken()) {
    overtaking_writes_.add_request(OvertakingRequests::kWholeVolume, probe_.query_output());
  }
  if (session.is_overtaken_by_read()) {
    overtaking_reads_.add_request(OvertakingRequests::kWholeVolume, probe_.query_output());
  }
  if (const ByteSpan input = to_byte_span(session.input()); !input.empty()) {
    backlog_.assign(input.begin(), input.end());
    stream_->set_receive_paused(true);
  }
  poll_peer_close();
}

void Connection::accept_final_input(ByteSpan unread_input) {
  input_ticket_ = 0;
  backlog_.insert(backlog_.end(), unread_input.begin(), unread_input.end());
  scan_for_disconnect();
  if (has_disconnected_) {
    stream_->set_receive_paused(true);
    mark_peer_closed();
    drain_timer_.start({}, [this] { resume_input(); });
  }
}

void Connection::suspend_session() {
  is_suspended_ = true;
  stream_->set_receive_paused(true);
}

std::optional<proto::NbdSession> Connection::save_session() const {
  if (!is_admitted() || state_ == State::kFailed) {
    return std::nullopt;
  }
  if (std::ranges::any_of(pending_writes_, &PendingWrite::is_overlapped)) {
    spdlog::warn("volume {}: closing an NBD connection: an unanswered write overlaps another write",
                 description_.name);
    return std::nullopt;
  }
  proto::NbdSession session;
  *session.mutable_client() = client_;
  session.set_size_bytes(description_.size_bytes);
  session.set_has_structured_replies(features_.has_structured_replies);
  session.set_has_allocation_context(features_.has_allocation_context);
  session.set_has_thin_context(features_.has_thin_context);
  session.set_repeated_request_count(repeated_request_count_);
  session.set_write_generation(has_repeated_requests() ? repeated_write_generation_
                                                       : kUnstartedGeneration);
  for (const PendingWrite& write : pending_writes_) {
    session.set_write_generation(std::min(session.write_generation(), write.generation));
  }
  session.set_open_generation(open_generation_);
  session.set_is_passed_on(is_passed_on_);
  session.set_has_peer_closed(has_peer_closed_);
  session.set_is_overtaken(!overtaking_writes_.is_empty());
  session.set_is_overtaken_by_read(!overtaking_reads_.is_empty());
  session.set_reply_prefix_bytes(writer_.get_prefix_bytes());
  StringWriter input(*session.mutable_input());
  executor_.visit_pending_requests(*this, [&](const GuestRequest& request, const Buffer& payload) {
    input.write_bytes(encode_request(from_block_request(request)));
    input.write_bytes(payload.get_span());
    session.set_repeated_request_count(session.repeated_request_count() + 1);
  });
  append_unparsed_input(*session.mutable_input());
  return session;
}

void Connection::append_unparsed_input(std::string& input) const {
  // Whichever of the two is incomplete comes last.
  input += to_string_view(header_);
  input += to_string_view(payload_.get_span());
  input.resize(input.size() - missing_bytes_.size());
  input += to_string_view(ByteSpan(backlog_).subspan(backlog_offset_bytes_));
}

void Connection::record_unix_request(const GuestRequest& request) {
  if (probe_.is_enabled() && is_admitted() && !has_peer_closed_) {
    (request.is_mutation() ? overtaking_writes_ : overtaking_reads_)
        .add_request({request.offset_bytes, request.size_bytes}, probe_.query_output());
  }
}

bool Connection::mark_overlapped_writes(ByteRange range) {
  bool has_marked = false;
  for (PendingWrite& write : pending_writes_) {
    if (has_overlap(write.range, range)) {
      write.is_overlapped = has_marked = true;
    }
  }
  return has_marked;
}

void Connection::poll_peer_close() {
  if (!has_peer_closed_ && is_admitted() && stream_->is_peer_closed()) {
    mark_peer_closed();
    // The caller may be parsing this connection's input.
    drain_timer_.start({}, [this] { resume_input(); });
  }
}

void Connection::mark_peer_closed() {
  if (!std::exchange(has_peer_closed_, true)) {
    owner_.record_peer_close(*this);
  }
}

void Connection::scan_for_disconnect() {
  std::string input;
  append_unparsed_input(input);
  if (auto writes = find_final_writes(to_byte_span(input))) {
    has_disconnected_ = true;
    unstarted_writes_ = std::move(*writes);
  }
}

// No input is parsed during a drain, so the offset stays valid.
void Connection::scan_drained_input() {
  const std::size_t parsed_bytes = header_.size() + payload_.size() - missing_bytes_.size();
  std::deque<ByteRange> writes;
  bool has_disconnect = false;
  if (scanned_bytes_ < parsed_bytes) {
    std::string input;
    append_unparsed_input(input);
    has_disconnect = skip_to_disconnect(to_byte_span(input), scanned_bytes_, writes);
  } else {
    std::size_t offset_bytes = scanned_bytes_ - parsed_bytes;
    has_disconnect =
        skip_to_disconnect(ByteSpan(backlog_).subspan(backlog_offset_bytes_), offset_bytes, writes);
    scanned_bytes_ = parsed_bytes + offset_bytes;
  }
  if (has_disconnect) {
    scan_for_disconnect();
  }
}

bool Connection::has_final_write(ByteRange range) const {
  const auto overlaps_range = [&](ByteRange write) { return has_overlap(write, range); };
  if (state_ == State::kAwaitingProbe &&
      overlaps_range({request_.offset_bytes, request_.size_bytes})) {
    return true;
  }
  return (has_peer_closed_ || has_disconnected_ || is_tcp()) &&
         (std::ranges::any_of(pending_writes_, overlaps_range, &PendingWrite::range) ||
          std::ranges::any_of(unstarted_writes_, overlaps_range));
}

void Connection::poll_peer_closes_once() {
  if (!std::exchange(has_polled_, true)) {
    owner_.poll_peer_closes();
  }
}

bool Connection::is_cancelled(const GuestRequest& request) const {
  // On TCP, a probe distinguishes a close from a shutdown of the sending side.
  return (has_other_writer_since_close() &&
          (drops_replies_ || (!probe_.is_enabled() && stream_->is_peer_closed()))) ||
         (are_repeated_writes_stale() &&
          std::ranges::any_of(pending_writes_, [&](const PendingWrite& write) {
            return write.is_repeated && write.matches_request(request);
          }));
}

bool Connection::has_other_writer_since_close() const {
  return executor_.get_volume().has_other_writer_since(open_generation_);
}

void Connection::update_open_generation() {
  const Generation generation = executor_.get_volume().get_generation();
  if (generation == open_generation_) {
    return;
  }
  if (is_tcp()) {
    probe_after_migration();
  } else if (!stream_->is_peer_closed()) {
    open_generation_ = generation;
  }
}

bool Connection::probe_after_migration() {
  const Volume& volume = executor_.get_volume();
  if (drops_replies_ || volume.is_fenced()) {
    return false;
  }
  const Generation generation = volume.get_generation();
  if (volume.is_migrating() || volume.has_other_writer_since(generation)) {
    return true;
  }
  if (!probe_.is_enabled()) {
    if (!is_tcp() && has_other_writer_since_close() && !stream_->is_peer_closed()) {
      open_generation_ = generation;
    }
    return false;
  }
  const bool may_send = is_admitted() && state_ != State::kFailed && !has_peer_closed_ &&
                        !has_disconnected_ && !is_suspended_ &&
                        writer_.get_prefix_bytes() < kMaxIdleProbeCount;
  if (!has_other_writer_since_close() || !(may_send || probe_.has_probed(generation))) {
    return false;
  }
  if (probe_.confirm_generation(generation, writer_) == LivenessProbe::Outcome::kConfirmed) {
    open_generation_ = generation;
  }
  return open_generation_ != generation;
}

bool Connection::are_repeated_writes_stale() const {
  return executor_.get_volume().has_other_writer_since(repeated_write_generation_);
}

// A volume that can be shared calls this before it starts any write.
bool Connection::confirm_liveness() {
  const Generation generation = executor_.get_volume().get_generation();
  update_open_generation();
  if (drops_replies_ ? has_other_writer_since_close() : !probe_client(generation)) {
    return false;
  }
  if (is_tcp() && !drops_replies_) {
    open_generation_ = generation;
  }
  for (PendingWrite& write : pending_writes_) {
    write.generation = std::min(write.generation, generation);
  }
  if (write_log_ != nullptr) {
    write_log_->record_start(generation);
  }
  return true;
}

bool Connection::probe_client(Generation generation) {
  const LivenessProbe::Outcome outcome = probe_.confirm_generation(generation, writer_);
  if (outcome != LivenessProbe::Outcome::kExhausted) {
    return outcome == LivenessProbe::Outcome::kConfirmed;
  }
  // One request has outlasted several handovers. No input hides a close unless receiving is paused.
  if (backlog_.empty() && !probe_.poll_pending() && !stream_->is_peer_closed()) {
    probe_.mark_confirmed(generation);
    return true;
  }
  fail_unconfirmed_client();
  return false;
}

void Connection::fail_unconfirmed_client() {
  if (std::exchange(state_, State::kFailed) != State::kFailed) {
    spdlog::warn("volume {}: closing an NBD connection: cannot confirm that its client is alive",
                 description_.name);
    memory_timer_.schedule_retry([this] { resume_input(); });
  }
}

void Connection::handle_bytes(ByteSpan bytes) {
  input_ticket_ = 0;
  // The acknowledgement cannot be read once the stream has closed.
  if (probe_.is_pending()) {
    update_open_generation();
  }
  if (backlog_.empty()) {
    consume_bytes(bytes);
  }
  if (!bytes.empty() && state_ != State::kDisconnecting) {
    backlog_.insert(backlog_.end(), bytes.begin(), bytes.end());
    stream_->set_receive_paused(true);
  }
  resume_input();
}

Buffer Connection::get_receive_space(std::size_t /*pending_bytes*/) {
  if (state_ != State::kWritePayload || !backlog_.empty()) {
    return {};
  }
  return payload_.slice(payload_.size() - missing_bytes_.size(), missing_bytes_.size());
}

void Connection::handle_close(const Error& /*error*/) {
  if (is_admitted() && !has_disconnected_) {
    scan_for_disconnect();
  }
  if (!has_disconnected_) {
    if (state_ == State::kWritePayload && writer_.get_prefix_bytes() > 0) {
      spdlog::warn("volume {}: not writing at offset_bytes={}: the client closed before its data",
                   description_.name, request_.offset_bytes);
    }
    owner_.remove_connection(*this);
    return;
  }
  mark_peer_closed();
  drop_replies();
  resume_input();
}

void Connection::drop_replies() {
  drops_replies_ = true;
  release_bytes(unsent_replies_.remove_sent_replies(0));
}

void Connection::handle_drain() { resume_input(); }

void Connection::handle_completion(const GuestRequest& block_request, Result<GuestReply> reply) {
  const std::size_t cost_bytes = block_request.get_cost_bytes();
  executing_bytes_ -= cost_bytes;
  if (block_request.is_mutation()) {
    const auto write = std::ranges::find_if(pending_writes_, [&](const PendingWrite& pending) {
      return pending.matches_request(block_request);
    });
    pending_writes_.erase(write);
  }
  update_open_generation();
  if (drops_replies_) {
    if (!reply && block_request.is_mutation()) {
      spdlog::warn("volume {}: a write before NBD_CMD_DISC failed at offset_bytes={}: {}",
                   description_.name, block_request.offset_bytes, reply.error().message);
    }
    release_bytes(cost_bytes);
  } else {
    send_reply(from_block_request(block_request), std::move(reply), cost_bytes);
  }
  resume_input();
}

void Connection::send_reply(const Request& request, Result<GuestReply> reply,
                            std::size_t cost_bytes) {
  const std::size_t reply_cost_bytes = std::min(cost_bytes, get_reply_cost_bytes(reply));
  release_bytes(cost_bytes - reply_cost_bytes);
  record_reply(reply ? reply->data.size() : 0, reply_cost_bytes);
  if (write_log_ != nullptr && request.is_mutation()) {
    write_log_->record_reply(to_block_request(request), unsent_replies_.get_added_count());
  }
  if (!reply) {
    writer_.send_error(request, to_request_error(reply.error()));
  } else if (request.command == Command::kRead) {
    writer_.send_data(request, std::move(reply->data));
  } else if (request.command == Command::kBlockStatus) {
    writer_.send_block_status(request, reply->extents);
  } else {
    writer_.send_success(request);
  }
}

void Connection::record_reply(std::size_t data_bytes, std::size_t cost_bytes) {
  unsent_replies_.add_reply(kSimpleReplyBytes - writer_.get_prefix_bytes() + data_bytes,
                            cost_bytes);
}

void Connection::consume_bytes(ByteSpan& input) {
  has_polled_ = false;
  while (!is_suspended_ && !is_draining_input() && run_step(input)) {
  }
}

bool Connection::run_step(ByteSpan& input) {
  switch (state_) {
    case State::kHandshake:
      if (input.empty() || stream_->get_queued_bytes() >= kMaxUnsentHandshakeBytes) {
        return false;
      }
      consume_handshake_bytes(input);
      return true;
    case State::kAwaitingMemory:
      return charge_request();
    case State::kAwaitingProbe:
      return try_dispatch_request();
    case State::kRequestHeader:
    case State::kWritePayload:
      if (state_ == State::kRequestHeader && charged_bytes_ >= kConnectionBudgetBytes) {
        return false;
      }
      transfer_bytes(input, missing_bytes_);
      if (!missing_bytes_.empty()) {
        return false;
      }
      if (state_ == State::kWritePayload) {
        return try_dispatch_request();
      }
      handle_request_header();
      return true;
    default:
      return false;
  }
}

void Connection::consume_handshake_bytes(ByteSpan& input) {
  switch (handshake_->consume_bytes(input)) {
    case Handshake::Outcome::kInProgress:
      break;
    case Handshake::Outcome::kAccepted:
      features_ = handshake_->get_features();
      handshake_.reset();
      handshake_timer_.cancel();
      expect_request_header();
      break;
    case Handshake::Outcome::kAborted:
      state_ = State::kDisconnecting;
      break;
    case Handshake::Outcome::kRejected:
      spdlog::warn("volume {}: closing an NBD connection: invalid handshake", description_.name);
      state_ = State::kFailed;
      break;
  }
}

void Connection::expect_request_header() {
  state_ = State::kRequestHeader;
  missing_bytes_ = header_;
}

void Connection::handle_request_header() {
  const Result<Request> request = decode_request(header_);
  if (!request) {
    spdlog::warn("volume {}: closing an NBD connection: {}", description_.name,
                 request.error().message);
    state_ = State::kFailed;
  } else if (request->command == Command::kDisconnect) {
    state_ = State::kDisconnecting;
    has_disconnected_ = true;
    // The client may shut down its sending side now, which must not discard the pending replies.
    stream_->set_receive_paused(true);
    // A client reports an error if the stream ends inside a reply, which a probe has begun.
    if (writer_.get_prefix_bytes() > 0 && executing_bytes_ == 0 && !drops_replies_) {
      record_reply(0, 0);
      writer_.send_success(*request);
    }
  } else {
    request_ = *request;
    is_in_use_ = true;
    state_ = State::kAwaitingMemory;
  }
}

bool Connection::charge_request() {
  const GuestRequest block_request = to_block_request(request_);
  const std::size_t cost_bytes = block_request.get_cost_bytes();
  poll_peer_closes_once();
  const ByteRange range{request_.offset_bytes, request_.size_bytes};
  // A write that another connection repeats after this one could revert it.
  const bool must_wait = !has_repeated_requests() &&
                         ((block_request.is_mutation() && owner_.has_repeated_requests()) ||
                          owner_.must_wait_for_predecessor(*this, range, input_ticket_));
  if (owner_.has_draining_connection() || must_wait ||
      !executor_.get_memory().try_charge(cost_bytes)) {
    memory_timer_.schedule_retry([this] { resume_input(); });
    return false;
  }
  memory_timer_.record_success();
  charged_bytes_ += cost_bytes;
  if (!is_tcp()) {
    owner_.record_unix_request(block_request);
  }
  if (request_.command == Command::kWrite && request_.size_bytes > 0) {
    state_ = State::kWritePayload;
    payload_ = Buffer::allocate(request_.size_bytes);
    missing_bytes_ = payload_.get_span();
    return true;
  }
  return try_dispatch_request();
}

bool Connection::try_dispatch_request() {
  const bool may_be_overtaken =
      request_.is_mutation() && !(overtaking_writes_.is_empty() && overtaking_reads_.is_empty());
  if (!may_be_overtaken) {
    dispatch_request(false);
    return true;
  }
  const OutputProgress progress = probe_.query_output();
  // The probes are chosen once, because no overlapping request starts while this one waits.
  if (state_ != State::kAwaitingProbe) {
    const ByteRange range{request_.offset_bytes, request_.size_bytes};
    write_confirmation_bytes_ = overtaking_writes_.find_confirmation_bytes(range, progress);
    read_confirmation_bytes_ = overtaking_reads_.find_confirmation_bytes(range, progress);
  }
  const std::uint64_t required_bytes =
      std::max(write_confirmation_bytes_, read_confirmation_bytes_);
  if (progress.acknowledged_bytes >= required_bytes || drops_replies_ || !probe_.is_enabled()) {
    // A write before NBD_CMD_DISC is refused only if it could revert data.
    dispatch_request(progress.acknowledged_bytes < write_confirmation_bytes_);
    return true;
  }
  const bool is_first_attempt =
      std::exchange(state_, State::kAwaitingProbe) != State::kAwaitingProbe;
  // If no prefix byte is left, the reply to a running request serves as the probe.
  if (!progress.has_untransmitted_bytes && progress.transmitted_bytes < required_bytes &&
      !writer_.send_prefix_byte() && is_first_attempt && executing_bytes_ == 0) {
    fail_unconfirmed_client();
  }
  memory_timer_.schedule_retry([this] { resume_input(); });
  return false;
}

void Connection::dispatch_request(bool is_overtaken) {
  expect_request_header();
  const bool is_repeated = has_repeated_requests();
  repeated_request_count_ -= is_repeated ? 1 : 0;
  Buffer payload = std::exchange(payload_, {});
  has_client_progressed_ |= !payload.empty();
  const GuestRequest block_request = to_block_request(request_);
  std::optional<RequestError> error =
      validate_request(request_, features_, description_.size_bytes);
  if (request_.is_mutation() && !unstarted_writes_.empty()) {
    unstarted_writes_.pop_front();
  }
  if (is_overtaken) {
    error = refuse_write(request_,
                         "a write on the Unix socket may have followed this connection's close");
  }
  if (!error && write_log_ != nullptr && request_.is_mutation()) {
    // A deferred write must not use the memory of the repeated one that it waits for. The kernel's
    // queue depth bounds their number.
    release_bytes(block_request.get_cost_bytes());
    write_log_->add_write(block_request, std::move(payload));
    start_logged_writes();
  } else {
    start_request(request_, std::move(payload), is_repeated, std::move(error));
  }
}

void Connection::start_logged_writes() {
  while (const GuestRequest* request = write_log_->find_ready_request()) {
    if (!executor_.get_memory().try_charge(request->get_cost_bytes())) {
      memory_timer_.schedule_retry([this] { resume_input(); });
      return;
    }
    charged_bytes_ += request->get_cost_bytes();
    WriteLog::Write write = write_log_->take_ready_write();
    start_request(from_block_request(write.request), std::move(write.payload), write.is_repeated,
                  std::nullopt);
  }
}

RequestError Connection::refuse_write(const Request& request, const char* reason) const {
  spdlog::warn("volume {}: not writing at offset_bytes={}: {}", description_.name,
               request.offset_bytes, reason);
  return {ErrorValue::kIoError, reason};
}

void Connection::start_request(const Request& request, Buffer payload, bool is_repeated,
                               std::optional<RequestError> error) {
  const GuestRequest block_request = to_block_request(request);
  const bool is_logged = !error && write_log_ != nullptr && request.is_mutation();
  const bool is_unreachable =
      drops_replies_ || (has_peer_closed_ && !is_tcp() && stream_->is_peer_closed());
  if (block_request.is_mutation() && ((is_repeated && are_repeated_writes_stale()) ||
                                      (is_unreachable && has_other_writer_since_close()))) {
    error = refuse_write(request, "another gateway wrote to the volume during this write");
  }
  if (drops_replies_ && (error || !block_request.is_mutation())) {
    release_bytes(block_request.get_cost_bytes());
    return;
  }
  if (!error && (request.command != Command::kFlush || executor_.get_volume().may_be_fenced())) {
    if (block_request.is_mutation()) {
      const ByteRange range{block_request.offset_bytes, block_request.size_bytes};
      pending_writes_.push_back({range, request.cookie, owner_.mark_overlapped_writes(range),
                                 is_repeated,
                                 is_repeated ? repeated_write_generation_ : kUnstartedGeneration});
    }
    executing_bytes_ += block_request.get_cost_bytes();
    executor_.submit_request(*this, block_request, std::move(payload), is_repeated && !is_logged);
    return;
  }
  if (!error && executor_.get_volume().is_fenced()) {
    error = {ErrorValue::kIoError, "a later attachment of the volume fenced this one"};
  }
  // A flush has no work, because every write that has been answered is durable already.
  record_reply(0, block_request.get_cost_bytes());
  if (is_logged) {
    write_log_->record_reply(block_request, unsent_replies_.get_added_count());
  }
  error ? writer_.send_error(request, *error) : writer_.send_success(request);
}

void Connection::release_sent_replies() {
  const std::size_t cost_bytes = unsent_replies_.remove_sent_replies(stream_->get_queued_bytes());
  if (cost_bytes > 0) {
    has_client_progressed_ = true;
    release_bytes(cost_bytes);
  }
  if (write_log_ != nullptr) {
    write_log_->remove_answered_writes(unsent_replies_.get_sent_count());
  }
}

void Connection::release_bytes(std::size_t size_bytes) {
  charged_bytes_ -= size_bytes;
  executor_.get_memory().release_bytes(size_bytes);
}

void Connection::check_stall() {
  release_sent_replies();
  if (!has_client_progressed_ && !is_suspended_ && !is_draining_input()) {
    if (!has_disconnected_ && executor_.get_memory().is_contended()) {
      spdlog::warn("volume {}: closing a stalled NBD connection with charged_bytes={}",
                   description_.name, charged_bytes_);
      state_ = State::kFailed;
    } else if (has_disconnected_ && (is_awaited_ || executor_.get_memory().is_contended())) {
      drop_replies();
    }
  }
  resume_input();
}

bool Connection::has_ended() const {
  if (state_ != State::kDisconnecting) {
    return state_ == State::kFailed;
  }
  return drops_replies_ ? pending_writes_.empty()
                        : charged_bytes_ == 0 && stream_->get_queued_bytes() == 0;
}

void Connection::resume_input() {
  release_sent_replies();
  if (write_log_ != nullptr && !is_suspended_ && !has_peer_closed_) {
    start_logged_writes();
  }
  if (is_draining_input()) {
    scan_drained_input();
    stream_->set_receive_paused(has_disconnected_ || is_suspended_);
  }
  ByteSpan input = ByteSpan(backlog_).subspan(backlog_offset_bytes_);
  consume_bytes(input);
  backlog_offset_bytes_ = backlog_.size() - input.size();
  if (input.empty() && !backlog_.empty()) {
    backlog_ = std::vector<std::byte>();
    backlog_offset_bytes_ = 0;
    stream_->set_receive_paused(has_disconnected_ || state_ == State::kDisconnecting);
  }
  if (has_ended()) {
    owner_.remove_connection(*this);
  } else if ((state_ == State::kWritePayload || !unsent_replies_.is_empty()) &&
             !stall_timer_.is_pending()) {
    has_client_progressed_ = false;
    stall_timer_.start(kStallTimeout, [this] { check_stall(); });
  }
}

}  // namespace kobalt::nbd
