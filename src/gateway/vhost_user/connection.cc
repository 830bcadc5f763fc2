#include "gateway/vhost_user/connection.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "io/descriptor_passing.h"

namespace kobalt::vhost_user {
namespace {

std::string encode_reply(RequestType type, const std::string& payload) {
  return encode_struct(
             Header{type, kVersion | kReplyFlag, static_cast<std::uint32_t>(payload.size())}) +
         payload;
}

bool has_own_reply(RequestType type) {
  return type == RequestType::kGetFeatures || type == RequestType::kGetProtocolFeatures ||
         type == RequestType::kGetQueueBase || type == RequestType::kGetQueueCount ||
         type == RequestType::kGetConfig || type == RequestType::kGetMaxRegionCount;
}

}  // namespace

Connection::Connection(LinuxEventLoop& loop, Executor& executor, const DiskIdentity& identity,
                       proto::ClientId client, IdleHandler idle_handler,
                       absl::AnyInvocable<void(const Connection&)> close_handler)
    : DescriptorWatcher(loop.get_poller()),
      identity_(identity),
      client_(std::move(client)),
      idle_handler_(std::move(idle_handler)),
      close_handler_(std::move(close_handler)),
      session_(loop, executor, identity, [this] {
        close_connection(
            {ErrorCode::kProtocolError,
             "SIGBUS in the guest's memory: its file was truncated or has no free page"});
      }) {
  expect_header();
}

bool Connection::is_peer_closed() const {
  pollfd request{.fd = get_descriptor(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

Result<void> Connection::adopt_socket(FileDescriptor socket, bool is_silent) {
  is_silent_ = is_silent;
  return watch_descriptor(std::move(socket), EPOLLIN).map([this] { report_if_idle(); });
}

void Connection::report_if_idle() {
  if (session_.is_idle()) {
    report_idle({});
  }
}

void Connection::report_idle(std::string pending_reply) {
  if (!idle_handler_) {
    return;
  }
  IdleConnection copy{FileDescriptor(::dup(get_descriptor())),
                      FileDescriptor(::dup(session_.get_back_end_channel().get_number())), client_,
                      std::move(pending_reply), is_silent_};
  if (copy.socket.is_open()) {
    idle_end_task_ = idle_handler_(std::move(copy));
  }
}

void Connection::end_idle_period() {
  if (idle_end_task_) {
    std::exchange(idle_end_task_, nullptr)();
  }
}

void Connection::handle_events(std::uint32_t /*events*/) {
  end_idle_period();
  is_silent_ = false;
  // While a request is being handled, the only events are a hang-up and an error.
  const Result<bool> is_complete = state_ == State::kHandling
                                       ? make_error(ErrorCode::kUnavailable, "closed")
                                       : receive_request();
  if (!is_complete) {
    close_connection(is_complete.error());
  } else if (*is_complete) {
    state_ = State::kHandling;
    set_events(0);
    if (header_.type == RequestType::kGetQueueBase && !session_.has_memory_slots()) {
      // The stop waits for running requests. If it is interrupted, the used ring still names them
      // at the next start, which disregards the base. So the request's payload can be the reply.
      report_idle(encode_reply(header_.type, request_.payload));
    }
    session_.handle_request(header_.type, std::exchange(request_, {}),
                            std::bind_front(&Connection::finish_request, this));
  }
}

Result<bool> Connection::receive_request() {
  if (state_ == State::kHeader) {
    if (Result<bool> is_complete = receive_missing_bytes(); !is_complete.value_or(false)) {
      return is_complete;
    }
    if ((header_.flags & kVersionMask) != kVersion || header_.payload_bytes > kMaxPayloadBytes) {
      return make_error(ErrorCode::kProtocolError, "invalid header: flags={:#x} payload_bytes={}",
                        header_.flags, header_.payload_bytes);
    }
    state_ = State::kPayload;
    request_.payload.resize(header_.payload_bytes);
    missing_bytes_ = std::as_writable_bytes(std::span(request_.payload));
  }
  return missing_bytes_.empty() ? true : receive_missing_bytes();
}

Result<bool> Connection::receive_missing_bytes() {
  return receive_with_descriptors(get_descriptor(), missing_bytes_, request_.descriptors)
      .map([this](std::size_t size_bytes) {
        missing_bytes_ = missing_bytes_.subspan(size_bytes);
        return missing_bytes_.empty();
      });
}

void Connection::finish_request(Result<Session::Reply> reply) {
  end_idle_period();
  const bool needs_status = (header_.flags & kNeedReplyFlag) != 0 && !has_own_reply(header_.type);
  if (needs_status && !reply && reply.error().code != ErrorCode::kInUse) {
    // Only the first one, so that a front end cannot flood the log.
    if (!std::exchange(has_logged_failure_, true)) {
      spdlog::warn("volume {}: vhost-user request_type={} has failed: {}", identity_.name,
                   static_cast<std::uint32_t>(header_.type), reply.error().message);
    }
    reply = Body{encode_struct(std::uint64_t{1})};
  } else if (needs_status && reply) {
    // Every field of the configuration space is read-only.
    const std::uint64_t error_code = header_.type == RequestType::kSetConfig ? 1 : 0;
    *reply = Body{encode_struct(error_code)};
  }
  const Result<void> sent = reply.and_then([this](const Session::Reply& body) {
    if (!body) {
      return Result<void>();
    }
    std::vector<int> numbers(body->descriptors.size());
    std::ranges::transform(body->descriptors, numbers.begin(), &FileDescriptor::get_number);
    return send_with_descriptors(get_descriptor(),
                                 to_byte_span(encode_reply(header_.type, body->payload)), numbers);
  });
  if (!sent) {
    close_connection(sent.error());
    return;
  }
  expect_header();
  set_events(EPOLLIN);
  report_if_idle();
}

void Connection::expect_header() {
  state_ = State::kHeader;
  missing_bytes_ = std::as_writable_bytes(std::span(&header_, 1));
}

void Connection::close_connection(const Error& error) {
  if (error.code != ErrorCode::kUnavailable) {
    spdlog::warn("volume {}: closing a vhost-user connection at request_type={}: {}",
                 identity_.name, static_cast<std::uint32_t>(header_.type), error.message);
  }
  std::exchange(close_handler_, nullptr)(*this);
}

}  // namespace kobalt::vhost_user
