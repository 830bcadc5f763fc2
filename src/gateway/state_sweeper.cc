#include "gateway/state_sweeper.h"

#include <algorithm>
#include <utility>

#include "gateway/exports/target_lookup.h"

namespace kobalt {
namespace {

constexpr Duration kMaxInterval = std::chrono::minutes(5);
constexpr Duration kFeaturePollInterval = std::chrono::seconds(1);

}  // namespace

void StateSweeper::start_sweep() {
  // Without this feature, only a saved state keeps a former client from a later session.
  if (!leader_link_.is_enabled(Feature::kAttachmentRecords)) {
    timer_.start(kFeaturePollInterval, [this] { start_sweep(); });
    return;
  }
  states_ = host_.list_volume_exports();
  std::erase_if(states_, [this](const proto::LocalExport& state) {
    // The monitors tell a restricted gateway nothing about a volume that it does not hold.
    const auto is_running = [this](const proto::ProcessRecord& record) {
      return host_.is_running(record.process());
    };
    return dispatcher_.get_exports().contains(get_export_key(state)) ||
           (is_restricted_ && std::ranges::any_of(state.clients().processes(), is_running));
  });
  check_next_state();
}

void StateSweeper::shorten_interval() {
  interval_ = kMinInterval;
  if (timer_.is_pending() && next_sweep_time_ > loop_.get_time() + kMinInterval) {
    schedule_sweep();
  }
}

void StateSweeper::schedule_sweep() {
  next_sweep_time_ = loop_.get_time() + interval_;
  timer_.start(interval_, [this] { start_sweep(); });
  interval_ = std::min(2 * interval_, kMaxInterval);
}

void StateSweeper::check_next_state() {
  if (states_.empty()) {
    schedule_sweep();
    return;
  }
  const proto::LocalExport state = std::move(states_.back());
  states_.pop_back();
  const ExportKey key = get_export_key(state);
  find_target(monitors_, key, state.name(), [this, key](const Result<proto::VolumeInfo>& target) {
    if (get_error_code(target) == ErrorCode::kNotFound) {
      remove_state(key);
    } else {
      check_next_state();
    }
  });
}

void StateSweeper::remove_state(const ExportKey& key) {
  dispatcher_.run_operation(
      key,
      [&host = host_, key](ExportTable& exports, Callback<proto::ExportInfo> completion) {
        // A checkpoint may be of a volume that a restored etcd lacks.
        if (const std::optional<proto::LocalExport> state = host.load_export(key);
            state && !exports.has_export(key) && !host.load_checkpoint(key)) {
          host.remove_export(*state);
        }
        completion(proto::ExportInfo());
      },
      [this](const Result<proto::ExportInfo>& /*result*/) { check_next_state(); });
}

}  // namespace kobalt
