#include "io/spare_core_detector.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "io/cpu_affinity.h"

namespace kobalt {
namespace {

/// The kernel queues threads on busy cores well before the last core is in use. So a process has
/// spare cores if this share of its cores is idle, or this number.
constexpr double kSpareCoreShare = 0.2;
constexpr double kSpareCoreCount = 6;
/// A mean over a longer time says little about the present.
constexpr Duration kMaxSampleAge = std::chrono::seconds(5);

}  // namespace

SpareCoreDetector::SpareCoreDetector(Duration sample_interval, std::string proc_directory)
    : sample_interval_(sample_interval),
      allowed_core_count_(count_allowed_cores()),
      machine_load_(std::move(proc_directory)) {
  // The machine's load says little about the cores of a confined process.
  if (allowed_core_count_ < ::sysconf(_SC_NPROCESSORS_ONLN)) {
    machine_load_.select_cores(list_allowed_cores());
  }
}

bool SpareCoreDetector::has_spare_cores(TimePoint now) {
  if (now > sample_time_ + kMaxSampleAge) {
    restart_measurement(now);
  } else if (now >= sample_time_ + sample_interval_) {
    sample_time_ = now;
    has_spare_cores_ = machine_load_.measure_idle_cores(now) >=
                       std::min(kSpareCoreShare * allowed_core_count_, kSpareCoreCount);
  }
  return has_spare_cores_;
}

void SpareCoreDetector::restart_measurement(TimePoint now) {
  sample_time_ = now;
  has_spare_cores_ = false;
  machine_load_.measure_idle_cores(now);
}

}  // namespace kobalt
