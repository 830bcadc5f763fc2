// Device errors that pass, and writes that a device silently loses.
#include "simulation/faults.h"
#include "storage/format/layout.h"

namespace kobalt {

/// No stored byte changes, so any number of servers may be affected, and no guest may get an error.
void Faults::inject_transient_device_errors() {
  DiskConditions conditions = parameters_.disk;
  conditions.zeroed_read_probability = random_.choose_value({0.0, 0.01, 0.1, 1.0});
  conditions.read_error_probability = random_.choose_value({0.0, 0.01, 0.1, 1.0});
  conditions.write_error_probability = random_.choose_value({0.0, 0.0, 0.1, 1.0});
  for (int count = random_.choose_value({1, 2, 6}); count > 0; --count) {
    set_disk_conditions_for(random_.choose_element(cluster_.get_servers()), conditions);
  }
}

void Faults::lose_disk_writes() {
  const auto geometry = storage::Geometry::compute_for_disk(parameters_.disk_size_bytes,
                                                            parameters_.server.store.max_log_bytes);
  DiskConditions conditions = parameters_.disk;
  conditions.dropped_write_probability = random_.choose_value({0.0, 0.1, 1.0});
  conditions.misdirected_write_probability = random_.choose_value({0.02, 0.3});
  // Losing the end of the log is a rollback, which restore_old_disk keeps inside the fault model.
  conditions.may_lose_block = [geometry](std::uint64_t offset_bytes, ByteSpan /*block*/) {
    return geometry.is_in_data_area({offset_bytes / kBlockBytes, 1});
  };
  workload_.get_statistics().is_corruption_possible = true;
  set_disk_conditions_for(choose_damaged_server(), conditions);
}

}  // namespace kobalt
