#pragma once

#include <string_view>
#include <vector>

#include "sim/scheduler.h"

namespace kobalt {

/// A test that runs under any seed. It returns if every check passes.
struct Scenario {
  std::string_view name;
  void (*run)(Scheduler& scheduler);
};

/// Random mixes of faults.
std::vector<Scenario> list_random_scenarios();

// Directed scenarios: fixed sequences of faults, in which the seed varies everything else.

std::vector<Scenario> list_availability_scenarios();
std::vector<Scenario> list_connection_scenarios();
std::vector<Scenario> list_catalog_scenarios();
std::vector<Scenario> list_disk_scenarios();
std::vector<Scenario> list_damage_scenarios();
std::vector<Scenario> list_durability_scenarios();
std::vector<Scenario> list_fencing_scenarios();
std::vector<Scenario> list_history_scenarios();
std::vector<Scenario> list_hidden_fault_scenarios();
std::vector<Scenario> list_interruption_scenarios();
std::vector<Scenario> list_late_change_scenarios();
std::vector<Scenario> list_listing_scenarios();
std::vector<Scenario> list_lost_commit_scenarios();
std::vector<Scenario> list_unsealed_read_scenarios();
std::vector<Scenario> list_machine_restart_scenarios();
std::vector<Scenario> list_membership_scenarios();
std::vector<Scenario> list_migration_scenarios();
std::vector<Scenario> list_move_commit_scenarios();
std::vector<Scenario> list_origin_scenarios();
std::vector<Scenario> list_overload_scenarios();
std::vector<Scenario> list_outage_scenarios();
std::vector<Scenario> list_resumption_scenarios();
std::vector<Scenario> list_row_recovery_scenarios();
std::vector<Scenario> list_salvage_scenarios();
std::vector<Scenario> list_site_scenarios();
std::vector<Scenario> list_encryption_scenarios();

void run_conversion_with_faults(Scheduler& scheduler);
std::vector<Scenario> list_snapshot_group_scenarios();
std::vector<Scenario> list_storage_scenarios();
std::vector<Scenario> list_upgrade_scenarios();

/// A random schedule in which the only holder of a write is absent beyond the rebuild delay.
void run_long_wait(Scheduler& scheduler);

}  // namespace kobalt
