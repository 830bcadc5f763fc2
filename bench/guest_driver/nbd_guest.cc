#include "nbd_guest.h"

#include <sys/socket.h>

#include <cstring>

#include "io/file_descriptor.h"

namespace kobalt::guests {
namespace {

/// Sixteen replies to reads of one block.
constexpr std::size_t kMinInputBytes = 16 * (kMaxReplyHeaderBytes + kBlockBytes);

tl::unexpected<Error> make_nbd_error() {
  return make_error(ErrorCode::kIoError, "{}", nbd_get_error());
}

}  // namespace

Result<std::unique_ptr<NbdGuest>> NbdGuest::connect_export(const std::string& uri,
                                                           std::uint64_t volume_seed,
                                                           bool is_verified) {
  Handle handle(nbd_create(), nbd_close);
  if (!handle || nbd_add_meta_context(handle.get(), LIBNBD_CONTEXT_BASE_ALLOCATION) != 0 ||
      nbd_connect_uri(handle.get(), uri.c_str()) != 0) {
    return make_nbd_error();
  }
  return std::unique_ptr<NbdGuest>(new NbdGuest(std::move(handle), volume_seed, is_verified));
}

Result<void> NbdGuest::submit_request(const IoRequest& request, RangeCommand command,
                                      TimePoint due_time) {
  if (free_cookies_.empty()) {
    free_cookies_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint64_t cookie = free_cookies_.back();
  free_cookies_.pop_back();
  Slot& slot = slots_[cookie];
  static_cast<Completion&>(slot) = {request, due_time};
  slot.is_pending = true;
  slot.stamp = 0;
  slot.header =
      nbd::encode_fields(nbd::kRequestMagic, std::uint16_t{0}, begin_request(slot, command), cookie,
                         request.offset_bytes, request.size_bytes);
  const bool is_socket_full = !output_.empty();
  output_.emplace_back(slot.header);
  if (!slot.payload.empty()) {
    output_.emplace_back(slot.payload.get_span());
  }
  return is_socket_full ? Result<void>() : send_output();
}

nbd::Command NbdGuest::begin_request(Slot& slot, RangeCommand command) {
  if (slot.request.type == IoType::kRead) {
    input_.resize(std::max(input_.size(), kMaxReplyHeaderBytes + slot.request.size_bytes));
    verifier_.begin_read(slot.request, slot.min_stamps);
    return nbd::Command::kRead;
  }
  if (slot.request.type == IoType::kWrite) {
    slot.payload = Buffer::allocate(slot.request.size_bytes);
    slot.stamp = verifier_.begin_write(slot.request, slot.payload.get_span());
    return nbd::Command::kWrite;
  }
  if (command == RangeCommand::kBlockStatus) {
    return nbd::Command::kBlockStatus;
  }
  slot.stamp = verifier_.begin_write(slot.request, {});
  return command == RangeCommand::kTrim ? nbd::Command::kTrim : nbd::Command::kWriteZeroes;
}

Result<void> NbdGuest::send_output() {
  for (; !output_.empty(); output_.pop_front()) {
    ByteSpan& bytes = output_.front();
    const ssize_t sent_bytes =
        ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent_bytes < 0 && errno != EAGAIN) {
      return make_system_error(ErrorCode::kIoError, "cannot send a request");
    }
    bytes = bytes.subspan(std::max<ssize_t>(sent_bytes, 0));
    if (!bytes.empty()) {
      break;
    }
  }
  return {};
}

pollfd NbdGuest::get_poll_entry() const {
  return {.fd = socket_,
          .events = static_cast<std::int16_t>(POLLIN | (output_.empty() ? 0 : POLLOUT))};
}

Result<void> NbdGuest::handle_events(int events, std::vector<Completion>& completions) {
  const Result<void> sent = (events & POLLOUT) != 0 ? send_output() : Result<void>();
  return sent && events != POLLOUT ? receive_replies(completions) : sent;
}

Result<void> NbdGuest::receive_replies(std::vector<Completion>& completions) {
  input_.resize(std::max(input_.size(), kMinInputBytes));
  const std::span space = std::span(input_).subspan(input_bytes_);
  const ssize_t received_bytes = ::recv(socket_, space.data(), space.size(), MSG_DONTWAIT);
  if (received_bytes < 0) {
    return errno == EAGAIN ? Result<void>()
                           : make_system_error(ErrorCode::kIoError, "cannot receive a reply");
  }
  if (received_bytes == 0) {
    return make_error(ErrorCode::kIoError, "the gateway has closed the connection");
  }
  ByteSpan input = ByteSpan(input_).first(input_bytes_ + received_bytes);
  while (true) {
    const Result<std::optional<NbdReply>> decoded = decode_reply(input);
    if (!decoded) {
      return forward_error(decoded);
    }
    const std::optional<NbdReply>& reply = *decoded;
    if (!reply) {
      break;
    }
    const Result<Completion> completion = finish_request(*reply);
    if (!completion) {
      return forward_error(completion);
    }
    completions.push_back(*completion);
    input = input.subspan(reply->size_bytes);
  }
  std::memmove(input_.data(), input.data(), input.size());
  input_bytes_ = input.size();
  return {};
}

Result<Completion> NbdGuest::finish_request(const NbdReply& reply) {
  if (reply.cookie >= slots_.size() || !slots_[reply.cookie].is_pending) {
    return make_error(ErrorCode::kProtocolError, "no request has cookie={}", reply.cookie);
  }
  Slot& slot = slots_[reply.cookie];
  slot.is_pending = false;
  slot.payload = {};
  free_cookies_.push_back(reply.cookie);
  if (slot.stamp != 0) {
    verifier_.finish_write(slot.stamp);
  }
  if (slot.request.type != IoType::kRead) {
    return slot;
  }
  if (reply.offset_bytes != slot.request.offset_bytes ||
      reply.data.size() != slot.request.size_bytes) {
    return make_error(ErrorCode::kProtocolError, "the read at offset_bytes={} got another range",
                      slot.request.offset_bytes);
  }
  const Result<void> verified =
      is_verified_ ? verifier_.verify_read(slot.request, slot.min_stamps, reply.data)
                   : Result<void>();
  return verified.map([&]() -> Completion { return slot; });
}

}  // namespace kobalt::guests
