#include "gateway/libvirt/guest_watcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "client/state/attachment_state.h"
#include "protocol/messages/export_address.h"

namespace kobalt::libvirt {
namespace {

using NextStep = GuestRecovery::NextStep;

constexpr Duration kRepeatDelay = std::chrono::milliseconds(10);
constexpr Duration kIdleDelay = std::chrono::seconds(1);
/// The delay grows by this much with each consecutive failure.
constexpr Duration kRetryDelayStep = std::chrono::milliseconds(100);
constexpr int kMaxRetryStepCount = 100;
/// The timeout grows by this much with each consecutive check.
constexpr Duration kFenceCheckTimeoutStep = std::chrono::milliseconds(500);
constexpr std::uint32_t kMaxFenceCheckStepCount = 10;

}  // namespace

GuestWatcher::GuestWatcher(EventLoop& loop, VirshPool& pool, const proto::LocalExport& state,
                           nbd::Server& server, Volume& volume, const ClientGate& gate,
                           Task guest_handler)
    : loop_(loop),
      pool_(pool),
      server_(server),
      volume_(volume),
      gate_(gate),
      guest_handler_(std::move(guest_handler)),
      volume_name_(state.name()),
      socket_name_(
          std::filesystem::path(get_export_socket_path(state.access_token(), state.record()))
              .filename()) {
  for (const proto::ProcessRecord& record : state.clients().processes()) {
    if (!record.is_revoked()) {
      look_for_guest(record.process().pid());
      add_watch(record.process());
    }
  }
  volume_.set_resize_handler(lifetime_.guard([this] {
    for (const nbd::Connection& connection : server_.get_connections()) {
      add_watch(connection.get_client().process());
    }
  }));
}

void GuestWatcher::handle_connection(const proto::ClientId& client) {
  look_for_guest(client.process().pid());
  if (const auto found = watches_.find(client.process().pid()); found != watches_.end()) {
    Watch& watch = found->second;
    watch.has_connected = true;
    if (watch.timer.is_pending()) {
      watch.timer.start(kRepeatDelay, [this, &watch] { start_pass(watch); });
    }
  }
}

void GuestWatcher::look_for_guest(std::uint32_t pid) {
  if (pid == 0 || !guest_handler_) {
    return;
  }
  const auto is_guest = std::make_shared<bool>(false);
  loop_.run_in_background([is_guest, pid] { *is_guest = read_domain_uuid(pid).has_value(); },
                          lifetime_.guard([this, is_guest] {
                            if (*is_guest && guest_handler_) {
                              std::exchange(guest_handler_, nullptr)();
                            }
                          }));
}

void GuestWatcher::add_watch(const proto::ProcessId& process) {
  if (process.pid() == 0 || watches_.contains(process.pid())) {
    return;
  }
  Watch& watch = watches_.try_emplace(process.pid(), loop_).first->second;
  *watch.client.mutable_process() = process;
  watch.recovery = std::make_shared<GuestRecovery>(process.pid(), volume_name_, socket_name_,
                                                   watch.stop_source.get_token());
  watch.timer.start({}, [this, &watch] { start_pass(watch); });
}

void GuestWatcher::start_pass(Watch& watch) {
  const std::uint32_t pid = watch.client.process().pid();
  // The guest of a fenced attachment must stay paused.
  if (volume_.is_fenced() || gate_.has_exited(watch.client)) {
    watches_.erase(pid);
    return;
  }
  watch.has_connected = false;
  const auto step = std::make_shared<Result<NextStep>>();
  const std::uint64_t size_bytes = volume_.get_size_bytes();
  watch.fence_check.reset();
  const bool may_be_fenced =
      !std::exchange(watch.is_fence_excluded, false) && volume_.may_be_fenced();
  pool_.submit_work(
      pid,
      [step, size_bytes, may_be_fenced, recovery = watch.recovery,
       connection = get_connection_state(pid)] {
        *step = recovery->run_pass(connection, size_bytes, may_be_fenced);
      },
      watch.lifetime.guard(
          [this, &watch, step, size_bytes] { finish_pass(watch, size_bytes, *step); }));
}

void GuestWatcher::check_fence(Watch& watch) {
  // The last check's chunk may have no quorum.
  checked_chunk_index_ += watch.fence_check_count > 0 ? 1 : 0;
  checked_chunk_index_ %= count_chunks(volume_.get_size_bytes());
  watch.fence_check_count = std::min(watch.fence_check_count + 1, kMaxFenceCheckStepCount);
  watch.timer.start(watch.fence_check_count * kFenceCheckTimeoutStep,
                    [this, &watch] { start_pass(watch); });
  watch.fence_check.emplace(server_.get_executor(), checked_chunk_index_ * kChunkBytes,
                            [this, &watch] {
                              watch.is_fence_excluded = true;
                              watch.fence_check_count = 0;
                              watch.timer.start({}, [this, &watch] { start_pass(watch); });
                            });
}

void GuestWatcher::finish_pass(Watch& watch, std::uint64_t size_bytes,
                               const Result<NextStep>& step) {
  const std::uint32_t pid = watch.client.process().pid();
  watch.failure_count = step ? 0 : std::min(watch.failure_count + 1, kMaxRetryStepCount);
  if (!step && watch.failure_count == 1) {
    spdlog::warn("volume {}: cannot check the guest with pid={}: {}", volume_name_, pid,
                 step.error().message);
  }
  if (step == NextStep::kFinish && size_bytes == volume_.get_size_bytes()) {
    watches_.erase(pid);
    return;
  }
  if (step == NextStep::kCheckFence && volume_.may_be_fenced()) {
    check_fence(watch);
    return;
  }
  if (step == NextStep::kCloseConnection) {
    server_.remove_connections_if([&](const nbd::Connection& connection) {
      return connection.get_client().process().pid() == pid &&
             connection.get_size_bytes() < size_bytes;
    });
  }
  const Duration delay =
      step == NextStep::kRepeatLater && !watch.has_connected ? kIdleDelay : kRepeatDelay;
  watch.timer.start(delay + watch.failure_count * kRetryDelayStep,
                    [this, &watch] { start_pass(watch); });
}

ConnectionState GuestWatcher::get_connection_state(std::uint32_t pid) const {
  ConnectionState state = ConnectionState::kMissing;
  for (const nbd::Connection& connection : server_.get_connections()) {
    if (connection.get_client().process().pid() != pid || !connection.is_admitted()) {
      continue;
    }
    if (connection.get_size_bytes() < volume_.get_size_bytes()) {
      return ConnectionState::kOutdated;
    }
    state = std::max(state,
                     connection.is_in_use() ? ConnectionState::kCurrent : ConnectionState::kUnused);
  }
  return state;
}

}  // namespace kobalt::libvirt
