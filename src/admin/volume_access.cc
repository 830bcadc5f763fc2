#include "admin/volume_access.h"

#include <unistd.h>

#include "base/shell_word.h"
#include "protocol/messages/machine_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
/// Long enough for a gateway to restart.
constexpr Duration kSilentHolderTimeout = std::chrono::seconds(4);
/// How long a cancelled workflow waits for a clean detach.
constexpr Duration kCancelledDetachTimeout = std::chrono::seconds(3);

Error make_interruption_error() { return {ErrorCode::kFailedPrecondition, "interrupted"}; }

/// Returns whether another client has been first to attach the volume, or has displaced `request`.
bool has_other_holder(const proto::AttachVolumeRequest& request, const Error& error) {
  // The caller's own known_sequence would conflict in every repetition.
  return error.code == ErrorCode::kInUse || error.code == ErrorCode::kFenced ||
         (error.code == ErrorCode::kConflict && !request.has_known_sequence());
}

ClientTuning add_site(ClientTuning tuning, const Session& session) {
  tuning.site = session.get_config().site;
  return tuning;
}

}  // namespace

VolumeAccess::VolumeAccess(Session& session) : VolumeAccess(session, "", {}) {}

VolumeAccess::VolumeAccess(Session& session, const std::string& holder_name,
                           const ClientTuning& tuning, Cancellation cancellation)
    : session_(session),
      holder_name_(holder_name.empty() ? fmt::format("kobalt command {} on {}", ::getpid(),
                                                     session.get_config().gateway_name)
                                       : holder_name),
      client_(session.get_rpc_context(),
              {session.get_config().monitor_addresses, holder_name_, add_site(tuning, session)}),
      progress_(session.get_front_end()),
      agent_timer_(session.get_loop()) {
  if (cancellation == Cancellation::kFrontEnd) {
    cancellation_ = session.get_front_end().watch_cancellation(
        session.get_loop(), [this] { handle_cancellation(make_interruption_error()); });
  }
  // A daemon on this machine updates the credential of each other role.
  if (const PeerRole role = session.get_runtime().get_credential().role;
      role == PeerRole::kAdmin || role == PeerRole::kClient) {
    agent_timer_.start(kMachineReportInterval, [this] { start_agent(); });
  }
}

void VolumeAccess::start_agent() {
  agent_.emplace(session_.get_runtime(), fmt::format("{}{}", kCommandNamePrefix, ::getpid()));
}

void VolumeAccess::handle_cancellation(const Error& reason) {
  interruption_ = reason;
  for (InterruptibleVolume& volume : volumes_) {
    volume.interrupt_operations(reason);
  }
}

void VolumeAccess::abandon_work(const Error& reason) {
  is_abandoned_ = true;
  handle_cancellation(reason);
}

Result<DescribedVolume> VolumeAccess::attach_volume(const proto::AttachVolumeRequest& request) {
  // The callback may run after this function has returned.
  const auto attached = std::make_shared<std::optional<Result<DescribedVolume>>>();
  client_.attach_volume(request, [attached](Result<DescribedVolume> result) {
    attached->emplace(std::move(result));
  });
  session_.get_loop().run_until([&] { return attached->has_value() || is_abandoned_; });
  return std::exchange(*attached, std::nullopt)
      .value_or(tl::unexpected(interruption_.value_or(make_interruption_error())));
}

Transfer VolumeAccess::make_transfer() {
  return {session_.get_loop(), [this](std::string_view text) { return report_progress(text); }};
}

Result<void> VolumeAccess::use_volume(const VolumeReference& reference, Work work) {
  return use_attachment(
      session_.make_request<proto::AttachVolumeRequest>(reference),
      [&](Volume& volume, const proto::VolumeInfo& /*info*/) { return work(volume); });
}

Result<std::uint64_t> VolumeAccess::check_last_writer(const VolumeReference& reference) {
  const Result<proto::StateSequence> known = session_.call_monitor(kGetSequence, {});
  return known.and_then([&](const auto& /*known*/) { return session_.fetch_volume(reference); })
      .and_then([&](const proto::VolumeInfo& info) -> Result<std::uint64_t> {
        if (!info.writer().empty() && info.writer() != holder_name_) {
          return make_error(ErrorCode::kInUse, "{} has used the volume", info.writer());
        }
        if (!info.holder().empty()) {
          return make_error(ErrorCode::kInUse, "the volume is attached to {}", info.holder());
        }
        return known->sequence();
      });
}

Result<void> VolumeAccess::use_attachment(const proto::AttachVolumeRequest& request,
                                          DescribedWork work) {
  LinuxEventLoop& loop = session_.get_loop();
  auto attached =
      check_name_encoding(request.name()).and_then([&] { return attach_volume(request); });
  if (!attached) {
    return forward_error(attached);
  }
  Volume& volume = volumes_.emplace_back(loop, std::move(attached->volume));
  if (interruption_) {
    volumes_.back().interrupt_operations(*interruption_);
  }
  const Result<void> result = VolumeReference{request.name(), request.volume_id()}
                                  .check_identity(attached->info)
                                  .and_then([&] { return work(volume, attached->info); })
                                  .and_then([&] {
                                    return loop.wait_for_result<void>([&](auto callback) {
                                      volume.drain_replication(std::move(callback));
                                    });
                                  });
  const Result<void> detached = detach_last_volume(attached->info.volume_id());
  if (detached || !is_transient_error(detached.error())) {
    return result ? detached : result;
  }
  return make_error((result ? detached : result).error().code,
                    "{}cannot detach: {}; when that is fixed, run `kobalt volume detach {} --force "
                    "--gateway {}`",
                    result ? "" : result.error().message + "; ", detached.error().message,
                    attached->info.name(), quote_shell_word(holder_name_));
}

Result<void> VolumeAccess::detach_last_volume(VolumeId volume_id) {
  LinuxEventLoop& loop = session_.get_loop();
  std::optional<Result<void>> detached;
  volumes_.back().detach_volume([&](Result<void> result) { detached = std::move(result); });
  loop.run_until([&] { return detached || interruption_; });
  bool is_overdue = false;
  Timer timer(loop);
  timer.start(kCancelledDetachTimeout, [&] { is_overdue = true; });
  loop.run_until([&] { return detached || is_overdue; });

  proto::DetachVolumeRequest request;
  request.set_volume_id(volume_id);
  request.set_generation(volumes_.back().get_generation());
  volumes_.pop_back();
  if (detached || request.generation() == 0) {
    return detached.value_or(Result<void>());
  }
  // The detach is unclean, so the next attachment treats the pending writes as after a crash.
  return session_.call_monitor(kDetachVolume, request).map(kIgnoreReply);
}

Result<void> VolumeAccess::grow_volume(const VolumeReference& reference, const Volume& attached,
                                       std::uint64_t size_bytes) {
  if (attached.get_size_bytes() >= size_bytes) {
    return {};
  }
  auto request = session_.make_request<proto::ChangeSettingsRequest>(reference);
  request.set_size_bytes(size_bytes);
  Result<void> result = session_.call_monitor(kChangeSettings, request).map(kIgnoreReply);
  while (result && attached.get_size_bytes() < size_bytes) {
    if (attached.is_fenced()) {
      return make_error(ErrorCode::kFenced, "another client has taken volume '{}'", reference.name);
    }
    wait_one_interval();
    result = report_progress("Growing the volume");
  }
  return result;
}

Result<void> VolumeAccess::wait_for_holder(const VolumeReference& reference,
                                           const std::string& activity,
                                           bool (proto::VolumeInfo::*is_pending)() const,
                                           Takeover takeover) {
  std::string last_holder;
  Result<proto::VolumeInfo> volume;
  const auto poll_while_held = [&]() -> Result<void> {
    TimePoint contact_time = session_.get_loop().get_time();
    while (true) {
      volume = session_.fetch_volume(reference);
      if (!volume || !((*volume).*is_pending)() || volume->holder().empty()) {
        return volume.map([](const proto::VolumeInfo& /*info*/) {});
      }
      last_holder = volume->holder();
      // If this workflow is the holder, it continues, so that a repetition need not start again.
      if (Result<void> awaited = session_.check_caller(); !awaited && volumes_.empty()) {
        return awaited;
      }
      if (!volume->is_holder_silent()) {
        contact_time = session_.get_loop().get_time();
      } else if (session_.get_loop().get_time() - contact_time >= kSilentHolderTimeout) {
        return make_error(
            ErrorCode::kFailedPrecondition,
            "{0} holds volume '{1}' but does not answer; it will {2} when it returns. "
            "If it is gone for good, run `kobalt volume detach {1} --force`",
            volume->holder(), reference.name, activity);
      }
      if (auto reported =
              report_progress(fmt::format("Waiting for {} to {}", volume->holder(), activity));
          !reported) {
        return make_error(reported.error().code,
                          "{}; the holder of volume '{}' will {} without this command",
                          reported.error().message, reference.name, activity);
      }
      wait_one_interval();
    }
  };
  Result<void> result = poll_while_held();
  while (result && ((*volume).*is_pending)()) {
    if (takeover == Takeover::kIfInitiallyDetached && !last_holder.empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has detached volume '{}'; its next holder will {}, and so will a "
                        "repetition of this command",
                        last_holder, reference.name, activity);
    }
    auto request = session_.make_request<proto::AttachVolumeRequest>(reference);
    // No guest reads through this attachment, so the content may be that of an incomplete import.
    request.set_is_import(true);
    result = use_attachment(
        request, [&](Volume& /*attached*/, const auto& /*info*/) { return poll_while_held(); });
    if (takeover == Takeover::kIfInitiallyDetached || interruption_ ||
        (!result && !has_other_holder(request, result.error()))) {
      break;
    }
    if (!result || ((*volume).*is_pending)()) {
      wait_one_interval();
      result = poll_while_held();
    }
  }
  return result;
}

Result<void> VolumeAccess::report_progress(std::string_view text) {
  progress_.set_text(text);
  if (interruption_) {
    return tl::unexpected(*interruption_);
  }
  return cancellation_.map([](const auto& /*subscription*/) {});
}

void VolumeAccess::wait_one_interval() {
  client_.refresh_settings();
  session_.run_loop_for(kPollInterval);
}

}  // namespace kobalt
