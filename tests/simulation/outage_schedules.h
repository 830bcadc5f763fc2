#pragma once

#include "sim/scheduler.h"

namespace kobalt {

// Random schedules whose outages are longer than those of a FaultSchedule. No disk is damaged, so
// no acknowledged write may be lost.

/// Moves partitions under load while some servers keep old archives. Then recovers a lost etcd from
/// those archives alone, and lets the other servers return one by one.
void run_outdated_archives(Scheduler& scheduler);

/// Cuts the power of several servers under load. They return up to five rebuild delays apart.
void run_long_power_cuts(Scheduler& scheduler);

}  // namespace kobalt
