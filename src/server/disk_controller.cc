#include "server/disk_controller.h"

#include <absl/algorithm/container.h>

#include "base/mutation.h"
#include "protocol/messages/disk_methods.h"

namespace kobalt {
namespace {

constexpr Duration kListingTimeout = std::chrono::seconds(1);
/// The monitors need a commit to delete a directive, and the new disk may be what they lack for it.
constexpr Duration kMaxAdditionDelay = std::chrono::seconds(20);

}  // namespace

DiskController::DiskController(const ReplicaContext& context, Components components)
    : context_(context),
      components_(std::move(components)),
      balancer_(context, components_.scheduler, components_.garbage_collector,
                components_.expedite_heartbeat),
      followed_disks_(summarize_disks()),
      addition_timer_(context.loop) {}

std::vector<int> DiskController::summarize_disks() const {
  std::vector<int> summary{components_.disks.has_absent_disk() ? 1 : 0};
  for (const Disk* disk : components_.disks.get_disks()) {
    if (disk->is_serving() || disk->get_status() == DiskStatus::kReadOnly) {
      summary.push_back(disk->get_index());
    }
  }
  return summary;
}

void DiskController::follow_disks() {
  const DiskSet& disks = components_.disks;
  if (disks.has_absent_disk()) {
    // What a failed disk offers for salvage may have changed.
    context_.partitions.invalidate_report();
  }
  if (std::exchange(followed_disks_, summarize_disks()) == summarize_disks()) {
    return;
  }
  balancer_.cancel_batch();
  const DiskList previous_disks = context_.assignment.get_disks();
  context_.assignment.set_disks(disks.get_disks(), disks.has_absent_disk());
  components_.scheduler.handle_row_changes(context_.partitions.follow_map(RecoveryState::kNone));
  if (context_.assignment.get_disks().size() > previous_disks.size()) {
    components_.garbage_collector.collect_all_volumes();
  }
  components_.expedite_heartbeat(nullptr);
}

void DiskController::apply_orders(const proto::DiskOrders& orders) {
  follow_salvage_order(orders.salvage());
  balancer_.apply_orders(orders);
  components_.disks.apply_key_orders(orders.keys());
  apply_directives(orders);
  context_.peers.set_given_up_peers(
      {orders.given_up_server_ids().begin(), orders.given_up_server_ids().end()});
  if (orders.was_duplicate_refused() && !is_mutated("identity_idle_disks_keep_position")) {
    // Once the monitors have seen the new positions, no copy of the disks passes its check.
    for (Disk* disk : context_.assignment.get_disks()) {
      disk->save_record();
    }
  }
  const auto is_short = [](const PartitionRow& row) { return row.replicas.size() < kReplicaCount; };
  const bool is_refilling = std::ranges::count(components_.disks.get_disks(), DiskStatus::kFailed,
                                               &Disk::get_status) == 0 ||
                            !context_.partitions.is_settled() ||
                            std::ranges::any_of(context_.view.get_map().rows, is_short);
  components_.disks.release_disks(
      {orders.released_disk_ids().begin(), orders.released_disk_ids().end()}, is_refilling);
  if (components_.disks.has_unknown_disk() && !std::exchange(is_fetching_removed_disks_, true)) {
    fetch_removed_disks([this] { is_fetching_removed_disks_ = false; });
  }
}

void DiskController::fetch_removed_disks(Task done) {
  proto::ListDisksRequest request;
  request.set_server_id(context_.options.server_id);
  request.set_lists_removed_disks(true);
  components_.monitors.call_method(
      kListDisks, request, kListingTimeout,
      context_.lifetime.guard(
          [this, done = std::move(done)](const Result<proto::ListDisksReply>& reply) mutable {
            if (reply) {
              components_.disks.learn_removed_disks(reply->removed_disk_ids());
            }
            done();
          }));
}

void DiskController::add_disk(const proto::AddDiskRequest& request, Responder responder) {
  if (request.server_id() != context_.options.server_id) {
    responder.send_error({ErrorCode::kUnavailable, "another server answers at its address"});
    return;
  }
  waiting_additions_.emplace_back(request.path(), std::move(responder));
  if (!may_have_ended_removal_) {
    start_additions();
  } else if (!addition_timer_.is_pending()) {
    addition_timer_.start(kMaxAdditionDelay, [this] { start_additions(); });
  }
}

void DiskController::start_additions() {
  addition_timer_.cancel();
  for (auto& addition : std::exchange(waiting_additions_, {})) {
    fetch_removed_disks([this, addition = std::move(addition)]() mutable {
      components_.disks.add_disk(addition.first, [responder = std::move(addition.second)](
                                                     const Result<void>& result) mutable {
        responder.send_result(result.map([] { return proto::Empty(); }));
      });
    });
  }
}

void DiskController::apply_directives(const proto::DiskOrders& orders) {
  absl::btree_set<std::uint64_t> given_up_disk_ids;
  for (const proto::DiskDirective& directive : orders.directives()) {
    if (directive.is_data_loss_confirmed()) {
      given_up_disk_ids.insert(directive.disk_id());
    }
  }
  components_.disks.set_given_up_disks(std::move(given_up_disk_ids));
  for (Disk* disk : context_.assignment.get_disks()) {
    const auto found =
        std::ranges::find(orders.directives(), disk->get_disk_id(), &proto::DiskDirective::disk_id);
    const bool was_draining = disk->is_draining();
    disk->apply_directive(found == orders.directives().end() ? proto::DiskDirective() : *found);
    if (found == orders.directives().end() || found->goal() != proto::DISK_GOAL_REMOVE) {
      components_.disks.restore_path(*disk);
    }
    if (disk->is_draining() != was_draining) {
      context_.partitions.invalidate_report();
    }
  }
  may_have_ended_removal_ = false;
  for (const proto::DiskDirective& directive : orders.directives()) {
    if (directive.goal() != proto::DISK_GOAL_REMOVE &&
        directive.goal() != proto::DISK_GOAL_ENCRYPT) {
      continue;
    }
    const proto::DiskHeartbeat heartbeat = build_heartbeat(false);
    const auto report =
        std::ranges::find(heartbeat.disks(), directive.disk_id(), &proto::DiskReport::disk_id);
    const bool is_released =
        report != heartbeat.disks().end() && report->partition_count() == 0 &&
        (!report->is_registered() ||
         absl::c_linear_search(orders.released_disk_ids(), directive.disk_id()));
    if (directive.goal() == proto::DISK_GOAL_ENCRYPT) {
      components_.disks.continue_conversion(directive.disk_id(), is_released);
      continue;
    }
    may_have_ended_removal_ =
        may_have_ended_removal_ || is_released || report == heartbeat.disks().end();
    if (is_released) {
      remove_path(directive, *report);
    }
  }
  if (!may_have_ended_removal_) {
    start_additions();
  }
}

void DiskController::remove_path(const proto::DiskDirective& directive,
                                 const proto::DiskReport& report) {
  if (report.path().empty()) {
    return;
  }
  const auto [entry, is_first] = removal_sequences_.try_emplace(directive.disk_id());
  const bool is_repeated =
      std::exchange(entry->second, directive.sequence()) == directive.sequence();
  // A directive outlasts the removal, and must not undo a later `disk add`. Only that lists a disk
  // again that has left the registration. The path of an unseen disk is a guess.
  if (is_first || (!report.is_unseen() && (report.is_registered() || !is_repeated))) {
    components_.disks.remove_path(report.path());
  }
}

proto::DiskHeartbeat DiskController::build_heartbeat(bool is_report_current) const {
  proto::DiskHeartbeat heartbeat = components_.disks.build_heartbeat();
  const std::vector<PartitionId>& partition_ids = context_.partitions.get_partitions();
  const std::vector<DiskLoad> loads = context_.assignment.compute_loads(partition_ids);
  std::size_t missing_count = partition_ids.size();
  std::vector<proto::DiskReport*> absent_reports;
  for (proto::DiskReport& report : *heartbeat.mutable_disks()) {
    const DiskList& disks = context_.assignment.get_disks();
    if (const auto disk = std::ranges::find(disks, report.disk_id(), &Disk::get_disk_id);
        disk != disks.end()) {
      report.set_partition_count(loads[disk - disks.begin()].partition_count);
      missing_count -= report.partition_count();
    } else if (report.is_registered()) {
      absent_reports.push_back(&report);
    }
  }
  // Which absent disk holds a partition is not always known, so they get equal shares. These are
  // rounded up, because a count of 0 lets the monitors release the disk.
  for (proto::DiskReport* report : absent_reports) {
    const std::size_t remainder =
        is_mutated("r10_release_one_of_several_disks") ? 0 : absent_reports.size() - 1;
    report->set_partition_count((missing_count + remainder) / absent_reports.size());
  }
  if (auto keys = components_.disks.get_keys().build_heartbeat()) {
    *heartbeat.mutable_keys() = std::move(*keys);
  }
  heartbeat.set_is_balancing(balancer_.is_balancing() || components_.disks.needs_registration());
  if (is_report_current && is_salvage_step_complete()) {
    heartbeat.set_completed_salvage_step_id(salvage_order_.step_id());
  }
  return heartbeat;
}

void DiskController::follow_salvage_order(const proto::SalvageOrder& order) {
  if (order.step_id() != salvage_order_.step_id()) {
    salvage_order_ = order;
    salvage_merge_.reset();
    salvaged_partitions_.clear();
    std::ranges::copy_if(order.partition_ids(), std::back_inserter(salvaged_partitions_),
                         [&](PartitionId id) { return id < context_.view.get_map().rows.size(); });
    std::ranges::sort(salvaged_partitions_);
    context_.partitions.hold_partitions(salvaged_partitions_);
    if (order.step_id() == 0) {
      components_.disks.finish_salvage();
      return;
    }
    ++salvage_opening_count_;
    components_.disks.start_salvage(salvaged_partitions_,
                                    context_.lifetime.guard([this] { --salvage_opening_count_; }));
  }
  if (order.merge_epoch() != 0 && order.merge_epoch() <= context_.view.get_epoch() &&
      !salvage_merge_ && salvage_opening_count_ == 0 && !components_.disks.needs_registration()) {
    begin_salvage_merge();
  }
}

void DiskController::begin_salvage_merge() {
  balancer_.cancel_batch();
  for (const PartitionId partition_id : salvaged_partitions_) {
    if (context_.partitions.has_copy(partition_id)) {
      context_.assignment.clear_failure(partition_id);
    }
  }
  // The copies of a later round stay held, which keeps them from being deleted.
  std::vector<PartitionId> waiting = salvaged_partitions_;
  std::erase_if(waiting, [&](PartitionId id) { return context_.partitions.is_member(id); });
  context_.partitions.hold_partitions(waiting);
  components_.scheduler.handle_row_changes(
      context_.partitions.restart_partitions(salvaged_partitions_, RecoveryState::kDiskPassed));
  salvage_merge_.emplace(context_, salvaged_partitions_);
}

bool DiskController::is_salvage_step_complete() const {
  if (salvage_order_.merge_epoch() == 0) {
    return salvage_opening_count_ == 0 && !components_.disks.needs_registration();
  }
  return salvage_merge_ && salvage_merge_->is_complete();
}

}  // namespace kobalt
