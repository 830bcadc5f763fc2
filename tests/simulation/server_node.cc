#include "simulation/server_node.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <limits>
#include <utility>

#include "security/disk_key.h"
#include "server/disk/position_file.h"
#include "simulation/violation.h"

namespace kobalt {
namespace {

class MemoryJournalFile final : public JournalFile {
 public:
  /// `content` outlives this object.
  explicit MemoryJournalFile(std::string& content) : content_(content) {}

  [[nodiscard]] std::string read_content() const override { return content_; }
  Result<void> append_content(std::string_view bytes) override {
    content_ += bytes;
    return {};
  }
  Result<void> append_replacement(std::string_view bytes) override {
    replacement_ += bytes;
    return {};
  }
  Result<void> commit_replacement() override {
    content_ = std::exchange(replacement_, {});
    return {};
  }
  void remove_content() override {
    content_.clear();
    replacement_.clear();
  }

 private:
  std::string& content_;
  std::string replacement_;
};

}  // namespace

ServerNode::ServerNode(Environment& environment, ServerId server_id, bool is_clone)
    : Node(environment, fmt::format("{}-{}", is_clone ? "clone" : "server", server_id)),
      server_id_(server_id),
      is_clone_(is_clone) {
  for (std::size_t index = 0; index < environment.parameters.disk_count; ++index) {
    disks_.emplace_back(environment.scheduler, environment.parameters.disk_size_bytes);
  }
  set_disk_conditions(environment.parameters.disk);
}

void ServerNode::stop_cleanly() {
  if (is_running() && !std::exchange(is_stopping_, true)) {
    spdlog::info("{} is asked to stop", get_host());
    get_loop().defer_task([this] { server_->stop_server(); });
  }
}

void ServerNode::set_disk_conditions(const DiskConditions& conditions) {
  for (SimulatedDisk& disk : disks_) {
    disk.get_conditions() = conditions;
  }
}

void ServerNode::wipe_disks() { std::ranges::for_each(disks_, &SimulatedDisk::wipe_contents); }

bool ServerNode::votes_for_chunk(const ChunkKey& key) const {
  const ReplicaContext* context = find_context();
  if (context == nullptr || context->is_stopping) {
    return false;
  }
  const PartitionId partition_id = context->locate_chunk(key);
  return context->partitions.is_member(partition_id) &&
         context->partitions.get_chunk_recovery(partition_id, key) == RecoveryState::kNone;
}

const SimulatedDisk* ServerNode::find_undamaged_disk(const std::string& path) const {
  const auto [disk, fault_count] = opened_disks_.at(path);
  return disk->get_counters().count_silent_faults() == fault_count ? disk : nullptr;
}

std::string ServerNode::get_disk_path(std::size_t index) { return fmt::format("/disk-{}", index); }

void ServerNode::set_disk_missing(std::size_t index, bool is_missing) {
  spdlog::info("disk {} of {} is {}", index, get_host(), is_missing ? "missing" : "present");
  missing_disks_[index] = is_missing;
}

std::unique_ptr<ServerNode> ServerNode::clone_machine() const {
  auto clone = std::make_unique<ServerNode>(get_environment(), server_id_, true);
  clone->install_release(get_release());
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    clone->disks_[index].restore_snapshot(disks_[index].take_snapshot());
  }
  clone->key_store_->files = key_store_->files;
  clone->set_takeover_incarnation(std::numeric_limits<Incarnation>::max());
  return clone;
}

void ServerNode::start_components(const RpcContext& context) {
  const Environment& environment = get_environment();
  ServerOptions options = environment.parameters.server;
  options.server_id = server_id_;
  options.takeover_incarnation = takeover_incarnation_;
  options.address = get_address();
  options.host = get_host();
  if (const std::size_t rack_count = environment.parameters.rack_count; rack_count > 0) {
    options.rack = fmt::format("rack-{}", server_id_ % rack_count);
  }
  if (const std::vector<std::string>& sites = environment.parameters.server_sites; !sites.empty()) {
    options.site = sites[(server_id_ - 1) % sites.size()];
  }
  options.monitor_addresses = environment.monitor_addresses;
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    options.disk_paths.push_back(get_disk_path(index));
  }
  options.open_device = [this, paths = options.disk_paths](
                            const std::string& path) -> Result<std::unique_ptr<BlockDevice>> {
    const std::size_t index =
        (std::ranges::find(paths, path) - paths.begin() + rename_count_) % disks_.size();
    if (missing_disks_[index]) {
      return make_error(ErrorCode::kNotFound, "{} does not exist", path);
    }
    opened_disks_[path] = {&disks_[index], disks_[index].get_counters().count_silent_faults()};
    return disks_[index].open_device(get_loop());
  };
  options.key_store = key_store_;
  options.was_cluster_founded_encrypted =
      !get_environment().parameters.monitor.recovery_public_key.empty();
  options.generate_disk_key = [this] {
    const std::array seed{get_loop().generate_random()};
    const Secret disk_key = derive_secret({}, "simulation", std::as_bytes(std::span(seed)));
    get_environment().parameters.disk_keys->emplace(derive_disk_id(disk_key), disk_key);
    return disk_key;
  };
  // Scenarios that trust flushes test the other checks of rule R10, which the file would mask.
  if (!options.trusts_flushes) {
    options.open_position_file = [this](std::uint64_t disk_id) {
      return position_files_.try_emplace(disk_id, std::make_shared<PositionFile>()).first->second;
    };
    options.view_file = std::make_shared<MemoryJournalFile>(saved_view_);
  }
  // The other servers run as with --threads 1.
  if (server_id_ % 3 != 0) {
    options.get_disk_loop = [this](const std::string& path) {
      return &disk_loops_.try_emplace(path, get_loop()).first->second;
    };
  }
  is_stopping_ = false;
  server_ = std::make_unique<Server>(context, std::move(options));
  server_->start_server([this](const Result<void>& result) { handle_exit(result); });
}

void ServerNode::destroy_components() {
  get_environment().scheduler.cancel_event(exit_event_id_);
  server_.reset();
  disk_loops_.clear();
}

void ServerNode::drop_volatile_caches() {
  ++power_loss_count_;
  position_files_.clear();
  saved_view_.clear();
  for (SimulatedDisk& disk : disks_) {
    disk.lose_power();
  }
}

void ServerNode::handle_exit(const Result<void>& result) {
  if (!result && get_release() < kCurrentVersion &&
      absl::StrContains(result.error().message, "install the current release")) {
    exit_event_id_ = get_environment().scheduler.schedule_event({}, [this] {
      crash_process();
      install_release(kCurrentVersion);
      start_process();
    });
    return;
  }
  if (get_error_code(result) == ErrorCode::kConflict && std::exchange(may_be_evicted_, false)) {
    exit_event_id_ = get_environment().scheduler.schedule_event({}, [this] {
      crash_process();
      start_process();
    });
    return;
  }
  if (!result && !is_clone_) {
    report_violation("{} needs an operator: {}", get_host(), result.error().message);
  }
  exit_event_id_ = get_environment().scheduler.schedule_event({}, [this] { crash_process(); });
}

}  // namespace kobalt
