#include "security/cluster_runtime.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/fork_guard.h"

namespace kobalt {
namespace {

/// Lets every client of a large cluster connect at once, and leaves half of the descriptors to
/// authenticated peers.
std::size_t get_max_unverified_count() {
  constexpr std::size_t kMaxClientCount = 65536;
  return std::min(kMaxClientCount, static_cast<std::size_t>(::sysconf(_SC_OPEN_MAX)) / 2);
}

SecurityMode get_security_mode(const ClusterConfig& config) {
  return config.is_tls_enabled ? SecurityMode::kTls : SecurityMode::kAuthenticated;
}

std::uint64_t get_process_id() {
  static const std::uint64_t kProcessId = [] {
    std::uint64_t process_id = 0;
    generate_random_bytes(std::as_writable_bytes(std::span(&process_id, 1)));
    return process_id;
  }();
  return kProcessId;
}

}  // namespace

Result<std::unique_ptr<ClusterRuntime>> ClusterRuntime::create(const ClusterConfig& config,
                                                               const std::vector<PeerRole>& roles) {
  return CredentialDirectory(config).load_first_credential(roles).and_then(
      [&](Credential credential) {
        return LinuxEventLoop::create().map([&](std::unique_ptr<LinuxEventLoop> loop) {
          return std::make_unique<ClusterRuntime>(std::move(loop), config, std::move(credential));
        });
      });
}

ClusterRuntime::ClusterRuntime(std::unique_ptr<LinuxEventLoop> loop, const ClusterConfig& config,
                               Credential credential)
    : loop_(std::move(loop)),
      config_(config),
      monitors_(config.get_monitors()),
      sockets_(*loop_),
      authenticator_(*loop_, std::move(credential), get_security_mode(config),
                     get_max_unverified_count()),
      context_{*loop_,          sockets_,         config.cluster_id, &authenticator_,
               kCurrentVersion, get_process_id(), nullptr,           &monitors_},
      reload_timer_(*loop_) {
  schedule_reload();
}

std::unique_ptr<CredentialAuthenticator> ClusterRuntime::create_authenticator(
    EventLoop& loop, std::size_t loop_count) const {
  return std::make_unique<CredentialAuthenticator>(
      loop, get_credential(), get_security_mode(config_),
      std::max<std::size_t>(get_max_unverified_count() / loop_count, 1));
}

void ClusterRuntime::update_files(
    absl::AnyInvocable<Result<void>(const CredentialDirectory&)> update, Callback<void> callback) {
  struct Outcome {
    Result<void> updated;
    Result<Credential> credential;
    MonitorSet monitors;
  };
  auto outcome = std::make_shared<Outcome>();
  loop_->run_in_background(
      [outcome, update = std::move(update), config = config_,
       role = get_credential().role]() mutable {
        const ForkGuard guard;
        const CredentialDirectory directory(config);
        *outcome = {update(directory), directory.load_credential(role),
                    load_learned_monitors(config).value_or(MonitorSet())};
      },
      lifetime_.guard([this, outcome, reload_index = ++reload_count_,
                       callback = std::move(callback)]() mutable {
        // An earlier reload that finishes later may have read outdated files.
        const bool has_new_credential = reload_index == reload_count_ &&
                                        apply_reloaded_credential(std::move(outcome->credential));
        if (apply_monitors(outcome->monitors) || has_new_credential) {
          notify_observers();
        }
        callback(std::move(outcome->updated));
      }));
}

void ClusterRuntime::learn_monitors(const MonitorSet& monitors, Callback<void> callback) {
  update_files(
      [text = format_learned_monitors(config_, monitors)](const CredentialDirectory& directory) {
        return directory.save_files({{kLearnedMonitorsFileName, text}});
      },
      [this, monitors, callback = std::move(callback)](Result<void> saved) mutable {
        if (apply_monitors(monitors)) {
          notify_observers();
        }
        callback(std::move(saved));
      });
}

void ClusterRuntime::schedule_reload() {
  reload_timer_.start(kReloadInterval, [this] {
    update_files([](const CredentialDirectory& /*directory*/) { return Result<void>(); },
                 [this](const Result<void>& /*updated*/) { schedule_reload(); });
  });
}

bool ClusterRuntime::apply_reloaded_credential(Result<Credential> credential) {
  const std::string error = credential ? "" : credential.error().message;
  if (std::exchange(last_reload_error_, error) != error && !credential) {
    spdlog::warn("keeping the previous credential: {}", error);
  }
  if (credential && *credential != authenticator_.get_credential()) {
    spdlog::info("loaded a credential with key versions {} to {}",
                 credential->key_sets.begin()->first, credential->key_sets.rbegin()->first);
    authenticator_.replace_credential(std::move(*credential));
    return true;
  }
  return false;
}

bool ClusterRuntime::apply_monitors(const MonitorSet& monitors) {
  if (!is_newer(monitors, monitors_)) {
    return false;
  }
  spdlog::info("the monitors are now {}", fmt::join(monitors.addresses, ", "));
  monitors_ = monitors;
  return true;
}

void ClusterRuntime::notify_observers() {
  for (Task& observer : observers_) {
    observer();
  }
}

}  // namespace kobalt
