// Scenarios about encrypted disks and the custody of their keys.

#include <algorithm>

#include "base/map_lookup.h"
#include "monitor/commit/commit_sets.h"
#include "protocol/messages/disk_key_methods.h"
#include "security/disk_key.h"
#include "simulation/disk_encryption.h"
#include "simulation/disk_steps.h"
#include "simulation/fault_schedule.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"
#include "storage/format/layout.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

Parameters generate_encrypted_parameters(Scheduler& scheduler, std::size_t server_count) {
  return enable_encryption(generate_two_disk_parameters(scheduler, server_count));
}

bool has_copy(const SimulatedKeyStore& store, std::uint64_t disk_id) {
  const std::string* content = find_value(store.files, disk_id);
  return content != nullptr && *content != kKeyTombstone;
}

std::vector<ServerNode*> list_holders(Simulation& simulation, std::uint64_t disk_id) {
  std::vector<ServerNode*> holders;
  for (ServerNode& server : simulation.cluster.get_servers()) {
    if (has_copy(*server.get_key_store(), disk_id)) {
      holders.push_back(&server);
    }
  }
  return holders;
}

bool is_destruction_logged(Simulation& simulation, std::uint64_t disk_id) {
  const ClusterState state = read_etcd_state(simulation);
  return std::ranges::any_of(state.get_audit_log().get_entries(), [&](const auto& encoded) {
    const proto::AuditEntry entry = AuditLog::decode_entry(encoded.second);
    return entry.action() == "disk.key_destroyed" &&
           entry.target() == fmt::format("disk {:016x}", disk_id);
  });
}

void wait_for_destruction(Simulation& simulation, std::uint64_t disk_id) {
  simulation.cluster.wait_until("the key's destruction is logged",
                                [&] { return is_destruction_logged(simulation, disk_id); });
  require_condition(list_holders(simulation, disk_id).empty(), "no server has the logged key");
}

/// Does what `kobalt disk key restore` does.
void restore_keys(Simulation& simulation, ServerNode& server) {
  proto::ListDiskKeysRequest request;
  request.set_server_id(server.get_server_id());
  request.set_includes_sealed_keys(true);
  simulation.cluster.wait_until("the monitors have a sealed key of each disk", [&] {
    const auto reply = simulation.cluster.get_operator().execute_request(kListDiskKeys, request);
    for (const proto::SealedKey& sealed : reply.sealed_keys()) {
      server.get_key_store()->files[sealed.disk_id()] = encode_key_file(
          sealed, unseal_disk_key(sealed.ciphertext(), kSimulatedRecoveryKey, sealed.disk_id()));
    }
    return std::ranges::all_of(reply.keys(), [&](const proto::ListedKey& key) {
      return has_copy(*server.get_key_store(), key.record().disk_id());
    });
  });
}

/// Returns the previous key store.
std::shared_ptr<SimulatedKeyStore> replace_boot_device(Simulation& simulation, ServerNode& server) {
  server.lose_power();
  auto previous = std::exchange(server.get_key_store(), std::make_shared<SimulatedKeyStore>());
  restore_keys(simulation, server);
  server.start_process();
  simulation.cluster.wait_until_healthy();
  return previous;
}

void remove_first_disk(Simulation& simulation, ServerNode& server) {
  server.retire_disk(0);
  set_disk_goal(simulation, server, 0, proto::DISK_GOAL_REMOVE);
}

/// Every boot device is lost in turn, so each key survives only through its renewed copies.
void replace_every_boot_device(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 5));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const std::size_t key_count = simulation.environment.parameters.disk_keys->size();
  for (ServerNode& server : simulation.cluster.get_servers()) {
    replace_boot_device(simulation, server);
  }
  simulation.require_convergence();
  require_condition(simulation.environment.parameters.disk_keys->size() == key_count,
                    "no disk is formatted again");
  for (const auto& [disk_id, disk_key] : *simulation.environment.parameters.disk_keys) {
    require_condition(list_holders(simulation, disk_id).size() == 4, "each key has four copies");
    const std::string sealed =
        seal_disk_key(disk_key, derive_recovery_public_key(kSimulatedRecoveryKey)).value();
    const std::string state = read_etcd_state(simulation).build_snapshot().SerializeAsString();
    require_condition(state.find(sealed) == std::string::npos &&
                          state.find(to_string_view(disk_key)) == std::string::npos,
                      "etcd has no key");
  }
}

/// The only archive that survives etcd is from before the replacement.
void recover_across_recovery_key_replacement(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 3));
  Cluster& cluster = simulation.cluster;
  const std::string public_key = derive_recovery_public_key(Secret{std::byte{7}});
  const auto is_sealed_to_new_key = [&](ServerNode& server) {
    return std::ranges::all_of(server.get_key_store()->files, [&](const auto& entry) {
      proto::KeyFile file;
      return !file.ParseFromString(entry.second) || file.disk_key().empty() ||
             file.sealed().recovery_public_key() == public_key;
    });
  };
  const auto do_first_servers_have_new_key = [&] {
    return is_sealed_to_new_key(cluster.get_server(1)) &&
           is_sealed_to_new_key(cluster.get_server(2));
  };
  scheduler.run_for(5s);
  cluster.get_server(3).lose_power();
  proto::SetDiskEncryptionRequest request;
  request.mutable_encryption()->set_recovery_public_key(public_key);
  request.set_replaces_recovery_key(true);
  cluster.get_operator().execute_request(kSetDiskEncryption, request);
  cluster.wait_until("the running servers have the new key", do_first_servers_have_new_key);

  std::ranges::for_each(cluster.get_servers(), &Node::lose_power);
  cluster.get_etcd().restore_entries({});
  cluster.get_server(3).start_process();
  require_condition(confirm_recovery(simulation, true).was_recovered(), "the archive is used");
  simulation.remove_faults();
  for (Duration elapsed{}; elapsed < 30s; elapsed += 100ms) {
    require_condition(do_first_servers_have_new_key(),
                      "no key is sealed to the replaced key again");
    scheduler.run_for(100ms);
  }
  cluster.wait_until("the monitors and server 3 have the new key", [&] {
    return read_etcd_state(simulation).get_disk_encryption().recovery_public_key() == public_key &&
           is_sealed_to_new_key(cluster.get_server(3));
  });

  // An operator's replacement prevails over the adopted key.
  request.mutable_encryption()->set_recovery_public_key(
      derive_recovery_public_key(kSimulatedRecoveryKey));
  cluster.get_operator().execute_request(kSetDiskEncryption, request);
  cluster.wait_until("every server has the third key", [&] {
    return std::ranges::none_of(cluster.get_servers(), is_sealed_to_new_key);
  });
}

void destroy_key_with_holder_down(Scheduler& scheduler) {
  Parameters parameters = generate_encrypted_parameters(scheduler, 5);
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& owner = simulation.cluster.get_server(1);
  const std::uint64_t disk_id = fetch_disk(simulation, owner, 0).report().disk_id();
  ServerNode& holder = *list_holders(simulation, disk_id).back();
  holder.lose_power();
  wait_until_replaced(simulation, holder);
  remove_first_disk(simulation, owner);
  simulation.cluster.wait_until("the running servers have erased the key",
                                [&] { return list_holders(simulation, disk_id).size() == 1; });
  MonitorNode& leader = find_leader(simulation);
  leader.crash_process();
  leader.start_process();
  scheduler.run_for(8s);
  require_condition(!is_destruction_logged(simulation, disk_id), "the log waits for the last copy");
  require_condition(simulation.cluster.list_problems().find(fmt::format(
                        "remains on server {} ", holder.get_server_id())) != std::string::npos,
                    "the status names the last copy");
  holder.start_process();
  wait_for_destruction(simulation, disk_id);
  simulation.require_convergence();
}

void destroy_key_on_previous_boot_device(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& owner = simulation.cluster.get_server(1);
  const std::uint64_t disk_id = fetch_disk(simulation, owner, 0).report().disk_id();
  const auto previous_store = replace_boot_device(simulation, owner);
  remove_first_disk(simulation, owner);
  simulation.cluster.wait_until("the servers have erased the key",
                                [&] { return list_holders(simulation, disk_id).empty(); });
  scheduler.run_for(5s);
  require_condition(
      has_copy(*previous_store, disk_id) && !is_destruction_logged(simulation, disk_id),
      "the log waits for the previous boot device");
  proto::ForgetKeyCopiesRequest request;
  request.set_server_id(owner.get_server_id());
  simulation.cluster.get_operator().execute_request(kForgetKeyCopies, request);
  wait_for_destruction(simulation, disk_id);
  simulation.require_convergence();
}

/// An empty disk is released while it is missing, and returns while its server still has its key.
void return_disk_with_retired_key(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& owner = simulation.cluster.get_server(1);
  const std::uint64_t disk_id = fetch_disk(simulation, owner, 0).report().disk_id();
  set_disk_goal(simulation, owner, 0, proto::DISK_GOAL_DRAIN);
  wait_for_disk_state(simulation, owner, 0, proto::DISK_STATE_DRAINED);
  simulation.require_convergence();
  owner.crash_process();
  owner.set_disk_missing(0, true);
  owner.get_key_store()->is_read_only = true;
  owner.start_process();
  simulation.cluster.wait_until("the other servers have erased the key",
                                [&] { return list_holders(simulation, disk_id).size() == 1; });
  owner.crash_process();
  owner.set_disk_missing(0, false);
  owner.get_key_store()->is_read_only = false;
  owner.start_process();
  wait_for_disk_state(simulation, owner, 0, proto::DISK_STATE_UP);
  require_condition(fetch_disk(simulation, owner, 0).report().disk_id() != disk_id,
                    "the disk has a new key");
  wait_for_destruction(simulation, disk_id);
  simulation.require_convergence();
}

/// HANG-135: a controller fails for so long that the keys of all its disks are destroyed.
void restart_server_with_only_destroyed_keys(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& owner = simulation.cluster.get_server(1);
  const std::array disk_ids{fetch_disk(simulation, owner, 0).report().disk_id(),
                            fetch_disk(simulation, owner, 1).report().disk_id()};
  DiskConditions conditions = simulation.environment.parameters.disk;
  conditions.read_error_probability = conditions.write_error_probability = 1;
  owner.set_disk_conditions(conditions);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  for (const std::uint64_t disk_id : disk_ids) {
    wait_for_destruction(simulation, disk_id);
  }
  owner.lose_power();
  owner.set_disk_conditions(simulation.environment.parameters.disk);
  owner.start_process();
  wait_for_disk_state(simulation, owner, 0, proto::DISK_STATE_UP);
  wait_for_disk_state(simulation, owner, 1, proto::DISK_STATE_UP);
  simulation.require_convergence();
}

/// DATA-115.
void start_server_with_unreadable_key_file(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 3));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& owner = simulation.cluster.get_server(1);
  SimulatedKeyStore& store = *owner.get_key_store();
  const std::uint64_t disk_id = fetch_disk(simulation, owner, 0).report().disk_id();
  owner.crash_process();
  store.unreadable_disk_id = disk_id;
  owner.start_process();
  wait_for_disk_state(simulation, owner, 0, proto::DISK_STATE_OFFLINE);
  scheduler.run_for(2s);
  require_condition(extract_disk_key(disk_id, store.files.at(disk_id)).has_value(),
                    "the unreadable file still has the key");
  store.unreadable_disk_id.reset();
  simulation.require_convergence();
}

/// DATA-116: one holder has lost its copy and cannot store another. A second has a tombstone, as
/// after a recovery from an archive that predates the removal of the key's server.
void replace_holders_that_cannot_store_key(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 6));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const std::uint64_t disk_id =
      fetch_disk(simulation, simulation.cluster.get_server(1), 0).report().disk_id();
  const auto wait_for_four_copies = [&] {
    simulation.cluster.wait_until("the key has four copies",
                                  [&] { return list_holders(simulation, disk_id).size() == 4; });
  };
  wait_for_four_copies();
  const std::vector<ServerNode*> holders = list_holders(simulation, disk_id);
  SimulatedKeyStore& failed_store = *holders.at(1)->get_key_store();
  failed_store.is_read_only = true;
  failed_store.files.erase(disk_id);
  wait_for_four_copies();
  holders.at(2)->get_key_store()->files[disk_id] = kKeyTombstone;
  wait_for_four_copies();
  failed_store.is_read_only = false;
  simulation.require_convergence();
}

/// DATA-232: a holder is drained and switched off, and no rebuild replaces such a server.
void switch_off_drained_key_holders(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 5));
  Cluster& cluster = simulation.cluster;
  const std::uint64_t disk_id = fetch_disk(simulation, cluster.get_server(1), 0).report().disk_id();
  simulation.require_convergence();
  ServerNode& holder = *list_holders(simulation, disk_id).back();
  cluster.request_membership(holder.get_server_id(), proto::MEMBERSHIP_DRAINING);
  wait_until_replaced(simulation, holder);
  simulation.require_convergence();
  holder.lose_power();
  cluster.wait_until("the remaining server has a copy",
                     [&] { return list_holders(simulation, disk_id).size() == 5; });
}

/// DATA-232: servers 3 and 6, which form the third rack, return without keys after the copies have
/// been made again.
void add_key_copy_in_further_rack(Scheduler& scheduler) {
  Parameters parameters = generate_encrypted_parameters(scheduler, 6);
  parameters.rack_count = 3;
  Simulation simulation(scheduler, parameters);
  Cluster& cluster = simulation.cluster;
  const std::uint64_t disk_id = fetch_disk(simulation, cluster.get_server(1), 0).report().disk_id();
  for (const ServerId server_id : {3, 6}) {
    cluster.get_server(server_id).lose_power();
  }
  cluster.wait_until("the other racks have four copies", [&] {
    return std::ranges::count_if(list_holders(simulation, disk_id), [](const ServerNode* holder) {
             return holder->get_server_id() % 3 != 0;
           }) == 4;
  });
  for (const ServerId server_id : {3, 6}) {
    ServerNode& server = cluster.get_server(server_id);
    server.get_key_store() = std::make_shared<SimulatedKeyStore>();
    restore_keys(simulation, server);
    server.start_process();
  }
  cluster.wait_until("the third rack has a copy", [&] {
    return has_copy(*cluster.get_server(3).get_key_store(), disk_id) ||
           has_copy(*cluster.get_server(6).get_key_store(), disk_id);
  });
}

bool has_finding(Simulation& simulation, std::string_view text) {
  return simulation.cluster.list_problems().find(text) != std::string::npos;
}

/// DATA-233 and DATA-234: a server leaves while the partitions that it had lack a third copy.
void remove_server_with_degraded_partitions(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 5));
  Cluster& cluster = simulation.cluster;
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& removed = cluster.get_server(5);
  const std::uint64_t disk_id = fetch_disk(simulation, removed, 0).report().disk_id();
  cluster.request_membership(removed.get_server_id(), proto::MEMBERSHIP_DRAINING);
  wait_until_replaced(simulation, removed);
  simulation.require_convergence();
  removed.lose_power();
  proto::SetMaintenanceRequest maintenance;
  maintenance.add_server_ids(1);
  maintenance.set_is_in_maintenance(true);
  cluster.get_operator().execute_request(kSetMaintenance, maintenance);
  cluster.get_server(1).lose_power();
  scheduler.run_for(5s);
  const std::size_t holder_count = list_holders(simulation, disk_id).size();
  cluster.request_membership(removed.get_server_id(), proto::MEMBERSHIP_REMOVING);
  cluster.wait_until("the disk has left", [&] { return has_finding(simulation, "has left"); });
  scheduler.run_for(5s);
  require_condition(list_holders(simulation, disk_id).size() >= holder_count, "the key is kept");
  require_condition(!has_finding(simulation, "remains on"), "the status names no boot device");
  cluster.get_server(1).start_process();
  cluster.wait_until("the status names only the removed server", [&] {
    return list_holders(simulation, disk_id).size() == 1 &&
           has_finding(simulation, "remains on server 5 ");
  });
}

/// SEC-38: after a recovery from an outdated archive, one server reports a recovery key of its own.
void report_forged_recovery_key(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_encrypted_parameters(scheduler, 3));
  Cluster& cluster = simulation.cluster;
  scheduler.run_for(5s);
  std::ranges::for_each(cluster.get_servers(), &Node::lose_power);
  cluster.get_etcd().restore_entries({});
  cluster.get_server(3).start_process();
  require_condition(confirm_recovery(simulation, true).was_recovered(), "the archive is used");
  for (auto& [disk_id, content] : cluster.get_server(1).get_key_store()->files) {
    if (proto::KeyFile file; file.ParseFromString(content) && !file.disk_key().empty()) {
      file.mutable_sealed()->set_recovery_public_key(derive_recovery_public_key({std::byte{7}}));
      file.mutable_sealed()->set_key_sequence(1'000'000);
      content = file.SerializeAsString();
    }
  }
  simulation.remove_faults();
  scheduler.run_for(15s);
  require_condition(read_etcd_state(simulation).get_disk_encryption().recovery_public_key() ==
                        derive_recovery_public_key(kSimulatedRecoveryKey),
                    "the cluster keeps its recovery key");
  require_condition(has_finding(simulation, "that the monitors do not know"),
                    "the status names the server");
}

/// HANG-239: the server has deleted its only key, and not written the tombstone yet.
void restart_server_without_tombstone(Scheduler& scheduler) {
  Parameters parameters = generate_encrypted_parameters(scheduler, 4);
  parameters.disk_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& owner = simulation.cluster.get_server(1);
  const std::uint64_t disk_id = fetch_disk(simulation, owner, 0).report().disk_id();
  DiskConditions conditions = parameters.disk;
  conditions.read_error_probability = conditions.write_error_probability = 1;
  owner.set_disk_conditions(conditions);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  wait_for_destruction(simulation, disk_id);
  owner.lose_power();
  owner.get_key_store()->files.erase(disk_id);
  owner.set_disk_conditions(parameters.disk);
  owner.start_process();
  wait_for_disk_state(simulation, owner, 0, proto::DISK_STATE_UP);
  simulation.require_convergence();
}

void start_encryption(Simulation& simulation, bool is_paused = false) {
  proto::SetDiskEncryptionRequest request;
  request.mutable_encryption()->set_recovery_public_key(
      derive_recovery_public_key(kSimulatedRecoveryKey));
  request.mutable_encryption()->set_is_paused(is_paused);
  simulation.cluster.get_operator().execute_request(kSetDiskEncryption, request);
}

void wait_for_encrypted_disk(Simulation& simulation, const ServerNode& server, std::size_t index) {
  simulation.cluster.wait_until("the disk is encrypted and up", [&] {
    const proto::ListedDisk disk = fetch_disk(simulation, server, index);
    return disk.report().is_encrypted() && disk.state() == proto::DISK_STATE_UP;
  });
}

Parameters generate_conversion_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters = generate_two_disk_parameters(scheduler, server_count);
  parameters.disk_size_bytes = 16 << 20;
  return parameters;
}

/// HANG-137.
void convert_disks_with_read_only_boot_device(Scheduler& scheduler) {
  Parameters parameters = generate_conversion_parameters(scheduler, 4);
  parameters.disk_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& read_only_server = simulation.cluster.get_server(1);
  const std::uint64_t disk_id = fetch_disk(simulation, read_only_server, 0).report().disk_id();
  read_only_server.get_key_store()->is_read_only = true;
  start_encryption(simulation);
  for (const ServerId server_id : {2, 3, 4}) {
    wait_for_encrypted_disk(simulation, simulation.cluster.get_server(server_id), 0);
  }
  const proto::ListedDisk disk = fetch_disk(simulation, read_only_server, 0);
  require_condition(disk.state() == proto::DISK_STATE_UP && disk.report().disk_id() == disk_id,
                    "the disk whose key could not be saved still serves");
  read_only_server.get_key_store()->is_read_only = false;
  wait_for_encrypted_disk(simulation, read_only_server, 0);
  simulation.require_convergence();
}

/// HANG-255: the key store fails when the disk has left the registration.
void convert_disk_while_key_store_fails(Scheduler& scheduler) {
  Parameters parameters = generate_conversion_parameters(scheduler, 4);
  parameters.disk_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = simulation.cluster.get_server(1);
  start_encryption(simulation);
  simulation.cluster.wait_until("the disk is closed for its conversion", [&] {
    const proto::ListedDisk disk = fetch_disk(simulation, server, 0);
    return disk.has_report() &&
           (disk.report().condition() != proto::DISK_UP || disk.report().is_encrypted());
  });
  server.get_key_store()->is_read_only = true;
  wait_for_encrypted_disk(simulation, server, 0);
  server.get_key_store()->is_read_only = false;
  simulation.require_convergence();
}

/// SEC-20: an unencrypted disk that has lost its header looks blank.
void convert_disk_with_zeroed_header(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_conversion_parameters(scheduler, 4));
  simulation.workload.cover_volumes(OperationKind::kWrite);
  start_encryption(simulation, /*is_paused=*/true);
  auto& servers = simulation.cluster.get_servers();
  ServerNode& server = *std::ranges::find_if(
      servers, [](ServerNode& candidate) { return shows_guest_data(candidate.get_disks()[0]); });
  SimulatedDisk& disk = server.get_disks()[0];
  server.lose_power();
  SimulatedDisk::Image image = disk.take_snapshot();
  absl::erase_if(image, [](const auto& block) {
    return block.first < storage::Geometry::kHeaderBlocks * kBlockBytes;
  });
  disk.restore_snapshot(std::move(image));
  server.start_process();
  simulation.cluster.wait_until("the disk is erased or encrypted", [&] {
    const proto::ListedDisk listed = fetch_disk(simulation, server, 0);
    return listed.report().is_encrypted() ||
           (listed.has_report() && !listed.report().is_registered());
  });
  server.lose_power();
  server.start_process();
  wait_for_encrypted_disk(simulation, server, 0);
  require_condition(!shows_guest_data(disk), "the encrypted disk shows no guest's data");
  simulation.require_convergence();
}

/// HANG-139.
void convert_only_disks_of_voters(Scheduler& scheduler) {
  Parameters parameters = generate_conversion_parameters(scheduler, 4);
  parameters.disk_count = 1;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  start_encryption(simulation);
  auto& servers = simulation.cluster.get_servers();
  const auto find_server_without_disk = [&] {
    return std::ranges::find_if(servers, [](const ServerNode& candidate) {
      return candidate.find_context()->assignment.get_disks().empty();
    });
  };
  for (std::size_t count = 0; count < servers.size(); ++count) {
    const Duration deadline = scheduler.get_time() + 60s;
    const bool has_stopped = scheduler.run_until([&] {
      return find_server_without_disk() != servers.end() || scheduler.get_time() > deadline;
    });
    require_condition(has_stopped && find_server_without_disk() != servers.end(), "a disk closes");
    const ServerNode& server = *find_server_without_disk();
    const ServerId server_id = server.get_server_id();
    const proto::CommitHistory commits = read_etcd_state(simulation).get_commits();
    require_condition(
        !is_voter(commits.sets(), server_id) && !is_voter(commits.previous_sets(), server_id),
        "no commit needs the vote of the server without a disk");
    wait_for_encrypted_disk(simulation, server, 0);
  }
  simulation.require_convergence();
}

void reinstall_server_with_blank_disks(Scheduler& scheduler) {
  Parameters parameters = generate_encrypted_parameters(scheduler, 3);
  parameters.disk_size_bytes = 256 << 20;
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  ServerNode& server = simulation.cluster.get_server(1);
  const DiskCounters& counters = server.get_disks()[0].get_counters();
  const std::uint64_t disk_id = fetch_disk(simulation, server, 0).report().disk_id();
  server.lose_power();
  server.wipe_disks();
  server.get_key_store() = std::make_shared<SimulatedKeyStore>();
  const std::uint64_t previous_read_bytes = counters.read_bytes;
  server.start_process();
  simulation.cluster.wait_until("a new disk is up", [&] {
    const proto::ListedDisk disk = fetch_disk(simulation, server, 0);
    return disk.report().is_encrypted() && disk.report().disk_id() != disk_id &&
           disk.state() == proto::DISK_STATE_UP;
  });
  require_condition(counters.read_bytes - previous_read_bytes < parameters.disk_size_bytes / 2,
                    "the blank disk is used without an erasure");
  simulation.require_convergence();
}

void convert_disks(Scheduler& scheduler, bool has_faults) {
  Parameters parameters =
      generate_conversion_parameters(scheduler, scheduler.get_random().choose_value({3, 4}));
  if (parameters.server_count == 4) {
    parameters.disk_count = scheduler.get_random().choose_value({1, 2});
  }
  Simulation simulation(scheduler, parameters);
  simulation.workload.cover_volumes(OperationKind::kWrite);
  const auto count_disks = [&](auto predicate) {
    std::ptrdiff_t count = 0;
    for (ServerNode& server : simulation.cluster.get_servers()) {
      count += std::ranges::count_if(server.get_disks(), predicate);
    }
    return count;
  };
  require_condition(count_disks(shows_guest_data) > 0, "the disks show the guests' data at first");
  start_encryption(simulation);
  simulation.workload.start_load();
  if (has_faults) {
    scheduler.run_for(simulation.random.generate_duration(0s, 10s));
    {
      const FaultSchedule schedule(simulation, DamageLimit::kOneServer);
      scheduler.run_for(simulation.random.generate_duration(2s, 10s));
    }
    simulation.remove_faults();
  }
  const auto count_unencrypted_disks = [&] {
    const auto reply = simulation.cluster.get_operator().execute_request(kListDisks, {});
    return std::ranges::count_if(reply.disks(), [](const proto::ListedDisk& disk) {
      return !disk.report().is_encrypted() && disk.state() != proto::DISK_STATE_DRAINED;
    });
  };
  for (auto count = count_unencrypted_disks(); count > 0 && !has_faults; --count) {
    simulation.cluster.wait_until("another disk is encrypted",
                                  [&] { return count_unencrypted_disks() < count; });
  }
  simulation.require_convergence();
  require_condition(has_faults || count_disks(shows_guest_data) == 0,
                    "no disk shows a guest's data");
}

void convert_disks_under_load(Scheduler& scheduler) { convert_disks(scheduler, false); }

}  // namespace

void run_conversion_with_faults(Scheduler& scheduler) { convert_disks(scheduler, true); }

std::vector<Scenario> list_encryption_scenarios() {
  return {{"replace_every_boot_device", replace_every_boot_device},
          {"recover_across_recovery_key_replacement", recover_across_recovery_key_replacement},
          {"destroy_key_with_holder_down", destroy_key_with_holder_down},
          {"destroy_key_on_previous_boot_device", destroy_key_on_previous_boot_device},
          {"return_disk_with_retired_key", return_disk_with_retired_key},
          {"restart_server_with_only_destroyed_keys", restart_server_with_only_destroyed_keys},
          {"start_server_with_unreadable_key_file", start_server_with_unreadable_key_file},
          {"replace_holders_that_cannot_store_key", replace_holders_that_cannot_store_key},
          {"switch_off_drained_key_holders", switch_off_drained_key_holders},
          {"add_key_copy_in_further_rack", add_key_copy_in_further_rack},
          {"remove_server_with_degraded_partitions", remove_server_with_degraded_partitions},
          {"report_forged_recovery_key", report_forged_recovery_key},
          {"restart_server_without_tombstone", restart_server_without_tombstone},
          {"convert_disk_while_key_store_fails", convert_disk_while_key_store_fails},
          {"convert_disks_with_read_only_boot_device", convert_disks_with_read_only_boot_device},
          {"convert_disk_with_zeroed_header", convert_disk_with_zeroed_header},
          {"reinstall_server_with_blank_disks", reinstall_server_with_blank_disks},
          {"convert_only_disks_of_voters", convert_only_disks_of_voters},
          {"convert_disks_under_load", convert_disks_under_load}};
}

}  // namespace kobalt
