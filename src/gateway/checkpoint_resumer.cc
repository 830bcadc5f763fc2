#include "gateway/checkpoint_resumer.h"

#include <utility>

namespace kobalt {
namespace {

constexpr Duration kResumptionDelay = std::chrono::seconds(1);
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);

}  // namespace

CheckpointResumer::CheckpointResumer(EventLoop& loop, const GatewayHost& host,
                                     ExportDispatcher& dispatcher)
    : dispatcher_(dispatcher), timer_(loop) {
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
    dispatcher_.run_operation(
        key,
        [key](ExportTable& exports, Callback<proto::ExportInfo> completion) {
          completion(exports.serve_checkpoint(key).map([] { return proto::ExportInfo(); }));
        },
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
  for (const ExportKey& key : std::exchange(tried_keys_, {})) {
    dispatcher_.run_operation(
        key,
        [key](ExportTable& exports, Callback<proto::ExportInfo> completion) {
          exports.drop_unconfirmed_export(key);
          completion(proto::ExportInfo());
        },
        [](const Result<proto::ExportInfo>& /*result*/) {});
  }
}

}  // namespace kobalt
