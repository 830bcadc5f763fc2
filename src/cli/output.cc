#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "admin/error_json.h"
#include "io/file_descriptor.h"

namespace kobalt {
namespace {

constexpr std::chrono::milliseconds kTerminalProgressInterval{100};
constexpr std::chrono::seconds kLogProgressInterval{5};
constexpr std::string_view kEraseLine = "\r\x1b[K";

bool has_printed_json = false;
bool is_standard_output_reserved = false;

std::FILE* get_result_stream() { return is_standard_output_reserved ? stderr : stdout; }

/// Unlike fmt::print, it leaves a failure in the stream's error indicator and does not throw.
void write_text(std::FILE* stream, std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stream);
}

std::size_t count_code_points(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

void reserve_standard_output() { is_standard_output_reserved = true; }

void print_json(const Json& value) {
  has_printed_json = true;
  const int indent = isatty(STDOUT_FILENO) != 0 ? 2 : -1;
  write_text(get_result_stream(),
             value.dump(indent, ' ', false, Json::error_handler_t::replace) + '\n');
}

void print_outcome(bool is_json, const Json& value, std::string_view text) {
  is_json ? print_json(value) : write_text(get_result_stream(), escape_text(text) + '\n');
}

void print_lines(const std::string& text) {
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  for (const std::string& line : lines) {
    write_text(get_result_stream(), escape_text(line) + '\n');
  }
}

void print_error(bool is_json, const Error& error) {
  if (is_json && !has_printed_json) {
    print_json(convert_to_json(error));
  }
  std::vector<std::string> lines = absl::StrSplit(error.message, '\n');
  std::ranges::transform(lines, lines.begin(), escape_text);
  std::fflush(stdout);
  print_diagnostic(fmt::format("error: {}\n", fmt::join(lines, "\n")));
}

void print_diagnostic(std::string_view text) { write_text(stderr, text); }

Result<void> flush_standard_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    return make_system_error(ErrorCode::kIoError,
                             "the command succeeded, but its result cannot be written");
  }
  return {};
}

std::string escape_text(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (absl::ascii_iscntrl(character)) {
      escaped += fmt::format("\\x{:02x}", static_cast<int>(character));
    } else {
      escaped += character;
    }
  }
  return escaped;
}

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<TableRow> escaped_rows = rows;
  std::vector<std::size_t> widths;
  for (TableRow& row : escaped_rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = row[column].empty() ? "-" : escape_text(row[column]);
      widths[column] = std::max(widths[column], count_code_points(row[column]));
    }
  }
  std::string text;
  for (const TableRow& row : escaped_rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      text += row[column];
      if (column + 1 < row.size()) {
        text.append(widths[column] - count_code_points(row[column]) + 2, ' ');
      }
    }
    text += '\n';
  }
  return text;
}

void print_table(const std::vector<TableRow>& rows) {
  write_text(get_result_stream(), format_table(rows));
}

ProgressLine::ProgressLine()
    : is_terminal_(isatty(STDERR_FILENO) != 0),
      last_print_time_(std::chrono::steady_clock::now()) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) {
    print_diagnostic(kEraseLine);
  }
}

void ProgressLine::set_text(std::string_view text) {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_print_time_ < (is_terminal_ ? kTerminalProgressInterval : kLogProgressInterval)) {
    return;
  }
  last_print_time_ = now;
  if (is_terminal_) {
    // Automatic wrapping is disabled for the line, because a wrapped line cannot be erased.
    print_diagnostic(fmt::format("{}\x1b[?7l{}\x1b[?7h", kEraseLine, escape_text(text)));
  } else {
    print_diagnostic(escape_text(text) + '\n');
  }
}

}  // namespace kobalt
