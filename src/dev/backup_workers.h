#pragma once

#include <filesystem>

#include "base/result.h"

namespace kobalt {

/// If `config_path` is that of a development cluster without a backup worker, adds and starts one.
/// It then starts and stops with the other processes.
Result<void> start_dev_backup_worker(const std::filesystem::path& config_path);

}  // namespace kobalt
