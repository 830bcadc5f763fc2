"""Gateways and servers that do not serve after a restart of their process."""

import os
import time
from pathlib import Path

from dev_cluster import CHUNK_BYTES, TIMEOUT_SECONDS, run_command, wait_until
from disk_steps import get_command_line, run_server
from known_bug import (
    HANG_SECONDS,
    SMALL_CLUSTER,
    accepts_connection,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    needs_root,
    poll_until,
    start_command,
    try_read,
)
from stalled_reads import count_stalled_reads
from verified_load import connect_nbd


def get_state_directory(cluster):
    return Path(cluster.read_config()["runtime_directory"], "gateway-1/state")


@mark_known_bug("HANG-236", is_strict=False)
def test_volumes_keep_serving_if_the_monitor_returns_and_fails_again(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uris = [cluster.create_and_attach_volume(CHUNK_BYTES, f"disk-{index}") for index in range(50)]
    monitor_command = get_command_line(cluster, "monitor-1")
    cluster.kill_processes("monitor-1")
    for attempt_index in range(3):
        cluster.kill_processes("gateway-1")
        cluster.try_start_processes("gateway-1")
        # The previous attempt may have erased a checkpoint.
        has_sockets = poll_until(lambda: all(map(accepts_connection, uris)), 2 * HANG_SECONDS)
        check_symptom_absent(has_sockets, "a volume has no socket")
        handles = [connect_nbd(uri) for uri in uris]
        check_symptom_absent(count_stalled_reads(handles, [0]) == 0, "a volume does not continue")
        with (cluster.directory / "logs/gateway-1.log").open() as log:
            log.seek(0, os.SEEK_END)
            with run_server(monitor_command, cluster.directory / "monitor.log"):
                # The gateway attaches all volumes again within milliseconds.
                opened_count, deadline = 0, time.monotonic() + 2 * HANG_SECONDS
                while opened_count < len(uris) // 2 and time.monotonic() < deadline:
                    opened_count += log.read().count(": serving")
                    time.sleep(0.0005)
                time.sleep(0.002 * attempt_index)
        time.sleep(1)
        stalled_count = count_stalled_reads(handles, [0])
        check_symptom_absent(stalled_count == 0, f"{stalled_count} volumes do not serve")


# If the monitor does not answer the gateway within a second, the volume continues.
@mark_known_bug("HANG-237", is_strict=False)
def test_volume_that_was_resized_without_its_gateway_serves_without_a_commit_quorum(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 5, "partitions": 1})
    create_written_volume(cluster, CHUNK_BYTES).shutdown()
    uri = cluster.attach_volume("disk", "--may-exist")
    cluster.wait_until_healthy()
    cluster.kill_processes("gateway-1")
    size_bytes = 2 * CHUNK_BYTES
    with start_command(cluster, "volume", "resize", "disk", "--size", size_bytes):
        wait_until(
            lambda: cluster.query_json("volume", "info", "disk")["size_bytes"] == size_bytes,
            f"the volume has size_bytes={size_bytes}",
        )
    cluster.kill_processes(*set(cluster.get_names("server")) - set(cluster.locate_replicas(0)[:2]))
    cluster.try_start_processes("gateway-1", "--timeout=3s")
    check_symptom_absent(poll_until(lambda: accepts_connection(uri)), "the volume has no socket")
    outcome = try_read(connect_nbd(uri), 0)
    check_symptom_absent(outcome == "ok", f"the read with two running replicas is {outcome}")


@needs_root
@mark_known_bug("HANG-238")
def test_gateway_with_a_full_runtime_directory_serves_or_is_reported(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    cluster.stop_processes("gateway-1")
    directory = get_state_directory(cluster)
    script = f"""
        cp -a {directory} {tmp_path}/state
        mount -t tmpfs -o size=1m tmpfs {directory}
        cp -a {tmp_path}/state/. {directory}
        head -c 1M /dev/zero >{directory}/filler || true
        "$@" || true"""
    start = (*cluster.program, "dev", "start", "--dir", cluster.directory, "--timeout=5s")
    run_command("unshare", "--mount", "sh", "-ec", script, "sh", *start)
    if not poll_until(lambda: accepts_connection(uri)):
        is_healthy = poll_until(lambda: cluster.get_status().get("health") == "ok", TIMEOUT_SECONDS)
        check_symptom_absent(not is_healthy, "the volume does not serve, and health is ok")


@mark_known_bug("HANG-238")
def test_deleted_volume_leaves_no_state_file(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    handle = create_written_volume(cluster, CHUNK_BYTES)
    (path,) = get_state_directory(cluster).glob("*.volume")
    cluster.run_kobalt("volume", "detach", "disk")
    del handle
    cluster.run_kobalt("volume", "delete", "disk")
    cluster.stop_processes("gateway-1")
    cluster.start_processes("gateway-1")
    check_symptom_absent(poll_until(lambda: not path.exists()), f"{path.name} remains")
