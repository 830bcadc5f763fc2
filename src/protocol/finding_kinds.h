#pragma once

#include <array>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace kobalt {

/// The cluster's health is the worst severity among its findings. A notice leaves it ok.
enum class Severity : std::uint8_t { kNotice, kDegraded, kUnavailable };

struct FindingKind {
  enum Flag : std::uint8_t {
    kNoFlags = 0,
    /// `kobalt wait --healthy` waits for its end.
    kDelaysWait = 1,
    /// The audit log records it. The other kinds are routine, or follow from an event of the log.
    kIsLogged = 2,
  };

  /// Scripts and alerts depend on it.
  std::string_view name;
  Severity severity;
  std::uint8_t flags;
  std::string_view remedy;
};

/// Each kind has an alert in packaging/prometheus/kobalt.rules.yml, and an entry in
/// docs/operate/runbook.md. Only its name is sent, so readers of the status also use this table.
inline constexpr auto kFindingKinds = [] {
  using enum Severity;
  using enum FindingKind::Flag;
  return std::to_array<FindingKind>({
      // Guests and their data
      {"request_waits", kDegraded, kIsLogged,
       "Resolve the other findings; the requests then complete by themselves."},
      {"partitions_stalled", kUnavailable, kDelaysWait,
       "Start the servers that are down, and bring back the offline disks."},
      {"attach_waits", kDegraded, kIsLogged,
       "Start the servers that are down, or delete the pending snapshot that the text names."},
      {"damaged_blocks", kDegraded, kIsLogged,
       "Run `kobalt damage list`, and resolve each range as the runbook describes."},
      {"quarantined_blocks", kNotice, kIsLogged,
       "Check the range in the guest, then run `kobalt damage clear-quarantine`."},
      {"gateway_down", kNotice, kIsLogged,
       "Start the gateway, or take its volumes with `kobalt volume detach --force`."},
      {"exports_failing", kDegraded, kIsLogged,
       "Remove the cause that the text names, such as a full runtime_directory."},
      {"unchecked_writes", kDegraded, kDelaysWait,
       "Wait for the servers to compare their replicas."},
      // Replicas
      {"partitions_degraded", kDegraded, kDelaysWait,
       "Start the servers that are down, or wait for the rebuild."},
      {"partitions_moving", kDegraded, kDelaysWait,
       "Wait for the moves with `kobalt wait --healthy`."},
      {"placement_pending", kDegraded, kDelaysWait,
       "Wait for the leading monitor to finish its plan."},
      {"rebuild_refused", kNotice, kNoFlags,
       "Repair the network or add servers; run `kobalt server remove` for servers that are lost."},
      {"rebuild_blocked", kNotice, kNoFlags,
       "Start the other replicas' servers, and replace or remove the missing disk."},
      {"repair_failing", kNotice, kNoFlags,
       "Check the space and the state of the server's disks with `kobalt disk list`."},
      {"shared_host", kDegraded, kDelaysWait,
       "Add a host, or correct the host names in `kobalt server list`."},
      {"shared_rack", kNotice, kNoFlags, "Add servers to the smaller racks, or delete volumes."},
      {"critical_domain", kNotice, kIsLogged,
       "Spread the servers evenly over at least three racks or sites."},
      {"missing_site", kNotice, kIsLogged,
       "Give every server a site, or remove the servers without one."},
      // Servers
      {"server_down", kDegraded, kNoFlags,
       "Start the server; if it is gone for good, run `kobalt server remove`."},
      {"empty_server_down", kNotice, kNoFlags,
       "Start the server, or retire it with `kobalt server remove`."},
      {"site_down", kDegraded, kIsLogged,
       "Restore the site; if it is lost for good, run `kobalt server remove --site`."},
      {"maintenance", kNotice, kIsLogged,
       "Run `kobalt server maintenance off` when the work is done."},
      {"server_rejoining", kNotice, kNoFlags, "Keep the server up; it rejoins by itself."},
      {"server_draining", kDegraded, kDelaysWait,
       "Wait for the moves, or cancel them with `kobalt server undrain`."},
      {"membership_changing", kDegraded, kDelaysWait,
       "Wait for the change with `kobalt wait --healthy`."},
      // Disks and space
      {"disk_absent", kDegraded, kDelaysWait,
       "Bring the disk back, or replace it; `kobalt disk remove` starts its rebuild at once."},
      {"disk_slow", kDegraded, kNoFlags,
       "Replace the disk, or move its data away with `kobalt disk drain`."},
      {"disk_unreliable", kDegraded, kNoFlags,
       "Replace the disk, or accept it with `kobalt disk undrain`."},
      {"disk_unused", kNotice, kNoFlags,
       "Replace the disk, or use it again with `kobalt disk undrain`."},
      {"disks_moving", kDegraded, kDelaysWait,
       "Wait for the moves; `kobalt disk list` shows them."},
      {"disk_nearly_full", kDegraded, kNoFlags, "Add disks or servers, or delete volumes."},
      {"server_nearly_full", kNotice, kNoFlags, "Add servers, or delete volumes."},
      {"low_space", kNotice, kIsLogged, "Add servers, or delete volumes."},
      // Network
      {"unreachable", kDegraded, kIsLogged,
       "Repair the network or the firewall between the subject and the others."},
      {"link_down", kDegraded, kIsLogged,
       "Repair the network or the firewall between the named machines."},
      {"lossy", kDegraded, kIsLogged,
       "Check the cables, the switch ports and the load of the subject's links."},
      {"late", kDegraded, kIsLogged, "Check the routes and the load of the subject's links."},
      {"probing_servers", kDegraded, kDelaysWait, "Wait for a gateway to reach the new servers."},
      // Monitors
      {"no_commit_quorum", kDegraded, kDelaysWait | kIsLogged, "Start the servers that are down."},
      {"etcd_down", kDegraded, kIsLogged, "Start the etcd member, or replace its machine."},
      {"monitor_down", kNotice, kIsLogged, "Start the monitor, or replace its machine."},
      // After a loss or a recovery
      {"awaited", kDegraded, kIsLogged,
       "Bring back the server or disk; only if it is lost, run the command in the text."},
      {"lost_copy", kDegraded, kIsLogged,
       "Run `kobalt cluster accept-loss` to see what is at stake."},
      {"unfinished_salvage", kDegraded, kIsLogged,
       "Wait for the merge; if a copy is lost meanwhile, repeat `kobalt cluster accept-loss`."},
      {"single_member", kDegraded, kIsLogged, "Start or add a server on a second host."},
      {"abandoned_copies", kDegraded, kIsLogged,
       "Save the copies with `kobalt damage export-abandoned`, then delete them."},
      {"unmerged_copies", kNotice, kNoFlags,
       "Let release 0.2.0 merge the copies before the upgrade is finalized."},
      {"unconfirmed_partitions", kDegraded, kIsLogged, "Start the server with all of its disks."},
      {"unverified_volumes", kDegraded, kIsLogged,
       "Start every server that is not lost, then run `kobalt volume accept`."},
      {"later_layers", kDegraded, kIsLogged,
       "Start every server that is not lost before you accept the volume."},
      {"unknown_volume", kDegraded, kIsLogged,
       "Start every server that is not lost, or run `kobalt volume accept --all`."},
      {"lost_volume", kNotice, kIsLogged, "Restore the volume from a backup, if it has one."},
      // Encryption
      {"unencrypted", kNotice, kIsLogged,
       "Wait for the conversion, or continue it with `kobalt cluster encrypt`."},
      {"keys_changing", kDegraded, kDelaysWait,
       "Wait for the servers; `kobalt disk key list` shows the copies."},
      {"key_unprotected", kDegraded, kIsLogged,
       "Start a server on another host; without a recovery key, run `kobalt cluster encrypt`."},
      {"key_remains", kNotice, kIsLogged,
       "Start the servers that are down. Only for a boot device that never returns, erase it and "
       "run `kobalt disk key forget`."},
      {"key_store", kDegraded, kIsLogged,
       "Repair the file system or the permissions of the server's key directory."},
      // Backups
      {"backup_overdue", kDegraded, kIsLogged, "Read the errors in `kobalt backup status`."},
      {"backup_retention_failed", kNotice, kIsLogged, "Read the errors in `kobalt backup status`."},
      {"no_backup_worker", kDegraded, kIsLogged, "Start `kobalt backup worker`."},
  });
}();

/// Stands for the kinds that a leader of a later release adds.
inline constexpr FindingKind kUnknownFindingKind{
    "", Severity::kDegraded, FindingKind::kIsLogged,
    "See the runbook of the release that the leading monitor runs."};

/// Returns kUnknownFindingKind if the table lacks `name`.
constexpr const FindingKind& get_finding_kind(std::string_view name) {
  for (const FindingKind& kind : kFindingKinds) {
    if (kind.name == name) {
      return kind;
    }
  }
  return kUnknownFindingKind;
}

constexpr std::string_view get_severity_name(Severity severity) {
  switch (severity) {
    case Severity::kNotice:
      return "notice";
    case Severity::kDegraded:
      return "degraded";
    case Severity::kUnavailable:
      break;
  }
  return "unavailable";
}

/// The name of a row of kFindingKinds. Another name does not compile.
class FindingName {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor)
  consteval FindingName(const char* name) : name_(get_finding_kind(name).name) {
    if (name_.empty()) {
      std::abort();
    }
  }

  [[nodiscard]] constexpr std::string_view get_text() const { return name_; }

 private:
  std::string_view name_;
};

}  // namespace kobalt
