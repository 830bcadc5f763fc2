#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "io/block_device.h"
#include "io/device_signatures.h"
#include "io/remote_loop.h"
#include "security/secret.h"
#include "storage/disk_store.h"

namespace kobalt {

struct ConnectionLoop;
class JournalFile;
class KeyStore;
class PositionFile;

inline constexpr std::size_t kMaxDiskCount = 255;

struct ServerOptions {
  ServerId server_id = 0;
  /// The address to listen on and to publish in the map.
  std::string address;
  std::string host;
  std::string rack;
  std::string site;
  std::vector<std::string> monitor_addresses;
  /// The machine's hardware UUID, a slash and the id of the network namespace. Each may be empty.
  std::string machine_id;
  /// An operator has confirmed that the machines of the incarnations up to this one are off.
  Incarnation takeover_incarnation = 0;
  /// A secret of this process. See position_tag.h.
  std::uint64_t position_key = 0;
  std::vector<std::string> disk_paths;
  /// Keeps an encoded DiskPaths outside the disks, because `disk_paths` may all have been removed.
  std::function<void(const std::string& encoded)> save_path_changes =
      [](const std::string& /*encoded*/) {};
  /// What `save_path_changes` last received in an earlier process.
  std::string saved_path_changes;
  /// Null if the server cannot encrypt disks. Its methods run on another thread.
  std::shared_ptr<KeyStore> key_store;
  /// If set, no disk of the cluster has ever had unencrypted data.
  bool was_cluster_founded_encrypted = false;
  std::function<Secret()> generate_disk_key = [] {
    Secret disk_key;
    generate_random_bytes(disk_key);
    return disk_key;
  };
  /// Returns null if the machine cannot keep that disk's position across processes.
  std::function<std::shared_ptr<PositionFile>(std::uint64_t disk_id)> open_position_file =
      [](std::uint64_t /*disk_id*/) { return nullptr; };
  /// For the ViewJournal. If it is null, every start needs the monitors.
  std::shared_ptr<JournalFile> view_file;
  /// If true, no copy is unverified after a restart of the machine, so a dead member stalls
  /// nothing. Off because a drive that loses flushed writes then loses acknowledged ones; turn it
  /// on for drives with power-loss protection. See journal/bug-data-40-damaged-last-commit.md.
  bool trusts_flushes = false;
  /// Formats disks as release 0.1.0 did, and never migrates them. Only the simulator sets it, to
  /// get blocks that have a CRC32C and no content hash.
  bool keeps_first_disk_format = false;
  /// The loops that run the accepted connections. Without any, the main loop does.
  std::vector<const ConnectionLoop*> connection_loops;
  /// Returns the loop that runs the disk's device and store, or null for the main loop.
  std::function<Result<RemoteLoop*>(const std::string& path)> get_disk_loop =
      [](const std::string& /*path*/) { return nullptr; };
  /// Returns a device of the disk's loop. Called at startup, and periodically while it is closed.
  std::function<Result<std::unique_ptr<BlockDevice>>(const std::string& path)> open_device;
  /// Runs on another thread.
  std::function<Result<DeviceSignatures>(const std::string& path)> find_signatures =
      [](const std::string& /*path*/) { return DeviceSignatures(); };
  /// See SpareCoreDetector.
  std::function<bool(TimePoint now)> has_spare_cores = [](TimePoint /*now*/) { return false; };
  /// A disk that completes nothing for this long is offline.
  Duration disk_timeout = std::chrono::seconds(15);
  /// For each of `disk_paths`. Added and removed disks do not change the sums of their memory.
  StoreOptions store;
  Duration heartbeat_interval = std::chrono::milliseconds(500);
  /// See MonitorOptions. It bounds the time for which a server that is cut off stores writes.
  Duration rebuild_delay = kDefaultRebuildDelay;
  /// The shortest interval between two comparisons of every partition with its other members.
  Duration comparison_interval = std::chrono::seconds(60);
  /// The time over which the background scrub reads every block once.
  Duration scrub_interval = std::chrono::hours(24 * 14);
  /// If false, repair ignores guest latency. That shortens a rebuild and stalls guests, so it is
  /// only for the control run of the failure benchmark. See journal/repair.md.
  bool is_pacing_enabled = true;
};

}  // namespace kobalt
