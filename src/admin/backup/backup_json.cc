#include "admin/backup/backup_json.h"

#include <array>

#include "admin/backup/snapshot_uploader.h"
#include "admin/error_json.h"
#include "admin/proto_json.h"

namespace kobalt {
namespace {

Json convert_optional_text(const std::string& text) { return text.empty() ? Json() : Json(text); }

/// A later release may send other values.
Json get_enum_name(std::span<const char* const> names, int value) {
  return value >= 0 && value < std::ssize(names) ? names[value] : "unknown";
}

Json convert_volume_status(const proto::VolumeBackupStatus& volume, std::uint64_t now) {
  const proto::VolumeBackupState& state = volume.state();
  const bool has_backup = !state.backup_id().empty();
  return {{"volume", volume.name()},
          {"target", state.target_name()},
          {"policy", convert_optional_text(state.policy_name())},
          {"id", convert_optional_text(state.backup_id())},
          {"time", has_backup ? Json(format_unix_time(state.backup_time())) : Json()},
          {"age_seconds",
           has_backup ? Json((now - std::min(now, state.backup_time())) / 1000) : Json()},
          {"is_overdue", volume.is_overdue()},
          {"error", convert_optional_text(state.error_message())}};
}

}  // namespace

Json convert_to_json(const proto::BackupTarget& target) {
  return {{"name", target.name()},
          {"url", target.url()},
          {"endpoint", convert_optional_text(target.endpoint())},
          {"region", convert_optional_text(target.region())},
          {"credentials_file", convert_optional_text(target.credentials_path())},
          {"key_file", target.key_path()}};
}

Json convert_to_json(const proto::BackupPolicy& policy) {
  return {{"name", policy.name()},
          {"target", policy.target_name()},
          {"prefix", policy.prefix()},
          {"every_seconds", policy.interval_milliseconds() / 1000},
          {"keep", policy.keep_count()}};
}

Json convert_to_json(const proto::BackupJob& job) {
  static constexpr std::array kKindNames{"create", "restore", "verify", "delete"};
  static constexpr std::array kStateNames{"queued", "running", "succeeded", "failed"};
  Json volumes = Json::array();
  for (const proto::BackupJobVolume& volume : job.volumes()) {
    volumes.push_back(volume.name());
  }
  Json backups = Json::array();
  std::uint64_t uploaded_bytes = 0;
  for (const proto::CreatedBackup& backup : job.outcome().backups()) {
    uploaded_bytes += backup.uploaded_bytes();
    backups.push_back({{"id", backup.backup_id()},
                       {"volume", volumes[backups.size()]},
                       {"uploaded_bytes", backup.uploaded_bytes()}});
  }
  const std::optional<Error> error = get_job_error(job);
  return {{"job_id", format_job_id(job.job_id())},
          {"kind", get_enum_name(kKindNames, job.kind())},
          {"state", get_enum_name(kStateNames, job.state())},
          {"target", job.target_name()},
          {"policy", convert_optional_text(job.policy_name())},
          {"volumes", volumes},
          {"id", backups.empty() ? convert_optional_text(job.backup_id()) : backups[0]["id"]},
          {"backups", backups},
          {"uploaded_bytes", uploaded_bytes},
          {"data_bytes", job.outcome().data_bytes()},
          {"submit_time", format_unix_time(job.submit_time())},
          {"attempt", job.attempt()},
          {"worker", convert_optional_text(job.worker_name())},
          {"failure", error ? convert_to_json(*error)["error"] : Json()}};
}

Json convert_to_json(const StoredBackup& backup) {
  const proto::BackupManifest& manifest = backup.manifest;
  return {{"id", backup.id.format_text()},
          {"volume", manifest.volume_name()},
          {"time", format_unix_time(manifest.unix_seconds() * 1000)},
          {"size_bytes", manifest.size_bytes()},
          {"uploaded_bytes", manifest.uploaded_bytes()},
          {"job_id", format_job_id(manifest.job_id())},
          {"policy", convert_optional_text(manifest.policy_name())},
          {"is_altered", is_altered(backup)}};
}

Json convert_backup_status(const proto::BackupReply& status) {
  Json jobs = Json::array();
  for (const proto::BackupJob& job : status.jobs()) {
    if (job.state() != proto::BACKUP_JOB_SUCCEEDED) {
      jobs.push_back(convert_to_json(job));
    }
  }
  Json volumes = Json::array();
  for (const proto::VolumeBackupStatus& volume : status.volumes()) {
    volumes.push_back(convert_volume_status(volume, status.current_time()));
  }
  return {{"workers", std::vector(status.worker_names().begin(), status.worker_names().end())},
          {"policies", convert_to_json_array(status.policies())},
          {"jobs", jobs},
          {"volumes", volumes}};
}

}  // namespace kobalt
