#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace kobalt {

/// Claims jobs and runs up to `max_job_count` at once, each on its own thread. A target may exceed
/// that limit with its equal share of it. It returns only if
/// it cannot start. A signal ends the process at once, and other workers then resume its jobs.
Result<void> run_backup_worker(const std::string& config_path, std::uint32_t max_job_count);

}  // namespace kobalt
