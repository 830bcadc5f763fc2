#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace kobalt {

struct ProgramOutcome {
  /// As in a shell: 128 plus the number of a signal.
  int exit_status = 0;
  std::string output;
  /// Without trailing white space.
  std::string error_output;
};

/// Runs a program from PATH, without a shell, input or other descriptors, and blocks until it
/// exits. Calls `check_progress` every 50 ms, and kills the program if that fails. Fails with
/// kNotFound if the program is not installed.
Result<ProgramOutcome> run_program(std::vector<std::string> arguments,
                                   const std::function<Result<void>()>& check_progress);

}  // namespace kobalt
