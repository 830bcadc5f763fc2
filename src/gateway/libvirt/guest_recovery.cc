#include "gateway/libvirt/guest_recovery.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <vector>

#include "config/text_file.h"
#include "gateway/libvirt/virsh.h"

namespace kobalt::libvirt {
namespace {

using NextStep = GuestRecovery::NextStep;

/// QEMU reconnects with its third request. An error that outlasts these resumes has another cause.
constexpr int kMaxResumeCount = 4;
constexpr int kMaxFastTriggerCount = 6;

/// Returns the word after `label`, or an empty one.
std::string find_field(const std::string& text, std::string_view label) {
  const std::size_t offset = text.find(label);
  const std::vector<std::string> words = absl::StrSplit(
      offset == std::string::npos ? std::string() : text.substr(offset + label.size()),
      absl::ByAnyChar(" \n"), absl::SkipEmpty());
  return words.empty() ? "" : words.front();
}

}  // namespace

std::optional<std::string> read_domain_uuid(std::uint32_t pid) {
  return find_domain_uuid(read_text_file(fmt::format("/proc/{}/cmdline", pid)).value_or(""));
}

GuestRecovery::GuestRecovery(std::uint32_t pid, std::string volume_name, std::string socket_name,
                             std::stop_token stop_token)
    : pid_(pid),
      volume_name_(std::move(volume_name)),
      socket_name_(std::move(socket_name)),
      stop_token_(std::move(stop_token)) {}

Result<NextStep> GuestRecovery::run_pass(ConnectionState connection,
                                         std::uint64_t volume_size_bytes, bool may_be_fenced) {
  if (const Result<void> loaded = disk_ ? Result<void>() : load_disk(); !loaded || !disk_) {
    return loaded.map([] { return NextStep::kFinish; });
  }
  // The first command waits for QEMU, so libvirt has seen any pause that preceded `connection`.
  const Result<std::string> status =
      run_virsh(fmt::format("domblkerror {0}; domstate {0} --reason", uuid_));
  if (!status) {
    return forward_error(status);
  }
  const bool needs_reconnect =
      connection == ConnectionState::kMissing || connection == ConnectionState::kUnused;
  if (absl::StrContains(*status, "\npaused (I/O error)")) {
    if (absl::StrContains("\n" + *status, "\n" + disk_->target + ": ")) {
      return resume_guest(connection, may_be_fenced);
    }
    // Another disk has paused the guest, and may be fenced or full.
    return needs_reconnect ? trigger_reconnect() : NextStep::kRepeatLater;
  }
  if (!absl::StrContains(*status, "\nrunning (")) {
    return NextStep::kRepeatLater;
  }
  if (needs_reconnect) {
    return trigger_reconnect();
  }
  return connection == ConnectionState::kOutdated ? check_safe_disconnect()
                                                  : grow_disk(volume_size_bytes);
}

// QEMU 7.2 never clears a disk's error status, so only a resume shows whether the error has ended.
Result<NextStep> GuestRecovery::resume_guest(ConnectionState connection, bool may_be_fenced) {
  const bool is_missing = connection == ConnectionState::kMissing;
  int& count = is_missing ? disconnected_resume_count_ : connected_resume_count_;
  if (count == kMaxResumeCount) {
    // The failed requests may all be those of another disk.
    return is_missing ? trigger_reconnect() : NextStep::kRepeatLater;
  }
  if (may_be_fenced) {
    return NextStep::kCheckFence;
  }
  if (disconnected_resume_count_ + connected_resume_count_ == 0) {
    spdlog::info("volume {}: resuming domain {}", volume_name_, uuid_);
  }
  return run_virsh("resume " + uuid_).map([&](const std::string& /*output*/) {
    ++count;
    return NextStep::kRepeat;
  });
}

// Otherwise the first request on an idle disk would pause the guest, at any later time.
Result<NextStep> GuestRecovery::trigger_reconnect() {
  // QEMU may be between two attempts, or in an image format this block may not be on the export.
  const NextStep step =
      ++trigger_count_ < kMaxFastTriggerCount ? NextStep::kRepeat : NextStep::kRepeatLater;
  return run_virsh(
             fmt::format(R"(qemu-monitor-command {} --hmp 'qemu-io -d {} "aio_read -q 0 4096"')",
                         uuid_, disk_->device_id))
      .map([step](const std::string& /*output*/) { return step; });
}

Result<NextStep> GuestRecovery::check_safe_disconnect() {
  const Result<std::string> job =
      load_disk().and_then([this] { return run_virsh("domjobinfo " + uuid_); });
  if (!job || !disk_) {
    return job.map([](const std::string& /*output*/) { return NextStep::kFinish; });
  }
  if (!disk_->pauses_on_error) {
    spdlog::warn("volume {}: domain {} keeps the old size: disk {} lacks error_policy=\"stop\"",
                 volume_name_, uuid_, disk_->target);
    return NextStep::kFinish;
  }
  // A migration or a block job would fail.
  if (disk_->has_block_job || find_field(*job, "Job type:") != "None") {
    return NextStep::kRepeatLater;
  }
  disconnected_resume_count_ = connected_resume_count_ = trigger_count_ = 0;
  return NextStep::kCloseConnection;
}

Result<NextStep> GuestRecovery::grow_disk(std::uint64_t size_bytes) {
  if (!disk_->is_raw) {
    return NextStep::kFinish;
  }
  return run_virsh(fmt::format("domblkinfo {} {}", uuid_, disk_->target))
      .and_then([&](const std::string& info) -> Result<std::string> {
        std::uint64_t capacity_bytes = 0;
        if (!absl::SimpleAtoi(find_field(info, "Capacity:"), &capacity_bytes) ||
            capacity_bytes >= size_bytes) {
          return info;
        }
        spdlog::info("volume {}: growing disk {} of domain {} to size_bytes={}", volume_name_,
                     disk_->target, uuid_, size_bytes);
        return run_virsh(fmt::format("blockresize {} {} {}B", uuid_, disk_->target, size_bytes));
      })
      .map([](const std::string& /*output*/) { return NextStep::kFinish; });
}

Result<void> GuestRecovery::load_disk() {
  disk_.reset();
  const std::optional<std::string> uuid = read_domain_uuid(pid_);
  if (!uuid) {
    return {};
  }
  uuid_ = *uuid;
  return run_virsh("dumpxml " + uuid_).map([this](const std::string& xml) {
    disk_ = find_domain_disk(xml, socket_name_);
  });
}

Result<std::string> GuestRecovery::run_virsh(const std::string& commands) const {
  return libvirt::run_virsh(commands, stop_token_);
}

}  // namespace kobalt::libvirt
