#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "io/device_signatures.h"
#include "io/linux_event_loop.h"
#include "storage/disk_store.h"

namespace kobalt {

/// Searches the whole device, its end included, as libblkid does. Of a disk whose header only
/// Kobalt has written, searches only the header and the last MiB. Blocks, and writes nothing.
Result<DeviceSignatures> find_device_signatures(const std::string& path);

/// Returns the label of the device at `path`, or nothing if it is blank. Fails if it holds another
/// program's data, even beside a label. Writes nothing.
Result<std::optional<DiskLabel>> identify_disk(LinuxEventLoop& loop, BlockDevice& device,
                                               const std::string& path);

/// Fails, naming the cause, unless every disk is unused and either blank or labelled for
/// `server_id` of this cluster. `server_id` is 0 for a new server. Writes nothing.
Result<void> check_disks(LinuxEventLoop& loop, const std::vector<std::string>& paths,
                         ClusterId cluster_id, ServerId server_id);

/// Returns an empty label if the device has none, or cannot be read.
DiskLabel read_disk_label(const std::string& path);

/// Fails, naming what it finds, if the device has a Kobalt label, a file system, a partition table
/// or another known signature.
Result<void> check_no_signature(const std::string& path);

}  // namespace kobalt
