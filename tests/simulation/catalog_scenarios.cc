// Scenarios in which etcd is restored, the commit quorum is lost, or a name is reused.
#include <absl/strings/match.h>

#include <algorithm>

#include "monitor/commit/commit_sets.h"
#include "protocol/messages/commit_methods.h"
#include "server/archive/archive_layout.h"
#include "simulation/disk_damage.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// No server is replaced, so the map changes only where a scenario makes it.
Parameters generate_catalog_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters = generate_one_partition_parameters(scheduler, server_count);
  parameters.monitor.rebuild_delay = 1h;
  return parameters;
}

template <typename Request>
Request make_request(Simulation& simulation, const std::string& name) {
  Request request;
  request.set_name(name);
  request.set_request_token(simulation.random.generate_uint64());
  return request;
}

proto::CreateVolumeRequest make_creation(Simulation& simulation, const std::string& name) {
  auto request = make_request<proto::CreateVolumeRequest>(simulation, name);
  request.set_size_bytes(kChunkBytes);
  return request;
}

Result<proto::VolumeInfo> try_creation(Simulation& simulation, const std::string& name) {
  return simulation.cluster.get_operator().try_request(kCreateVolume,
                                                       make_creation(simulation, name));
}

void restart_monitors(Simulation& simulation) {
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::crash_process);
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::start_process);
}

/// Creates the volume "recent" while server 3 is down. Then stops every server, and restores etcd
/// to before the creation. Returns the first disk of server 1 as it was at that time.
SimulatedDisk::Image lose_recent_volume(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  simulation.scheduler.run_for(5s);
  cluster.get_server(3).lose_power();
  SimulatedDisk::Image image = cluster.get_server(1).get_disks().front().take_snapshot();
  // The monitors learn of a later log position than the image has.
  cluster.get_operator().create_volume("early", kChunkBytes);
  simulation.scheduler.run_for(8s);

  const SimulatedEtcd::Entries backup = cluster.get_etcd().get_entries();
  cluster.get_operator().create_volume("recent", kChunkBytes);
  std::ranges::for_each(cluster.get_servers(), &Node::lose_power);
  cluster.get_etcd().restore_entries(backup);
  restart_monitors(simulation);
  return image;
}

void require_recent_volume(Simulation& simulation) {
  simulation.remove_faults();
  require_condition(recover_cluster(simulation), "the restored state is refused");
  simulation.cluster.get_operator().fetch_volume("recent");
  simulation.require_convergence();
}

/// The monitors start with no server, or with only those that do not know the lost commit.
void restore_etcd_before_servers(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  lose_recent_volume(simulation);
  require_condition(!try_creation(simulation, "first"), "no volume is created without a server");
  simulation.cluster.get_server(3).start_process();
  require_condition(!try_creation(simulation, "second"), "no volume is created with a minority");
  require_recent_volume(simulation);
}

void restore_etcd_and_disk(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  ServerNode& server = simulation.cluster.get_server(1);
  const SimulatedDisk::Image image = lose_recent_volume(simulation);
  simulation.random.generate_bool(0.7) ? server.get_disks().front().restore_snapshot(image)
                                       : server.wipe_disks();
  server.start_process();
  simulation.cluster.get_server(3).start_process();
  require_condition(!try_creation(simulation, "other"), "an old or blank disk does not count");

  simulation.remove_faults();
  scheduler.run_for(10s);
  require_condition(recover_cluster(simulation, true), "the restored state is refused");
  simulation.cluster.get_operator().fetch_volume("recent");
}

/// A majority reports, and only the commit ids of the voters show that the archive is outdated.
void recover_with_outdated_witness(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 2 * kWitnessCount + 1));
  Cluster& cluster = simulation.cluster;
  scheduler.run_for(5s);
  const proto::CommitSets sets = read_etcd_state(simulation).get_commits().sets();
  cluster.get_server(sets.witness_ids(0)).lose_power();
  cluster.get_operator().create_volume("recent", kChunkBytes);
  std::ranges::for_each(cluster.get_servers(), &Node::lose_power);
  cluster.get_etcd().restore_entries({});
  restart_monitors(simulation);
  for (const ServerId server_id : sets.voter_ids()) {
    if (!is_witness(sets, server_id) || server_id == sets.witness_ids(0)) {
      cluster.get_server(server_id).start_process();
    }
  }
  require_condition(!confirm_recovery(simulation, false).was_recovered(),
                    "an outdated archive is not proven");
  require_recent_volume(simulation);
}

/// Site "a" has five of nine voters, and the other four are a quorum. So its five must be none.
void recover_without_largest_site(Scheduler& scheduler) {
  Parameters parameters = generate_catalog_parameters(scheduler, 9);
  parameters.server_sites = {"a", "b", "c", "a", "b", "c", "a", "a", "a"};
  Simulation simulation(scheduler, parameters);
  Cluster& cluster = simulation.cluster;
  const auto set_power = [&](bool is_in_largest_site, bool is_on) {
    for (ServerNode& server : cluster.get_servers()) {
      if ((parameters.server_sites[server.get_server_id() - 1] == "a") == is_in_largest_site) {
        is_on ? server.start_process() : server.lose_power();
      }
    }
  };
  scheduler.run_for(5s);
  set_power(false, false);
  require_condition(!try_creation(simulation, "waiting"), "the largest site alone cannot commit");
  set_power(false, true);
  cluster.wait_until_healthy();
  scheduler.run_for(5s);

  set_power(true, false);
  cluster.get_operator().create_volume("recent", kChunkBytes);
  set_power(false, false);
  cluster.get_etcd().restore_entries({});
  restart_monitors(simulation);
  set_power(true, true);
  require_condition(!confirm_recovery(simulation, false).was_recovered(),
                    "the largest site alone proves no archive");
  set_power(true, false);
  restart_monitors(simulation);
  set_power(false, true);
  require_condition(confirm_recovery(simulation, false).was_recovered(),
                    "the other sites prove their archive");
  require_condition(!cluster.get_operator().fetch_volume("recent").is_unverified(),
                    "the recovery loses nothing");
  simulation.require_convergence();
}

void adopt_later_archive(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  OperatorNode& operator_node = simulation.cluster.get_operator();
  operator_node.create_volume("archived", kChunkBytes);
  lose_recent_volume(simulation);
  simulation.cluster.get_etcd().restore_entries({});
  simulation.cluster.get_server(3).start_process();
  require_condition(confirm_recovery(simulation, true).was_recovered(), "the archive is used");
  require_condition(operator_node.fetch_volume("archived").is_unverified(),
                    "the volume of an outdated archive is unverified");
  simulation.remove_faults();
  simulation.cluster.wait_until("the later volume has returned", [&] {
    return read_etcd_state(simulation).get_volume_ids().contains("recent");
  });
  accept_unverified_volumes(simulation);
  require_condition(!operator_node.fetch_volume("recent").is_unverified(), "it is accepted");
  simulation.cluster.wait_until_healthy();
}

void start_blank_server_in_empty_etcd(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::lose_power);
  simulation.cluster.get_etcd().restore_entries({});
  restart_monitors(simulation);
  simulation.cluster.get_server(1).wipe_disks();
  simulation.cluster.get_server(1).start_process();
  scheduler.run_for(20s);
  require_condition(read_etcd_state(simulation).get_map().servers.empty(), "no server registers");
}

void recover_without_latest_archive(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  lose_recent_volume(simulation);
  simulation.cluster.get_etcd().restore_entries({});
  simulation.cluster.get_server(3).start_process();
  scheduler.run_for(10s);
  require_condition(
      simulation.cluster.get_operator().execute_request(kRecoverCluster).has_outage_token(),
      "a recovery without every voter needs a confirmation");
  require_condition(!confirm_recovery(simulation, false).was_recovered(),
                    "a minority proves no archive");
  require_recent_volume(simulation);
}

/// The servers remember the rounds that they completed before etcd was wiped.
void start_round_after_recovery(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  OperatorNode& operator_node = simulation.cluster.get_operator();
  for (int count = 0; count < 8; ++count) {
    restart_monitors(simulation);
    simulation.cluster.wait_until_healthy();
  }
  const std::uint64_t round = operator_node.execute_request(kStartScrub).round();
  simulation.cluster.get_etcd().restore_entries({});
  restart_monitors(simulation);
  require_condition(recover_cluster(simulation), "the wiped state is refused");
  require_condition(operator_node.execute_request(kStartScrub).round() > round,
                    "a new round is higher than those of the lost state");
}

/// Two halves of a cluster are continued from one backup, one after the other.
void override_quorum_twice(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  Cluster& cluster = simulation.cluster;
  std::ranges::for_each(cluster.get_servers(), &Node::lose_power);
  const SimulatedEtcd::Entries backup = cluster.get_etcd().get_entries();
  const auto continue_with = [&](ServerNode& server) {
    cluster.get_etcd().restore_entries(backup);
    restart_monitors(simulation);
    server.start_process();
    override_commit_quorum(simulation);
    const VolumeId volume_id = cluster.get_operator().create_volume("new", kChunkBytes).volume_id();
    server.lose_power();
    return volume_id;
  };
  const VolumeId first_id = continue_with(cluster.get_server(1));
  require_condition(continue_with(cluster.get_server(2)) != first_id,
                    "no volume id is issued twice");
}

/// Confirms `method` and returns in the middle of the servers' exchange of their commit ids.
void start_commit_exchange(Simulation& simulation, const decltype(kOverrideQuorum)& method) {
  OperatorNode& operator_node = simulation.cluster.get_operator();
  simulation.scheduler.run_for(20s);
  proto::RecoverClusterRequest request;
  simulation.cluster.wait_until("the leader asks for a confirmation", [&] {
    const auto reply = operator_node.execute_request(method);
    request.set_outage_token(reply.outage_token());
    return reply.has_outage_token();
  });
  request.set_accepts_outdated_archive(true);
  operator_node.send_request(method, request, [](const auto&) {});
  simulation.scheduler.run_for(3s);
}

void restart_monitors_during_override(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 2 * kWitnessCount));
  scheduler.run_for(5s);
  simulation.cluster.get_operator().create_volume("early", kChunkBytes);
  const proto::CommitSets sets = read_etcd_state(simulation).get_commits().sets();
  for (const ServerId server_id : sets.witness_ids()) {
    simulation.cluster.get_server(server_id).lose_power();
  }
  for (int count = 0; count < 2; ++count) {
    start_commit_exchange(simulation, kOverrideQuorum);
    restart_monitors(simulation);
  }
  override_commit_quorum(simulation);
  simulation.cluster.get_operator().fetch_volume("early");
  simulation.cluster.get_operator().create_volume("new", kChunkBytes);
  simulation.require_convergence();
}

void restart_monitors_during_recovery(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  lose_recent_volume(simulation);
  simulation.cluster.get_server(1).start_process();
  start_commit_exchange(simulation, kRecoverCluster);
  restart_monitors(simulation);
  require_recent_volume(simulation);
}

/// The servers that the override has excluded are a majority, and know no later commit.
void restore_etcd_to_unfinished_override(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  Cluster& cluster = simulation.cluster;
  scheduler.run_for(5s);
  cluster.get_server(2).lose_power();
  cluster.get_server(3).lose_power();
  start_commit_exchange(simulation, kOverrideQuorum);
  const SimulatedEtcd::Entries backup = cluster.get_etcd().get_entries();
  override_commit_quorum(simulation);
  cluster.get_operator().create_volume("recent", kChunkBytes);

  cluster.get_server(1).lose_power();
  cluster.get_etcd().restore_entries(backup);
  restart_monitors(simulation);
  cluster.get_server(2).start_process();
  cluster.get_server(3).start_process();
  require_condition(!try_creation(simulation, "other"), "the restored state gets no quorum");
  require_recent_volume(simulation);
}

/// A new leader counts a new disk, although nothing has been requested since its registration.
void count_replaced_disk_after_failover(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  ServerNode& server = simulation.cluster.get_server(1);
  server.lose_power();
  server.wipe_disks();
  simulation.require_convergence();
  scheduler.run_for(5s);
  simulation.cluster.get_server(2).lose_power();
  restart_monitors(simulation);
  require_condition(try_creation(simulation, "new").has_value(), "two of three are a quorum");
  simulation.require_convergence();
}

/// No peer can restore an index page of an archive, so the witness needs a new copy.
void lose_index_page_of_archive(Scheduler& scheduler) {
  Parameters parameters = generate_catalog_parameters(scheduler, 3);
  parameters.server.store.index_cache_bytes = 1 << 10;
  parameters.workload.region_count = 4;
  Simulation simulation(scheduler, parameters);
  for (int index = 0; index < 400; ++index) {
    simulation.cluster.get_operator().create_volume(fmt::format("{:060}", index), kChunkBytes);
  }
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(2s);
  ServerNode& server = simulation.cluster.get_server(1);
  server.lose_power();
  simulation.workload.get_statistics().is_corruption_possible = true;
  require_condition(flip_bits(server.get_disks().front(), parameters, simulation.random,
                              FlipTarget::kIndexPage, 1) > 0,
                    "the disk has index pages");
  server.start_process();
  simulation.cluster.get_server(2).lose_power();
  require_condition(try_creation(simulation, "new").has_value(), "the witness votes again");
  simulation.require_convergence();
}

/// PROMISE-121: no peer can restore the index of the archive or of the deletion log.
void replace_damaged_deletion_log(Scheduler& scheduler) {
  constexpr int kVolumeCount = 600;
  Parameters parameters = generate_catalog_parameters(scheduler, 3);
  parameters.initial_release = kCurrentVersion;
  parameters.disk_count = 1;
  parameters.server.store.index_cache_bytes = 0;
  Simulation simulation(scheduler, parameters);
  const auto create_and_delete = [&](int index) {
    const std::string name = std::to_string(index);
    // Consecutive deleted ids would share one entry.
    simulation.cluster.get_operator().create_volume("kept-" + name, kChunkBytes);
    simulation.cluster.get_operator().create_volume(name, kChunkBytes);
    simulation.cluster.get_operator().execute_request(
        kDeleteVolume, make_request<proto::DeleteVolumeRequest>(simulation, name));
  };
  for (int index = 0; index < kVolumeCount; ++index) {
    create_and_delete(index);
  }
  scheduler.run_for(5s);
  ServerNode& server = simulation.cluster.get_server(1);
  server.lose_power();
  simulation.workload.get_statistics().is_corruption_possible = true;
  flip_bits(server.get_disks().front(), parameters, simulation.random, FlipTarget::kIndexPage, 1);
  server.start_process();
  simulation.cluster.wait_until("the server serves",
                                [&] { return server.find_context() != nullptr; });
  const Disk& disk = *server.find_context()->assignment.get_disks().front();
  const auto read_log = [&] {
    std::optional<bool> is_readable;
    const proto::DeletionSegment segment = disk.get_record().deletion_segments(0);
    read_slot_piece(disk.get_store(), get_deletion_slot(segment.slot()), 0, segment.size_bytes(),
                    [&](const Result<std::string>& piece) { is_readable = piece.has_value(); });
    scheduler.run_until([&] { return is_readable.has_value(); });
    return is_readable.value_or(false);
  };
  require_condition(!read_log(), "the deletion log has lost an index page");
  create_and_delete(kVolumeCount);
  scheduler.run_for(20s);
  require_condition(read_log(), "the deletion log is written again");
  require_condition(list_damaged_slots(disk.get_store()).empty(), "no slot stays damaged");
  simulation.require_convergence();
}

/// The other voters are a majority, but a change that no archive holds would not outlast etcd.
void lose_every_witness(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 2 * kWitnessCount + 1));
  scheduler.run_for(5s);
  const proto::CommitSets sets = read_etcd_state(simulation).get_commits().sets();
  for (const ServerId server_id : sets.witness_ids()) {
    simulation.cluster.get_server(server_id).lose_power();
  }
  require_condition(!try_creation(simulation, "first"), "no volume is created without a witness");

  simulation.cluster.get_server(sets.witness_ids(0)).start_process();
  require_condition(try_creation(simulation, "second").has_value(),
                    "one witness and a majority suffice");
  simulation.cluster.wait_until("the missing witnesses are replaced", [&] {
    return !is_witness(read_etcd_state(simulation).get_commits().sets(), sets.witness_ids(1));
  });
  simulation.require_convergence();
}

/// The change that replaces the lost witnesses has no quorum, so the next leader must not use the
/// sets that it names.
void replace_witnesses_without_quorum(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 2 * kWitnessCount + 1));
  scheduler.run_for(5s);
  const proto::CommitSets sets = read_etcd_state(simulation).get_commits().sets();
  // The leader replaces the first witness before the others' last polls have expired.
  simulation.cluster.get_operator().create_volume("early", kChunkBytes);
  simulation.cluster.get_server(sets.witness_ids(0)).lose_power();
  scheduler.run_for(2s);
  for (const ServerId server_id : sets.witness_ids()) {
    simulation.cluster.get_server(server_id).lose_power();
  }
  simulation.cluster.wait_until("etcd names other witnesses", [&] {
    return !std::ranges::equal(read_etcd_state(simulation).get_commits().sets().witness_ids(),
                               sets.witness_ids());
  });
  restart_monitors(simulation);
  require_condition(!try_creation(simulation, "new"), "a new leader needs the previous witnesses");
  simulation.require_convergence();
}

/// A voter stops after it has offered its archive. It may have stored a commit of another leader
/// since, so the recovery must neither go on without it nor replace such a commit.
void recover_without_swapping_commit(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  OperatorNode& operator_node = simulation.cluster.get_operator();
  proto::CommitReport report;
  report.set_server_id(1);
  report.add_disks()->set_disk_id(
      read_etcd_state(simulation).get_servers().at(1).disks(0).disk_id());
  report.mutable_known_state()->mutable_commit()->set_term_id(simulation.random.generate_uint64());
  lose_recent_volume(simulation);
  simulation.remove_faults();
  scheduler.run_for(15s);
  simulation.cluster.get_server(1).lose_power();
  std::optional<proto::RecoverClusterReply> reply;
  operator_node.send_request(kRecoverCluster, {}, [&](auto result) { reply = result.value(); });
  scheduler.run_for(1s);
  require_condition(!operator_node.try_request(kPollCommits, report),
                    "a recovery replaces only the commit that a server has reported");
  simulation.cluster.wait_until("the recovery ends", [&] { return reply.has_value(); });
  require_condition(absl::StrContains(reply->refusal_reason(), "since it reported"),
                    "a recovery needs every voter to store its commit");
  require_recent_volume(simulation);
}

/// Nothing of a change reaches a server before its quorum, not even from the next leader.
void change_map_without_quorum(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 4));
  Cluster& cluster = simulation.cluster;
  scheduler.run_for(5s);
  const Epoch epoch = cluster.fetch_map().epoch;
  cluster.get_server(3).lose_power();
  cluster.get_server(4).lose_power();
  cluster.request_membership(2, proto::MEMBERSHIP_DRAINING);
  cluster.wait_until("etcd has the epoch",
                     [&] { return read_etcd_state(simulation).get_map().epoch > epoch; });
  restart_monitors(simulation);
  scheduler.run_for(10s);
  require_condition(
      cluster.get_operator().execute_request(kListServers).servers(0).epoch() == epoch,
      "an epoch without a quorum reaches no server");
  require_condition(cluster.list_problems().find("no commit quorum") != std::string::npos,
                    "the status explains the wait");
  simulation.require_convergence();
}

/// A restarted server registers with half of the voters. The other half cannot continue from an
/// etcd that lacks the registration.
void register_with_half_of_the_voters(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 4));
  Cluster& cluster = simulation.cluster;
  cluster.get_operator().create_volume("recent", kChunkBytes);
  scheduler.run_for(5s);
  const SimulatedEtcd::Entries backup = cluster.get_etcd().get_entries();
  const Epoch epoch = cluster.fetch_map().epoch;
  cluster.get_server(3).lose_power();
  cluster.get_server(4).lose_power();
  if (simulation.random.generate_bool(0.5)) {
    require_condition(!try_creation(simulation, "waiting"), "a command needs a majority");
  }
  cluster.get_server(1).lose_power();
  cluster.get_server(1).start_process();
  cluster.wait_until("server 1 has registered",
                     [&] { return cluster.get_server(1).find_context() != nullptr; });

  std::ranges::for_each(cluster.get_servers(), &Node::lose_power);
  cluster.get_etcd().restore_entries(backup);
  restart_monitors(simulation);
  cluster.get_server(3).start_process();
  cluster.get_server(4).start_process();
  scheduler.run_for(10s);
  require_condition(read_etcd_state(simulation).get_map().epoch == epoch,
                    "the first commit of a term needs a majority");
  require_recent_volume(simulation);
}

/// Leases continue without a quorum, except where the waiting change may end them.
void renew_leases_without_quorum(Scheduler& scheduler) {
  Parameters parameters = generate_catalog_parameters(scheduler, 3);
  parameters.workload.volume_count = 2;
  Simulation simulation(scheduler, parameters);
  OperatorNode& operator_node = simulation.cluster.get_operator();
  simulation.workload.cover_volumes(OperationKind::kWrite);
  scheduler.run_for(5s);
  std::vector<proto::RenewLeasesRequest> renewals;
  for (const Workload::VolumeSlot& slot : simulation.workload.get_volumes()) {
    proto::Attachment& attachment = *renewals.emplace_back().add_attachments();
    attachment.set_volume_id(slot.volume_id);
    attachment.set_generation(operator_node.fetch_volume(slot.volume.get_name()).generation());
  }
  set_separated_from_monitors(simulation, simulation.cluster.get_server(1), true);
  set_separated_from_monitors(simulation, simulation.cluster.get_server(2), true);
  move_attachment(simulation);
  scheduler.run_for(2s);
  if (simulation.random.generate_bool(0.5)) {
    restart_monitors(simulation);
  }
  require_condition(!operator_node.try_request(kRenewLeases, renewals[0]),
                    "a lease in doubt is neither renewed nor ended");
  require_condition(operator_node.execute_request(kRenewLeases, renewals[1]).fenced().empty(),
                    "other leases are renewed");
  simulation.require_convergence();
}

void reuse_volume_name(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_catalog_parameters(scheduler, 3));
  OperatorNode& operator_node = simulation.cluster.get_operator();
  const proto::CreateVolumeRequest creation = make_creation(simulation, "reused");
  auto cleanup = make_request<proto::DeleteVolumeRequest>(simulation, "reused");
  cleanup.set_volume_id(operator_node.execute_request(kCreateVolume, creation).volume_id());
  operator_node.execute_request(kDeleteVolume,
                                make_request<proto::DeleteVolumeRequest>(simulation, "reused"));
  restart_monitors(simulation);
  require_condition(!operator_node.try_request(kCreateVolume, creation),
                    "a retried creation takes effect once");

  operator_node.create_volume("reused", kChunkBytes);
  require_condition(!operator_node.try_request(kDeleteVolume, cleanup),
                    "an id does not select the volume's successor");
}

}  // namespace

std::vector<Scenario> list_catalog_scenarios() {
  return {{"restore_etcd_before_servers", restore_etcd_before_servers},
          {"restore_etcd_and_disk", restore_etcd_and_disk},
          {"recover_without_latest_archive", recover_without_latest_archive},
          {"recover_with_outdated_witness", recover_with_outdated_witness},
          {"recover_without_largest_site", recover_without_largest_site},
          {"adopt_later_archive", adopt_later_archive},
          {"start_blank_server_in_empty_etcd", start_blank_server_in_empty_etcd},
          {"start_round_after_recovery", start_round_after_recovery},
          {"override_quorum_twice", override_quorum_twice},
          {"restart_monitors_during_override", restart_monitors_during_override},
          {"restart_monitors_during_recovery", restart_monitors_during_recovery},
          {"restore_etcd_to_unfinished_override", restore_etcd_to_unfinished_override},
          {"count_replaced_disk_after_failover", count_replaced_disk_after_failover},
          {"replace_damaged_deletion_log", replace_damaged_deletion_log},
          {"lose_index_page_of_archive", lose_index_page_of_archive},
          {"lose_every_witness", lose_every_witness},
          {"replace_witnesses_without_quorum", replace_witnesses_without_quorum},
          {"recover_without_swapping_commit", recover_without_swapping_commit},
          {"change_map_without_quorum", change_map_without_quorum},
          {"register_with_half_of_the_voters", register_with_half_of_the_voters},
          {"renew_leases_without_quorum", renew_leases_without_quorum},
          {"reuse_volume_name", reuse_volume_name}};
}

}  // namespace kobalt
