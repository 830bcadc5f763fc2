// Faults that move partitions.
#include "simulation/faults.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxServerCount = 8;

}  // namespace

void Faults::add_server() {
  if (cluster_.get_servers().size() < kMaxServerCount) {
    cluster_.add_server();
  }
}

void Faults::drain_server() {
  if (!cluster_.has_spare_server()) {
    return;
  }
  const ServerId server_id = choose_server().get_server_id();
  cluster_.request_membership(server_id, proto::MEMBERSHIP_DRAINING);
  if (random_.generate_bool(0.7)) {
    schedule_action(generate_duration(), [this, server_id] {
      cluster_.request_membership(server_id, proto::MEMBERSHIP_ACTIVE);
    });
  }
}

void Faults::replace_server_temporarily() {
  ServerNode& server = choose_server();
  const Duration duration = generate_rebuild_duration();
  switch (random_.generate_below(3)) {
    case 0:
      server.crash_process();
      schedule_start(server, duration);
      break;
    case 1:
      pause_for(server, duration);
      break;
    default:
      // It keeps serving clients and peers while the monitors replace it.
      for (MonitorNode& monitor : cluster_.get_monitors()) {
        block_for({&server}, {&monitor}, duration);
        block_for({&monitor}, {&server}, duration);
      }
  }
}

void Faults::destroy_server() {
  if (!cluster_.has_spare_server()) {
    return;
  }
  ServerNode& server = choose_damaged_server();
  server.retire_node();
  if (random_.generate_bool(0.3)) {
    cluster_.request_membership(server.get_server_id(), proto::MEMBERSHIP_REMOVING);
  }
}

}  // namespace kobalt
