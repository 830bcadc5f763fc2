#include "gateway/nbd/nbd_request.h"

#include "base/types.h"
#include "client/volume/volume.h"
#include "gateway/nbd/nbd_codec.h"

namespace kobalt::nbd {
namespace {

/// Returns no value if the session does not support `command`.
std::optional<std::uint16_t> get_permitted_flags(Command command, SessionFeatures features) {
  switch (command) {
    case Command::kRead:
      return features.has_structured_replies ? kCommandFua | kCommandDontFragment : kCommandFua;
    case Command::kWrite:
    case Command::kFlush:
    case Command::kTrim:
      return kCommandFua;
    case Command::kWriteZeroes:
      return kCommandFua | kCommandNoHole | kCommandFastZero;
    case Command::kBlockStatus:
      if (features.has_allocation_context || features.has_thin_context) {
        return kCommandFua | kCommandRequestOne;
      }
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

BlockAction get_action(const Request& request) {
  switch (request.command) {
    case Command::kRead:
      return BlockAction::kRead;
    case Command::kWrite:
      return BlockAction::kWrite;
    case Command::kBlockStatus:
      return BlockAction::kGetAllocation;
    case Command::kFlush:
      return BlockAction::kCheckFence;
    default:
      return request.has_flag(kCommandNoHole) ? BlockAction::kWriteZeros : BlockAction::kDiscard;
  }
}

RequestError make_request_error(const Request& request, ErrorValue value, std::string_view cause) {
  return {value, fmt::format("{}: command={} flags={:#x} offset={} length={}", cause,
                             static_cast<unsigned>(request.command), request.flags,
                             request.offset_bytes, request.size_bytes)};
}

std::optional<RequestError> validate_range(const Request& request,
                                           std::uint64_t export_size_bytes) {
  if (request.size_bytes == 0) {
    return make_request_error(request, ErrorValue::kInvalidArgument, "the range is empty");
  }
  if (request.offset_bytes > export_size_bytes ||
      request.size_bytes > export_size_bytes - request.offset_bytes) {
    const bool is_write = request.is_mutation() && request.command != Command::kTrim;
    return make_request_error(request,
                              is_write ? ErrorValue::kNoSpace : ErrorValue::kInvalidArgument,
                              "the range exceeds the volume");
  }
  return std::nullopt;
}

}  // namespace

Result<Request> decode_request(ByteSpan header) {
  ByteReader reader(header);
  const auto magic = read_field<std::uint32_t>(reader);
  const Request request{.flags = read_field<std::uint16_t>(reader),
                        .command = read_field<Command>(reader),
                        .cookie = read_field<std::uint64_t>(reader),
                        .offset_bytes = read_field<std::uint64_t>(reader),
                        .size_bytes = read_field<std::uint32_t>(reader)};
  if (magic != kRequestMagic) {
    return make_error(ErrorCode::kProtocolError, "invalid request magic {:#x}", magic);
  }
  if (request.command == Command::kWrite && request.size_bytes > kMaxIoBytes) {
    return make_error(ErrorCode::kProtocolError, "write length={} exceeds the maximum of {}",
                      request.size_bytes, kMaxIoBytes);
  }
  return request;
}

std::array<std::byte, kRequestHeaderBytes> encode_request(const Request& request) {
  return encode_fields(kRequestMagic, request.flags, request.command, request.cookie,
                       request.offset_bytes, request.size_bytes);
}

GuestRequest to_block_request(const Request& request) {
  return {get_action(request), request.offset_bytes, request.size_bytes,
          static_cast<std::uint32_t>(request.command) << 16U | request.flags, request.cookie};
}

Request from_block_request(const GuestRequest& request) {
  return {static_cast<std::uint16_t>(request.source_flags),
          static_cast<Command>(request.source_flags >> 16U), request.source_tag,
          request.offset_bytes, request.size_bytes};
}

std::optional<RequestError> validate_request(const Request& request, SessionFeatures features,
                                             std::uint64_t export_size_bytes) {
  const std::optional<std::uint16_t> permitted_flags =
      get_permitted_flags(request.command, features);
  if (!permitted_flags || (request.flags & ~*permitted_flags) != 0) {
    return make_request_error(request, ErrorValue::kInvalidArgument,
                              "the command or a flag was not negotiated");
  }
  if (request.command == Command::kFlush) {
    return std::nullopt;
  }
  if (request.has_flag(kCommandNoHole) && request.has_flag(kCommandFastZero)) {
    return make_request_error(request, ErrorValue::kNotSupported,
                              "allocated zeros are no faster than a write");
  }
  if (request.command == Command::kRead && request.size_bytes > kMaxIoBytes) {
    // The specification permits NBD_EOVERFLOW for a read only with structured replies.
    return make_request_error(
        request,
        features.has_structured_replies ? ErrorValue::kOverflow : ErrorValue::kInvalidArgument,
        "the read exceeds 32 MiB");
  }
  return validate_range(request, export_size_bytes);
}

RequestError to_request_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return {ErrorValue::kInvalidArgument, error.message};
    case ErrorCode::kPermissionDenied:
      return {ErrorValue::kNotPermitted, error.message};
    case ErrorCode::kNoSpace:
      return {ErrorValue::kNoSpace, error.message};
    default:
      return {ErrorValue::kIoError, error.message};
  }
}

}  // namespace kobalt::nbd
