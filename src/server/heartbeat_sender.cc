#include "server/heartbeat_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "base/map_lookup.h"
#include "protocol/messages/founding_id.h"
#include "protocol/messages/monitor_methods.h"
#include "server/archive/archive_layout.h"

namespace kobalt {
namespace {

constexpr Duration kHeartbeatTimeout = std::chrono::seconds(5);
/// After this many intervals without a reply, the server may have been cut off from clients too.
constexpr int kAbsenceIntervalCount = 4;

/// Returns whether every serving disk has completed an operation within the last `interval`.
bool have_disks_responded(const DiskList& disks, Duration interval) {
  return std::ranges::all_of(disks, [interval](const Disk* disk) {
    return std::chrono::milliseconds(disk->build_report().silence_milliseconds()) <= interval;
  });
}

}  // namespace

HeartbeatSender::HeartbeatSender(const ReplicaContext& context, Components components,
                                 absl::AnyInvocable<void(const Error&)> refusal_handler)
    : context_(context),
      components_(components),
      refusal_handler_(std::move(refusal_handler)),
      last_reply_time_(context.loop.get_time()),
      timer_(context.loop),
      silence_timer_(context.loop) {
  timer_.start({}, [this] { send_heartbeat(); });
  restart_silence_timer();
}

void HeartbeatSender::restart_silence_timer() {
  context_.peers.set_may_be_replaced(false);
  const Duration timeout = std::max(context_.options.rebuild_delay / 2,
                                    kAbsenceIntervalCount * context_.options.heartbeat_interval);
  silence_timer_.start(timeout, [this] {
    context_.peers.set_may_be_replaced(true);
    // Each comparison finds its source unreachable, or brings the source's epoch.
    components_.scheduler.request_full_comparison();
  });
}

void HeartbeatSender::expedite_heartbeat(Task done) {
  if (done) {
    waiters_.push_back(std::move(done));
  }
  is_expedited_ = true;
  if (timer_.is_pending()) {
    timer_.start({}, [this] { send_heartbeat(); });
  }
}

void HeartbeatSender::send_heartbeat() {
  if (context_.is_stopping) {
    return;
  }
  save_known_state();
  is_expedited_ = false;
  components_.monitors.call_method(
      kHeartbeat, build_request(), kHeartbeatTimeout,
      context_.lifetime.guard(
          [this, incarnation = context_.incarnation,
           waiter_count = waiters_.size()](const Result<proto::HeartbeatReply>& reply) {
            timer_.start(is_expedited_ ? Duration() : context_.options.heartbeat_interval,
                         [this] { send_heartbeat(); });
            if (incarnation != context_.incarnation) {
              return;
            }
            if (reply) {
              handle_reply(*reply);
              for (std::size_t count = 0; count < waiter_count; ++count) {
                std::exchange(waiters_.front(), nullptr)();
                waiters_.pop_front();
              }
            } else if (reply.error().code == ErrorCode::kConflict &&
                       !components_.registrar.is_registering()) {
              refusal_handler_(reply.error());
            } else if (reply.error().code == ErrorCode::kStaleMonitors) {
              components_.uploader.offer_archive();
            } else {
              spdlog::debug("heartbeat failed: {}", reply.error().message);
            }
          }));
}

void HeartbeatSender::save_known_state() {
  if (context_.assignment.get_disks().empty()) {
    return;
  }
  Disk& disk = *context_.assignment.get_disks().front();
  proto::DiskRecord& record = disk.get_record();
  if (record.epoch() != context_.view.get_epoch() ||
      decode_version(record.cluster_version()) != context_.view.get_version() ||
      record.generation_revision() != context_.view.get_generation_revision()) {
    record.set_cluster_version(encode_version(context_.view.get_version()));
    record.set_epoch(context_.view.get_epoch());
    record.set_generation_revision(context_.view.get_generation_revision());
    // An error ends the incarnation.
    disk.save_record();
  }
}

proto::HeartbeatRequest HeartbeatSender::build_request() {
  proto::HeartbeatRequest request;
  if (const ServerEntry* entry =
          find_value(context_.view.get_map().servers, context_.options.server_id);
      entry != nullptr && entry->site.empty()) {
    request.set_site(context_.options.site);
  }
  // The end of a refill and the deletion of a copy are reported only once the records show them.
  if (context_.assignment.is_saved()) {
    if (report_sequence_ != context_.partitions.get_change_count()) {
      report_sequence_ = context_.partitions.get_change_count();
      report_ = context_.partitions.build_report(components_.disks.get_disks());
    }
    if (completed_check_round_ != check_round_ && components_.scheduler.is_idle() &&
        have_disks_responded(components_.disks.get_disks(),
                             context_.loop.get_time() - check_start_time_)) {
      completed_check_round_ = check_round_;
    }
    *request.mutable_deleted_copies() = components_.garbage_collector.get_deleted_copies();
  }
  if (inventory_epoch_ != 0) {
    if (auto inventory = context_.partitions.build_inventory(std::exchange(inventory_epoch_, 0))) {
      *request.mutable_inventory() = std::move(*inventory);
    }
  }
  request.set_server_id(context_.options.server_id);
  request.set_incarnation(context_.incarnation);
  request.set_cluster_version(encode_version(context_.view.get_version()));
  request.set_epoch(context_.view.get_epoch());
  store_founding_id(context_.view.get_founding_id(), request);
  request.set_generation_revision(context_.view.get_generation_revision());
  request.set_complete_revision(context_.view.get_complete_revision().value_or(0));
  *request.mutable_disks() = components_.disks.build_states();
  *request.mutable_disk_heartbeat() = components_.disk_controller.build_heartbeat(
      report_sequence_ == context_.partitions.get_change_count());
  if (const DiskList& disks = context_.assignment.get_disks(); !disks.empty()) {
    request.set_archive_sequence(find_archive_disk(disks).get_record().archive().sequence());
  }
  request.set_report_sequence(report_sequence_);
  if (report_sequence_ != delivered_report_sequence_ && report_sequence_ != 0) {
    *request.mutable_report() = report_;
  }
  request.set_completed_check_round(completed_check_round_);
  *request.mutable_scrub() = components_.scrubber.build_report();
  *request.mutable_counters() = context_.counters;
  *request.mutable_samples() = context_.recorder.take_samples(context_.loop.get_time());
  if (std::string problem = components_.scheduler.get_problem(); !problem.empty()) {
    request.add_problems(std::move(problem));
  }
  return request;
}

void HeartbeatSender::handle_reply(const proto::HeartbeatReply& reply) {
  restart_silence_timer();
  if (reply.has_update()) {
    // After an error the next heartbeat states what the server lacks.
    if (context_.view.apply_update(reply.update()) && reply.update().generations().is_partial()) {
      timer_.start({}, [this] { send_heartbeat(); });
    }
  }
  context_.view.confirm_revision();
  if (context_.is_stopping) {
    return;
  }
  components_.scheduler.handle_heartbeat_reply();
  inventory_epoch_ = reply.inventory_epoch();
  delivered_report_sequence_ = reply.report_sequence();
  components_.garbage_collector.delete_copies(reply.copies_to_delete());
  components_.disk_controller.apply_orders(reply.disk_orders());

  const TimePoint now = context_.loop.get_time();
  const bool was_absent = now - std::exchange(last_reply_time_, now) >
                          kAbsenceIntervalCount * context_.options.heartbeat_interval;
  const bool is_new_check = reply.check_round() != 0 &&
                            reply.check_round() != std::exchange(check_round_, reply.check_round());
  if (is_new_check) {
    check_start_time_ = now;
  }
  if (reply.was_down()) {
    for (const PartitionId partition_id : context_.partitions.get_partitions()) {
      context_.partitions.update_progress(partition_id,
                                          std::mem_fn(&PartitionProgress::mark_incomplete));
    }
    context_.partitions.invalidate_report();
  }
  if (reply.was_down() || was_absent || is_new_check) {
    components_.scheduler.request_full_comparison();
  }
  if (reply.scrub_round() != 0 &&
      reply.scrub_round() != std::exchange(scrub_round_, reply.scrub_round())) {
    components_.scrubber.request_round(scrub_round_);
  }
}

}  // namespace kobalt
