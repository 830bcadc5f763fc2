#include "server/disk/disk_set.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <limits>

#include "base/concurrent.h"
#include "base/content_hash.h"
#include "base/mutation.h"
#include "placement/space_usage.h"
#include "server/disk/partition_bitmap.h"
#include "server/disk/rollback_check.h"

namespace kobalt {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(500);
constexpr const char* kUnknownDiskMessage =
    "it may have served, and the monitors have no record of it; was etcd wiped or restored from a "
    "backup? If no cluster needs the disk, run `kobalt disk erase --cluster-is-gone`";

Error make_rollback_error() {
  return {ErrorCode::kCorrupted, "it has lost writes that it had confirmed"};
}

Error make_conversion_error() {
  return {ErrorCode::kCorrupted, "it is not encrypted, and is erased once nothing on it is needed"};
}

/// `action` is callable as (Disk*, Task done).
template <typename Action>
void run_on_disks(const DiskList& disks, Action action, Task done) {
  run_concurrently(
      disks.size(),
      [&](std::size_t index, Callback<void> finish) {
        action(disks[index], [finish = std::move(finish)]() mutable { finish({}); });
      },
      [done = std::move(done)](const Result<void>& /*result*/) mutable { done(); });
}

void open_disks(const DiskList& disks, OpenMode mode, Task done) {
  run_on_disks(
      disks, [mode](Disk* disk, Task finish) { disk->open_disk(mode, std::move(finish)); },
      std::move(done));
}

}  // namespace

DiskSet::DiskSet(EventLoop& loop, ClusterId cluster_id, const ServerOptions& options,
                 ClusterView& view, std::function<void()> change_handler)
    : view_(view),
      keys_(loop, options),
      context_{.loop = loop,
               .cluster_id = cluster_id,
               .options = options,
               .keys = keys_,
               .find_user = [this](std::uint64_t disk_id) { return find_user(disk_id); },
               .is_retired = [this](std::uint64_t disk_id) { return is_retired(disk_id); },
               .check_disk = [this](const Disk& disk) { return check_disk(disk); },
               .get_memory_limits = [this] { return divide_memory(); },
               .handle_change = std::move(change_handler)},
      maintenance_timer_(loop) {
  KOBALT_CHECK(!options.disk_paths.empty() && options.disk_paths.size() <= kMaxDiskCount);
  for (const std::string& path : options.disk_paths) {
    disks_.push_back(&disk_storage_.emplace_back(context_, disks_.size(), path));
  }
  if (proto::DiskPaths paths; paths.ParseFromString(options.saved_path_changes)) {
    learn_paths(paths);
  }
  view.call_at_version(kMinPeerVersion, [this] { context_.is_finalized = true; });
  view.call_at_version(ClusterVersion::kVersion4,
                       [this] { context_.may_record_signatures = true; });
  maintenance_timer_.start(kMaintenanceInterval, [this] { maintain_disks(); });
}

Disk& DiskSet::find_or_add_disk(const std::string& path) {
  const auto disk = std::ranges::find(disks_, path, &Disk::get_path);
  return disk != disks_.end()
             ? **disk
             : *disks_.emplace_back(&disk_storage_.emplace_back(context_, disks_.size(), path));
}

const proto::DiskState* DiskSet::find_registered(std::uint64_t disk_id) const {
  const auto state = std::ranges::find(registration_.disks(), disk_id, &proto::DiskState::disk_id);
  return state == registration_.disks().end() ? nullptr : &*state;
}

const Disk* DiskSet::find_device(std::uint64_t disk_id) const {
  const DiskList matches =
      select_disks(disks_, [&](const Disk* disk) { return disk->get_disk_id() == disk_id; });
  return matches.empty() ? nullptr : std::ranges::max(matches, {}, &Disk::get_status);
}

const Disk* DiskSet::find_user(std::uint64_t disk_id) const {
  const auto user =
      std::ranges::find_if(disks_, [&](const Disk* disk) { return disk->is_using(disk_id); });
  return user == disks_.end() ? nullptr : *user;
}

bool DiskSet::is_needed(std::uint64_t disk_id) const {
  return find_registered(disk_id) != nullptr && !released_disk_ids_.contains(disk_id);
}

bool DiskSet::is_configured(const Disk& disk) const {
  return disk.get_index() < context_.options.disk_paths.size();
}

bool DiskSet::is_listed(const Disk& disk) const {
  return absl::c_linear_search(paths_.added(), disk.get_path()) ||
         (is_configured(disk) && !absl::c_linear_search(paths_.removed(), disk.get_path()));
}

MemoryLimits DiskSet::divide_memory() const {
  const auto uses_memory = [this](const Disk* disk) {
    return disk->get_status() >= DiskStatus::kReadOnly || is_listed(*disk);
  };
  const auto disk_count = std::max<std::uint64_t>(std::ranges::count_if(disks_, uses_memory), 1);
  const ServerOptions& options = context_.options;
  return {options.store.index_cache_bytes * options.disk_paths.size() / disk_count,
          options.store.read_index_bytes * options.disk_paths.size() / disk_count};
}

bool DiskSet::has_absent_disk() const {
  return std::ranges::any_of(registration_.disks(), [&](const proto::DiskState& state) {
    const Disk* disk = find_device(state.disk_id());
    return disk == nullptr || !disk->is_serving();
  });
}

bool DiskSet::has_offline_disk() const {
  return std::ranges::any_of(build_heartbeat().disks(), [&](const proto::DiskReport& report) {
    return is_needed(report.disk_id()) && report.condition() == proto::DISK_OFFLINE &&
           !given_up_disk_ids_.contains(report.disk_id());
  });
}

bool DiskSet::are_absent_disks_given_up() const {
  return has_absent_disk() &&
         std::ranges::all_of(registration_.disks(), [&](const proto::DiskState& state) {
           const Disk* disk = find_device(state.disk_id());
           return (disk != nullptr && disk->is_serving()) ||
                  given_up_disk_ids_.contains(state.disk_id());
         });
}

bool DiskSet::lacks_registered_disks() const {
  return !registration_.disks().empty() &&
         std::ranges::none_of(registration_.disks(), [&](const proto::DiskState& state) {
           return find_device(state.disk_id()) != nullptr;
         });
}

const Disk* DiskSet::find_failed_disk() const {
  const auto failed = std::ranges::find_if(disks_, [&](const Disk* disk) {
    return disk->get_status() == DiskStatus::kFailed && is_needed(disk->get_disk_id());
  });
  return failed == disks_.end() ? nullptr : *failed;
}

const Disk* DiskSet::find_forgotten_disk() const {
  const auto forgotten = std::ranges::find_if(disks_, [&](const Disk* disk) {
    return registration_.incarnation() == 0 && is_listed(*disk) && disk->may_have_served();
  });
  return forgotten == disks_.end() ? nullptr : *forgotten;
}

bool DiskSet::is_retired(std::uint64_t disk_id) const {
  return absl::c_linear_search(registration_.retired_disk_ids(), disk_id) ||
         (has_registration_ && keys_.is_erased(disk_id) && find_registered(disk_id) == nullptr);
}

bool DiskSet::is_unknown(const Disk& disk) const {
  const std::uint64_t disk_id = disk.get_disk_id();
  if (!disk.may_have_served() || find_registered(disk_id) != nullptr ||
      known_disk_ids_.contains(disk_id) || is_retired(disk_id)) {
    return false;
  }
  // An interrupted erasure has destroyed the record that would show that it never served.
  if (disk.is_labeled_for_erasure()) {
    return false;
  }
  // A cluster of release 0.2.0 has founding_id=0, and no record of its earlier removals. The disks
  // of a later founding are given up by the recovery of this one.
  const std::optional<std::uint64_t> founding_id = view_.get_founding_id();
  return !founding_id || disk.get_record().founding_id() < *founding_id;
}

bool DiskSet::is_confirmed_unknown(const Disk& disk) const {
  return has_removed_disk_list_ && is_unknown(disk);
}

Result<void> DiskSet::check_addable(const Disk& disk) const {
  const bool is_unusable =
      disk.get_status() != DiskStatus::kOpen && disk.get_formattable_bytes() == 0;
  if (is_unusable || is_confirmed_unknown(disk)) {
    return make_error(ErrorCode::kFailedPrecondition, "disk {} is refused: {}", disk.get_path(),
                      is_unusable ? disk.get_error().message : kUnknownDiskMessage);
  }
  return {};
}

bool DiskSet::has_unknown_disk() const {
  return std::ranges::any_of(
      disks_, [this](const Disk* disk) { return is_listed(*disk) && is_unknown(*disk); });
}

void DiskSet::learn_removed_disks(const google::protobuf::RepeatedField<std::uint64_t>& disk_ids) {
  known_disk_ids_.insert(disk_ids.begin(), disk_ids.end());
  has_removed_disk_list_ = true;
  context_.handle_change();
}

bool DiskSet::may_format(const Disk& disk) const {
  return !disk.needs_erasure() && may_overwrite(disk);
}

bool DiskSet::may_overwrite(const Disk& disk) const {
  if (disk.get_formattable_bytes() == 0 || !is_listed(disk) || is_unknown(disk)) {
    return false;
  }
  if (is_needed(disk.get_disk_id())) {
    return is_mutated("r10_format_needed_disk");
  }
  if (disk.get_status() == DiskStatus::kBlank) {
    // A registered disk that no path shows now may be this device, returning zeros for a while.
    return std::ranges::none_of(registration_.disks(), [&](const proto::DiskState& state) {
      const Disk* device = find_device(state.disk_id());
      return is_needed(state.disk_id()) &&
             (device == nullptr || device->get_status() < DiskStatus::kFailed);
    });
  }
  // Monitors that have lost their state do not know that the disk is needed.
  if (!is_registered_ && (find_forgotten_disk() != nullptr ||
                          check_rollback(disk.get_record(), disk.build_state(), registration_) ==
                              RollbackVerdict::kAheadOfMonitors)) {
    return false;
  }
  SpaceUsage space{.used_bytes = disk.build_state().used_bytes()};
  for (const Disk* open_disk : select_open_disks(disks_)) {
    space.capacity_bytes +=
        open_disk->is_draining() ? 0 : open_disk->build_state().capacity_bytes();
    space.used_bytes += open_disk->build_state().used_bytes();
  }
  return !is_refilling_ || space.capacity_bytes == 0 || space.is_nearly_full();
}

bool DiskSet::can_refill() const {
  SpaceUsage space;
  for (const Disk* disk : disks_) {
    const std::uint64_t capacity_bytes =
        disk->is_serving() ? disk->build_state().capacity_bytes() : disk->get_formattable_bytes();
    const bool is_excluded = disk->is_serving() ? disk->is_draining() : is_confirmed_unknown(*disk);
    space.capacity_bytes += is_listed(*disk) && !is_excluded ? capacity_bytes : 0;
  }
  std::uint64_t registered_capacity_bytes = 0;
  for (const proto::DiskState& state : registration_.disks()) {
    const Disk* disk = find_device(state.disk_id());
    const bool is_known = disk != nullptr && disk->build_state().capacity_bytes() > 0;
    space.used_bytes += is_known ? disk->build_state().used_bytes() : state.used_bytes();
    registered_capacity_bytes += state.capacity_bytes();
  }
  return space.capacity_bytes > 0 &&
         (!space.is_nearly_full() || space.capacity_bytes >= registered_capacity_bytes);
}

proto::DiskHeartbeat DiskSet::build_heartbeat() const {
  proto::DiskHeartbeat heartbeat;
  DiskList unregistered = select_disks(disks_, [&](const Disk* disk) {
    return is_listed(*disk) && find_registered(disk->get_disk_id()) == nullptr;
  });
  for (const proto::DiskState& state : registration_.disks()) {
    const Disk* disk = find_device(state.disk_id());
    const bool is_unseen = disk == nullptr;
    // A disk that has not been seen was probably at a path that now has none.
    if (const auto vacant = std::ranges::find(unregistered, 0U, &Disk::get_disk_id);
        disk == nullptr && vacant != unregistered.end()) {
      disk = *vacant;
      unregistered.erase(vacant);
    }
    proto::DiskReport& report = *heartbeat.add_disks();
    if (disk != nullptr) {
      report = disk->build_report();
    } else {
      report.set_error("it is at none of the server's paths");
    }
    report.set_disk_id(state.disk_id());
    report.set_is_registered(true);
    report.set_is_unseen(is_unseen);
    if (report.capacity_bytes() == 0) {
      report.set_capacity_bytes(state.capacity_bytes());
      report.set_used_bytes(state.used_bytes());
    }
  }
  for (const Disk* disk : unregistered) {
    proto::DiskReport& report = *heartbeat.add_disks() = disk->build_report();
    if (is_confirmed_unknown(*disk)) {
      report.set_error(kUnknownDiskMessage);
    }
    if (report.disk_id() == 0) {
      report.set_disk_id(compute_content_hash(to_byte_span(disk->get_path())) +
                         context_.options.server_id);
    }
  }
  heartbeat.set_can_refill(can_refill());
  return heartbeat;
}

google::protobuf::RepeatedPtrField<proto::DiskState> DiskSet::build_states() const {
  google::protobuf::RepeatedPtrField<proto::DiskState> states;
  for (const Disk* disk : disks_) {
    if (proto::DiskState state = disk->build_served_state();
        find_registered(state.disk_id()) != nullptr) {
      *states.Add() = std::move(state);
    }
  }
  return states;
}

Result<void> DiskSet::check_disk(const Disk& disk) {
  for (Disk* other : disks_) {
    if (other != &disk && other->get_disk_id() == disk.get_disk_id()) {
      other->forget_identity();
    }
  }
  view_.learn_version(disk.get_record().cluster_version());
  if (!has_registration_) {
    return {};
  }
  adopt_later_registration(disk);
  const RollbackVerdict verdict =
      check_rollback(disk.get_record(), disk.build_state(), registration_);
  for (auto& [credential_id, reports] : client_positions_) {
    // A rollback that the monitors already know of needs no new registration.
    if (verdict != RollbackVerdict::kRolledBack &&
        reports.check_recorded_positions(disk.get_record(), context_.is_finalized)) {
      condemned_disk_ids_.insert(disk.get_disk_id());
    }
  }
  const auto has_seen_later_state = [&](const Disk* other) {
    const proto::DiskState served = other->build_served_state();
    return served.disk_id() == disk.get_disk_id() &&
           served.log_position() > disk.build_state().log_position() &&
           !is_mutated("r10_forget_position_of_offline_disk");
  };
  if (verdict == RollbackVerdict::kRolledBack || condemned_disk_ids_.contains(disk.get_disk_id()) ||
      std::ranges::any_of(disks_, has_seen_later_state)) {
    return tl::unexpected(make_rollback_error());
  }
  if (verdict == RollbackVerdict::kUnregistered &&
      (has_any_partition(disk.get_record().partitions()) || !is_listed(disk) ||
       removed_disk_ids_.contains(disk.get_disk_id()))) {
    return make_error(ErrorCode::kCorrupted,
                      "its copies are outdated; it is erased once they are fully replicated");
  }
  const bool has_left =
      verdict == RollbackVerdict::kUnregistered || released_disk_ids_.contains(disk.get_disk_id());
  if (has_left && keys_.is_enabled() && !disk.is_encrypted()) {
    return tl::unexpected(make_conversion_error());
  }
  if (is_retired(disk.get_disk_id()) && !is_mutated("keys_retired_disk_registers")) {
    return make_error(ErrorCode::kCorrupted, "it has left the server, and gets a new key");
  }
  return {};
}

bool DiskSet::probe_removed_paths() {
  for (const std::string& path : paths_.removed()) {
    if (std::ranges::count(disks_, path, &Disk::get_path) == 0 && disks_.size() < kMaxDiskCount) {
      ++removed_path_probe_count_;
      find_or_add_disk(path).open_disk(OpenMode::kProbe, [this] { --removed_path_probe_count_; });
    }
  }
  return removed_path_probe_count_ > 0;
}

bool DiskSet::erase_key_slots(std::uint64_t disk_id) {
  if (keys_.find_key(disk_id) && probe_removed_paths()) {
    return true;
  }
  const auto disk = std::ranges::find(disks_, disk_id, &Disk::get_disk_id);
  if (disk != disks_.end() && key_slot_erasures_.try_emplace(disk_id, false).second) {
    (*disk)->open_disk(OpenMode::kEraseKeySlots,
                       [this, disk_id] { key_slot_erasures_[disk_id] = true; });
  }
  return key_slot_erasures_.contains(disk_id) && !key_slot_erasures_.at(disk_id);
}

void DiskSet::apply_key_orders(proto::KeyOrders orders) {
  auto& disk_ids = *orders.mutable_disk_ids_to_erase();
  const auto is_in_use = [this](std::uint64_t disk_id) {
    return find_registered(disk_id) != nullptr || find_user(disk_id) != nullptr ||
           erase_key_slots(disk_id);
  };
  disk_ids.erase(std::remove_if(disk_ids.begin(), disk_ids.end(), is_in_use), disk_ids.end());
  keys_.apply_orders(orders);
  for (const Disk* disk : disks_) {
    if (!disk_ids.empty() && !disk->is_opening() && !must_remember_removal(*disk) &&
        absl::c_linear_search(paths_.removed(), disk->get_path())) {
      set_listed(*disk, false);
    }
  }
}

void DiskSet::continue_conversion(std::uint64_t disk_id, bool is_released) {
  for (Disk* disk : select_open_disks(disks_)) {
    if (disk->get_disk_id() != disk_id || disk->is_encrypted() || !keys_.is_enabled()) {
      continue;
    }
    if (!disk->reserve_key()) {
      keys_.save_keys([](const Result<void>& /*result*/) {});
    } else if (is_released) {
      disk->close_disk(make_conversion_error());
    }
  }
}

void DiskSet::learn_paths(const proto::DiskPaths& paths) {
  if (paths.revision() <= paths_.revision()) {
    return;
  }
  paths_ = paths;
  context_.options.save_path_changes(paths_.SerializeAsString());
  for (const std::string& path : paths.added()) {
    if (disks_.size() < kMaxDiskCount) {
      find_or_add_disk(path);
    }
  }
}

bool DiskSet::must_remember_removal(const Disk& disk) const {
  return is_configured(disk) || keys_.find_key(disk.get_labeled_disk_id()).has_value();
}

void DiskSet::set_listed(const Disk& disk, bool is_listed) {
  const std::string& path = disk.get_path();
  for (auto* list : {paths_.mutable_added(), paths_.mutable_removed()}) {
    list->erase(std::remove(list->begin(), list->end(), path), list->end());
  }
  if (is_listed ? !is_configured(disk) : must_remember_removal(disk)) {
    is_listed ? paths_.add_added(path) : paths_.add_removed(path);
  }
  paths_.set_revision(paths_.revision() + 1);
  context_.options.save_path_changes(paths_.SerializeAsString());
}

void DiskSet::inspect_paths(Callback<void> callback) {
  open_disks(disks_, OpenMode::kInspect,
             [this, callback = std::move(callback)]() mutable { callback(validate_paths()); });
}

void DiskSet::open_new_paths(Task done) {
  for (const Disk* disk : select_open_disks(disks_)) {
    learn_paths(disk->get_record().paths());
  }
  const auto first_index = static_cast<std::ptrdiff_t>(tried_disk_count_);
  if (std::exchange(tried_disk_count_, disks_.size()) == disks_.size()) {
    done();
    return;
  }
  open_disks({disks_.begin() + first_index, disks_.end()}, OpenMode::kProbe,
             [this, done = std::move(done)]() mutable { open_new_paths(std::move(done)); });
}

void DiskSet::reopen_disks(Task done) {
  run_on_disks(select_open_disks(disks_), std::mem_fn(&Disk::reopen_disk), std::move(done));
}

Result<void> DiskSet::validate_paths() const {
  const auto is_refused = [](const Disk* disk) {
    return disk->get_status() == DiskStatus::kOffline &&
           disk->get_error().code == ErrorCode::kFailedPrecondition;
  };
  // A refused disk must not stop the others, unless it is a copy of one, which may be the older.
  const bool has_own_disk = std::ranges::any_of(
      disks_, [&](const Disk* disk) { return disk->has_own_label() && !is_refused(disk); });
  std::size_t unavailable_count = 0;
  for (const Disk* disk : disks_) {
    if (disk->get_status() != DiskStatus::kOffline) {
      continue;
    }
    const Error& error = disk->get_error();
    if ((is_refused(disk) && is_configured(*disk) && is_listed(*disk) &&
         (!has_own_disk || find_user(disk->get_labeled_disk_id()) != nullptr)) ||
        (error.code == ErrorCode::kUnavailable && ++unavailable_count == disks_.size())) {
      return make_error(error.code, "cannot use disk {}: {}", disk->get_path(), error.message);
    }
  }
  return {};
}

Result<void> DiskSet::validate_keys() const {
  const auto needs_key = [this](const Disk* disk) {
    return disk->get_status() == DiskStatus::kOffline && disk->lacks_key() &&
           !is_retired(disk->get_labeled_disk_id());
  };
  const auto locked = std::ranges::find_if(disks_, needs_key);
  if (locked != disks_.end() && std::ranges::all_of(disks_, [&](const Disk* disk) {
        return needs_key(disk) || (disk->get_status() == DiskStatus::kOffline &&
                                   disk->get_error().code == ErrorCode::kUnavailable);
      })) {
    return make_error(ErrorCode::kUnavailable, "cannot use disk {}: {}", (*locked)->get_path(),
                      (*locked)->get_error().message);
  }
  return {};
}

void DiskSet::add_disk(const std::string& path, Callback<void> callback) {
  if (!context_.is_finalized || !path.starts_with('/') || disks_.size() == kMaxDiskCount) {
    callback(make_error(ErrorCode::kFailedPrecondition,
                        "adding a disk requires an absolute path, a finalized upgrade and fewer "
                        "than {} paths since the server started",
                        kMaxDiskCount));
    return;
  }
  Disk& disk = find_or_add_disk(path);
  disk.open_disk(OpenMode::kProbe, [this, &disk, callback = std::move(callback)]() mutable {
    if (const Result<void> validity = check_addable(disk); !validity) {
      callback(validity);
      disk.release_device();
      return;
    }
    if (!is_listed(disk)) {
      set_listed(disk, true);
    }
    context_.handle_change();
    callback({});
  });
}

void DiskSet::record_client_position(std::uint64_t credential_id,
                                     const proto::DiskPosition& position) {
  if (position.incarnation() > registration_.incarnation() ||
      position.disk_index() >= kMaxDiskCount) {
    return;
  }
  PositionReports& reports = client_positions_[credential_id];
  reports.record_position(position);
  for (Disk* disk : select_open_disks(disks_)) {
    if (reports.check_position(disk->get_record(), position, context_.is_finalized)) {
      condemned_disk_ids_.insert(disk->get_disk_id());
      disk->close_disk(make_rollback_error());
    }
  }
}

void DiskSet::release_disks(absl::btree_set<std::uint64_t> disk_ids, bool is_refilling) {
  released_disk_ids_ = std::move(disk_ids);
  is_refilling_ = is_refilling;
  context_.handle_change();
}

void DiskSet::start_salvage(std::span<const PartitionId> partition_ids, Task done) {
  const auto holds_copy = [&](const Disk* disk) {
    return is_needed(disk->get_disk_id()) &&
           std::ranges::any_of(partition_ids, std::bind_front(&Disk::can_salvage, disk));
  };
  open_disks(select_disks(disks_, holds_copy), OpenMode::kSalvage, std::move(done));
}

void DiskSet::finish_salvage() {
  for (Disk* disk : disks_) {
    if (disk->get_status() == DiskStatus::kReadOnly) {
      disk->close_disk(disk->get_error());
    }
  }
}

bool DiskSet::close_permanently() {
  context_.is_stopping = true;
  for (Disk* disk : disks_) {
    disk->close_disk({ErrorCode::kUnavailable, "the server is stopping"});
  }
  return std::ranges::all_of(disks_, &Disk::is_quiescent) &&
         std::ranges::none_of(disks_, &Disk::is_opening);
}

void DiskSet::maintain_disks() {
  maintenance_timer_.start(kMaintenanceInterval, [this] { maintain_disks(); });
  if (tried_disk_count_ == 0) {
    return;
  }
  for (Disk* disk : disks_) {
    if (disk->is_serving()) {
      disk->maintain_store();
      if (const std::optional<std::uint64_t> revision = view_.get_complete_revision()) {
        disk->settle_generations(*revision, view_.is_enabled(Feature::kEndedGenerations));
      }
    } else if (!is_listed(*disk) && !has_absent_disk()) {
      disk->release_device();
    } else if (has_registration_ && disk->needs_erasure() && !disk->is_opening() &&
               disk->is_quiescent() && find_registered(disk->get_disk_id()) == nullptr &&
               may_overwrite(*disk)) {
      // Each `disk add` postpones the next probe, so the erasure does not wait for that.
      disk->open_disk(OpenMode::kErase, [] {});
    } else if (disk->is_probe_due()) {
      disk->open_disk(OpenMode::kProbe, [] {});
    }
  }
}

bool DiskSet::needs_registration() const {
  const auto is_outdated = [&](const proto::DiskState& state) {
    return released_disk_ids_.contains(state.disk_id()) ||
           condemned_disk_ids_.contains(state.disk_id());
  };
  const auto is_waiting = [&](const Disk* disk) {
    return (disk->get_status() == DiskStatus::kOpen && !disk->is_serving()) || may_format(*disk);
  };
  return paths_.revision() != registration_.disk_paths().revision() ||
         std::ranges::any_of(registration_.disks(), is_outdated) ||
         std::ranges::any_of(disks_, is_waiting);
}

void DiskSet::restore_lost_registration() {
  const DiskList listed = select_disks(disks_, [&](const Disk* disk) { return is_listed(*disk); });
  // A disk that the registration omitted would be erased when it opens.
  if (const proto::Registration last = derive_registration(select_open_disks(listed));
      last.disks_size() == std::ssize(listed)) {
    registration_.MergeFrom(last);
  }
}

void DiskSet::adopt_later_registration(const Disk& disk) {
  const proto::Registration& stored = disk.get_record().registration();
  if (registration_.has_recovered_incarnation() &&
      stored.incarnation() > registration_.recovered_incarnation()) {
    registration_.set_recovered_incarnation(stored.incarnation());
    registration_.set_incarnation(std::max(registration_.incarnation(), stored.incarnation()));
    *registration_.mutable_disks() = stored.disks();
  }
}

void DiskSet::set_registration(proto::Registration registration) {
  registration_ = std::move(registration);
  for (const proto::DiskState& state : registration_.disks()) {
    known_disk_ids_.insert(state.disk_id());
  }
  keys_.learn_recovery_key(registration_.recovery_public_key());
  for (const Disk* disk : select_open_disks(disks_)) {
    adopt_later_registration(*disk);
  }
  if (registration_.may_be_lost() && registration_.incarnation() == 0 &&
      std::ranges::any_of(select_open_disks(disks_), [](const Disk* disk) {
        return disk->get_record().cluster_version() != proto::CLUSTER_VERSION_1;
      })) {
    restore_lost_registration();
  }
  has_registration_ = true;
  context_.is_ownership_unconfirmed = false;
  learn_paths(registration_.disk_paths());
  for (Disk* disk : select_open_disks(disks_)) {
    if (disk->is_serving() || disk->is_reinstated()) {
      continue;
    }
    if (const Result<void> verdict = check_disk(*disk); !verdict) {
      disk->close_disk(verdict.error());
    }
  }
}

void DiskSet::prepare_disks(Task done) {
  const bool have_all_failed = disks_.size() > 1 && select_open_disks(disks_).empty();
  for (Disk* disk : disks_) {
    if (!released_disk_ids_.contains(disk->get_disk_id())) {
      continue;
    }
    // If all disks failed together, the cause is the controller or a restore, and not each disk.
    if (disk->get_status() == DiskStatus::kFailed && !have_all_failed && context_.is_finalized &&
        disk->get_error().message != make_conversion_error().message) {
      defects_[disk->get_index()] = disk->get_error().message;
    }
  }
  const DiskList unneeded =
      select_disks(disks_, [&](const Disk* disk) { return may_format(*disk); });
  for (const Disk* disk : unneeded) {
    if (disk->get_status() == DiskStatus::kBlank && !disk->was_erased()) {
      defects_.erase(disk->get_index());
    }
  }
  // A device that has only lost its header looks blank too.
  const auto is_lost_unencrypted_disk = [this](const proto::DiskState& state) {
    const Disk* device = find_device(state.disk_id());
    return !keys_.find_key(state.disk_id()) && !keys_.is_erased(state.disk_id()) &&
           (device == nullptr || device->get_status() == DiskStatus::kBlank);
  };
  const bool may_blank_disk_have_data =
      keys_.is_enabled() && !context_.options.was_cluster_founded_encrypted &&
      std::ranges::any_of(registration_.disks(), is_lost_unencrypted_disk);
  const auto format_disk = [may_blank_disk_have_data](Disk* disk, Task finish) {
    const bool needs_erasure =
        may_blank_disk_have_data && disk->get_status() == DiskStatus::kBlank && !disk->was_erased();
    disk->open_disk(needs_erasure ? OpenMode::kLabelForErasure : OpenMode::kFormat,
                    std::move(finish));
  };
  run_on_disks(unneeded, format_disk, [this, unneeded, done = std::move(done)]() mutable {
    for (Disk* disk : select_open_disks(unneeded)) {
      if (disk->get_record().incarnations().empty()) {
        known_disk_ids_.insert(disk->get_disk_id());
      }
      if (const auto defect = defects_.extract(disk->get_index())) {
        disk->get_record().set_defect("it failed before: " + defect.mapped());
      }
    }
    done();
  });
}

void DiskSet::remove_path(const std::string& path) {
  const auto disk = std::ranges::find(disks_, path, &Disk::get_path);
  if (disk == disks_.end()) {
    return;
  }
  if (is_listed(**disk)) {
    set_listed(**disk, false);
  }
  removed_disk_ids_.insert((*disk)->get_disk_id());
  // A probe opens even an unlisted disk for as long as it is registered.
  (*disk)->close_disk({ErrorCode::kUnavailable, "an operator removed it"});
}

void DiskSet::restore_path(const Disk& disk) {
  if (!is_listed(disk)) {
    set_listed(disk, true);
  }
}

bool DiskSet::add_absent_disks(proto::RegisterServerRequest& request) const {
  bool has_released_disk = false;
  for (const proto::DiskState& state : registration_.disks()) {
    if (std::ranges::count(request.disks(), state.disk_id(), &proto::DiskState::disk_id) > 0) {
      continue;
    }
    if (!is_needed(state.disk_id())) {
      has_released_disk = true;
    } else if (!is_mutated("r10_forget_offline_disk")) {
      proto::DiskState& absent = *request.add_disks() = state;
      // No state of the disk reaches this position, which is the durable form of its failure.
      if (condemned_disk_ids_.contains(state.disk_id())) {
        absent.set_log_position(std::numeric_limits<LogPosition>::max());
      }
    }
  }
  if (paths_.revision() != 0) {
    *request.mutable_disk_paths() = paths_;
  }
  return has_released_disk;
}

void DiskSet::finish_registration(const proto::RegisterServerRequest& request) {
  is_registered_ = true;
  registration_.clear_recovered_incarnation();
  registration_.set_incarnation(request.incarnation());
  for (const proto::DiskState& state : registration_.disks()) {
    known_disk_ids_.insert(state.disk_id());
    if (keys_.is_enabled() &&
        std::ranges::count(request.disks(), state.disk_id(), &proto::DiskState::disk_id) == 0) {
      registration_.add_retired_disk_ids(state.disk_id());
    }
  }
  *registration_.mutable_disks() = request.disks();
  *registration_.mutable_disk_paths() = request.disk_paths();
  released_disk_ids_.clear();
  absl::erase_if(condemned_disk_ids_, [&](std::uint64_t disk_id) {
    const proto::DiskState* state = find_registered(disk_id);
    return state == nullptr || state->log_position() == std::numeric_limits<LogPosition>::max() ||
           absl::c_linear_search(request.reinstated_disk_ids(), disk_id);
  });
}

}  // namespace kobalt
