#include "protocol/rpc/responder.h"

#include <string_view>
#include <utility>

namespace kobalt {
namespace {

constexpr std::size_t kMaxErrorMessageBytes = 4096;

}  // namespace

Responder::Responder(std::shared_ptr<ReplySink> connection, const ReceivedRequest& request)
    : connection_(std::move(connection)), request_(request) {}

Responder& Responder::operator=(Responder&& other) noexcept {
  Responder replaced(std::move(other));
  std::swap(connection_, replaced.connection_);
  std::swap(request_, replaced.request_);
  return *this;
}

Responder::~Responder() {
  if (connection_ != nullptr) {
    send_error({ErrorCode::kUnavailable, "the server abandoned the request"});
  }
}

void Responder::send_reply(Message reply) {
  if (auto valid = validate_message_size(reply.metadata.size(), reply.data.size()); !valid) {
    send_error(valid.error());
    return;
  }
  finish_request(FrameType::kReply, 0, std::move(reply));
}

void Responder::send_reply(const google::protobuf::MessageLite& reply) {
  send_reply(Message{to_byte_span(reply.SerializeAsString())});
}

void Responder::send_error(const Error& error) {
  const auto text = std::string_view(error.message).substr(0, kMaxErrorMessageBytes);
  finish_request(FrameType::kError, static_cast<std::uint16_t>(error.code), {to_byte_span(text)});
}

void Responder::finish_request(FrameType type, std::uint16_t code, Message message) {
  KOBALT_CHECK(connection_ != nullptr);
  std::exchange(connection_, nullptr)->finish_request(request_, type, code, std::move(message));
}

}  // namespace kobalt
