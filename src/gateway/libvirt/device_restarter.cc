#include "gateway/libvirt/device_restarter.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "gateway/libvirt/guest_recovery.h"

namespace kobalt::libvirt {
namespace {

constexpr Duration kSilenceTimeout = std::chrono::milliseconds(250);
/// The delay grows by this much with each failure.
constexpr Duration kRetryDelayStep = std::chrono::milliseconds(500);
constexpr int kMaxRetryStepCount = 20;
/// A gateway that stops must not end virsh between the suspend and the resume.
constexpr Duration kMinRestartDuration = std::chrono::seconds(3);

std::size_t count_occurrences(std::string_view text, std::string_view part) {
  return std::vector<std::string>(absl::StrSplit(std::string(text), std::string(part))).size() - 1;
}

/// QEMU 7.2 crashes when it starts a device whose last initialization has failed. Only an
/// initialized device blocks migrations.
Result<void> check_devices_initialized(const std::string& uuid, const std::stop_token& stop_token) {
  const std::string commands = fmt::format(
      "qemu-monitor-command {0} --hmp 'info qom-tree'; qemu-monitor-command {0} --hmp 'info "
      "migrate'",
      uuid);
  return run_virsh(commands, stop_token).and_then([&](const std::string& info) -> Result<void> {
    const std::size_t device_count = count_occurrences(info, "/virtio-backend (vhost-user-");
    const std::size_t blocker_count = count_occurrences(info, "Migration disabled: vhost");
    if (device_count == 0 || blocker_count < device_count) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "QEMU has initialized only {} of its {} vhost-user devices", blocker_count,
                        device_count);
    }
    return {};
  });
}

/// Blocks. Returns whether the device still needs a restart. That of a paused guest starts when the
/// guest is resumed.
Result<bool> run_pass(std::uint32_t pid, const std::string& volume_name, bool may_restart,
                      const std::stop_token& stop_token) {
  const std::optional<std::string> uuid = read_domain_uuid(pid);
  if (!uuid) {
    return false;
  }
  if (const Result<void> checked =
          may_restart ? check_devices_initialized(*uuid, stop_token) : Result<void>();
      !checked) {
    return forward_error(checked);
  }
  // The first command waits for QEMU, so one that was merely busy has sent its requests by then.
  Result<bool> is_running =
      run_virsh(fmt::format("domblkerror {0}; domstate {0} --reason", *uuid), stop_token)
          .map([](const std::string& status) { return absl::StrContains(status, "\nrunning ("); });
  if (!is_running.value_or(false) || !may_restart) {
    return is_running;
  }
  spdlog::info("volume {}: restarting the vhost-user device of domain {}", volume_name, *uuid);
  return run_virsh(fmt::format("suspend {0}; resume {0}", *uuid), stop_token, kMinRestartDuration)
      .map([](const std::string& /*output*/) { return false; });
}

}  // namespace

DeviceRestarter::DeviceRestarter(EventLoop& loop, VirshPool& pool, std::uint32_t pid,
                                 std::string volume_name, std::function<bool()> is_silent)
    : pool_(pool),
      pid_(pid),
      volume_name_(std::move(volume_name)),
      is_silent_(std::move(is_silent)),
      timer_(loop) {
  schedule_pass(kSilenceTimeout, false);
}

void DeviceRestarter::schedule_pass(Duration delay, bool may_restart) {
  timer_.start(delay, [this, may_restart] { start_pass(may_restart); });
}

void DeviceRestarter::start_pass(bool may_restart) {
  if (!is_silent_()) {
    return;
  }
  const auto needs_restart = std::make_shared<Result<bool>>();
  pool_.submit_work(
      pid_,
      [needs_restart, may_restart, pid = pid_, name = volume_name_,
       token = stop_source_.get_token()] {
        *needs_restart = run_pass(pid, name, may_restart, token);
      },
      lifetime_.guard([this, needs_restart] {
        if (needs_restart->value_or(false)) {
          schedule_pass({}, true);
        } else if (!*needs_restart && is_silent_()) {
          failure_count_ = std::min(failure_count_ + 1, kMaxRetryStepCount);
          if (failure_count_ == 1) {
            spdlog::warn("volume {}: cannot restart the device of pid={} yet: {}", volume_name_,
                         pid_, needs_restart->error().message);
          }
          schedule_pass(failure_count_ * kRetryDelayStep, false);
        }
      }));
}

}  // namespace kobalt::libvirt
