#include "gateway/export_reconciler.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/concurrent.h"
#include "base/mutation.h"
#include "base/utf8.h"
#include "gateway/exports/target_lookup.h"
#include "protocol/messages/export_address.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kListTimeout = std::chrono::seconds(10);
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
/// Lasts for several leases. After a reboot, the gateway's predecessor counts as running for one.
constexpr int kMaxRefusedPassCount = 30;
/// A running command causes a difference too, which rarely lasts for this many polls.
constexpr std::uint64_t kMinDifferenceCount = 3;

}  // namespace

ExportReconciler::ExportReconciler(EventLoop& loop, MonitorChannel& monitors, GatewayHost& host,
                                   ExportDispatcher& dispatcher, proto::GatewayIdentity identity,
                                   ResumeFunction resume_export, Callback<void> completion)
    : monitors_(monitors),
      host_(host),
      dispatcher_(dispatcher),
      identity_(std::move(identity)),
      resume_export_(std::move(resume_export)),
      completion_(std::move(completion)),
      retry_timer_(loop) {
  start_pass();
}

void ExportReconciler::compare_digest(std::uint64_t attachment_digest) {
  std::uint64_t difference = attachment_digest;
  for (const auto& [key, info] : dispatcher_.get_exports()) {
    difference -= hash_attachment(key.volume_id, key.get_snapshot_id());
  }
  if (std::exchange(digest_difference_, difference) != difference) {
    difference_count_ = 0;
  }
  if (difference != 0 && !is_converging_ && ++difference_count_ == kMinDifferenceCount) {
    start_pass();
  }
}

void ExportReconciler::add_failures(proto::GatewayReport& report) const {
  if (!reported_errors_.empty()) {
    report.set_failed_export_count(static_cast<std::uint32_t>(reported_errors_.size()));
    report.set_export_error(replace_invalid_utf8(reported_errors_.front()));
  }
}

void ExportReconciler::start_pass() {
  is_converging_ = true;
  // A volume may wait for the commit quorum, which a saved snapshot does not need.
  const auto start_listing = [this](std::size_t index, Callback<void> finish) {
    index == 0 ? list_records({}, {}, std::move(finish)) : resume_volumes("", std::move(finish));
  };
  run_concurrently(is_complete() ? 1 : 2, start_listing,
                   [this](const Result<void>& /*result*/) { finish_pass(); });
}

void ExportReconciler::resume_volumes(const std::string& start_after, Callback<void> callback) {
  proto::ListVolumesRequest request;
  request.set_holder(identity_.name());
  request.set_start_after(start_after);
  monitors_.call_method(
      kListVolumes, request, kListTimeout,
      [this, callback = std::move(callback)](const Result<proto::ListVolumesReply>& page) mutable {
        if (!page) {
          spdlog::warn("cannot list the volumes of {}: {}", identity_.name(), page.error().message);
          has_pass_failed_ = true;
        }
        if (!page || page->volumes().empty()) {
          callback({});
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
                         [this, last_name = page->volumes().rbegin()->name(),
                          callback = std::move(callback)](const Result<void>& /*result*/) mutable {
                           resume_volumes(last_name, std::move(callback));
                         });
      });
}

void ExportReconciler::list_records(proto::ListAttachmentsRequest request, Targets recorded,
                                    Callback<void> callback) {
  *request.mutable_gateway() = identity_;
  monitors_.call_method(
      kListAttachments, request, kListTimeout,
      [this, request, recorded = std::move(recorded),
       callback = std::move(callback)](const Result<proto::AttachmentList>& page) mutable {
        has_pass_failed_ |= !page && page.error().code != ErrorCode::kUnsupported;
        if (!page || page->attachments().empty()) {
          reconcile_targets(std::move(recorded), std::move(callback));
          return;
        }
        for (const proto::AttachmentRecord& record : page->attachments()) {
          const std::uint32_t snapshot_id = record.snapshot_id();
          // Only a gateway that has just started may be the successor of one with another lock.
          if (is_complete() ? record.export_record().gateway().lock_id() == identity_.lock_id()
                            : snapshot_id != 0) {
            recorded[{record.volume_id(),
                      snapshot_id == 0 ? std::nullopt : std::optional<LayerId>(snapshot_id - 1)}] =
                record.name();
          }
          request.set_last_volume_id(record.volume_id());
          request.set_last_snapshot_id(snapshot_id);
        }
        list_records(std::move(request), std::move(recorded), std::move(callback));
      });
}

void ExportReconciler::reconcile_targets(Targets targets, Callback<void> callback) {
  std::vector<std::pair<ExportKey, std::string>> differences;
  for (const proto::LocalExport& state : host_.list_snapshot_exports()) {
    if (!targets.contains(get_export_key(state))) {
      differences.emplace_back(get_export_key(state), state.name());
    }
  }
  for (auto& [key, name] : targets) {
    if (!dispatcher_.get_exports().contains(key)) {
      differences.emplace_back(key, std::move(name));
    }
  }
  const auto reconcile = [&](std::size_t index, Callback<void> finish) {
    reconcile_target(differences[index].first, differences[index].second, std::move(finish));
  };
  run_concurrently(differences.size(), reconcile, std::move(callback));
}

void ExportReconciler::reconcile_target(const ExportKey& key, const std::string& name,
                                        Callback<void> callback) {
  Callback<void> finish = [this, key, name,
                           callback = std::move(callback)](const Result<void>& result) mutable {
    const std::optional<ErrorCode> code = get_error_code(result);
    if (key.snapshot_layer && (code == ErrorCode::kNotFound || code == ErrorCode::kFenced)) {
      spdlog::warn("volume {}: cannot resume: {}", name, result.error().message);
      drop_snapshot(key, std::move(callback));
    } else {
      record_result(name, result);
      callback({});
    }
  };
  find_target(monitors_, key, name, [this, finish = std::move(finish)](const auto& target) mutable {
    target ? resume_export_(*target, std::move(finish)) : finish(forward_error(target));
  });
}

void ExportReconciler::drop_snapshot(const ExportKey& key, Callback<void> callback) {
  dispatcher_.run_operation(
      key,
      [key](ExportTable& exports, Callback<proto::ExportInfo> completion) {
        exports.drop_snapshot(
            key, [completion = std::move(completion)](const Result<void>& result) mutable {
              completion(result.map([] { return proto::ExportInfo(); }));
            });
      },
      [this, callback = std::move(callback)](const auto& result) mutable {
        has_pass_failed_ |= !result;
        callback({});
      });
}

void ExportReconciler::record_result(const std::string& name, const Result<void>& result) {
  if (result) {
    return;
  }
  const ErrorCode code = result.error().code;
  if (code != ErrorCode::kInUse || refused_pass_count_ == 0) {
    spdlog::warn("volume {}: cannot resume: {}", name, result.error().message);
  }
  if (code == ErrorCode::kIoError) {
    local_errors_.push_back(result.error().message);
  }
  if (code == ErrorCode::kInUse && !is_complete()) {
    duplicate_error_ = result.error();
  } else if (code != ErrorCode::kNotFound && code != ErrorCode::kFailedPrecondition) {
    has_pass_failed_ = true;
  }
}

void ExportReconciler::finish_pass() {
  reported_errors_ = std::exchange(local_errors_, {});
  const std::optional<Error> refusal = std::exchange(duplicate_error_, std::nullopt);
  if (refusal && ++refused_pass_count_ == kMaxRefusedPassCount &&
      !is_mutated("gateway_forget_duplicate")) {
    host_.mark_duplicate();
  }
  const bool may_be_successor = refused_pass_count_ < kMaxRefusedPassCount && !host_.is_duplicate();
  if (std::exchange(has_pass_failed_, false) || (refusal && may_be_successor)) {
    retry_timer_.start(kRetryDelay, [this] { start_pass(); });
    return;
  }
  is_converging_ = false;
  if (!is_complete()) {
    std::exchange(completion_, nullptr)(refusal ? tl::unexpected(*refusal) : Result<void>());
  }
}

}  // namespace kobalt
