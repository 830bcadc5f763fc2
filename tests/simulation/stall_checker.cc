#include "simulation/stall_checker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/messages/repair_methods.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 10ms;

/// Returns the most of one check interval that overload can take, given the longest latency.
Duration compute_max_overloaded_time(const Parameters& parameters) {
  const Duration latency =
      std::max({OverloadMeter::kMaxUnloadedLatency, parameters.network.maximum_delay,
                parameters.disk.maximum_latency});
  return kCheckInterval - kCheckInterval / (latency / OverloadMeter::kMaxUnloadedLatency);
}

/// Returns whether the disk may refuse the merge before a seal or, with `needs_write`, a write.
bool lacks_space(const ServerNode& server, const ChunkKey& key, bool needs_write) {
  constexpr std::uint64_t kWriteLimitPercent = 93;
  constexpr std::uint64_t kMergeLimitPercent = 95;
  const ReplicaContext& context = *server.find_context();
  const DiskUsage usage = context.get_store(context.locate_chunk(key)).get_usage();
  return usage.used_bytes + kMaxBlocksPerFetch * kBlockBytes >
         usage.capacity_bytes / 100 * (needs_write ? kWriteLimitPercent : kMergeLimitPercent);
}

bool has_intact_disks(ServerNode& server, Duration now) {
  return std::ranges::all_of(server.get_disks(), [&](const SimulatedDisk& disk) {
    return disk.get_counters().flipped_bit_count + disk.get_counters().lost_write_count == 0 &&
           now - disk.get_disruption_time() >= StallChecker::kReconnectionTime;
  });
}

}  // namespace

StallChecker::StallChecker(Simulation& simulation)
    : environment_(simulation.environment),
      cluster_(simulation.cluster),
      workload_(simulation.workload) {
  check_guests();
}

void StallChecker::check_guests() {
  event_id_ = environment_.scheduler.schedule_event(kCheckInterval, [this] { check_guests(); });
  map_ = find_newest_map();
  if (map_ != nullptr) {
    for (const auto& [server_id, entry] : map_->servers) {
      join_epochs_.try_emplace(server_id, newest_epoch_);
    }
  }
  for (ServerNode& server : cluster_.get_servers()) {
    // A server accepts no connection before it has registered.
    if (server.find_context() == nullptr) {
      server.record_disruption();
    }
  }
  WaitTable waits;
  for (const ClientNode& client : workload_.get_clients()) {
    for (const auto& guest : client.get_guests()) {
      if (bound_first_epoch(client, guest) > newest_epoch_) {
        continue;
      }
      may_refuse_write_ = may_wait_for_space(*guest);
      for (const OperationId operation_id : guest->get_pending_ids()) {
        check_operation(client, guest->get_test_volume(), operation_id, waits);
      }
    }
  }
  waits_ = std::move(waits);
  std::erase_if(first_epochs_, [](const auto& entry) { return entry.first.expired(); });
}

void StallChecker::check_operation(const ClientNode& client, TestVolume& volume,
                                   OperationId operation_id, WaitTable& waits) {
  if (map_ == nullptr || !can_obtain_map(client)) {
    return;
  }
  const Duration now = environment_.scheduler.get_time();
  if (auto wait = waits_.extract({&volume, operation_id});
      wait && std::ranges::all_of(wait.mapped().quorums, [&](const auto& quorum) {
        return is_usable(client, quorum.first, quorum.second);
      })) {
    const Duration overloaded_time = sum_overloaded_time(client, wait.mapped().quorums);
    wait.mapped().start_time +=
        std::min(overloaded_time - std::exchange(wait.mapped().overloaded_time, overloaded_time),
                 compute_max_overloaded_time(environment_.parameters));
    if (now - wait.mapped().start_time >= kMaxWait) {
      report_violation("{}: operation {} has waited over {} ms, although servers {} are a quorum",
                       volume.get_name(), operation_id, kMaxWait / 1ms,
                       wait.mapped().quorums.front().second);
    }
    waits.insert(std::move(wait));
    return;
  }
  Wait wait{.start_time = now};
  for (const ChunkKey& key :
       list_needed_chunks(volume, volume.get_checker().get_pending_operation(operation_id))) {
    const std::optional<MemberList> quorum = find_quorum(client, key);
    if (!quorum) {
      return;
    }
    wait.quorums.emplace_back(key, *quorum);
  }
  // A process cannot notice that an idle connection was forgotten before it needs it.
  if (has_forgotten_connection(client, wait.quorums)) {
    wait.start_time += kReconnectionTime;
  }
  wait.overloaded_time = sum_overloaded_time(client, wait.quorums);
  waits.emplace(std::pair(&volume, operation_id), std::move(wait));
}

bool StallChecker::has_forgotten_connection(const ClientNode& client,
                                            const QuorumList& quorums) const {
  SimulatedNetwork& network = environment_.network;
  for (const auto& [key, server_ids] : quorums) {
    for (const ServerId first_id : server_ids) {
      for (const ServerId second_id : server_ids) {
        if (first_id < second_id &&
            network.has_forgotten_connection(cluster_.get_server(first_id).get_host(),
                                             cluster_.get_server(second_id).get_host())) {
          return true;
        }
      }
    }
  }
  return network.has_forgotten_connection(client.get_host(), client.get_host());
}

bool StallChecker::can_obtain_map(const ClientNode& client) const {
  const Epoch epoch = client.get_client().collect_statistics().epoch;
  const auto is_source = [&](const auto& entry) {
    const ServerNode& server = cluster_.get_server(entry.first);
    return entry.second <= epoch && are_connected(client, server) &&
           server.find_context()->view.get_epoch() > epoch;
  };
  return epoch >= newest_epoch_ || std::ranges::any_of(join_epochs_, is_source) ||
         std::ranges::any_of(cluster_.get_monitors(),
                             [&](const Node& monitor) { return are_connected(client, monitor); });
}

Duration StallChecker::sum_overloaded_time(const ClientNode& client,
                                           const QuorumList& quorums) const {
  Duration total_time{};
  std::vector<const Node*> nodes{&client};
  for (const auto& [key, server_ids] : quorums) {
    for (const ServerId server_id : server_ids) {
      ServerNode& server = cluster_.get_server(server_id);
      if (std::ranges::count(nodes, &server) > 0) {
        continue;
      }
      for (const SimulatedDisk& disk : server.get_disks()) {
        total_time += disk.get_overloaded_time();
      }
      for (const Node* peer : nodes) {
        total_time += environment_.network.get_overloaded_time(server.get_host(), peer->get_host());
      }
      nodes.push_back(&server);
    }
  }
  return total_time;
}

Epoch StallChecker::bound_first_epoch(const ClientNode& client,
                                      const std::shared_ptr<Guest>& guest) {
  auto& [epoch, is_final] = first_epochs_[guest];
  if (!is_final) {
    // The client may have returned to an earlier epoch since the attach ended.
    epoch = std::max(
        {epoch, client.get_client().collect_statistics().epoch, guest->get_attach_epoch()});
    is_final = guest->is_attached();
  }
  return epoch;
}

bool StallChecker::may_wait_for_space(const Guest& guest) const {
  const VolumeChecker& checker = guest.get_test_volume().get_checker();
  return workload_.get_statistics().is_space_exhaustion_possible &&
         std::ranges::any_of(guest.get_pending_ids(), [&](OperationId operation_id) {
           const GuestOperation& operation = checker.get_pending_operation(operation_id);
           const bool is_partial =
               (operation.offset_bytes | operation.size_bytes) % kBlockBytes != 0;
           return operation.kind == OperationKind::kWrite ||
                  (operation.kind == OperationKind::kDiscard && is_partial);
         });
}

std::vector<ChunkKey> StallChecker::list_needed_chunks(const TestVolume& volume,
                                                       const GuestOperation& operation) const {
  std::vector<ChunkKey> keys;
  for (const Workload::VolumeSlot& slot : workload_.get_volumes()) {
    // Any other volume may be an origin of a clone.
    for (std::uint64_t index = operation.offset_bytes / kChunkBytes;
         (&slot.volume == &volume || volume.is_clone()) &&
         index * kChunkBytes < operation.offset_bytes + operation.size_bytes;
         ++index) {
      keys.push_back({slot.volume_id, static_cast<ChunkIndex>(index)});
    }
  }
  return keys;
}

std::optional<MemberList> StallChecker::find_quorum(const ClientNode& client,
                                                    const ChunkKey& key) const {
  const MemberList members =
      map_->rows[map_->locate_chunk(key.volume_id, key.chunk_index)].get_members();
  // A subset precedes its supersets, so the result is minimal.
  for (unsigned mask = 1; mask < 1U << members.size(); ++mask) {
    MemberList server_ids;
    for (std::size_t index = 0; index < members.size(); ++index) {
      if ((mask >> index & 1U) != 0) {
        server_ids.push_back(members[index]);
      }
    }
    if (is_usable(client, key, server_ids)) {
      return server_ids;
    }
  }
  return std::nullopt;
}

bool StallChecker::is_usable(const ClientNode& client, const ChunkKey& key,
                             const MemberList& server_ids) const {
  const PartitionRow& row = map_->rows[map_->locate_chunk(key.volume_id, key.chunk_index)];
  if (!row.has_quorum([&](ServerId id) { return std::ranges::count(server_ids, id) > 0; })) {
    return false;
  }
  bool has_newest_epoch = false;
  for (const ServerId server_id : server_ids) {
    ServerNode& server = cluster_.get_server(server_id);
    if (!are_connected(client, server) || !server.votes_for_chunk(key) ||
        lacks_space(server, key, may_refuse_write_) ||
        !has_intact_disks(server, environment_.scheduler.get_time()) ||
        !std::ranges::all_of(server_ids, [&](ServerId peer_id) {
          return are_connected(server, cluster_.get_server(peer_id));
        })) {
      return false;
    }
    has_newest_epoch |= server.find_context()->view.get_epoch() == newest_epoch_;
  }
  return has_newest_epoch;
}

bool StallChecker::are_connected(const Node& first, const Node& second) const {
  const Duration disruption_time =
      std::max({first.get_disruption_time(), second.get_disruption_time(),
                environment_.network.get_disruption_time(first.get_host(), second.get_host())});
  return environment_.scheduler.get_time() - disruption_time >= kReconnectionTime;
}

const ClusterMap* StallChecker::find_newest_map() {
  const ClusterMap* newest_map = nullptr;
  for (const ServerNode& server : cluster_.get_servers()) {
    if (const ReplicaContext* context = server.find_context();
        context != nullptr && context->view.get_epoch() >= newest_epoch_) {
      newest_map = &context->view.get_map();
      newest_epoch_ = newest_map->epoch;
    }
  }
  return newest_map;
}

}  // namespace kobalt
