#include "admin/libvirt_xml.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "base/host_port.h"
#include "protocol/messages/export_address.h"

namespace kobalt {
namespace {

// libvirt refuses <serial> and <blockio> here, so the gateway reports those values.
constexpr const char* kVhostUserDisk = R"(<disk type="vhostuser" device="disk">
  <driver name="qemu" type="raw"/>
  <source type="unix" path="{}">
    <reconnect enabled="yes" timeout="1"/>
  </source>
  <target dev="vda" bus="virtio"/>
</disk>)";

constexpr const char* kNbdDisk = R"(<disk type="network" device="disk">
  <driver name="qemu" type="raw" cache="none" discard="unmap" error_policy="stop" rerror_policy="stop"/>
  <source protocol="nbd" name="{}">
    <host {}/>
  </source>
  <blockio logical_block_size="512" physical_block_size="4096"/>
  <serial>{}</serial>
  <target dev="vda" bus="virtio"/>
</disk>)";

constexpr const char* kBlockDisk = R"(<disk type="block" device="disk">
  <driver name="qemu" type="raw" cache="none" io="native" discard="unmap" error_policy="stop" rerror_policy="stop"/>
  <source dev="{}"/>
  <blockio logical_block_size="512" physical_block_size="4096"/>
  <serial>{}</serial>
  <target dev="vda" bus="virtio"/>
</disk>)";

std::string escape_attribute(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {"\"", "&quot;"}});
}

std::string unescape_uri_component(std::string text) {
  for (std::size_t index = text.find('%'); index != std::string::npos;
       index = text.find('%', index + 1)) {
    text.replace(index, 3, absl::HexStringToBytes(text.substr(index + 1, 2)));
  }
  return text;
}

}  // namespace

Result<std::string> format_libvirt_disk(const proto::VolumeInfo& volume) {
  const std::string& address = volume.address();
  if (address.empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition, "volume '{}' has no address; {}", volume.name(),
        volume.holder().empty() ? "attach it first"
                                : "that needs a gateway of this release and a finalized upgrade");
  }
  const std::string serial = format_disk_serial(volume.volume_id());
  if (address.starts_with('/')) {
    return get_address_protocol(address) == proto::PROTOCOL_DEVICE
               ? fmt::format(kBlockDisk, escape_attribute(address), serial)
               : fmt::format(kVhostUserDisk, escape_attribute(address));
  }
  if (const std::string prefix = format_nbd_unix_uri("", ""); address.starts_with(prefix)) {
    const std::string path = unescape_uri_component(address.substr(prefix.size()));
    return fmt::format(kNbdDisk, volume.name(),
                       fmt::format(R"(transport="unix" socket="{}")", escape_attribute(path)),
                       serial);
  }
  const std::size_t host_offset = address.find("//") + 2;
  const std::size_t name_offset = address.rfind('/') + 1;
  const HostPort server =
      parse_host_port(address.substr(host_offset, name_offset - 1 - host_offset))
          .value_or(HostPort());
  return fmt::format(
      kNbdDisk, escape_attribute(address.substr(name_offset)),
      fmt::format(R"(name="{}" port="{}")", escape_attribute(server.host), server.port), serial);
}

}  // namespace kobalt
