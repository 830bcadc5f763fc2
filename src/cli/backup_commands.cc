#include <fmt/format.h>

#include <csignal>

#include "admin/backup/backup_json.h"
#include "admin/backup/backup_worker.h"
#include "admin/backup/job_runner.h"
#include "admin/proto_json.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"

namespace kobalt {
namespace {

constexpr std::uint32_t kDefaultWorkerJobCount = 32;

struct ListOptions {
  std::string target_name;
  std::string volume_name;
};

std::string describe_success(const proto::BackupJob& job) {
  const std::string data_size = format_size(job.outcome().data_bytes());
  switch (job.kind()) {
    case proto::BACKUP_JOB_RESTORE:
      return fmt::format("Restored {} with {} of data.", job.volumes(0).name(), data_size);
    case proto::BACKUP_JOB_VERIFY:
      return fmt::format("Backup {} is intact, with {} of data.", job.backup_id(), data_size);
    case proto::BACKUP_JOB_DELETE:
      return fmt::format("Deleted backup {}.", job.backup_id());
    default:
      break;
  }
  std::vector<std::string> lines;
  for (int index = 0; index < job.volumes_size(); ++index) {
    const proto::CreatedBackup& backup = job.outcome().backups(index);
    lines.push_back(fmt::format("Created backup {} of {}, and uploaded {}.", backup.backup_id(),
                                job.volumes(index).name(), format_size(backup.uploaded_bytes())));
  }
  return fmt::to_string(fmt::join(lines, " "));
}

Result<void> run_job(Session& session, const GlobalOptions& global,
                     const BackupJobOptions& options) {
  // A file size limit must fail the upload, so that the job is cleaned up.
  std::signal(SIGXFSZ, SIG_IGN);
  const Result<proto::BackupJob> submitted = submit_backup_job(session, options);
  if (!submitted || !options.will_wait) {
    return submitted.map([&](const proto::BackupJob& job) {
      print_outcome(global.is_json, convert_to_json(job),
                    fmt::format("Queued job {0}; `kobalt backup wait {0}` waits for it.",
                                format_job_id(job.job_id())));
    });
  }
  return wait_for_backup_job(session, submitted->job_id(), JobRole::kSubmitter)
      .map([&](const proto::BackupJob& job) {
        print_outcome(global.is_json, convert_to_json(job), describe_success(job));
      });
}

Result<void> run_wait(Session& session, const GlobalOptions& global, const std::string& job_id) {
  return parse_job_id(job_id)
      .and_then(
          [&](std::uint64_t id) { return wait_for_backup_job(session, id, JobRole::kExecutor); })
      .map([&](const proto::BackupJob& job) {
        print_outcome(global.is_json, convert_to_json(job), describe_success(job));
      });
}

Result<void> run_cancel(Session& session, const GlobalOptions& global, const std::string& job_id) {
  return parse_job_id(job_id)
      .and_then([&](std::uint64_t id) { return cancel_and_clean_up_job(session, id); })
      .map([&](const proto::BackupJob& job) {
        print_outcome(global.is_json, convert_to_json(job),
                      job.is_cancelled() ? "Cancelled the job." : "The job had ended already.");
      });
}

Result<void> run_list(Session& session, const GlobalOptions& global, const ListOptions& options) {
  // A program must not take a partial list for a complete one.
  std::optional<Error> read_error;
  return list_backups(session, options.target_name, options.volume_name,
                      global.is_json ? nullptr : &read_error)
      .and_then([&](const std::vector<StoredBackup>& backups) -> Result<void> {
        if (global.is_json) {
          print_json(convert_to_json_array(backups));
          return {};
        }
        std::vector<TableRow> rows{{"ID", "VOLUME", "TIME", "SIZE", "UPLOADED", "POLICY"}};
        for (const auto& [id, manifest, is_damaged] : backups) {
          rows.push_back({id.format_text(), manifest.volume_name(),
                          format_unix_time(manifest.unix_seconds() * 1000),
                          format_size(manifest.size_bytes()),
                          format_size(manifest.uploaded_bytes()), manifest.policy_name()});
        }
        print_table(rows);
        if (read_error) {
          return make_error(read_error->code, "the list may be incomplete: {}",
                            read_error->message);
        }
        return {};
      });
}

std::string get_cell(const Json& value) {
  return value.is_string() ? value.get<std::string>() : "";
}

void print_status(const Json& status) {
  const auto workers = status["workers"].get<std::vector<std::string>>();
  print_lines(fmt::format("Workers: {}\n",
                          workers.empty() ? "none" : fmt::to_string(fmt::join(workers, ", "))));
  std::vector<TableRow> rows{{"VOLUME", "TARGET", "POLICY", "AGE", "PROBLEM"}};
  for (const Json& volume : status["volumes"]) {
    const Json& age = volume["age_seconds"];
    rows.push_back(
        {get_cell(volume["volume"]), get_cell(volume["target"]), get_cell(volume["policy"]),
         age.is_null() ? "" : format_duration(std::chrono::seconds(age.get<long>())),
         volume["error"].is_null() && volume["is_overdue"] == true ? "overdue"
                                                                   : get_cell(volume["error"])});
  }
  print_table(rows);
  rows = {{"JOB", "KIND", "OF", "STATE", "WORKER", "PROBLEM"}};
  for (const Json& job : status["jobs"]) {
    rows.push_back({get_cell(job["job_id"]), get_cell(job["kind"]),
                    get_cell(job["volumes"].empty() ? job["id"] : job["volumes"][0]),
                    get_cell(job["state"]), get_cell(job["worker"]),
                    job["failure"].is_null() ? "" : get_cell(job["failure"]["message"])});
  }
  if (rows.size() > 1) {
    print_lines("");
    print_table(rows);
  }
}

Result<void> run_status(Session& session, const GlobalOptions& global) {
  return fetch_backup_status(session).map(convert_backup_status).map([&](const Json& status) {
    global.is_json ? print_json(status) : print_status(status);
  });
}

void add_job_command(const CommandGroup& group, proto::BackupJobKind kind,
                     const CommandHelp& help) {
  const bool is_creation = kind == proto::BACKUP_JOB_CREATE;
  const bool is_restore = kind == proto::BACKUP_JOB_RESTORE;
  const auto options = std::make_shared<BackupJobOptions>(
      BackupJobOptions{.kind = kind, .will_wait = !is_creation && !is_restore});
  CLI::App& parser = group.add_command(help, make_session_action(run_job, options));
  if (is_creation) {
    parser
        .add_option("NAME", options->volume_names,
                    "VOLUME or VOLUME@SNAPSHOT; several volumes share a point in time")
        ->required();
    parser.add_flag("--full", options->is_full, "Share no data with earlier backups");
  } else {
    parser.add_option("ID", options->backup_id, "From `kobalt backup list`")->required();
  }
  if (is_restore) {
    parser.add_option("NEW_NAME", options->volume_names, "The volume to create")
        ->required()
        ->expected(1);
  }
  parser.add_option(is_creation ? "--to" : "--from", options->target_name, "The backup target")
      ->type_name("TARGET")
      ->required();
  if (is_creation || is_restore) {
    parser.add_flag("--wait", options->will_wait,
                    "Run the job in this process, and return when it has ended");
  }
}

void add_list_command(const CommandGroup& group) {
  const auto options = std::make_shared<ListOptions>();
  CLI::App& parser = group.add_command(
      {"list", "List a target's backups, the oldest first", "kobalt backup list --from offsite"},
      make_session_action(run_list, options));
  parser.add_option("--from", options->target_name, "The backup target")
      ->type_name("TARGET")
      ->required();
  parser.add_option("--volume", options->volume_name, "Only those of volumes with this name")
      ->type_name("NAME");
}

void add_worker_command(const CommandGroup& group) {
  const auto job_count = std::make_shared<std::uint32_t>(kDefaultWorkerJobCount);
  CLI::App& parser = group.add_command(
      {"worker", "Run backup jobs and policies until stopped", "kobalt backup worker --jobs 64"},
      [job_count](const GlobalOptions& global) {
        std::signal(SIGXFSZ, SIG_IGN);
        return run_backup_worker(global.config_path, *job_count);
      });
  add_count_option(parser, "--jobs", *job_count, {1, 256}, "The jobs that run at once");
}

}  // namespace

void add_backup_commands(const CommandGroup& root) {
  const CommandGroup group = root.add_group({"backup", "Back up volumes to S3 or to a directory",
                                             "kobalt backup create vm-1 --to offsite --wait"});
  add_backup_target_commands(group);
  add_job_command(group, proto::BACKUP_JOB_CREATE,
                  {"create", "Back up volumes; only their changes are sent",
                   "kobalt backup create vm-1-root vm-1-data --to offsite --wait"});
  add_list_command(group);
  add_job_command(group, proto::BACKUP_JOB_RESTORE,
                  {"restore", "Create a volume from a backup",
                   "kobalt backup restore $ID vm-1-restored --from offsite --wait"});
  add_job_command(group, proto::BACKUP_JOB_VERIFY,
                  {"verify", "Read a backup, and fail if an object is missing or damaged",
                   "kobalt backup verify $ID --from offsite"});
  add_job_command(group, proto::BACKUP_JOB_DELETE,
                  {"delete", "Delete a backup, and the data that no other one needs",
                   "kobalt backup delete $ID --from offsite"});
  add_backup_policy_commands(group);
  group.add_command({"status", "Show the workers, each volume's backup age and the open jobs",
                     "kobalt backup status"},
                    make_session_action(run_status));
  const auto job_id = std::make_shared<std::string>();
  group
      .add_command(
          {"wait", "Wait for a job, and run it if no worker does", "kobalt backup wait $JOB"},
          make_session_action(run_wait, job_id))
      .add_option("JOB", *job_id, "The job's id")
      ->required();
  group
      .add_command(
          {"cancel", "End a job, and delete what it has written", "kobalt backup cancel $JOB"},
          make_session_action(run_cancel, job_id))
      .add_option("JOB", *job_id, "The job's id")
      ->required();
  add_worker_command(group);
}

}  // namespace kobalt
