#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/types.h"
#include "protocol/messages/gateway.pb.h"

namespace kobalt {

/// The names are those of the command line and the API.
std::string_view get_protocol_name(proto::ExportProtocol protocol);
std::optional<proto::ExportProtocol> parse_protocol_name(std::string_view name);
/// `address` is a result of format_export_address.
proto::ExportProtocol get_address_protocol(std::string_view address);

// Guests keep addresses and serial numbers across upgrades, so these formats must never change.

/// Returns the same path for every gateway with the same socket directory and protocol, unless its
/// session has a token of its own.
std::string get_export_socket_path(std::uint64_t access_token, const proto::ExportRecord& record);

/// Returns what `kobalt volume attach` prints: the TCP address's NBD URI if there is one, or else
/// the socket's NBD URI or vhost-user path.
std::string format_export_address(std::uint64_t access_token, const proto::ExportRecord& record);

// Both escape every character that a URI or a QEMU option would interpret.
std::string format_nbd_unix_uri(std::string_view export_name, std::string_view socket_path);
std::string format_nbd_tcp_uri(std::string_view export_name, std::string_view tcp_address);

/// Returns the serial number of a volume's disk in a guest, which fits virtio's 20 bytes.
std::string format_disk_serial(VolumeId volume_id);

/// See GatewayInstructions.attachment_digest.
std::uint64_t hash_attachment(VolumeId volume_id, std::uint32_t snapshot_id);

/// Fails, leaving `record` partly changed, if the result cannot be served.
Result<void> apply_export_settings(proto::ExportRecord& record,
                                   const proto::ExportSettings& settings);

/// Fails unless a volume that is exported with `protocol` may be shared for a migration.
Result<void> check_migration_protocol(proto::ExportProtocol protocol);

}  // namespace kobalt
