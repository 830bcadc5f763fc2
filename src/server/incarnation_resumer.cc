#include "server/incarnation_resumer.h"

#include <spdlog/spdlog.h>

#include "base/concurrent.h"
#include "base/map_lookup.h"
#include "base/mutation.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kRetractionTimeout = std::chrono::seconds(3);

}  // namespace

IncarnationResumer::IncarnationResumer(EventLoop& loop, const ServerOptions& options,
                                       DiskSet& disks, MonitorChannel& monitors, ClusterView& view,
                                       const ViewJournal& journal, Handler handler)
    : options_(options),
      disks_(disks),
      monitors_(monitors),
      view_(view),
      journal_(journal),
      handler_(std::move(handler)),
      timer_(loop) {}

const std::optional<SavedView>& IncarnationResumer::get_saved_view() {
  if (!std::exchange(has_loaded_view_, true)) {
    saved_ = journal_.load_view();
    if (saved_ && is_mutated("r15_resume_after_clean_stop")) {
      saved_->is_stop_sent = false;
    }
  }
  return saved_;
}

bool IncarnationResumer::is_independent_of_monitors() {
  return get_saved_view() && !saved_->is_stop_sent;
}

void IncarnationResumer::schedule_resumption(Duration delay) {
  if (attempt_) {
    timer_.start(delay, [this] { start_resumption(); });
  }
}

void IncarnationResumer::cancel_resumption() {
  timer_.cancel();
  attempt_.reset();
  has_loaded_view_ = true;
  saved_.reset();
}

DiskList IncarnationResumer::select_resumable_disks() const {
  const Incarnation incarnation = saved_->registration.incarnation();
  return select_disks(disks_.get_disks(),
                      [&](const Disk* disk) { return disk->can_resume(incarnation); });
}

void IncarnationResumer::start_resumption() {
  if (!get_saved_view()) {
    return;
  }
  const DiskList disks = select_resumable_disks();
  if (disks.empty()) {
    schedule_resumption(kRetryDelay);
  } else if (saved_->is_stop_sent && disks != retracted_disks_) {
    retract_stop(disks);
  } else {
    run_concurrently(
        disks.size(),
        [&](std::size_t index, Callback<void> finish) {
          disks[index]->prepare_resumption(std::move(finish));
        },
        // A disk that could not save its record has closed.
        attempt_->guard([this](const Result<void>& /*result*/) {
          timer_.start({}, [this] { finish_resumption(); });
        }));
  }
}

// After a recorded stop, a disk that returned to its state of that time would pass for current.
void IncarnationResumer::retract_stop(const DiskList& disks) {
  proto::StopServerRequest request;
  request.set_server_id(options_.server_id);
  request.set_incarnation(saved_->registration.incarnation());
  request.set_is_retraction(true);
  for (const Disk* disk : disks) {
    request.add_disks()->set_disk_id(disk->get_disk_id());
  }
  monitors_.call_method(kStopServer, request, kRetractionTimeout,
                        attempt_->guard([this, disks](const Result<proto::Empty>& reply) {
                          retracted_disks_ = reply ? disks : DiskList();
                          schedule_resumption(reply ? Duration() : kRetryDelay);
                        }));
}

void IncarnationResumer::finish_resumption() {
  if (const Result<void> restored = restore_view(); !restored) {
    spdlog::warn("the server waits for its registration: {}", restored.error().message);
    cancel_resumption();
    return;
  }
  for (Disk* disk : select_resumable_disks()) {
    disk->resume_serving();
  }
  if (std::ranges::none_of(disks_.get_disks(), &Disk::is_serving)) {
    schedule_resumption(kRetryDelay);
    return;
  }
  const proto::Registration registration = saved_->registration;
  cancel_resumption();
  disks_.assume_registration(registration);
  spdlog::info("continuing incarnation={} until the monitors register the next one",
               registration.incarnation());
  handler_(registration);
}

Result<void> IncarnationResumer::restore_view() {
  for (const proto::ViewRecord& record : saved_->records) {
    if (Result<void> applied = view_.apply_record(record); !applied) {
      return applied;
    }
  }
  const ServerEntry* entry = find_value(view_.get_map().servers, options_.server_id);
  if (entry == nullptr || entry->address != options_.address ||
      entry->incarnation < saved_->registration.incarnation()) {
    return make_error(ErrorCode::kConflict, "the saved map of epoch={} lacks incarnation={} at {}",
                      view_.get_epoch(), saved_->registration.incarnation(), options_.address);
  }
  return {};
}

}  // namespace kobalt
