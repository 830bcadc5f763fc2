#include "gateway/nbd/nbd_handshake.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/types.h"
#include "client/volume/volume.h"
#include "gateway/nbd/nbd_codec.h"

namespace kobalt::nbd {
namespace {

constexpr std::uint16_t kHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
constexpr std::uint32_t kMaxOptionBytes = 64U << 10;
/// Some clients, such as nbdfuse, fail unaligned requests rather than align them.
constexpr std::uint32_t kMinIoBytes = 1;

}  // namespace

Handshake::Handshake(Stream& stream, const ExportDescription& description,
                     absl::AnyInvocable<bool()> admit_client)
    : stream_(stream), description_(description), admit_client_(std::move(admit_client)) {
  stream_.send_bytes(encode_fields(kInitialMagic, kOptionMagic, kHandshakeFlags));
  expect_message(State::kClientFlags, kClientFlagsBytes);
}

Handshake::Outcome Handshake::consume_bytes(ByteSpan& input) {
  transfer_bytes(input, missing_bytes_);
  if (!missing_bytes_.empty()) {
    return Outcome::kInProgress;
  }
  const std::vector<std::byte> message = std::exchange(message_, {});
  const State completed_state = state_;
  expect_message(State::kOptionHeader, kOptionHeaderBytes);
  switch (completed_state) {
    case State::kClientFlags:
      return handle_client_flags(ByteReader(message));
    case State::kOptionHeader:
      return handle_option_header(ByteReader(message));
    case State::kOptionData:
      return handle_option(message);
    case State::kSkippedOptionData:
      return skip_option_data();
  }
  return Outcome::kRejected;
}

void Handshake::expect_message(State state, std::size_t size_bytes) {
  state_ = state;
  message_.resize(size_bytes);
  missing_bytes_ = message_;
}

Handshake::Outcome Handshake::handle_client_flags(ByteReader reader) {
  const auto flags = read_field<std::uint32_t>(reader);
  omits_padding_ = (flags & kHandshakeNoZeroes) != 0;
  return (flags | kHandshakeFlags) == kHandshakeFlags ? Outcome::kInProgress : Outcome::kRejected;
}

Handshake::Outcome Handshake::handle_option_header(ByteReader reader) {
  const auto magic = read_field<std::uint64_t>(reader);
  option_ = read_field<Option>(reader);
  const auto size_bytes = read_field<std::uint32_t>(reader);
  is_option_too_big_ = size_bytes > kMaxOptionBytes;
  if (magic != kOptionMagic || size_bytes > kMaxIoBytes ||
      (is_option_too_big_ && option_ == Option::kExportName)) {
    return Outcome::kRejected;
  }
  if (is_option_too_big_) {
    unskipped_bytes_ = size_bytes;
    return skip_option_data();
  }
  if (size_bytes == 0) {
    return handle_option({});
  }
  expect_message(State::kOptionData, size_bytes);
  return Outcome::kInProgress;
}

Handshake::Outcome Handshake::skip_option_data() {
  if (unskipped_bytes_ == 0) {
    return handle_option({});
  }
  const std::uint32_t size_bytes = std::min(unskipped_bytes_, kMaxOptionBytes);
  unskipped_bytes_ -= size_bytes;
  expect_message(State::kSkippedOptionData, size_bytes);
  return Outcome::kInProgress;
}

Handshake::Outcome Handshake::handle_option(ByteSpan data) {
  const ByteReader reader(data);
  switch (option_) {
    case Option::kExportName:
      return handle_export_name(to_string_view(data));
    case Option::kAbort:
      send_reply(OptionReply::kAck);
      return Outcome::kAborted;
    case Option::kInfo:
    case Option::kGo:
      return handle_info(reader);
    case Option::kList:
      if (check_syntax(reader)) {
        if (!description_.tcp_names) {
          const auto name_bytes = static_cast<std::uint32_t>(description_.name.size());
          send_reply(OptionReply::kServer, encode_fields(name_bytes), description_.name);
        }
        send_reply(OptionReply::kAck);
      }
      break;
    case Option::kStructuredReply:
      if (check_syntax(reader)) {
        features_.has_structured_replies = true;
        send_reply(OptionReply::kAck);
      }
      break;
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      handle_meta_context(reader);
      break;
    default:
      send_reply(OptionReply::kErrorUnsupported);
  }
  return Outcome::kInProgress;
}

Handshake::Outcome Handshake::handle_export_name(std::string_view name) {
  if (!is_export_name(name) || !admit_client_()) {
    return Outcome::kRejected;
  }
  stream_.send_bytes(encode_fields(description_.size_bytes, get_transmission_flags()));
  if (!omits_padding_) {
    stream_.send_bytes(std::array<std::byte, kExportNamePaddingBytes>{});
  }
  return Outcome::kAccepted;
}

Handshake::Outcome Handshake::handle_info(ByteReader reader) {
  const std::string_view name = read_string(reader);
  // The reply does not depend on the requested kinds of information.
  reader.read_bytes(read_field<std::uint16_t>(reader) * sizeof(InfoType));
  if (!check_syntax(reader) || !check_export_name(name)) {
    return Outcome::kInProgress;
  }
  if (option_ == Option::kGo && !admit_client_()) {
    send_reply(OptionReply::kErrorPolicy, {}, "the client is refused; see the gateway's log");
    return Outcome::kInProgress;
  }
  send_reply(OptionReply::kInfo,
             encode_fields(InfoType::kExport, description_.size_bytes, get_transmission_flags()));
  // The volume's name does not open a TCP export.
  if (!description_.tcp_names) {
    send_reply(OptionReply::kInfo, encode_fields(InfoType::kName), description_.name);
  }
  send_reply(OptionReply::kInfo,
             encode_fields(InfoType::kBlockSize, kMinIoBytes, kBlockBytes, kMaxIoBytes));
  send_reply(OptionReply::kAck);
  return option_ == Option::kGo ? Outcome::kAccepted : Outcome::kInProgress;
}

void Handshake::handle_meta_context(ByteReader reader) {
  const bool is_selection = option_ == Option::kSetMetaContext;
  if (is_selection) {
    // A selection replaces the previous one even if it fails.
    features_.has_allocation_context = features_.has_thin_context = false;
    if (!features_.has_structured_replies) {
      send_reply(OptionReply::kErrorInvalid, {}, "metadata contexts require structured replies");
      return;
    }
  }
  const std::string_view name = read_string(reader);
  const auto query_count = read_field<std::uint32_t>(reader);
  bool is_matched = !is_selection && query_count == 0;
  bool is_thin_matched = is_matched;
  for (std::uint32_t index = 0; index < query_count && !reader.has_failed(); ++index) {
    const std::string_view query = read_string(reader);
    is_matched |= query == kAllocationContext || (!is_selection && query == kBaseNamespace);
    is_thin_matched |= query == kThinContext || (!is_selection && query == kKobaltNamespace);
  }
  if (!check_syntax(reader) || !check_export_name(name)) {
    return;
  }
  if (is_matched) {
    features_.has_allocation_context |= is_selection;
    const std::uint32_t context_id = is_selection ? kAllocationContextId : 0;
    send_reply(OptionReply::kMetaContext, encode_fields(context_id), kAllocationContext);
  }
  if (is_thin_matched) {
    features_.has_thin_context |= is_selection;
    const std::uint32_t context_id = is_selection ? kThinContextId : 0;
    send_reply(OptionReply::kMetaContext, encode_fields(context_id), kThinContext);
  }
  send_reply(OptionReply::kAck);
}

bool Handshake::check_syntax(const ByteReader& reader) {
  if (is_option_too_big_) {
    send_reply(OptionReply::kErrorTooBig, {}, "the option exceeds 64 KiB");
    return false;
  }
  if (!reader.is_complete()) {
    send_reply(OptionReply::kErrorInvalid, {}, "the option's length does not match its fields");
  }
  return reader.is_complete();
}

bool Handshake::check_export_name(std::string_view name) {
  if (!is_export_name(name)) {
    send_reply(OptionReply::kErrorUnknown, {},
               "use the export name in the URI that `kobalt volume attach` printed");
  }
  return is_export_name(name);
}

void Handshake::send_reply(OptionReply type, ByteSpan fields, std::string_view text) {
  const auto size_bytes = static_cast<std::uint32_t>(fields.size() + text.size());
  stream_.send_bytes(encode_fields(kOptionReplyMagic, option_, type, size_bytes));
  stream_.send_bytes(fields);
  stream_.send_bytes(to_byte_span(text));
}

bool Handshake::is_export_name(std::string_view name) const {
  return !description_.tcp_names ||
         std::ranges::any_of(*description_.tcp_names, [name](const std::string& secret) {
           return !name.empty() && secret.size() == name.size() &&
                  CRYPTO_memcmp(secret.data(), name.data(), name.size()) == 0;
         });
}

std::uint16_t Handshake::get_transmission_flags() const {
  // Every completed write is durable and nothing is cached, so flush, FUA and multiple connections
  // need no work. A read reply is never fragmented.
  constexpr std::uint16_t kWriteFlags =
      kExportSendTrim | kExportSendWriteZeroes | kExportSendFastZero;
  return kExportHasFlags | kExportSendFlush | kExportSendFua |
         (description_.tcp_names ? 0 : kExportCanMultiConn) |
         (description_.is_read_only ? kExportReadOnly : kWriteFlags) |
         (features_.has_structured_replies ? kExportSendDontFragment : 0);
}

}  // namespace kobalt::nbd
