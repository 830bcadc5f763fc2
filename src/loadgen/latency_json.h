#pragma once

#include <nlohmann/json.hpp>

#include "loadgen/load_statistics.h"

namespace kobalt {

// docs/reference/benchmarking.md lists the keys.

double convert_to_microseconds(Duration duration);
nlohmann::ordered_json convert_to_json(const Histogram& latencies);
nlohmann::ordered_json convert_to_json(const LatencyTimeline& timeline, bool has_histograms);

}  // namespace kobalt
