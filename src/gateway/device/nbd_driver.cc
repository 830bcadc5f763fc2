#include "gateway/device/nbd_driver.h"

#include <linux/capability.h>
#include <linux/genetlink.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <fstream>
#include <string_view>

#include "gateway/nbd/nbd_protocol.h"
#include "io/file_descriptor.h"

namespace kobalt::device {
namespace {

constexpr std::uint64_t kLogicalBlockBytes = 512;
/// After this long without a socket, the kernel would fail the device's requests.
constexpr std::uint64_t kReconnectTimeoutSeconds = 365ULL * 24 * 3600;
constexpr std::size_t kMaxReplyBytes = 8192;
constexpr std::uint32_t kMinorNumberCount = 1U << 20;

template <typename Value>
std::string encode_value(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

/// Missing bytes are zeros.
template <typename Value>
Value decode_value(std::string_view bytes) {
  Value value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
  return value;
}

std::string encode_attribute(std::uint16_t type, std::string_view payload) {
  std::string bytes =
      encode_value(nlattr{static_cast<std::uint16_t>(sizeof(nlattr) + payload.size()), type});
  bytes += payload;
  bytes.resize(NLA_ALIGN(bytes.size()));
  return bytes;
}

std::string encode_number(std::uint16_t type, std::uint64_t number) {
  return encode_attribute(type, encode_value(number));
}

std::string encode_socket(int socket) {
  return encode_attribute(
      NBD_ATTR_SOCKETS,
      encode_attribute(NBD_SOCK_ITEM, encode_attribute(NBD_SOCK_FD, encode_value(socket))));
}

std::string encode_identifier(const DeviceSettings& settings) {
  return encode_attribute(NBD_ATTR_BACKEND_IDENTIFIER, settings.identifier + '\0');
}

/// Returns the attributes of the first reply, which are empty for an acknowledgement.
Result<std::string> call_kernel(std::uint16_t family, std::uint8_t command,
                                std::string_view attributes, std::string_view action) {
  constexpr std::size_t kHeaderBytes = sizeof(nlmsghdr) + sizeof(genlmsghdr);
  std::string request =
      encode_value(
          nlmsghdr{.nlmsg_len = static_cast<std::uint32_t>(kHeaderBytes + attributes.size()),
                   .nlmsg_type = family,
                   .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK}) +
      encode_value(genlmsghdr{.cmd = command, .version = NBD_GENL_VERSION});
  request += attributes;
  const FileDescriptor socket(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_GENERIC));
  std::string reply(kMaxReplyBytes, '\0');
  // The kernel runs the request inside send, so recv does not wait.
  if (!socket.is_open() || ::send(socket.get_number(), request.data(), request.size(), 0) < 0 ||
      ::recv(socket.get_number(), reply.data(), reply.size(), 0) < 0) {
    return make_system_error(ErrorCode::kIoError, action);
  }
  const auto header = decode_value<nlmsghdr>(reply);
  if (header.nlmsg_type != NLMSG_ERROR) {
    return reply.substr(kHeaderBytes, header.nlmsg_len - kHeaderBytes);
  }
  const int error_number = -decode_value<int>(std::string_view(reply).substr(sizeof(nlmsghdr)));
  if (error_number != 0) {
    return make_system_error(error_number == EBUSY ? ErrorCode::kInUse : ErrorCode::kIoError,
                             action, error_number);
  }
  return std::string();
}

Result<std::uint16_t> find_family_id() {
  const std::string name = std::string(NBD_GENL_FAMILY_NAME) + '\0';
  const Result<std::string> reply =
      call_kernel(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, encode_attribute(CTRL_ATTR_FAMILY_NAME, name),
                  "cannot find the NBD driver in the gateway's network namespace");
  if (!reply) {
    return forward_error(reply);
  }
  for (std::size_t offset = 0; offset + sizeof(nlattr) <= reply->size();) {
    const std::string_view rest = std::string_view(*reply).substr(offset);
    const auto attribute = decode_value<nlattr>(rest);
    if (attribute.nla_type == CTRL_ATTR_FAMILY_ID) {
      return decode_value<std::uint16_t>(rest.substr(sizeof(nlattr)));
    }
    offset += std::max<std::size_t>(NLA_ALIGN(attribute.nla_len), sizeof(nlattr));
  }
  return make_error(ErrorCode::kIoError, "the NBD driver's netlink family has no id");
}

Result<void> call_driver(std::uint8_t command, std::uint32_t index, const std::string& attributes,
                         std::string_view verb) {
  return find_family_id()
      .and_then([&](std::uint16_t family) {
        return call_kernel(family, command,
                           encode_attribute(NBD_ATTR_INDEX, encode_value(index)) + attributes,
                           fmt::format("cannot {} /dev/nbd{}", verb, index));
      })
      .map([](const std::string& /*attributes*/) {});
}

bool has_admin_capability() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return ::syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[0].effective & (1U << CAP_SYS_ADMIN)) != 0;
}

}  // namespace

Result<void> check_nbd_driver() {
  if (::access("/sys/module/nbd", F_OK) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--protocol device needs the NBD driver; run `modprobe nbd` on the gateway's "
                      "machine");
  }
  if (!has_admin_capability()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--protocol device needs a gateway with CAP_SYS_ADMIN; see "
                      "docs/integrate/kernel-device.md");
  }
  if (count_supported_indexes() == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--protocol device needs the NBD driver with max_part=63 or less");
  }
  return {};
}

std::uint32_t count_supported_indexes() {
  std::uint32_t max_partition_count = 0;
  std::ifstream("/sys/module/nbd/parameters/max_part") >> max_partition_count;
  const std::uint32_t end_index = kMinorNumberCount >> std::bit_width(max_partition_count);
  return std::max(end_index, kFirstIndex) - kFirstIndex;
}

void avoid_reclaim_deadlock() {
  // The driver may be loaded later.
  if (has_admin_capability() && ::prctl(PR_SET_IO_FLUSHER, 1UL, 0UL, 0UL, 0UL) != 0 &&
      check_nbd_driver()) {
    spdlog::warn("without CAP_SYS_RESOURCE, a kernel device can deadlock when memory runs out");
  }
}

Result<void> create_device(std::uint32_t index, const DeviceSettings& settings, int socket) {
  // An answered write is durable, so the device has no write cache, and gets no flushes.
  const std::uint64_t server_flags =
      nbd::kExportHasFlags |
      (settings.is_read_only ? nbd::kExportReadOnly
                             : nbd::kExportSendTrim | nbd::kExportSendWriteZeroes);
  // With a timeout other than 0, a slow request would close the socket.
  return call_driver(NBD_CMD_CONNECT, index,
                     encode_identifier(settings) + encode_socket(socket) +
                         encode_number(NBD_ATTR_SIZE_BYTES, settings.size_bytes) +
                         encode_number(NBD_ATTR_BLOCK_SIZE_BYTES, kLogicalBlockBytes) +
                         encode_number(NBD_ATTR_SERVER_FLAGS, server_flags) +
                         encode_number(NBD_ATTR_CLIENT_FLAGS, NBD_CFLAG_DESTROY_ON_DISCONNECT) +
                         encode_number(NBD_ATTR_TIMEOUT, 0) +
                         encode_number(NBD_ATTR_DEAD_CONN_TIMEOUT, kReconnectTimeoutSeconds),
                     "create");
}

Result<void> replace_device_socket(std::uint32_t index, const DeviceSettings& settings,
                                   int socket) {
  return call_driver(NBD_CMD_RECONFIGURE, index,
                     encode_identifier(settings) + encode_socket(socket), "reconnect");
}

Result<void> resize_device(std::uint32_t index, const DeviceSettings& settings) {
  return call_driver(
      NBD_CMD_RECONFIGURE, index,
      encode_identifier(settings) + encode_number(NBD_ATTR_SIZE_BYTES, settings.size_bytes),
      "resize");
}

Result<void> disconnect_device(std::uint32_t index) {
  return call_driver(NBD_CMD_DISCONNECT, index, "", "disconnect");
}

}  // namespace kobalt::device
