#pragma once

#include "cli/command.h"

namespace kobalt {

// Each function adds one command or group to the program, and is defined in its own file.

void add_backup_commands(const CommandGroup& root);
void add_bench_command(const CommandGroup& root);
void add_cluster_commands(const CommandGroup& root);
void add_deployment_commands(const CommandGroup& cluster_group);
void add_join_command(const CommandGroup& cluster_group);
void add_credential_commands(const CommandGroup& root);
void add_dev_commands(const CommandGroup& root);
void add_disk_commands(const CommandGroup& root);
void add_log_command(const CommandGroup& root);
void add_map_commands(const CommandGroup& root);
void add_monitor_commands(const CommandGroup& root);
void add_scrub_command(const CommandGroup& root);
void add_server_commands(const CommandGroup& root);
void add_gateway_commands(const CommandGroup& root);
void add_snapshot_commands(const CommandGroup& root);
void add_status_commands(const CommandGroup& root);
void add_token_commands(const CommandGroup& root);
void add_top_command(const CommandGroup& root);
void add_volume_commands(const CommandGroup& root);

void add_backup_policy_commands(const CommandGroup& backup_group);
void add_backup_target_commands(const CommandGroup& backup_group);
void add_default_limit_command(const CommandGroup& cluster_group);
void add_disk_key_commands(const CommandGroup& disk_group);
void add_encrypt_command(const CommandGroup& cluster_group);
void add_recover_command(const CommandGroup& cluster_group);
void add_upgrade_command(const CommandGroup& cluster_group);
void add_attachment_commands(const CommandGroup& volume_group);
void add_accept_command(const CommandGroup& volume_group);
void add_rename_command(const CommandGroup& volume_group);
void add_clone_commands(const CommandGroup& volume_group);
void add_settings_commands(const CommandGroup& volume_group);
void add_transfer_commands(const CommandGroup& volume_group);
void add_trash_commands(const CommandGroup& volume_group);

}  // namespace kobalt
