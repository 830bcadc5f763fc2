"""Each field of the monitors' state declares what a recovery from an outdated state does with it.

To select a rule, assume that a lost change has set the field, and that servers, gateways and
operators have acted on it. An id must not be issued twice, a permission or an order to delete must
not return, and no copy of data may count as unneeded.
"""

import enum
import re

from dev_cluster import REPOSITORY_DIRECTORY, run_command

SCHEMA = "monitor/state/monitor_state.proto"


class Rule(enum.Enum):
    BY_FIELD = "The fields of its message have their own rules."
    CONSTANT = "It never changes, or no snapshot of the state has it."
    KEPT = "The outdated value is safe: at worst work is repeated, or a setting is made again."
    ADVANCED = "It moves above every value that a lost change has issued (state_recovery.cc)."
    RESET = "It gets its most cautious value (outdated_decisions.cc and mark_unverified)."
    REPORTED = "What the servers report replaces it before anything relies on it."
    ADOPTED = "A later archive replaces it."
    UNVERIFIED = "A later archive replaces it, and the volume waits for an operator's acceptance."


# The message, the rule, and the names of the fields.
FIELD_RULES = [
    (
        "StateChange",
        Rule.BY_FIELD,
        "volumes servers retained_copies salvages tokens backup_records revocations commit_history "
        "audit_entries disk_encryption",
    ),
    (
        "StateChange",
        Rule.CONSTANT,
        "map_delta command_tokens term_id is_empty_commit commit_sets checkpoint_base "
        "checkpoint_records history_id lost_changes audit_capacity stale_reason",
    ),
    # The command_sequence of each record refuses the commands whose tokens are lost.
    (
        "StateChange",
        Rule.KEPT,
        "schema_version older_commands forgotten_command_sequence default_limits "
        "trash_time_nanoseconds archived_audit_id rebuild_progress",
    ),
    ("StateChange", Rule.ADVANCED, "sequence alteration_sequence tombstones"),
    # The epoch and the incarnations are advanced too.
    ("StateChange", Rule.REPORTED, "map"),
    (
        "CommitHistory",
        Rule.ADVANCED,
        "terms first_sequence change_sequence history_id lost_changes",
    ),
    ("CommitHistory", Rule.RESET, "sets previous_sets new_disk_ids"),
    ("AuditEntry", Rule.ADVANCED, "entry_id"),
    (
        "AuditEntry",
        Rule.CONSTANT,
        "unix_milliseconds actor action target detail volume_id condition_key condition_state",
    ),
    ("TokenRecord", Rule.RESET, "name digest is_read_only"),
    ("GatewayRevocation", Rule.ADOPTED, "gateway_name exempt_credential_id request_token"),
    ("DiskEncryption", Rule.REPORTED, "recovery_public_key key_sequence"),
    ("DiskEncryption", Rule.RESET, "may_be_outdated"),
    ("DiskEncryption", Rule.KEPT, "is_paused"),
    # reserve_server_id skips the ids of the lost records.
    ("ServerRecord", Rule.ADVANCED, "server_id command_sequence"),
    ("ServerRecord", Rule.BY_FIELD, "disk_directives disk_keys"),
    ("ServerRecord", Rule.REPORTED, "disks machine_id disk_paths"),
    (
        "ServerRecord",
        Rule.RESET,
        "is_stopped_cleanly recovered_incarnation needs_inventory is_data_loss_confirmed "
        "stopped_disk_ids",
    ),
    # A server leaves only once its rows are confirmed and have moved.
    (
        "ServerRecord",
        Rule.KEPT,
        "was_stopped_cleanly membership is_replaced is_in_maintenance is_removed "
        "min_stop_incarnation unsalvaged_partition_ids outage_times removed_disk_ids",
    ),
    ("DiskKeyRecord", Rule.REPORTED, "disk_id serial copies"),
    ("DiskKeyRecord", Rule.KEPT, "is_retired attested_server_ids"),
    ("DiskDirective", Rule.KEPT, "disk_id goal sequence reason"),
    ("DiskDirective", Rule.RESET, "is_data_loss_confirmed"),
    ("RetainedCopyRecord", Rule.REPORTED, "server_id partition_id leave_epoch is_abandoned"),
    # It selects between merging and abandoning the copy, which both keep its data.
    ("RetainedCopyRecord", Rule.KEPT, "superseding_server_ids"),
    ("SalvageRecord", Rule.REPORTED, "partition_id begin_epoch"),
    ("SalvageRecord", Rule.KEPT, "waiting_server_ids superseded_server_ids needs_fence"),
    ("VolumeRecord", Rule.BY_FIELD, "snapshots backups"),
    ("VolumeRecord", Rule.CONSTANT, "volume_id create_token delete_token recent_tokens"),
    (
        "VolumeRecord",
        Rule.ADVANCED,
        "generation exclusive_generation min_next_generation revision takeover_revision "
        "settings_revision command_sequence layers ended_generation end_revision",
    ),
    (
        "VolumeRecord",
        Rule.RESET,
        "holder standby is_attached is_clean was_clean has_fenced_lease is_handover_requested "
        "access_token exports grants importer import_base is_import_base_pending snapshot_group "
        "trash_expiry_nanoseconds first_unverified_layer is_unchanged_since_acceptance",
    ),
    # They describe a generation that has ended, or are only shown.
    (
        "VolumeRecord",
        Rule.KEPT,
        "attach_token applied_revision writer writer_generation previous_writer_generation "
        "is_shareable lock_id released_protocol flatten_failure",
    ),
    # A job checks its base in the target, so at worst it uploads more.
    (
        "VolumeBackupState",
        Rule.KEPT,
        "target_name policy_name backup_id backup_time error_message "
        "error_time submit_time incarnation",
    ),
    ("VolumeRecord", Rule.REPORTED, "is_deleted"),
    (
        "VolumeRecord",
        Rule.UNVERIFIED,
        "name size_bytes layer_map origins uses_origins is_flattening limits trash",
    ),
    # The record is deleted if the servers have deleted its data.
    ("SnapshotRecord", Rule.CONSTANT, "layers uses_origins is_import_base"),
    ("SnapshotRecord", Rule.RESET, "attachments"),
    ("SnapshotRecord", Rule.ADVANCED, "detach_sequence"),
    # The advanced alteration_sequence and generation make them invalid.
    ("SnapshotRecord", Rule.KEPT, "content_id_sequence clean_generation"),
    ("SnapshotRecord", Rule.UNVERIFIED, "is_hidden"),
    ("SnapshotRecord", Rule.BY_FIELD, "info"),
    ("SnapshotInfo", Rule.CONSTANT, "size_bytes created_unix_seconds snapshot_id group_id"),
    ("SnapshotInfo", Rule.KEPT, "content_id exclusive_bytes name_sequence"),
    ("SnapshotInfo", Rule.RESET, "is_altered"),
    ("SnapshotInfo", Rule.UNVERIFIED, "name is_ready clone_count"),
    ("BackupRecord", Rule.BY_FIELD, "target policy job"),
    ("BackupRecord", Rule.CONSTANT, "key"),
    (
        "BackupTarget",
        Rule.CONSTANT,
        "name url endpoint region credentials_path key_path incarnation",
    ),
    ("BackupPolicy", Rule.CONSTANT, "name target_name prefix interval_milliseconds incarnation"),
    ("BackupPolicy", Rule.RESET, "keep_count"),
    ("BackupJob", Rule.RESET, "state due_time outcome"),
    # Every job has ended, so nothing acts on them.
    (
        "BackupJob",
        Rule.KEPT,
        "job_id kind target_name volumes backup_id is_full policy_name keep_count attempt "
        "worker_name submit_time is_cancelled",
    ),
]


def read_schema(directory):
    """Returns, by message and field, the name of the field's own message or None."""
    descriptor_path = directory / "descriptors"
    run_command(
        "protoc",
        "--include_imports",
        f"--descriptor_set_out={descriptor_path}",
        f"--proto_path={REPOSITORY_DIRECTORY}/src",
        SCHEMA,
    )
    text = run_command(
        "sh",
        "-c",
        'protoc --decode=google.protobuf.FileDescriptorSet google/protobuf/descriptor.proto < "$0"',
        descriptor_path,
    ).stdout
    messages = {}
    for name, body in re.findall(r'^  message_type {\n +name: "(\w+)"(.*?)^  }', text, re.M | re.S):
        messages[name] = {}
        for field in re.findall(r"^    field {(.*?)^    }", body, re.M | re.S):
            type_name = re.search(r'type_name: "\.kobalt\.proto\.([\w.]+)"', field)
            messages[name][re.search(r'name: "(\w+)"', field)[1]] = type_name and type_name[1]
    return messages


def test_every_stored_field_has_exactly_one_recovery_rule(tmp_path):
    messages = read_schema(tmp_path)
    declared = [
        (f"{message}.{field}", rule)
        for message, rule, fields in FIELD_RULES
        for field in fields.split()
    ]
    stored_names = []
    pending_messages = ["StateChange"]
    while pending_messages:
        message = pending_messages.pop()
        for field, field_message in messages[message].items():
            stored_names.append(f"{message}.{field}")
            if (stored_names[-1], Rule.BY_FIELD) in declared:
                pending_messages.append(field_message)
    declared_names = [name for name, _ in declared]
    assert set(stored_names) - set(declared_names) == set(), "add these fields to FIELD_RULES"
    assert sorted(declared_names) == sorted(stored_names)
