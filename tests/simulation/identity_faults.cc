// Faults in which two machines claim one identity, or two volumes have one name in turn.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/messages/rename_methods.h"
#include "simulation/disk_damage.h"
#include "simulation/disk_inspector.h"
#include "simulation/faults.h"
#include "simulation/hypervisor_fleet.h"
#include "simulation/recovery_steps.h"
#include "simulation/scenario_steps.h"
#include "simulation/violation.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Far below every failure timeout.
constexpr Duration kCheckInterval = 100ms;
constexpr std::size_t kMaxVolumeCount = 4;

bool has_outdated_disk(Simulation& simulation, ServerNode& server) {
  const ClusterState state = read_etcd_state(simulation);
  const auto record = state.get_servers().find(server.get_server_id());
  return record != state.get_servers().end() &&
         std::ranges::any_of(server.get_disks(), [&](const SimulatedDisk& disk) {
           const DiskInspector inspector(simulation.environment.parameters, disk.take_snapshot());
           return inspector.get_open_result() &&
                  is_behind_monitors(inspector.get_store(), record->second.disks());
         });
}

bool may_be_silent(Simulation& simulation, const ServerNode& server) {
  const auto is_disrupted = [&](const Node& monitor) {
    return std::max({server.get_disruption_time(), monitor.get_disruption_time(),
                     simulation.environment.network.get_disruption_time(server.get_host(),
                                                                        monitor.get_host())}) >
           simulation.scheduler.get_time() -
               simulation.environment.parameters.monitor.failure_timeout;
  };
  return server.find_context() == nullptr || server.is_stopping() ||
         std::ranges::any_of(simulation.cluster.get_monitors(), is_disrupted);
}

/// Repeats `request` until the monitors decide it. A refusal is a violation.
template <typename Request, typename Reply>
void send_until_executed(Simulation& simulation, Method<Request, Reply> method,
                         const Request& request,
                         const std::type_identity_t<std::function<void(const Reply&)>>& callback) {
  simulation.cluster.get_operator().send_request(
      method, request, [=, &simulation](const Result<Reply>& reply) {
        if (reply) {
          callback(*reply);
        } else if (reply.error().code == ErrorCode::kUnavailable ||
                   reply.error().code == ErrorCode::kTimeout) {
          simulation.scheduler.schedule_event(kCheckInterval, [=, &simulation] {
            send_until_executed(simulation, method, request, callback);
          });
        } else {
          report_violation("cannot reuse a volume's name: {}", reply.error().message);
        }
      });
}

/// Creates the volume `name` once none of `guests`, which may have asked for it, is attaching.
void create_successor(Simulation& simulation, const std::string& name,
                      const std::vector<std::weak_ptr<Guest>>& guests) {
  if (std::ranges::any_of(guests, [](const auto& guest) {
        return !guest.expired() && guest.lock()->is_attaching();
      })) {
    simulation.scheduler.schedule_event(
        kCheckInterval, [=, &simulation] { create_successor(simulation, name, guests); });
    return;
  }
  proto::CreateVolumeRequest request;
  request.set_name(name);
  request.set_request_token(simulation.random.generate_uint64());
  // The checker derives the payloads from the first name, which no other volume has had.
  TestVolume volume(fmt::format("successor-{}", request.request_token()),
                    simulation.environment.parameters.workload);
  volume.set_name(name);
  request.set_size_bytes(volume.get_size_bytes());
  send_until_executed(simulation, kCreateVolume, request, [&simulation, volume](const auto& info) {
    spdlog::info("{} is now volume_id={}", info.name(), info.volume_id());
    simulation.workload.get_volumes().emplace_back(volume, info.volume_id());
    simulation.may_reuse_name = true;
  });
}

}  // namespace

/// Another machine starts from a copy of a server's disks, at once or later.
void Faults::start_copied_server() {
  ServerNode& original = choose_server();
  if (original.find_context() == nullptr ||
      simulation_.server_copies.contains(original.get_server_id())) {
    return;
  }
  ServerNode& copy =
      *(simulation_.server_copies[original.get_server_id()] = original.clone_machine());
  schedule_action(generate_duration(), [this, &original, &copy] {
    const bool is_outdated = has_outdated_disk(simulation_, copy);
    copy.start_process();
    check_copied_server(original, copy, is_outdated);
  });
}

void Faults::check_copied_server(const ServerNode& original, ServerNode& copy, bool is_outdated) {
  require_condition(copy.find_context() == nullptr, "a copy of a server's disks does not register");
  // A current copy rightly takes the place of a silent original, as after a move of its disks.
  if (!is_outdated && may_be_silent(simulation_, original)) {
    copy.retire_node();
  } else if (copy.is_running()) {
    simulation_.scheduler.schedule_event(kCheckInterval,
                                         lifetime_.guard([this, &original, &copy, is_outdated] {
                                           check_copied_server(original, copy, is_outdated);
                                         }));
  }
}

/// A gateway starts, or starts again, under the name of one that exports a volume.
void Faults::start_duplicate_gateway() {
  if (simulation_.fleet == nullptr) {
    return;
  }
  GatewayNode& original = simulation_.fleet->get_nodes().front();
  GatewayNode& duplicate = simulation_.fleet->get_nodes().back();
  random_.generate_bool(0.5) ? duplicate.crash_process() : duplicate.lose_power();
  duplicate.start_process();
  if (random_.generate_bool(0.3)) {
    pause_for(original, generate_duration());
  } else if (random_.generate_bool(0.3)) {
    original.crash_process();
    schedule_start(original, generate_duration());
  }
}

/// Renames a volume under its guests, and creates another under the former name. It continues after
/// the faults have ended.
void Faults::reuse_volume_name() {
  if (workload_.get_volumes().size() >= kMaxVolumeCount ||
      !std::exchange(simulation_.may_reuse_name, false)) {
    return;
  }
  Workload::VolumeSlot& slot = choose_volume();
  proto::RenameVolumeRequest request;
  request.set_volume_id(slot.volume_id);
  request.set_request_token(random_.generate_uint64());
  request.set_new_name(fmt::format("renamed-{}", workload_.get_volumes().size()));
  send_until_executed(simulation_, kRenameVolume, request,
                      [&simulation = simulation_, &volume = slot.volume,
                       new_name = request.new_name()](const auto& /*reply*/) {
                        std::vector<std::weak_ptr<Guest>> guests;
                        for (const ClientNode& client : simulation.workload.get_clients()) {
                          guests.insert(guests.end(), client.get_guests().begin(),
                                        client.get_guests().end());
                        }
                        const std::string former_name = volume.get_name();
                        volume.set_name(new_name);
                        create_successor(simulation, former_name, guests);
                      });
}

}  // namespace kobalt
