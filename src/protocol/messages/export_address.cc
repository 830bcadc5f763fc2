#include "protocol/messages/export_address.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

namespace kobalt {
namespace {

constexpr std::size_t kMaxRecordBytes = 1024;

struct ProtocolDescription {
  proto::ExportProtocol protocol;
  std::string_view name;
  std::string_view path_extension;
};

constexpr std::array<ProtocolDescription, 3> kProtocols{{
    {proto::PROTOCOL_NBD, "nbd", ".sock"},
    {proto::PROTOCOL_VHOST_USER, "vhost-user", ".blk"},
    {proto::PROTOCOL_DEVICE, "device", ".dev"},
}};

ProtocolDescription describe_protocol(proto::ExportProtocol protocol) {
  const auto* found = std::ranges::find(kProtocols, protocol, &ProtocolDescription::protocol);
  return found != kProtocols.end() ? *found : ProtocolDescription{protocol, "unknown", ""};
}

std::string escape_uri_component(std::string_view text) {
  constexpr std::string_view kLiteralPunctuation = "-._~/";
  std::string escaped;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (absl::ascii_isalnum(byte) ||
        kLiteralPunctuation.find(character) != std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("%{:02X}", byte);
    }
  }
  return escaped;
}

}  // namespace

std::string_view get_protocol_name(proto::ExportProtocol protocol) {
  return describe_protocol(protocol).name;
}

std::optional<proto::ExportProtocol> parse_protocol_name(std::string_view name) {
  const auto* found = std::ranges::find(kProtocols, name, &ProtocolDescription::name);
  return found != kProtocols.end() ? std::optional(found->protocol) : std::nullopt;
}

proto::ExportProtocol get_address_protocol(std::string_view address) {
  const auto* found = std::ranges::find_if(kProtocols, [&](const ProtocolDescription& description) {
    return address.starts_with('/') && address.ends_with(description.path_extension);
  });
  return found != kProtocols.end() ? found->protocol : proto::PROTOCOL_NBD;
}

std::string get_export_socket_path(std::uint64_t access_token, const proto::ExportRecord& record) {
  return fmt::format("{}/{:016x}{}", record.socket_directory(),
                     record.session_token() != 0 ? record.session_token() : access_token,
                     describe_protocol(record.protocol()).path_extension);
}

std::string format_export_address(std::uint64_t access_token, const proto::ExportRecord& record) {
  if (!record.tcp_address().empty()) {
    return format_nbd_tcp_uri(record.tcp_name(), record.tcp_address());
  }
  const std::string path = get_export_socket_path(access_token, record);
  return record.protocol() == proto::PROTOCOL_NBD ? format_nbd_unix_uri("", path) : path;
}

std::string format_nbd_unix_uri(std::string_view export_name, std::string_view socket_path) {
  return fmt::format("nbd+unix:///{}?socket={}", escape_uri_component(export_name),
                     escape_uri_component(socket_path));
}

std::string format_nbd_tcp_uri(std::string_view export_name, std::string_view tcp_address) {
  return fmt::format("nbd://{}/{}", tcp_address, escape_uri_component(export_name));
}

std::string format_disk_serial(VolumeId volume_id) { return fmt::format("kbt-{:016x}", volume_id); }

std::uint64_t hash_attachment(VolumeId volume_id, std::uint32_t snapshot_id) {
  return XXH64(&volume_id, sizeof(volume_id), snapshot_id);
}

Result<void> apply_export_settings(proto::ExportRecord& record,
                                   const proto::ExportSettings& settings) {
  record.set_socket_directory(settings.socket_directory());
  if (record.attach_token() == 0 || (record.is_unclaimed() && settings.attach_token() != 0)) {
    record.set_attach_token(settings.attach_token());
  }
  if (settings.has_protocol()) {
    record.set_protocol(settings.protocol());
  }
  if (settings.has_tcp_address()) {
    record.set_tcp_address(settings.tcp_address());
  }
  if (!record.tcp_address().empty() && record.tcp_name().empty()) {
    record.set_tcp_name(settings.proposed_tcp_name());
  }
  if (!record.tcp_address().empty() && record.protocol() != proto::PROTOCOL_NBD) {
    return make_error(ErrorCode::kInvalidArgument, "--tcp needs --protocol nbd");
  }
  if (!proto::ExportProtocol_IsValid(record.protocol()) ||
      record.ByteSizeLong() > kMaxRecordBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the export has an unknown protocol, or its record exceeds {} bytes",
                      kMaxRecordBytes);
  }
  return {};
}

Result<void> check_migration_protocol(proto::ExportProtocol protocol) {
  if (protocol == proto::PROTOCOL_VHOST_USER) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "a vhost-user guest cannot migrate; both sides need --protocol nbd or device");
  }
  return {};
}

}  // namespace kobalt
