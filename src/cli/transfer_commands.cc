#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "admin/audit_log.h"
#include "admin/volume_export.h"
#include "admin/volume_import.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"
#include "transfer/image_format.h"
#include "transfer/transfer.h"

namespace kobalt {
namespace {

/// Recognizes /dev/stdout and its aliases.
bool is_standard_output(const std::string& path) {
  struct stat named{};
  struct stat output{};
  return ::stat(path.c_str(), &named) == 0 && ::fstat(STDOUT_FILENO, &output) == 0 &&
         named.st_dev == output.st_dev && named.st_ino == output.st_ino;
}

auto make_outcome_printer(const GlobalOptions& global, const char* verb, const std::string& name) {
  return [&global, verb, &name](std::uint64_t copied_bytes) {
    print_outcome(global.is_json, {{"name", name}, {"copied_bytes", copied_bytes}},
                  fmt::format("{} {} with {} of data.", verb, name, format_size(copied_bytes)));
  };
}

Result<void> run_import(Session& session, const GlobalOptions& global,
                        const ImportOptions& options) {
  return import_volume(session, options)
      .map(make_outcome_printer(global, "Imported", options.name));
}

Result<void> run_export(Session& session, const GlobalOptions& global,
                        const ExportOptions& options) {
  // A closed pipe or a file size limit must fail the write, so that the volume is still detached.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // An export that fails has disclosed a part of the data, so its start is logged.
  return log_volume_command(session, "volume.export", options.name)
      .and_then([&] { return export_volume(session, options); })
      .map(make_outcome_printer(global, "Exported", options.name));
}

void add_import_command(const CommandGroup& volume_group) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& parser = volume_group.add_command(
      {"import", "Create a volume from a disk image, or apply a delta file to one",
       "kobalt volume import debian.raw debian"},
      make_session_action(run_import, options));
  parser.add_option("FILE", options->path, "A file, a block device, or - for standard input")
      ->required();
  parser.add_option("NAME", options->name, "The volume's name")->required();
  std::vector<std::string> formats(kConvertedFormats.begin(), kConvertedFormats.end());
  formats.emplace_back("raw");
  CLI::Option* format = parser
                            .add_option_function<std::string>(
                                "--format",
                                [options](const std::string& name) {
                                  options->is_raw = name == "raw";
                                  options->converted_format = options->is_raw ? "" : name;
                                },
                                "FILE has this format, whatever its first bytes look like")
                            ->check(CLI::IsMember(formats));
  parser.add_flag("--raw", options->is_raw, "The same as --format raw")->excludes(format);
  parser
      .add_flag("--follow-backing-files", options->follows_backing_files,
                "Also read the files that the image refers to; only for a trusted image")
      ->needs(format);
  add_size_option(parser, "--size", options->expected_bytes,
                  "Fail unless a raw image has this size, as when a pipe ends early");
  parser.add_flag("--unverified-base", options->allows_unverified_base,
                  "Accept a delta file of release 0.1.0, whose base is only sampled");
}

void add_export_command(const CommandGroup& volume_group) {
  const auto options = std::make_shared<ExportOptions>();
  const auto run_command = [options](const GlobalOptions& global) {
    if (options->path == kStandardStreamPath || is_standard_output(options->path)) {
      options->path = kStandardStreamPath;
      reserve_standard_output();
    }
    return make_session_action(run_export, options)(global);
  };
  CLI::App& parser = volume_group.add_command(
      {"export", "Write a snapshot or a detached volume to a raw image, or to a delta file",
       "kobalt volume export vm-1@tuesday tuesday.delta --since monday"},
      run_command);
  parser.add_option("NAME", options->name, "VOLUME or VOLUME@SNAPSHOT")->required();
  parser.add_option("FILE", options->path, "A new file, a block device, or - for standard output")
      ->required();
  parser
      .add_option("--since", options->since_snapshot,
                  "Write a delta file: the changes since this snapshot")
      ->type_name("SNAPSHOT");
  parser
      .add_option("--format", options->format,
                  "Without --since, delta writes a full copy without its holes (default: raw)")
      ->check(CLI::IsMember({"raw", "delta"}));
  parser.add_flag("--overwrite", options->should_overwrite,
                  "Use even a block device with a file system or another signature");
}

}  // namespace

void add_transfer_commands(const CommandGroup& volume_group) {
  add_import_command(volume_group);
  add_export_command(volume_group);
}

}  // namespace kobalt
