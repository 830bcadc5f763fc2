#include "protocol/rpc/negotiation.h"

#include "protocol/messages/control_message.h"
#include "protocol/messages/upgrade.pb.h"

namespace kobalt {
namespace {

constexpr auto kCurrentReleaseNumber = static_cast<std::uint32_t>(Release::kCurrent);

}  // namespace

std::string encode_negotiation(std::uint64_t process_id) {
  proto::Negotiation negotiation;
  negotiation.set_release(kCurrentReleaseNumber);
  negotiation.set_process_id(process_id);
  return negotiation.SerializeAsString();
}

PeerDescription decode_negotiation(const Message& negotiation) {
  const auto peer = parse_control_message<proto::Negotiation>(negotiation);
  if (!peer || peer->release() < kCurrentReleaseNumber) {
    return {};
  }
  return {Release::kCurrent, peer->process_id()};
}

}  // namespace kobalt
