#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kobalt::libvirt {

/// Returns the domain's UUID if `command_line`, from /proc/PID/cmdline, is that of a QEMU which
/// libvirt has started.
std::optional<std::string> find_domain_uuid(std::string_view command_line);

/// A <disk> element of a running domain.
struct DomainDisk {
  /// Such as vda.
  std::string target;
  /// Names the disk in QEMU's monitor.
  std::string device_id;
  /// A failed read or write pauses the guest, which never sees the error.
  bool pauses_on_error = false;
  /// The guest sees the export's bytes, without an image format, encryption or overlay.
  bool is_raw = false;
  bool has_block_job = false;
};

/// Finds, in the output of `virsh dumpxml`, the disk that reads from a Unix socket with the file
/// name `socket_name`. The destination of a block copy does not count.
std::optional<DomainDisk> find_domain_disk(std::string_view xml, std::string_view socket_name);

}  // namespace kobalt::libvirt
