#include "monitor/backup/backup_records.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <optional>

#include "monitor/catalog/volume_record.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxTargetCount = 100;
constexpr std::size_t kMaxPolicyCount = 1000;
constexpr std::size_t kMaxTargetBytes = 16 << 10;
constexpr std::uint64_t kMinIntervalMilliseconds = 1000;
constexpr std::size_t kMaxVolumeErrorBytes = 300;

std::string get_target_key(const std::string& name) { return "target " + name; }
std::string get_policy_key(const std::string& name) { return "policy " + name; }
std::string get_job_key(std::uint64_t job_id) { return "job " + format_job_id(job_id); }

proto::BackupRecord make_record(std::string key) {
  proto::BackupRecord record;
  record.set_key(std::move(key));
  return record;
}

/// Returns that of the target or policy with `key`, or nothing if there is none.
std::optional<std::uint64_t> find_incarnation(const ChangeDraft& draft, const std::string& key) {
  const proto::BackupRecord* record = draft.find_backup_record(key);
  if (record == nullptr) {
    return std::nullopt;
  }
  return record->has_policy() ? record->policy().incarnation() : record->target().incarnation();
}

std::uint64_t select_incarnation(const ChangeDraft& draft, const std::string& key) {
  return find_incarnation(draft, key)
      .value_or(draft.is_enabled(Feature::kBackupIncarnations) ? draft.get_next_sequence() : 0);
}

/// Returns the incarnation of a valid VolumeBackupState, or nothing if none can be valid.
std::optional<std::uint64_t> find_state_incarnation(const ChangeDraft& draft,
                                                    const std::string& target_name,
                                                    const std::string& policy_name) {
  if (policy_name.empty()) {
    return find_incarnation(draft, get_target_key(target_name));
  }
  const proto::BackupPolicy* policy = find_backup_policy(draft, policy_name);
  return policy != nullptr && policy->target_name() == target_name
             ? std::optional(policy->incarnation())
             : std::nullopt;
}

proto::BackupRecord make_target_record(const ChangeDraft& draft,
                                       const proto::BackupTarget& target) {
  proto::BackupRecord record = make_record(get_target_key(target.name()));
  *record.mutable_target() = target;
  record.mutable_target()->set_incarnation(select_incarnation(draft, record.key()));
  return record;
}

/// Accepts a record that equals the existing one.
Result<void> check_addition(const ChangeDraft& draft, const proto::BackupRecord& record,
                            std::size_t count, std::size_t max_count) {
  if (const proto::BackupRecord* existing = draft.find_backup_record(record.key())) {
    return existing->SerializeAsString() == record.SerializeAsString()
               ? Result<void>()
               : make_error(ErrorCode::kAlreadyExists,
                            "backup {} already exists with other settings", record.key());
  }
  if (count >= max_count) {
    return make_error(ErrorCode::kFailedPrecondition, "backup {} would exceed the limit of {}",
                      record.key(), max_count);
  }
  return {};
}

void add_record(ChangeDraft& draft, const proto::BackupRecord& record, std::string action,
                std::string detail) {
  if (draft.find_backup_record(record.key()) == nullptr) {
    draft.put_backup_record(record);
    draft.log_action({std::move(action), record.key(), std::move(detail)});
  }
}

/// Cuts `text` between two UTF-8 characters.
std::string truncate_text(const std::string& text, std::size_t max_bytes) {
  while (max_bytes < text.size() && (text[max_bytes] & 0xc0) == 0x80) {
    --max_bytes;
  }
  return text.substr(0, max_bytes);
}

proto::VolumeBackupState& edit_backup_state(proto::VolumeRecord& volume,
                                            const proto::BackupJob& job,
                                            std::uint64_t incarnation) {
  for (proto::VolumeBackupState& state : *volume.mutable_backups()) {
    if (state.target_name() == job.target_name() && state.policy_name() == job.policy_name()) {
      return state;
    }
  }
  proto::VolumeBackupState& state = *volume.add_backups();
  state.set_target_name(job.target_name());
  state.set_policy_name(job.policy_name());
  state.set_backup_time(job.submit_time());
  state.set_incarnation(incarnation);
  return state;
}

void erase_obsolete_states(const ChangeDraft& draft, proto::VolumeRecord& volume) {
  const auto is_obsolete = [&](const proto::VolumeBackupState& state) {
    return find_state_incarnation(draft, state.target_name(), state.policy_name()) !=
           state.incarnation();
  };
  auto& states = *volume.mutable_backups();
  states.erase(std::remove_if(states.begin(), states.end(), is_obsolete), states.end());
}

const proto::VolumeBackupState* find_state(const proto::VolumeRecord& volume,
                                           const std::string& target_name,
                                           const std::string& policy_name,
                                           std::uint64_t incarnation) {
  const auto found = std::ranges::find_if(volume.backups(), [&](const auto& state) {
    return state.target_name() == target_name && state.policy_name() == policy_name &&
           state.incarnation() == incarnation;
  });
  return found == volume.backups().end() ? nullptr : &*found;
}

void record_error(proto::VolumeBackupState& state, const proto::BackupJob& job, std::uint64_t now) {
  state.set_error_message(truncate_text(job.outcome().error_message(), kMaxVolumeErrorBytes));
  state.set_error_time(now);
}

/// `backup` has the time of a worker's clock, which counts only within the limits of the leader's.
void record_success(proto::VolumeBackupState& state, const proto::BackupJob& job,
                    const proto::CreatedBackup& backup, std::uint64_t now) {
  const bool is_new_snapshot = job.volumes(0).snapshot_name().empty();
  const std::uint64_t time =
      std::min(now, std::max(backup.snapshot_time(), is_new_snapshot ? job.submit_time() : 0));
  if (is_new_snapshot || state.backup_id().empty() || time / 1000 >= state.backup_time() / 1000) {
    state.set_backup_id(backup.backup_id());
    state.set_backup_time(time);
  }
  state.set_submit_time(job.submit_time());
  state.set_error_message(truncate_text(backup.retention_error(), kMaxVolumeErrorBytes));
  state.clear_error_time();
}

bool has_lost_backup(const proto::BackupJob& job) {
  const auto code = static_cast<ErrorCode>(job.outcome().error_code());
  if (job.kind() == proto::BACKUP_JOB_CREATE || !is_finished(job)) {
    return false;
  }
  if (job.state() == proto::BACKUP_JOB_SUCCEEDED) {
    return job.kind() == proto::BACKUP_JOB_DELETE;
  }
  return code == ErrorCode::kCorrupted;
}

/// Calls `edit_state` for each state whose latest backup is in `ids`, and then clears that id.
void clear_backup_ids(ChangeDraft& draft, const proto::BackupJob& job,
                      const absl::flat_hash_set<std::string>& ids,
                      absl::FunctionRef<void(proto::VolumeBackupState&)> edit_state) {
  const auto is_lost = [&](const proto::VolumeBackupState& state) {
    return !state.backup_id().empty() && ids.contains(state.backup_id());
  };
  const auto clear_volume = [&](VolumeId volume_id) {
    const proto::VolumeRecord* found = draft.find_volume(volume_id);
    if (found == nullptr || std::ranges::none_of(found->backups(), is_lost)) {
      return;
    }
    proto::VolumeRecord volume = *found;
    for (proto::VolumeBackupState& state : *volume.mutable_backups()) {
      if (is_lost(state)) {
        edit_state(state);
        state.clear_backup_id();
      }
    }
    draft.put_volume(std::move(volume));
  };
  if (job.kind() != proto::BACKUP_JOB_CREATE) {
    // An id does not name its volume.
    for (const auto& entry : draft.get_state().get_volumes()) {
      clear_volume(entry.first);
    }
    return;
  }
  for (const proto::BackupJobVolume& member : job.volumes()) {
    clear_volume(member.volume_id());
    if (const proto::VolumeRecord* volume = draft.find_volume(member.volume_id())) {
      const auto origins = volume->origins();
      for (const proto::Origin& origin : origins) {
        clear_volume(origin.volume_id());
      }
    }
  }
}

}  // namespace

BackupCatalog read_backup_catalog(const ChangeDraft& draft) {
  BackupCatalog catalog;
  for (const proto::BackupRecord* record : draft.list_backup_records()) {
    if (record->has_target()) {
      catalog.targets.push_back(&record->target());
    } else if (record->has_policy()) {
      catalog.policies.push_back(&record->policy());
    } else {
      catalog.jobs.push_back(&record->job());
    }
  }
  return catalog;
}

Result<void> check_target_exists(const ChangeDraft& draft, const std::string& name) {
  if (draft.find_backup_record(get_target_key(name)) == nullptr) {
    return make_error(ErrorCode::kNotFound,
                      "no backup target is named {}; see `kobalt backup target list`",
                      quote_text(name));
  }
  return {};
}

Result<void> check_backup_target(const ChangeDraft& draft, const proto::BackupTarget& target) {
  if (target.ByteSizeLong() > kMaxTargetBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the target's settings exceed {} bytes",
                      kMaxTargetBytes);
  }
  return validate_name(target.name()).and_then([&] {
    return check_addition(draft, make_target_record(draft, target),
                          read_backup_catalog(draft).targets.size(), kMaxTargetCount);
  });
}

Result<void> add_backup_target(ChangeDraft& draft, const proto::BackupTarget& target) {
  return check_backup_target(draft, target).map([&] {
    add_record(draft, make_target_record(draft, target), "backup.target.add",
               quote_text(target.url()));
  });
}

Result<void> remove_backup_target(ChangeDraft& draft, const std::string& name) {
  const BackupCatalog catalog = read_backup_catalog(draft);
  for (const proto::BackupPolicy* policy : catalog.policies) {
    if (policy->target_name() == name) {
      return make_error(ErrorCode::kInUse, "policy '{}' uses target '{}'; delete it first",
                        policy->name(), name);
    }
  }
  for (const proto::BackupJob* job : catalog.jobs) {
    if (job->target_name() == name && !is_finished(*job)) {
      return make_error(ErrorCode::kInUse,
                        "job {0} uses target '{1}'; wait, or run `kobalt backup cancel {0}`",
                        format_job_id(job->job_id()), name);
    }
  }
  return check_target_exists(draft, name).map([&] {
    draft.put_backup_record(make_record(get_target_key(name)));
    draft.log_action({"backup.target.remove", get_target_key(name)});
  });
}

Result<void> create_backup_policy(ChangeDraft& draft, const proto::BackupPolicy& policy) {
  if (policy.interval_milliseconds() < kMinIntervalMilliseconds || policy.keep_count() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a policy needs an interval of at least 1s, and keeps at least 1 backup");
  }
  if (!policy.prefix().empty() && !validate_name(policy.prefix())) {
    return make_error(ErrorCode::kInvalidArgument, "no volume's name can start with {}",
                      quote_text(policy.prefix()));
  }
  proto::BackupRecord record = make_record(get_policy_key(policy.name()));
  *record.mutable_policy() = policy;
  record.mutable_policy()->set_incarnation(select_incarnation(draft, record.key()));
  return validate_name(policy.name())
      .and_then([&] { return check_target_exists(draft, policy.target_name()); })
      .and_then([&] {
        return check_addition(draft, record, read_backup_catalog(draft).policies.size(),
                              kMaxPolicyCount);
      })
      .map(
          [&] { add_record(draft, record, "backup.policy.create", "to " + policy.target_name()); });
}

Result<void> delete_backup_policy(ChangeDraft& draft, const std::string& name) {
  if (draft.find_backup_record(get_policy_key(name)) == nullptr) {
    return make_error(ErrorCode::kNotFound,
                      "no backup policy is named {}; see `kobalt backup policy list`",
                      quote_text(name));
  }
  draft.put_backup_record(make_record(get_policy_key(name)));
  draft.log_action({"backup.policy.delete", get_policy_key(name)});
  return {};
}

Result<proto::BackupJob> load_backup_job(const ChangeDraft& draft, std::uint64_t job_id) {
  if (const proto::BackupRecord* record = draft.find_backup_record(get_job_key(job_id))) {
    return record->job();
  }
  return make_error(ErrorCode::kNotFound, "there is no job {}; see `kobalt backup status`",
                    format_job_id(job_id));
}

void put_backup_job(ChangeDraft& draft, const proto::BackupJob& job) {
  proto::BackupRecord record = make_record(get_job_key(job.job_id()));
  *record.mutable_job() = job;
  draft.put_backup_record(record);
}

void erase_backup_job(ChangeDraft& draft, std::uint64_t job_id) {
  draft.put_backup_record(make_record(get_job_key(job_id)));
}

const proto::BackupPolicy* find_backup_policy(const ChangeDraft& draft, const std::string& name) {
  const proto::BackupRecord* record = draft.find_backup_record(get_policy_key(name));
  return record == nullptr ? nullptr : &record->policy();
}

bool have_same_location(const ChangeDraft& draft, const std::string& left_name,
                        const std::string& right_name) {
  const auto get_location = [&](const std::string& name) {
    const proto::BackupRecord* record = draft.find_backup_record(get_target_key(name));
    return record == nullptr ? "" : record->target().endpoint() + " " + record->target().url();
  };
  return get_location(left_name) == get_location(right_name);
}

const proto::BackupJob* find_open_restore(const ChangeDraft& draft, const std::string& backup_id) {
  const BackupCatalog catalog = read_backup_catalog(draft);
  const auto found = std::ranges::find_if(catalog.jobs, [&](const proto::BackupJob* job) {
    return job->kind() == proto::BACKUP_JOB_RESTORE && !is_finished(*job) &&
           absl::EqualsIgnoreCase(job->backup_id(), backup_id);
  });
  return found == catalog.jobs.end() ? nullptr : *found;
}

const proto::VolumeBackupState* find_backup_state(const proto::VolumeRecord& volume,
                                                  const proto::BackupPolicy& policy) {
  return find_state(volume, policy.target_name(), policy.name(), policy.incarnation());
}

const proto::VolumeBackupState* find_backup_state(const proto::VolumeRecord& volume,
                                                  const proto::BackupTarget& target) {
  return find_state(volume, target.name(), "", target.incarnation());
}

void record_backup_job(ChangeDraft& draft, const proto::BackupJob& job, std::uint64_t now) {
  const std::optional<std::uint64_t> incarnation =
      find_state_incarnation(draft, job.target_name(), job.policy_name());
  for (int index = 0; incarnation && index < job.volumes_size(); ++index) {
    const proto::VolumeRecord* found = draft.find_volume(job.volumes(index).volume_id());
    if (found == nullptr ||
        (!is_finished(job) &&
         find_state(*found, job.target_name(), job.policy_name(), *incarnation) != nullptr)) {
      continue;
    }
    proto::VolumeRecord volume = *found;
    erase_obsolete_states(draft, volume);
    proto::VolumeBackupState& state = edit_backup_state(volume, job, *incarnation);
    // Release 0.3.0 stored a worker's time, and the leader's clock may have been set back.
    if (state.backup_time() > now) {
      state.set_backup_time(std::min(state.submit_time(), now));
    }
    if (job.state() == proto::BACKUP_JOB_FAILED) {
      record_error(state, job, now);
    } else if (job.state() == proto::BACKUP_JOB_SUCCEEDED) {
      record_success(state, job, job.outcome().backups(index), now);
      // The backup was listed before its job ended.
      if (std::ranges::any_of(read_backup_catalog(draft).jobs, [&](const proto::BackupJob* other) {
            return absl::EqualsIgnoreCase(other->backup_id(), state.backup_id()) &&
                   other->kind() == proto::BACKUP_JOB_DELETE && has_lost_backup(*other);
          })) {
        state.clear_backup_id();
      }
    }
    draft.put_volume(std::move(volume));
  }
}

void record_lost_backup(ChangeDraft& draft, const proto::BackupJob& job, std::uint64_t now) {
  if (has_lost_backup(job)) {
    clear_backup_ids(draft, job, {absl::AsciiStrToLower(job.backup_id())},
                     [&](proto::VolumeBackupState& state) {
                       if (job.state() == proto::BACKUP_JOB_FAILED) {
                         record_error(state, job, now);
                       }
                     });
  }
}

void record_damaged_backups(ChangeDraft& draft, const proto::BackupJob& job,
                            const proto::BackupExpiry& damaged, std::uint64_t now) {
  absl::flat_hash_set<std::string> ids(damaged.backup_ids().begin(), damaged.backup_ids().end());
  // record_lost_backup stores the job's error for it.
  if (static_cast<ErrorCode>(job.outcome().error_code()) == ErrorCode::kCorrupted) {
    ids.erase(absl::AsciiStrToLower(job.backup_id()));
  }
  if (!ids.empty()) {
    clear_backup_ids(draft, job, ids, [&](proto::VolumeBackupState& state) {
      state.set_error_message(fmt::format("backup {} is damaged", state.backup_id()));
      state.set_error_time(now);
    });
  }
}

}  // namespace kobalt
