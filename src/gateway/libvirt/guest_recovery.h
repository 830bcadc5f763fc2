#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>

#include "base/result.h"
#include "gateway/libvirt/domain_disk.h"

namespace kobalt::libvirt {

/// What a client process has of an NBD export.
enum class ConnectionState : std::uint8_t {
  kMissing,
  /// No connection has carried a request. QEMU connects in the background after a failed request,
  /// and adopts that connection with a later one.
  kUnused,
  /// Its handshake has stated less than the volume's size.
  kOutdated,
  kCurrent,
};

/// Returns nothing unless libvirt has started the process. May block.
std::optional<std::string> read_domain_uuid(std::uint32_t pid);

/// Brings one disk of a libvirt guest to a running state, on a connection with the volume's size.
/// libvirt 9.0 gives QEMU no reconnect delay, so the loss of a connection pauses the guest, and NBD
/// states a size only in its handshake. See docs/integrate/libvirt.md.
///
/// Each pass decides from the guest's present state, so another gateway process can continue.
class GuestRecovery {
 public:
  enum class NextStep : std::uint8_t {
    kFinish,
    kRepeat,
    kRepeatLater,
    kCloseConnection,
    kCheckFence
  };

  /// `stop_token` ends a running virsh.
  GuestRecovery(std::uint32_t pid, std::string volume_name, std::string socket_name,
                std::stop_token stop_token);

  /// Blocks while it runs virsh. Finishes at once unless libvirt has started the process. If
  /// the volume `may_be_fenced`, it returns kCheckFence instead of resuming the guest.
  Result<NextStep> run_pass(ConnectionState connection, std::uint64_t volume_size_bytes,
                            bool may_be_fenced);

 private:
  Result<NextStep> resume_guest(ConnectionState connection, bool may_be_fenced);
  Result<NextStep> trigger_reconnect();
  Result<NextStep> check_safe_disconnect();
  Result<NextStep> grow_disk(std::uint64_t size_bytes);
  /// Replaces `disk_`, which stays empty if the guest has no disk on the export.
  Result<void> load_disk();
  Result<std::string> run_virsh(const std::string& commands) const;

  std::uint32_t pid_;
  std::string volume_name_;
  std::string socket_name_;
  std::stop_token stop_token_;
  std::string uuid_;
  std::optional<DomainDisk> disk_;
  int disconnected_resume_count_ = 0;
  int connected_resume_count_ = 0;
  int trigger_count_ = 0;
};

}  // namespace kobalt::libvirt
