#pragma once

#include "gateway/exports/export_state.pb.h"

namespace kobalt {

/// Returns whether a QEMU that runs a guest of `clients` is migrating or saving it. That shows only
/// if QEMU names its threads, as it does under libvirt.
bool has_migrating_guest(const proto::ClientRecords& clients);

}  // namespace kobalt
