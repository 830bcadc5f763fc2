#include "api/backup_operations.h"

#include "admin/backup/backup_json.h"
#include "api/retries.h"

namespace kobalt {
namespace {

constexpr Duration kAbandonedListTimeout = std::chrono::seconds(5);

Result<HttpResponse> handle_target_list(const ApiCall& call) {
  return fetch_backup_settings(call.session).map([](const proto::BackupReply& settings) {
    return make_json_response(convert_to_json_array(settings.targets()));
  });
}

Result<HttpResponse> handle_backup_list(const ApiCall& call) {
  // A client that has only shut down its sending side looks the same, so it gets some time.
  const auto check_client = [&, deadline = TimePoint::clock::now() + kAbandonedListTimeout] {
    return TimePoint::clock::now() >= deadline && call.request.is_abandoned()
               ? make_error(ErrorCode::kFailedPrecondition, "the client has closed its connection")
               : Result<void>();
  };
  return list_backups(call.session, call.get_string("target"), call.get_string("volume"),
                      /*read_error=*/nullptr, check_client)
      .map([](const std::vector<StoredBackup>& backups) {
        return make_json_response(convert_to_json_array(backups));
      });
}

Result<HttpResponse> handle_submission(proto::BackupJobKind kind, const ApiCall& call) {
  BackupJobOptions options{kind, call.get_string("target"),
                           call.arguments.value("volumes", std::vector<std::string>()),
                           call.get_string("backup_id"), call.get_flag("is_full")};
  if (kind == proto::BACKUP_JOB_RESTORE) {
    options.volume_names = {call.get_string("new_name")};
  }
  return (kind == proto::BACKUP_JOB_CREATE ? pin_targets(call, options.volume_names)
                                           : Result<void>())
      .and_then([&] { return submit_backup_job(call.session, options); })
      .map([](const proto::BackupJob& job) {
        return make_json_response(convert_to_json(job), HttpStatus::accepted);
      });
}

Result<HttpResponse> handle_job(Result<proto::BackupJob> (*action)(Session&, std::uint64_t),
                                const ApiCall& call) {
  return parse_job_id(call.get_string("job_id"))
      .and_then([&](std::uint64_t job_id) { return action(call.session, job_id); })
      .map([](const proto::BackupJob& job) { return make_json_response(convert_to_json(job)); });
}

Result<HttpResponse> handle_policy_list(const ApiCall& call) {
  return fetch_backup_settings(call.session).map([](const proto::BackupReply& settings) {
    return make_json_response(convert_to_json_array(settings.policies()));
  });
}

Result<HttpResponse> handle_policy_creation(const ApiCall& call) {
  proto::BackupCommand command;
  proto::BackupPolicy& policy = *command.mutable_create_policy();
  policy.set_name(call.get_string("name"));
  policy.set_target_name(call.get_string("target"));
  policy.set_prefix(call.get_string("prefix"));
  policy.set_interval_milliseconds(call.get_integer("every_seconds") * 1000);
  policy.set_keep_count(call.get_integer("keep"));
  return send_backup_command(call.session, command).map([&](const proto::BackupReply& /*reply*/) {
    return make_json_response(convert_to_json(policy), HttpStatus::created);
  });
}

Result<HttpResponse> handle_policy_deletion(const ApiCall& call) {
  const std::string name = call.get_string("policy");
  return remove_backup_policy(call.session, name).map([&] {
    return make_json_response({{"name", name}});
  });
}

Result<HttpResponse> handle_backup_status(const ApiCall& call) {
  return fetch_backup_status(call.session).map([](const proto::BackupReply& status) {
    return make_json_response(convert_backup_status(status));
  });
}

}  // namespace

OperationTable list_backup_operations() {
  return {{"list_backup_targets", handle_target_list},
          {"list_backups", handle_backup_list},
          {"create_backup", std::bind_front(handle_submission, proto::BACKUP_JOB_CREATE)},
          {"restore_backup", std::bind_front(handle_submission, proto::BACKUP_JOB_RESTORE)},
          {"verify_backup", std::bind_front(handle_submission, proto::BACKUP_JOB_VERIFY)},
          {"delete_backup", std::bind_front(handle_submission, proto::BACKUP_JOB_DELETE)},
          {"get_backup_job", std::bind_front(handle_job, fetch_backup_job)},
          {"cancel_backup_job", std::bind_front(handle_job, cancel_backup_job)},
          {"list_backup_policies", handle_policy_list},
          {"create_backup_policy", handle_policy_creation},
          {"delete_backup_policy", handle_policy_deletion},
          {"get_backup_status", handle_backup_status}};
}

}  // namespace kobalt
