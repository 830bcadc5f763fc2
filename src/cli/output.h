#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/shell_word.h"

namespace kobalt {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

/// Makes the functions below print to standard error, because standard output carries data.
void reserve_standard_output();

/// Prints `value` to standard output: indented on a terminal, otherwise on one line.
void print_json(const Json& value);

/// Reports a command's success, as `value` or as the line `text`.
void print_outcome(bool is_json, const Json& value, std::string_view text);

/// Prints `text`, in which only line breaks stay unescaped.
void print_lines(const std::string& text);

/// Reports a command's failure on standard error. With `is_json` it also prints the error's JSON
/// form, unless the command has printed a result: standard output holds one document.
void print_error(bool is_json, const Error& error);

/// Writes to standard error and ignores a failure, which must not end the command.
void print_diagnostic(std::string_view text);

/// Fails if any of the result could not be written to standard output.
Result<void> flush_standard_output();

/// Replaces control characters, so that a name cannot change the terminal's state.
std::string escape_text(std::string_view text);

/// Aligns the cells in columns. An empty cell is shown as "-".
std::string format_table(const std::vector<TableRow>& rows);
void print_table(const std::vector<TableRow>& rows);

/// Shows the state of long work on standard error: on a terminal as one line that is rewritten and
/// finally erased, otherwise as a new line every few seconds.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  void set_text(std::string_view text);

 private:
  bool is_terminal_;
  std::chrono::steady_clock::time_point last_print_time_;
};

}  // namespace kobalt
