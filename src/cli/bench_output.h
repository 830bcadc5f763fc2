#pragma once

#include "loadgen/load_generator.h"

namespace kobalt {

struct ReportFormat {
  bool is_json = false;
  bool has_watched_servers = false;
  bool has_histograms = false;
};

/// Prints the result of `kobalt bench`. docs/reference/benchmarking.md describes the JSON keys.
void print_load_report(const LoadReport& report, const ReportFormat& format);

}  // namespace kobalt
