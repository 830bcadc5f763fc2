"""Checks a cluster after the faults and the load have ended."""

import time
from pathlib import Path

from .command_line import PROGRESS_TIMEOUT_SECONDS, CommandLine, wait_before_retry
from .payload import count_payload_sectors
from .record import Observation, Promise, RecordWriter
from .volume_commands import VolumeCommands


def check_replicas(command_line: CommandLine, record: RecordWriter) -> None:
    """Records whether an idle cluster has three identical, intact replicas of everything."""
    command_line.run_command("wait --healthy --timeout 60s")
    scrub = command_line.query_json("scrub --wait")
    bad_block_count = scrub["corrupt_blocks"] + scrub["mismatched_blocks"]
    is_clean = scrub["checked_blocks"] > 0 and bad_block_count == 0
    record.write_event(Observation(Promise.CONVERGENCE, is_clean, f"clean scrub: {scrub}"))
    cluster_map = command_line.query_json("map show")
    hosts = {server["id"]: server["host"] for server in cluster_map["servers"]}
    is_spread = all(len({hosts[each] for each in row}) == 3 for row in cluster_map["partitions"])
    record.write_event(
        Observation(Promise.CONVERGENCE, is_spread, "each partition is on three hosts")
    )


def check_encryption(command_line: CommandLine, record: RecordWriter) -> None:
    """Records whether every disk is encrypted, and shows no sector of a guest."""
    for disk in command_line.query_json("disk list"):
        if not disk["path"]:
            description = f"server {disk['server_id']} reports the path of disk {disk['id']}"
            record.write_event(Observation(Promise.CONVERGENCE, False, description))
            continue
        sector_count = count_payload_sectors(Path(disk["path"]).read_bytes())
        is_hidden = disk["is_encrypted"] and sector_count == 0
        description = f"{disk['path']} is encrypted, and shows {sector_count} sectors of guests"
        record.write_event(Observation(Promise.CONVERGENCE, is_hidden, description))


def check_deletion(command_line: CommandLine, gateway: str) -> None:
    """Deletes every volume. Raises ProgressError if the servers keep any block."""
    commands = VolumeCommands(command_line, gateway)
    # A clone has a higher id than its origin.
    for entry in sorted(command_line.query_json("volume list"), key=lambda each: -each["id"]):
        commands.delete_volume(entry["name"])
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while block_count := command_line.query_json("scrub --wait")["checked_blocks"]:
        wait_before_retry(deadline, "scrub --wait", f"{block_count} deleted blocks remain")
