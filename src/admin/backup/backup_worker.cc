#include "admin/backup/backup_worker.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <set>
#include <thread>

#include "admin/backup/job_runner.h"
#include "admin/backup/target_access.h"
#include "io/daemon.h"
#include "protocol/messages/machine_methods.h"
#include "security/machine_agent.h"

namespace kobalt {
namespace {

constexpr Duration kClaimInterval = std::chrono::milliseconds(250);
constexpr Duration kErrorDelay = std::chrono::seconds(1);

class LoggingFrontEnd final : public FrontEnd {
 public:
  void show_progress(std::string_view /*text*/) override {}
  void clear_progress() override {}
  void show_warning(std::string_view text) override { spdlog::warn("{}", text); }
  Result<Subscription> watch_cancellation(LinuxEventLoop& /*loop*/, Task /*handler*/) override {
    return Subscription();
  }
};

class BackupWorker {
 public:
  BackupWorker(Session& session, std::string config_path, std::uint32_t max_job_count)
      : session_(session), config_path_(std::move(config_path)), max_job_count_(max_job_count) {}

  [[noreturn]] void run_jobs() {
    Timer timer(session_.get_loop());
    while (true) {
      is_claim_due_ = false;
      const Result<proto::BackupReply> claim = claim_backup_jobs(session_, make_claim());
      if (claim) {
        targets_.update_targets(claim->targets());
        for (const proto::BackupJob& job : claim->jobs()) {
          start_job(job, find_backup_target(*claim, job.target_name()));
        }
      } else {
        spdlog::warn("cannot claim jobs: {}", claim.error().message);
      }
      timer.start(claim ? kClaimInterval : kErrorDelay, [this] { is_claim_due_ = true; });
      session_.get_loop().run_until([this] { return is_claim_due_; });
    }
  }

 private:
  /// Each target has an equal share of the jobs, which it gets even while a silent one has them
  /// all.
  [[nodiscard]] proto::BackupClaim make_claim() const {
    const auto get_free_count = [](std::size_t limit, std::size_t used_count) {
      return static_cast<std::uint32_t>(limit - std::min(limit, used_count));
    };
    proto::BackupClaim claim;
    claim.set_max_count(get_free_count(max_job_count_, running_target_names_.size()));
    auto& offers = *claim.mutable_offers()->mutable_targets();
    const auto access_by_name = targets_.list_access();
    for (const auto& [name, access] : access_by_name) {
      const std::size_t share = std::max<std::size_t>(max_job_count_ / access_by_name.size(), 1);
      offers[name].set_access(access);
      offers[name].set_reserved_count(get_free_count(share, running_target_names_.count(name)));
    }
    return claim;
  }

  void start_job(const proto::BackupJob& job, const Result<proto::BackupTarget>& target) {
    const auto entry = running_target_names_.insert(job.target_name());
    // The worker is never destroyed.
    std::thread([this, job, target, entry] {
      log_outcome(job, target.and_then([&](const auto& found) { return run_job(job, found); }));
      session_.get_loop().post_task([this, entry] {
        running_target_names_.erase(entry);
        is_claim_due_ = true;
      });
    }).detach();
  }

  Result<proto::BackupJob> run_job(const proto::BackupJob& job, const proto::BackupTarget& target) {
    return Session::open_session(session_.get_front_end(), config_path_, {PeerRole::kAdmin})
        .and_then([&](const std::unique_ptr<Session>& session) {
          session->set_user_name("backup job " + format_job_id(job.job_id()));
          return run_backup_job(*session, job, target, JobRole::kExecutor);
        });
  }

  static void log_outcome(const proto::BackupJob& job, const Result<proto::BackupJob>& result) {
    const std::string subject =
        fmt::format("job {} of {}", format_job_id(job.job_id()),
                    job.volumes().empty() ? job.backup_id() : job.volumes(0).name());
    if (const std::optional<Error> error = result ? get_job_error(*result) : result.error()) {
      spdlog::warn("{} has failed in attempt {}: {}", subject, job.attempt(), error->message);
    } else {
      spdlog::info("{} {}", subject, is_finished(*result) ? "has succeeded" : "has another worker");
    }
  }

  Session& session_;
  std::string config_path_;
  std::uint32_t max_job_count_;
  /// One for each running job.
  std::multiset<std::string> running_target_names_;
  TargetAccessTable targets_;
  bool is_claim_due_ = false;
};

}  // namespace

Result<void> run_backup_worker(const std::string& config_path, std::uint32_t max_job_count) {
  LoggingFrontEnd front_end;
  const Result<std::unique_ptr<Session>> session =
      initialize_daemon("kobalt-backup", "info").and_then([&] {
        return Session::open_session(front_end, config_path, {PeerRole::kAdmin});
      });
  const auto signals = session.and_then([](const std::unique_ptr<Session>& opened) {
    return watch_shutdown_signals(opened->get_loop(), [] { std::_Exit(0); });
  });
  if (!signals) {
    return forward_error(signals);
  }
  const MachineAgent agent((*session)->get_runtime(),
                           fmt::format("{}{}", kCommandNamePrefix, ::getpid()));
  BackupWorker(**session, config_path, max_job_count).run_jobs();
}

}  // namespace kobalt
