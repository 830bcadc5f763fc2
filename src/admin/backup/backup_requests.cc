#include "admin/backup/backup_requests.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <filesystem>

#include "admin/backup/target_access.h"
#include "admin/snapshots.h"
#include "admin/volumes.h"
#include "backup/backup_lifecycle.h"
#include "base/checksum.h"

namespace kobalt {
namespace {

/// Exceeds kBackupLeaseTimeout, after which another worker takes the job of a dead one.
constexpr Duration kExpiryTimeout = std::chrono::seconds(15);
/// More failures mean an outage, during which each read takes seconds.
constexpr int kMaxUnreadableManifestCount = 16;
constexpr Duration kExpiryPollInterval = std::chrono::milliseconds(100);

Result<void> check_encodings(const std::vector<std::string>& texts) {
  Result<void> result;
  for (const std::string& text : texts) {
    result = result.and_then([&] { return check_name_encoding(text); });
  }
  return result;
}

std::string make_absolute(const std::string& path) {
  return path.empty() ? path : std::filesystem::absolute(path).lexically_normal().string();
}

Result<proto::BackupJob> get_only_job(const proto::BackupReply& reply) {
  if (reply.jobs_size() != 1) {
    return make_error(ErrorCode::kNotFound, "the job has ended, and its record has expired");
  }
  return reply.jobs(0);
}

/// Returns whether the snapshot's job waits for another attempt, which needs it.
Result<bool> has_open_job(Session& session, const std::string& snapshot_name) {
  const Result<proto::BackupJob> job =
      parse_job_id(snapshot_name.substr(snapshot_name.rfind('-') + 1))
          .and_then([&](std::uint64_t job_id) { return fetch_backup_job(session, job_id); });
  return get_error_code(job) == ErrorCode::kNotFound
             ? false
             : job.map([](const proto::BackupJob& found) { return !is_finished(found); });
}

}  // namespace

Result<proto::BackupReply> send_backup_command(Session& session, proto::BackupCommand command) {
  if (!command.has_claim_jobs() && !command.has_report_job()) {
    command.set_request_token(session.take_request_token());
  }
  return check_encodings({command.remove_target(), command.delete_policy(),
                          command.create_policy().name(), command.create_policy().prefix(),
                          command.create_policy().target_name()})
      .and_then([&] { return session.call_monitor(kChangeBackups, command); });
}

Result<proto::BackupReply> fetch_backup_settings(Session& session) {
  return session.call_monitor(kQueryBackups, {});
}

Result<proto::BackupReply> fetch_backup_status(Session& session) {
  proto::BackupQuery query;
  query.set_needs_jobs(true);
  query.set_needs_volumes(true);
  Result<proto::BackupReply> status = session.call_monitor(kQueryBackups, query);
  query.clear_needs_jobs();
  while (status && status->has_more_volumes()) {
    query.set_start_after(status->volumes().rbegin()->name());
    const Result<proto::BackupReply> page = session.call_monitor(kQueryBackups, query);
    if (!page) {
      return page;
    }
    status->mutable_volumes()->MergeFrom(page->volumes());
    status->set_has_more_volumes(page->has_more_volumes());
  }
  return status;
}

Result<proto::BackupJob> fetch_backup_job(Session& session, std::uint64_t job_id) {
  proto::BackupQuery query;
  query.set_job_id(job_id);
  return session.call_monitor(kQueryBackups, query).and_then(get_only_job);
}

Result<proto::BackupTarget> find_backup_target(const proto::BackupReply& reply,
                                               const std::string& name) {
  const auto found = std::ranges::find(reply.targets(), name, &proto::BackupTarget::name);
  if (found == reply.targets().end()) {
    return make_error(ErrorCode::kNotFound,
                      "no backup target is named '{}'; see `kobalt backup target list`", name);
  }
  return *found;
}

ObjectStoreOptions make_store_options(const proto::BackupTarget& target) {
  return {target.url(), target.endpoint(), target.region(), target.credentials_path()};
}

Result<proto::BackupTarget> add_backup_target(Session& session, proto::BackupTarget target) {
  target.set_key_path(make_absolute(target.key_path()));
  target.set_credentials_path(make_absolute(target.credentials_path()));
  proto::BackupCommand command;
  *command.mutable_add_target() = target;
  // A trial comes first, so that a refused command creates neither objects nor a key file.
  command.set_is_trial(true);
  return check_encodings({target.name(), target.url(), target.endpoint(), target.region(),
                          target.key_path(), target.credentials_path()})
      .and_then([&] { return check_new_directory(target); })
      .and_then([&] { return session.call_monitor(kChangeBackups, command); })
      .and_then([&](const proto::BackupReply& /*reply*/) {
        return Repository::initialize_target(make_store_options(target), target.key_path());
      })
      .and_then([&](const Repository& /*repository*/) {
        command.clear_is_trial();
        return send_backup_command(session, command);
      })
      .map([&](const proto::BackupReply& /*reply*/) { return target; });
}

Result<void> remove_backup_target(Session& session, const std::string& name) {
  proto::BackupCommand command;
  command.set_remove_target(name);
  Result<void> result = send_backup_command(session, command).map(kIgnoreReply);
  if (!result) {
    return result;
  }
  std::vector<VolumeReference> volumes;
  result = visit_volumes(session, [&](const proto::VolumeInfo& volume) {
    if (volume.snapshot_count() > 0) {
      volumes.push_back(VolumeReference::from_volume(volume));
    }
  });
  for (const VolumeReference& volume : volumes) {
    const Result<void> deleted =
        delete_backup_snapshots(session, volume, get_backup_snapshot_prefix(name));
    result = result ? deleted : result;
  }
  return session.warn_after_commit("The removal", result);
}

Result<void> remove_backup_policy(Session& session, const std::string& name) {
  proto::BackupCommand command;
  command.set_delete_policy(name);
  const TimePoint deadline = session.get_loop().get_time() + kExpiryTimeout;
  Result<proto::BackupReply> settings =
      send_backup_command(session, command).and_then([&](const proto::BackupReply& /*reply*/) {
        return fetch_backup_settings(session);
      });
  while (settings && std::ranges::count(settings->expiring_policy_names(), name) > 0) {
    if (session.get_loop().get_time() >= deadline) {
      return make_error(ErrorCode::kTimeout,
                        "policy '{}' was deleted, but a job is still deleting backups that had "
                        "expired before; see `kobalt backup status`",
                        name);
    }
    session.run_loop_for(kExpiryPollInterval);
    settings = fetch_backup_settings(session);
  }
  return settings.map(kIgnoreReply);
}

std::string get_backup_snapshot_prefix(const std::string& target_name) {
  return fmt::format("{}{:08x}-", kBackupSnapshotPrefix, compute_crc32c(to_byte_span(target_name)));
}

Result<void> delete_backup_snapshots(Session& session, const VolumeReference& volume,
                                     const std::string& prefix, const std::string& kept_name) {
  return list_snapshots(session, volume).and_then([&](const proto::SnapshotList& list) {
    Result<void> result;
    // A later job has replaced the kept snapshot, while this process was paused.
    if (!kept_name.empty() && find_snapshot(list, kept_name) == nullptr) {
      return result;
    }
    for (const proto::SnapshotInfo& snapshot : list.snapshots()) {
      if (snapshot.name() == kept_name) {
        break;
      }
      if (result && snapshot.name().starts_with(prefix) && snapshot.clone_count() == 0) {
        const Result<bool> is_needed =
            kept_name.empty() ? false : has_open_job(session, snapshot.name());
        result = is_needed.value_or(true)
                     ? is_needed.map(kIgnoreReply)
                     : delete_snapshot(session, volume.select_snapshot(snapshot.name(),
                                                                       snapshot.snapshot_id()));
      }
    }
    return result;
  });
}

Result<std::vector<StoredBackup>> list_backups(
    Session& session, const std::string& target_name, const std::string& volume_name,
    std::optional<Error>* read_error, const std::function<Result<void>()>& check_cancellation) {
  const Result<Repository> repository =
      fetch_backup_settings(session)
          .and_then([&](const auto& settings) { return find_backup_target(settings, target_name); })
          .and_then([&](const proto::BackupTarget& target) {
            ObjectStoreOptions options = make_store_options(target);
            options.check_cancellation = check_cancellation;
            return Repository::open_target(options, target.key_path());
          });
  std::vector<StoredBackup> backups;
  const auto add_backup = [&](Result<StoredBackup> backup) {
    if (!backup && backup.error().code != ErrorCode::kCorrupted) {
      *read_error = backup.error();
    } else if (!backup) {
      session.get_front_end().show_warning(backup.error().message);
    } else if (backup->manifest.is_template() ||
               (!volume_name.empty() && backup->manifest.volume_name() != volume_name)) {
      return;
    } else if (backup->is_damaged) {
      session.get_front_end().show_warning(
          fmt::format("backup {} of {} is damaged; `kobalt backup verify` names the objects",
                      backup->id.format_text(), backup->manifest.volume_name()));
    } else {
      backup->manifest.clear_root();
      backups.push_back(std::move(*backup));
    }
  };
  return repository.and_then([](const Repository& opened) { return opened.list_records({}); })
      .and_then([&](const BackupListing& listing) {
        return visit_backups(*repository, listing, add_backup,
                             read_error == nullptr ? 0 : kMaxUnreadableManifestCount);
      })
      .map([&] {
        std::ranges::sort(backups, {}, [](const StoredBackup& backup) {
          return std::pair(backup.manifest.unix_seconds(), backup.id.sequence);
        });
        return std::move(backups);
      });
}

Result<proto::BackupJob> submit_backup_job(Session& session, const BackupJobOptions& options) {
  proto::BackupCommand command;
  command.set_will_claim(options.will_wait);
  command.set_request_token(session.take_request_token());
  proto::BackupJob& job = *command.mutable_submit_job();
  job.set_job_id(command.request_token());
  job.set_kind(options.kind);
  job.set_target_name(options.target_name);
  job.set_backup_id(options.backup_id);
  job.set_is_full(options.is_full);
  const bool is_creation = options.kind == proto::BACKUP_JOB_CREATE;
  for (const std::string& name : options.volume_names) {
    const std::size_t separator = is_creation ? name.find('@') : std::string::npos;
    proto::BackupJobVolume& volume = *job.add_volumes();
    volume.set_name(name.substr(0, separator));
    const VolumeReference pinned = session.resolve_pins(name);
    volume.set_volume_id(pinned.volume_id);
    volume.set_snapshot_id(pinned.snapshot_id);
    if (separator == name.size() - 1 && !name.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' lacks the snapshot's name", name);
    }
    volume.set_snapshot_name(separator == std::string::npos ? "" : name.substr(separator + 1));
  }
  return check_encodings(options.volume_names)
      .and_then([&] { return check_name_encoding(options.target_name); })
      .and_then([&] {
        return is_creation ? Result<void>()
                           : BackupId::parse_text(options.backup_id).map(kIgnoreReply);
      })
      .and_then([&] { return session.call_monitor(kChangeBackups, command); })
      .and_then(get_only_job);
}

Result<proto::BackupJob> cancel_backup_job(Session& session, std::uint64_t job_id) {
  proto::BackupCommand command;
  command.set_cancel_job(job_id);
  // A repetition has no further effect, so the command needs no token.
  return session.call_monitor(kChangeBackups, command).and_then(get_only_job);
}

Result<std::uint64_t> parse_job_id(const std::string& text) {
  std::uint64_t job_id = 0;
  if (!absl::SimpleHexAtoi(text, &job_id) || job_id == 0) {
    return make_error(ErrorCode::kNotFound, "'{}' is no job id; see `kobalt backup status`", text);
  }
  return job_id;
}

std::optional<Error> get_job_error(const proto::BackupJob& job) {
  if (job.outcome().error_code() == 0) {
    return std::nullopt;
  }
  return Error{static_cast<ErrorCode>(job.outcome().error_code()), job.outcome().error_message()};
}

}  // namespace kobalt
