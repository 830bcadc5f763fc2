"""Copies that count as unverified after a machine's restart, although no write is at risk."""

import os
import time
from pathlib import Path

from dev_cluster import CHUNK_BYTES, STALL_SECONDS, wait_until
from disk_steps import wait_for_disk_state
from known_bug import SMALL_CLUSTER, check_symptom_absent, create_written_volume, mark_known_bug
from stalled_reads import check_reads_complete, count_stalled_reads
from test_awaited_members import delete_position_files
from verified_load import connect_nbd

FIVE_SERVERS = SMALL_CLUSTER | {"servers": 5, "partitions": 64}
OFFSETS = range(0, 48 * CHUNK_BYTES, CHUNK_BYTES)
# Lets the disks record that the volume was attached before a crash.
SETTLE_SECONDS = 10


def end_machine(cluster, name, end_process):
    """Ends a server with `end_process`, and deletes the position files that only it uses."""
    mappings = Path(f"/proc/{cluster.list_processes()[name]['pid']}/maps").read_text()
    end_process(name)
    for path in {line.split()[5] for line in mappings.splitlines() if "/.positions/" in line}:
        os.unlink(path)


def wait_for_server_state(cluster, name, state):
    wait_until(lambda: cluster.list_servers()[name]["state"] == state, f"{name} is {state}")


def kill_second_server(cluster):
    cluster.kill_processes("server-2")
    wait_for_server_state(cluster, "server-2", "down")


def create_detached_volume(cluster):
    create_written_volume(cluster, OFFSETS.stop).shutdown()
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.wait_until_healthy()


@mark_known_bug("HANG-227")
def test_holder_keeps_serving_after_the_second_crash_of_a_machine(start_cluster):
    cluster = start_cluster(**FIVE_SERVERS | {"servers": 3})
    # The first three servers keep listing the partitions that they give to the added ones.
    cluster.run_dev("add", "--servers", 2)
    cluster.wait_until_healthy()
    cluster.create_volume("first", CHUNK_BYTES)
    crashing_names = ("server-1", "server-3")
    for name in crashing_names:
        end_machine(cluster, name, cluster.kill_processes)
        cluster.start_processes(name)
        cluster.wait_until_healthy()

    handle = create_written_volume(cluster, OFFSETS.stop)
    cluster.wait_until_healthy()
    time.sleep(SETTLE_SECONDS)
    kill_second_server(cluster)
    for name in crashing_names:
        end_machine(cluster, name, cluster.kill_processes)
        cluster.start_processes(name)
    check_reads_complete(handle, OFFSETS)


@mark_known_bug("HANG-228")
def test_holder_keeps_serving_after_a_snapshot_during_a_reboot(start_cluster):
    cluster = start_cluster(**FIVE_SERVERS)
    handle = create_written_volume(cluster, OFFSETS.stop)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    cluster.wait_until_healthy()
    time.sleep(SETTLE_SECONDS)
    kill_second_server(cluster)
    end_machine(cluster, "server-1", cluster.kill_processes)
    cluster.run_kobalt("snapshot", "delete", "disk@first")
    cluster.start_processes("server-1")
    check_reads_complete(handle, OFFSETS)


@mark_known_bug("HANG-229")
def test_intact_disk_serves_after_a_clean_shutdown_beside_a_dead_disk(start_cluster):
    cluster = start_cluster(**FIVE_SERVERS | {"disks": 2})
    create_detached_volume(cluster)
    shared_offsets = [
        offset
        for offset in OFFSETS
        if {"server-1", "server-2"} < set(cluster.locate_replicas(offset))
    ]
    cluster.run_kobalt("server", "maintenance", "on", 1)
    cluster.stop_processes("server-1")
    dead_path = cluster.get_disk_paths("server-1")[0]
    os.truncate(dead_path, 0)
    cluster.start_processes("server-1")
    time.sleep(STALL_SECONDS)

    end_machine(cluster, "server-1", cluster.stop_processes)
    kill_second_server(cluster)
    cluster.start_processes("server-1")
    handle = connect_nbd(cluster.attach_volume("disk"))
    stalled_count = count_stalled_reads([handle], shared_offsets)
    # The chunks of the dead disk have no quorum.
    check_symptom_absent(stalled_count < len(shared_offsets), "no chunk of the intact disk serves")


@mark_known_bug("HANG-229")
def test_late_disk_serves_after_a_clean_shutdown(start_cluster):
    cluster = start_cluster(**FIVE_SERVERS | {"disks": 2})
    create_detached_volume(cluster)
    end_machine(cluster, "server-1", cluster.stop_processes)
    kill_second_server(cluster)
    path = cluster.get_disk_paths("server-1")[0]
    hidden_path = path.rename(path.with_suffix(".hidden"))
    cluster.start_processes("server-1")
    wait_until(lambda: cluster.list_servers()["server-1"]["incarnation"] > 1, "it has registered")
    hidden_path.rename(path)
    wait_for_disk_state(cluster, path, "up")
    check_reads_complete(connect_nbd(cluster.attach_volume("disk")), OFFSETS)


@mark_known_bug("HANG-229")
def test_servers_that_stopped_cleanly_after_the_monitors_serve_without_a_third(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    create_detached_volume(cluster)
    cluster.stop_processes("monitor-1")
    cluster.stop_processes(*cluster.get_names("server"))
    delete_position_files(cluster)
    cluster.start_processes("monitor-1", "server-2", "server-3")
    wait_for_server_state(cluster, "server-1", "down")
    check_reads_complete(connect_nbd(cluster.attach_volume("disk")), OFFSETS)
