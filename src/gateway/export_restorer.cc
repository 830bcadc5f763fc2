#include "gateway/export_restorer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/concurrent.h"
#include "base/mutation.h"
#include "gateway/exports/target_lookup.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kListTimeout = std::chrono::seconds(10);
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
/// Lasts for several leases. After a reboot, the gateway's predecessor counts as running for one.
constexpr int kMaxRefusedPassCount = 30;

}  // namespace

ExportRestorer::ExportRestorer(EventLoop& loop, MonitorChannel& monitors, GatewayHost& host,
                               std::string gateway_name, ResumeFunction resume_export,
                               Callback<void> completion)
    : monitors_(monitors),
      host_(host),
      gateway_name_(std::move(gateway_name)),
      resume_export_(std::move(resume_export)),
      completion_(std::move(completion)),
      retry_timer_(loop) {
  resume_volumes("");
}

bool ExportRestorer::has_legacy_snapshot(const std::string& name) const {
  return !is_complete() &&
         std::ranges::any_of(host_.list_snapshot_exports(), [&](const proto::LocalExport& state) {
           return state.name() == name && state.access_token() == 0;
         });
}

void ExportRestorer::resume_volumes(const std::string& start_after) {
  proto::ListVolumesRequest request;
  request.set_holder(gateway_name_);
  request.set_start_after(start_after);
  monitors_.call_method(
      kListVolumes, request, kListTimeout, [this](const Result<proto::ListVolumesReply>& page) {
        if (!page) {
          spdlog::warn("cannot list the volumes of {}: {}", gateway_name_, page.error().message);
          has_pass_failed_ = true;
        }
        if (!page || page->volumes().empty()) {
          resume_snapshots();
          return;
        }
        const auto resume = [&](std::size_t index, Callback<void> finish) {
          const proto::VolumeInfo& volume = page->volumes(static_cast<int>(index));
          resume_export_(volume, [this, name = volume.name(),
                                  finish = std::move(finish)](const Result<void>& result) mutable {
            record_result(name, result);
            finish({});
          });
        };
        run_concurrently(page->volumes_size(), resume,
                         [this, last_name = page->volumes().rbegin()->name()](
                             const Result<void>& /*result*/) { resume_volumes(last_name); });
      });
}

void ExportRestorer::resume_snapshots() {
  const std::vector<proto::LocalExport> states = host_.list_snapshot_exports();
  const auto resume = [&](std::size_t index, Callback<void> finish) {
    resume_snapshot(states[index], [this, state = states[index], finish = std::move(finish)](
                                       const Result<void>& result) mutable {
      if (get_error_code(result) == ErrorCode::kNotFound) {
        host_.remove_export(state);
      }
      record_result(state.name(), result);
      finish({});
    });
  };
  run_concurrently(states.size(), resume,
                   [this](const Result<void>& /*result*/) { finish_pass(); });
}

void ExportRestorer::resume_snapshot(const proto::LocalExport& state, Callback<void> callback) {
  auto resume = [this,
                 callback = std::move(callback)](const Result<proto::VolumeInfo>& target) mutable {
    if (target) {
      resume_export_(*target, std::move(callback));
    } else {
      callback(forward_error(target));
    }
  };
  if (state.has_snapshot_layer()) {
    find_target(monitors_, get_export_key(state), state.name(), std::move(resume));
  } else {
    find_legacy_snapshot(monitors_, state.name(), std::move(resume));
  }
}

void ExportRestorer::record_result(const std::string& name, const Result<void>& result) {
  if (result) {
    return;
  }
  const ErrorCode code = result.error().code;
  if (code != ErrorCode::kInUse || refused_pass_count_ == 0) {
    spdlog::warn("volume {}: cannot resume: {}", name, result.error().message);
  }
  if (code == ErrorCode::kInUse) {
    duplicate_error_ = result.error();
  } else if (code != ErrorCode::kNotFound && code != ErrorCode::kFailedPrecondition) {
    has_pass_failed_ = true;
  }
}

void ExportRestorer::finish_pass() {
  const std::optional<Error> refusal = std::exchange(duplicate_error_, std::nullopt);
  if (refusal && ++refused_pass_count_ == kMaxRefusedPassCount &&
      !is_mutated("gateway_forget_duplicate")) {
    host_.mark_duplicate();
  }
  const bool may_be_successor = refused_pass_count_ < kMaxRefusedPassCount && !host_.is_duplicate();
  if (std::exchange(has_pass_failed_, false) || (refusal && may_be_successor)) {
    retry_timer_.start(kRetryDelay, [this] { resume_volumes(""); });
  } else {
    std::exchange(completion_, nullptr)(refusal ? tl::unexpected(*refusal) : Result<void>());
  }
}

}  // namespace kobalt
