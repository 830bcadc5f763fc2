// Faults that end attachments.
#include "simulation/faults.h"

namespace kobalt {

using namespace std::chrono_literals;

void Faults::crash_client() {
  if (ClientNode* node = choose_volume().current_node) {
    node->crash_process();
    schedule_start(*node, random_.generate_duration({}, 100ms));
  }
}

void Faults::interrupt_writes() {
  Workload::VolumeSlot& slot = choose_volume();
  const std::shared_ptr<Guest> guest = slot.current_guest.lock();
  if (guest == nullptr) {
    return;
  }
  ClientNode& node = *slot.current_node;
  std::vector<Node*> unreachable_servers;
  for (ServerNode& server : cluster_.get_servers()) {
    if (random_.generate_bool(0.6)) {
      unreachable_servers.push_back(&server);
    }
  }
  const Duration crash_delay = random_.generate_duration({}, 10ms);
  block_for({&node}, unreachable_servers, crash_delay + generate_duration());
  for (std::size_t index = 0; index < parameters_.workload.queue_depth; ++index) {
    guest->enqueue_operation(slot.volume.generate_operation(random_, 1));
  }
  schedule_action(crash_delay, [this, &node] {
    node.crash_process();
    // Without a reset, the blocked writes arrive late.
    network_.reset_connections(node.get_host(), random_.choose_value({0.0, 1.0}));
    node.start_process();
  });
}

void Faults::force_attachment() {
  Workload::VolumeSlot& slot = choose_volume();
  ClientNode* old_node = slot.current_node;
  ClientNode& new_node = random_.choose_element(workload_.get_clients());
  if (old_node != nullptr && old_node != &new_node) {
    const Duration duration = parameters_.monitor.lease_duration + generate_duration();
    if (random_.generate_bool(0.4)) {
      pause_for(*old_node, duration);
    } else if (random_.generate_bool(0.6)) {
      for (MonitorNode& monitor : cluster_.get_monitors()) {
        block_for({old_node}, {&monitor}, duration);
      }
    }
  }
  workload_.start_guest(slot, new_node, proto::ATTACH_FORCE);
}

void Faults::detach_volume() {
  if (const std::shared_ptr<Guest> guest = choose_volume().current_guest.lock()) {
    guest->detach_volume();
  }
}

}  // namespace kobalt
