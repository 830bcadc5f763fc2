#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "admin/error_json.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/decimal_options.h"

int main(int argc, char** argv) {
  // Standard output holds only the result, and spdlog's initial logger would write there.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("kobalt"));
  spdlog::set_level(spdlog::level::warn);

  CLI::App parser("Manages a Kobalt block store.", "kobalt");
  parser.set_version_flag("--version", "kobalt " KOBALT_VERSION);
  parser.footer("Example:\n  kobalt dev up --dir /var/tmp/kobalt");
  parser.get_formatter()->column_width(34);
  const kobalt::CommandGroup root(parser);
  kobalt::add_bench_command(root);
  kobalt::add_dev_commands(root);
  kobalt::add_volume_commands(root);
  kobalt::add_snapshot_commands(root);
  kobalt::add_backup_commands(root);
  kobalt::add_status_commands(root);
  kobalt::add_top_command(root);
  kobalt::add_log_command(root);
  kobalt::add_server_commands(root);
  kobalt::add_gateway_commands(root);
  kobalt::add_disk_commands(root);
  kobalt::add_map_commands(root);
  kobalt::add_scrub_command(root);
  kobalt::add_cluster_commands(root);
  kobalt::add_credential_commands(root);
  kobalt::add_monitor_commands(root);
  kobalt::add_token_commands(root);
  kobalt::require_decimal_integers(parser);

  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    // A failed action has reported its own error, and --help is no failure.
    const bool is_usage_error = error.get_exit_code() > 1;
    if (is_usage_error && std::count(argv, argv + argc, std::string_view("--json")) > 0) {
      kobalt::print_json(
          kobalt::convert_to_json({kobalt::ErrorCode::kInvalidArgument, error.what()}));
    }
    return parser.exit(error);
  }
  return 0;
}
