#pragma once

#include <sys/types.h>

#include <optional>

#include "base/units.h"
#include "gateway/block/memory_pool.h"
#include "gateway/device/device_registry.h"
#include "gateway/host/connection_keeper.h"

namespace kobalt {

/// What the servers of all threads share.
struct ServerResources {
  std::optional<gid_t> socket_group;
  ConnectionHandoff handoff;
  device::DeviceRegistry devices;
  /// See libvirt::GuestWatcher.
  bool watches_guests = true;
  ConnectionKeeper keeper{handoff.get_keeper_path()};
  MemoryPool request_memory{512 * kMiB};
};

}  // namespace kobalt
