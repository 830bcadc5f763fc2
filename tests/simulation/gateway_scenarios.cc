// Scenarios with clients of ended attachments, and with two gateways of one name.
#include "simulation/gateway_scenarios.h"

#include <functional>
#include <list>
#include <set>

#include "simulation/hypervisor_fleet.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Longer than a lease, so that every gateway has learned what became of its attachment.
constexpr Duration kSettlingTime = 3s;

/// Applies random commands and faults to two hypervisors, and checks who reaches the volume.
class AccessChecker {
 public:
  explicit AccessChecker(Simulation& simulation)
      : simulation_(simulation), random_(simulation.random), fleet_(simulation) {
    fleet_.start_gateway(fleet_.add_node("gateway-1", "uuid-1"));
    fleet_.start_gateway(fleet_.add_node("gateway-2", "uuid-2"));
  }

  void run_step() {
    GatewayNode& node = random_.choose_element(fleet_.get_nodes());
    const Generation exclusive_generation = fleet_.fetch_volume().exclusive_generation();
    new_address_.clear();
    std::invoke(
        random_.choose_value({&AccessChecker::attach_volume, &AccessChecker::attach_volume,
                              &AccessChecker::attach_volume, &AccessChecker::detach_volume,
                              &AccessChecker::detach_volume, &AccessChecker::restart_gateway,
                              &AccessChecker::release_volume, &AccessChecker::end_clients,
                              &AccessChecker::change_name}),
        this, node);
    simulation_.scheduler.run_for(kSettlingTime);
    fleet_.start_gateway(node);
    const proto::VolumeInfo volume = fleet_.fetch_volume();
    for (CheckedClient& client : clients_) {
      const std::string& name = client.node->get_name();
      client.is_stale |= volume.exclusive_generation() != exclusive_generation ||
                         (volume.holder() != name && volume.standby() != name);
    }
    if (!new_address_.empty()) {
      add_client(node);
    }
    check_clients();
  }

  /// The client stays idle, so the gateway's new runtime directory has no record of it.
  void detach_after_losing_records() {
    GatewayNode& node = fleet_.get_nodes().front();
    const auto attach = [&](proto::AttachMode mode) {
      return fleet_.run_command(node, fleet_.make_attach(mode, false));
    };
    CheckedClient client{HypervisorFleet::start_client(node, attach(proto::ATTACH_FORCE))};
    require_condition(try_write(client), "a client can use the address of a forced attach");
    node.crash_process();
    node.delete_runtime_directory();
    fleet_.start_gateway(node);
    fleet_.run_command(node, fleet_.make_detach());
    require_condition(!attach(proto::ATTACH_EXCLUSIVE).empty(), "the volume is attached again");
    require_condition(!try_write(client), "a client whose record was lost reaches nothing");
  }

 private:
  enum class ClientKind : std::uint8_t {
    kVisible,
    /// In another pid namespace.
    kInvisible,
    /// A new process makes each connection and exits, as for the kernel's NBD client.
    kPassedSocket,
  };

  struct CheckedClient : ReconnectingClient {
    /// The attachment to which it connected has ended.
    bool is_stale = false;
    /// No other entry stands for its process.
    bool may_reopen = true;
  };

  void attach_volume(GatewayNode& node) {
    const proto::AttachMode mode =
        random_.generate_bool(0.1)
            ? proto::ATTACH_FORCE
            : random_.choose_value({proto::ATTACH_EXCLUSIVE, proto::ATTACH_HANDOVER});
    new_address_ = run_command(node, fleet_.make_attach(mode, has_tcp_));
    if (revoked_nodes_.contains(&node)) {
      stable_address_.clear();
    }
    if (mode == proto::ATTACH_FORCE) {
      stable_address_.clear();
    }
    if (!new_address_.empty() && !has_tcp_) {
      const bool may_differ = revoked_nodes_.contains(&node);
      require_condition(may_differ || stable_address_.empty() || stable_address_ == new_address_,
                        "the address is stable, and equal on both hypervisors");
      stable_address_ = may_differ ? "" : new_address_;
    }
  }

  void detach_volume(GatewayNode& node) {
    run_command(node, fleet_.make_detach());
    simulation_.scheduler.run_for(kSettlingTime);
    const bool has_client = std::ranges::any_of(clients_, [&](const CheckedClient& client) {
      return client.node == &node && !client.is_stale;
    });
    if (has_client) {
      revoked_nodes_.insert(&node);
    }
    if (revoked_nodes_.contains(&node) && fleet_.fetch_volume().holder().empty()) {
      stable_address_.clear();
    }
  }

  void restart_gateway(GatewayNode& node) {
    node.crash_process();
    if (random_.generate_bool(0.3)) {
      node.delete_runtime_directory();
      revoked_nodes_.insert(&node);
    } else if (random_.generate_bool(0.4)) {
      node.lose_power();
      if (const proto::VolumeInfo volume = fleet_.fetch_volume();
          volume.holder() != node.get_name() && volume.standby() != node.get_name()) {
        revoked_nodes_.erase(&node);
      }
      clients_.remove_if([&](const CheckedClient& client) {
        return client.node == &node && client.id.has_process();
      });
    }
  }

  void release_volume(GatewayNode& node) {
    set_separated_from_monitors(simulation_, node, true);
    fleet_.release_volume(node);
    revoked_nodes_.insert(&node);
    set_separated_from_monitors(simulation_, node, false);
    simulation_.scheduler.run_for(kSettlingTime);
  }

  void end_clients(GatewayNode& node) {
    clients_.remove_if([&](const CheckedClient& client) {
      if (client.node != &node) {
        return false;
      }
      if (const auto endpoint = client.connection.lock(); endpoint && random_.generate_bool(0.5)) {
        endpoint->gate.release_client(client.id);
      } else if (endpoint) {
        // The process may have been a proxy.
        endpoint->gate.record_close(client.id);
        revoked_nodes_.insert(&node);
      }
      if (client.connection.expired() || client_kind_ != ClientKind::kVisible) {
        revoked_nodes_.insert(&node);
      }
      node.end_client_process(client.id.process());
      return true;
    });
  }

  void change_name(GatewayNode& /*node*/) {
    if (fleet_.fetch_volume().holder().empty() && random_.generate_bool(0.5)) {
      fleet_.replace_volume();
      stable_address_.clear();
    } else {
      fleet_.rename_volume();
    }
  }

  /// The gateway may crash meanwhile.
  std::string run_command(GatewayNode& node, const proto::GatewayCommand& command) {
    if (random_.generate_bool(0.2)) {
      simulation_.scheduler.schedule_event(random_.generate_duration({}, 30ms), [&node] {
        node.crash_process();
        node.start_process();
      });
    }
    return fleet_.run_command(node, command);
  }

  void add_client(GatewayNode& node) {
    const auto reopened = std::ranges::find_if(clients_, [&](const CheckedClient& client) {
      return client.node == &node && client.is_stale && client.may_reopen &&
             !may_be_refused(client);
    });
    CheckedClient client{HypervisorFleet::start_client(node, new_address_)};
    if (reopened != clients_.end() && random_.generate_bool(0.5)) {
      client.id = reopened->id;
      reopened->may_reopen = false;
    }
    require_condition(try_write(client), "a client can use the address of an attach");
    clients_.push_back(client);
  }

  bool try_write(CheckedClient& client) {
    const bool is_passed = client.id.has_process() && client_kind_ == ClientKind::kPassedSocket;
    if (is_passed && client.connection.expired()) {
      *client.id.mutable_process() = client.node->start_client_process();
    } else if (client.id.has_process() && client_kind_ == ClientKind::kInvisible) {
      client.id.mutable_process()->Clear();
    }
    const bool is_written = fleet_.try_write(client);
    if (is_passed) {
      client.node->end_client_process(client.id.process());
    }
    return is_written;
  }

  void check_clients() {
    for (CheckedClient& client : clients_) {
      // An idle client does not notice that its connection was closed.
      if (random_.generate_bool(0.5)) {
        continue;
      }
      if (try_write(client)) {
        require_condition(!client.is_stale, "a client of an ended attachment reaches nothing");
      } else {
        require_condition(client.is_stale || may_be_refused(client),
                          "a client of the present attachment is served");
      }
    }
  }

  static bool may_be_refused(const CheckedClient& client) {
    return client.id.has_process() && client.node->predates_directory(client.id.process());
  }

  Simulation& simulation_;
  Random& random_;
  HypervisorFleet fleet_;
  bool has_tcp_ = random_.generate_bool(0.3);
  ClientKind client_kind_ = random_.choose_value(
      {ClientKind::kVisible, ClientKind::kInvisible, ClientKind::kPassedSocket});
  std::list<CheckedClient> clients_;
  /// Those whose gateway cannot rule out a client of an ended attachment.
  std::set<const GatewayNode*> revoked_nodes_;
  /// The result of this step's attach, if any.
  std::string new_address_;
  /// What the next attach must return, or empty if the access token may have been replaced.
  std::string stable_address_;
};

}  // namespace

void reconnect_stale_clients(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 3));
  AccessChecker checker(simulation);
  for (int step = 0; step < 60; ++step) {
    checker.run_step();
  }
  checker.detach_after_losing_records();
}

void start_gateway_under_used_name(Scheduler& scheduler) {
  Parameters parameters = generate_one_partition_parameters(scheduler, 3);
  // A gateway finds a new leader within the product's lease, but not within a shortened one.
  parameters.monitor.lease_duration = MonitorOptions().lease_duration;
  Simulation simulation(scheduler, parameters);
  HypervisorFleet fleet(simulation);
  const proto::GatewayCommand share = fleet.make_attach(proto::ATTACH_HANDOVER, false);
  if (simulation.random.generate_bool(0.5)) {
    // The original is then the standby, which renews no lease.
    fleet.start_gateway(fleet.add_node("other", "uuid-0"));
    fleet.run_command(fleet.get_nodes().back(), share);
  }
  GatewayNode& original = fleet.add_node("gateway", "uuid-1");
  fleet.start_gateway(original);
  const std::string address = fleet.run_command(original, share);
  ReconnectingClient client = HypervisorFleet::start_client(original, address);

  // With the same UUID, only having run at the same time tells a duplicate from a reboot.
  const bool has_same_uuid = simulation.random.generate_bool(0.5);
  if (!has_same_uuid) {
    original.lose_power();
  }
  GatewayNode& duplicate = fleet.add_node("gateway", has_same_uuid ? "uuid-1" : "uuid-2");
  if (has_same_uuid) {
    MonitorNode& leader = find_leader(simulation);
    original.set_paused(true);
    leader.crash_process();
    leader.start_process();
    fleet.fetch_volume();
    scheduler.run_for(1500ms);
    original.set_paused(false);
    fleet.start_gateway(duplicate);
    require_condition(fleet.try_write(client), "the original gateway keeps its volume");
    original.lose_power();
    duplicate.crash_process();
    scheduler.run_for(10s);
  }
  fleet.start_gateway(duplicate);
  require_condition(!duplicate.has_exports(), "the duplicate gets no volume");
  fleet.start_gateway(original);
  client = HypervisorFleet::start_client(original, address);
  require_condition(fleet.try_write(client), "the address survives a reboot");
}

}  // namespace kobalt
