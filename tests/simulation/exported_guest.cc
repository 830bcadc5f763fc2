#include "simulation/exported_guest.h"

#include <algorithm>
#include <cstring>

#include "simulation/scenario_steps.h"

namespace kobalt {

using namespace std::chrono_literals;

ExportedGuest::ExportedGuest(Simulation& simulation)
    : simulation_(simulation), fleet_(simulation, kChunkCount * kChunkBytes) {
  simulation.fleet = &fleet_;
  move_by_force();
}

ReconnectingClient ExportedGuest::move_by_force() {
  require_condition(is_idle(), "no operation is pending");
  const std::size_t number = fleet_.get_nodes().size() + 1;
  GatewayNode& node =
      fleet_.add_node(fmt::format("gateway-{}", number), fmt::format("uuid-{}", number));
  fleet_.start_gateway(node);
  const std::string address =
      fleet_.run_command(node, fleet_.make_attach(proto::ATTACH_FORCE, false));
  require_condition(!address.empty(), "the volume is attached");
  return std::exchange(client_, HypervisorFleet::start_client(node, address));
}

bool ExportedGuest::is_idle() {
  for (Block& block : blocks_) {
    if (client_.connection.expired() && block.pending_value.value_or(0) != 0) {
      block.undecided_values.insert(*block.pending_value);
    }
    if (client_.connection.expired()) {
      block.pending_value.reset();
    }
  }
  return std::ranges::none_of(blocks_,
                              [](const Block& block) { return block.pending_value.has_value(); });
}

bool ExportedGuest::connect_client() {
  if (is_idle() && client_.connection.expired() && client_.node->is_running()) {
    client_.connection = client_.node->connect_client(client_.address, client_.id);
  }
  return !client_.connection.expired();
}

void ExportedGuest::start_operations(OperationKind kind, double probability) {
  if (!connect_client()) {
    return;
  }
  for (std::size_t index = 0; index < kBlockCount; ++index) {
    if (!blocks_[index].pending_value && simulation_.random.generate_bool(probability)) {
      start_operation(index, kind);
    }
  }
}

void ExportedGuest::start_operation(std::size_t block_index, OperationKind kind) {
  Volume& volume = client_.connection.lock()->volume;
  const std::uint64_t offset_bytes =
      (block_index % kChunkCount * kChunkBytes) + (block_index / kChunkCount * kBlockBytes);
  const std::uint64_t value = kind == OperationKind::kWrite ? ++last_value_ : 0;
  blocks_[block_index].pending_value = value;
  // The results of a connection that has been closed reach no guest.
  const auto finish = [this, block_index,
                       connection = client_.connection](const Result<std::uint64_t>& result) {
    if (!connection.expired()) {
      finish_operation(block_index, result);
    }
  };
  if (kind == OperationKind::kWrite) {
    Buffer data = Buffer::allocate_zeroed(kBlockBytes);
    std::memcpy(data.data(), &value, sizeof(value));
    volume.write_data(offset_bytes, std::move(data), [=](const Result<void>& result) {
      finish(result.map([&] { return value; }));
    });
    return;
  }
  volume.read_data(offset_bytes, kBlockBytes, [=](const Result<Buffer>& result) {
    finish(result.map([](const Buffer& data) {
      std::uint64_t stored = 0;
      std::memcpy(&stored, data.data(), sizeof(stored));
      return stored;
    }));
  });
}

void ExportedGuest::finish_operation(std::size_t block_index, const Result<std::uint64_t>& value) {
  Block& block = blocks_[block_index];
  if (!value) {
    report_violation("an operation on block_index={} of the export failed: {}", block_index,
                     value.error().message);
  }
  if (block.pending_value == 0 && *value != block.visible_value &&
      !block.undecided_values.contains(*value)) {
    report_violation("block_index={} of the export has value={}, and not {}", block_index, *value,
                     block.visible_value);
  }
  block = {.visible_value = *value};
  ++success_count_;
}

bool ExportedGuest::try_cover(OperationKind kind, Duration timeout) {
  Scheduler& scheduler = simulation_.scheduler;
  const Duration deadline = scheduler.get_time() + timeout;
  std::optional<std::uint64_t> expected_count;
  for (; scheduler.get_time() < deadline; scheduler.run_for(1ms)) {
    if (success_count_ == expected_count) {
      return true;
    }
    if (is_idle() && connect_client()) {
      expected_count = success_count_ + kBlockCount;
      start_operations(kind);
    }
  }
  return false;
}

void ExportedGuest::require_cover(OperationKind kind) {
  require_condition(try_cover(kind, 60s), "the gateway serves its export");
}

void ExportedGuest::create_snapshot() {
  proto::SnapshotRequest request;
  request.set_request_token(simulation_.random.generate_uint64());
  request.set_name(fmt::format("{}@s{}", fleet_.fetch_volume().name(), request.request_token()));
  simulation_.cluster.get_operator().execute_request(kCreateSnapshot, request);
}

}  // namespace kobalt
