#include "gateway/checkpoint_resumer.h"

#include <utility>

#include "base/mutation.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kResumptionDelay = std::chrono::seconds(1);
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr Duration kQueryTimeout = std::chrono::seconds(5);
constexpr Duration kConfirmationInterval = std::chrono::seconds(1);

void serve_checkpoint(const ExportKey& key, ExportTable& exports,
                      Callback<proto::ExportInfo> completion) {
  completion(exports.serve_checkpoint(key).map([] { return proto::ExportInfo(); }));
}

}  // namespace

CheckpointResumer::CheckpointResumer(EventLoop& loop, MonitorChannel& monitors,
                                     const GatewayHost& host, ExportDispatcher& dispatcher,
                                     std::string gateway_name,
                                     ExportReconciler::ResumeFunction resume_export)
    : monitors_(monitors),
      host_(host),
      dispatcher_(dispatcher),
      gateway_name_(std::move(gateway_name)),
      resume_export_(std::move(resume_export)),
      timer_(loop) {
  for (const ExportKey& key : host.list_checkpoints()) {
    waiting_keys_.insert(key);
  }
  timer_.start(kResumptionDelay, [this] { serve_checkpoints(); });
}

void CheckpointResumer::serve_checkpoints() {
  std::erase_if(waiting_keys_,
                [this](const ExportKey& key) { return dispatcher_.get_exports().contains(key); });
  for (const ExportKey& key : waiting_keys_) {
    tried_keys_.insert(key);
    dispatcher_.run_operation(key, std::bind_front(serve_checkpoint, key),
                              [this, key](const Result<proto::ExportInfo>& result) {
                                if (get_error_code(result) == ErrorCode::kNotFound) {
                                  waiting_keys_.erase(key);
                                }
                              });
  }
  if (!waiting_keys_.empty()) {
    timer_.start(kRetryDelay, [this] { serve_checkpoints(); });
  } else if (!tried_keys_.empty() && !dispatcher_.get_exports().empty()) {
    service_handler_();
  }
}

void CheckpointResumer::finish_resumption() {
  timer_.cancel();
  for (const ExportKey& key : std::exchange(waiting_keys_, {})) {
    if (!dispatcher_.get_exports().contains(key)) {
      tried_keys_.insert(key);
    }
  }
  confirm_exports();
}

void CheckpointResumer::confirm_exports() {
  for (const ExportKey& key : std::exchange(tried_keys_, {})) {
    dispatcher_.run_operation(
        key,
        [key](ExportTable& exports, Callback<proto::ExportInfo> completion) {
          if (exports.has_export(key) && !exports.has_provisional_export(key)) {
            completion(proto::ExportInfo());
          } else {
            completion(make_error(ErrorCode::kNotFound, "the monitors have not opened the export"));
          }
        },
        [this, key](const Result<proto::ExportInfo>& result) {
          if (get_error_code(result) == ErrorCode::kNotFound) {
            query_catalog(key);
          } else if (get_error_code(result) == ErrorCode::kConflict) {
            schedule_confirmation(key);
          }
        });
  }
}

// Unlike a listing, a watch fails for a generation that the catalog has not issued.
void CheckpointResumer::query_catalog(const ExportKey& key) {
  const std::optional<proto::ExportCheckpoint> checkpoint = host_.load_checkpoint(key);
  if (!checkpoint || key.snapshot_layer || is_mutated("r14_trust_volume_listing")) {
    drop_export(key);
    return;
  }
  proto::VolumeInfo known;
  known.set_volume_id(key.volume_id);
  known.set_generation(checkpoint->attachment().volume().generation());
  monitors_.call_method(kWatchVolume, known, kQueryTimeout,
                        std::bind_front(&CheckpointResumer::handle_catalog_reply, this, key));
}

void CheckpointResumer::handle_catalog_reply(const ExportKey& key,
                                             const Result<proto::WatchVolumeReply>& reply) {
  const auto finish = [this, key](const auto& result) {
    const std::optional<ErrorCode> code = get_error_code(result);
    if (code == ErrorCode::kNotFound || code == ErrorCode::kFailedPrecondition ||
        code == ErrorCode::kInUse) {
      drop_export(key);
    } else {
      schedule_confirmation(key);
    }
  };
  if (const std::optional<ErrorCode> code = get_error_code(reply);
      code && code != ErrorCode::kNotFound && code != ErrorCode::kFenced) {
    dispatcher_.run_operation(key, std::bind_front(serve_checkpoint, key), finish);
  } else if (reply && (reply->volume().holder() == gateway_name_ ||
                       reply->volume().standby() == gateway_name_)) {
    resume_export_(reply->volume(), finish);
  } else {
    drop_export(key);
  }
}

void CheckpointResumer::drop_export(const ExportKey& key) {
  dispatcher_.run_operation(
      key,
      [key](ExportTable& exports, Callback<proto::ExportInfo> completion) {
        exports.drop_unconfirmed_export(key);
        completion(proto::ExportInfo());
      },
      [this, key](const Result<proto::ExportInfo>& result) {
        if (get_error_code(result) == ErrorCode::kConflict) {
          schedule_confirmation(key);
        }
      });
}

void CheckpointResumer::schedule_confirmation(const ExportKey& key) {
  tried_keys_.insert(key);
  if (!timer_.is_pending()) {
    timer_.start(kConfirmationInterval, [this] { confirm_exports(); });
  }
}

}  // namespace kobalt
