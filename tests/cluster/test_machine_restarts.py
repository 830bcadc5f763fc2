"""After a machine's restart, a copy waits for a dead server only if a write is at risk."""

import os
import time
from pathlib import Path

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, wait_until
from disk_steps import wait_for_disk_state
from test_awaited_members import WAIT_KINDS, delete_position_files
from verified_load import OLD_BLOCK, connect_nbd, read_range, wait_for_export, write_range

SMALL_CLUSTER = {"servers": 3, "disks": 1, "disk_size": "128M", "partitions": 16}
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


def create_written_volume(cluster):
    """Returns the URI of the volume's second attachment. A first holder verifies every disk."""
    cluster.create_and_attach_volume(OFFSETS.stop)
    cluster.run_kobalt("volume", "detach", "disk")
    uri = cluster.attach_volume("disk")
    handle = connect_nbd(uri)
    for offset in OFFSETS:
        write_range(handle, offset, OLD_BLOCK)
    handle.shutdown()
    cluster.wait_until_healthy()
    return uri


def restart_gateway(cluster, uri):
    """Returns a connection to a holder that verifies no disk."""
    cluster.kill_processes("gateway-1")
    cluster.try_start_processes("gateway-1")
    return wait_for_export(uri)


def check_reads_complete(handle, offsets):
    for offset in offsets:
        assert read_range(handle, offset, BLOCK_BYTES) == OLD_BLOCK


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

    handle = connect_nbd(create_written_volume(cluster))
    time.sleep(SETTLE_SECONDS)
    kill_second_server(cluster)
    for name in crashing_names:
        end_machine(cluster, name, cluster.kill_processes)
        cluster.start_processes(name)
    check_reads_complete(handle, OFFSETS)


def test_holder_keeps_serving_after_a_snapshot_during_a_reboot(start_cluster):
    cluster = start_cluster(**FIVE_SERVERS)
    handle = connect_nbd(create_written_volume(cluster))
    cluster.run_kobalt("snapshot", "create", "disk@first")
    cluster.wait_until_healthy()
    time.sleep(SETTLE_SECONDS)
    kill_second_server(cluster)
    end_machine(cluster, "server-1", cluster.kill_processes)
    cluster.run_kobalt("snapshot", "delete", "disk@first")
    cluster.start_processes("server-1")
    check_reads_complete(handle, OFFSETS)


def test_intact_disk_serves_after_a_clean_shutdown_beside_a_dead_disk(start_cluster):
    cluster = start_cluster(**FIVE_SERVERS | {"disks": 2})
    uri = create_written_volume(cluster)
    cluster.run_kobalt("server", "maintenance", "on", 1)
    cluster.stop_processes("server-1")
    dead_path = cluster.get_disk_paths("server-1")[0]
    hidden_path = dead_path.rename(dead_path.with_suffix(".hidden"))
    cluster.start_processes("server-1")
    wait_for_disk_state(cluster, cluster.get_disk_paths("server-1")[1], "up")

    end_machine(cluster, "server-1", cluster.stop_processes)
    kill_second_server(cluster)
    cluster.start_processes("server-1")
    handle = restart_gateway(cluster, uri)
    # The chunks of the dead disk have no quorum without it.
    hidden_path.rename(dead_path)
    check_reads_complete(handle, OFFSETS)


def test_late_disk_serves_after_a_clean_shutdown(start_cluster):
    cluster = start_cluster(**FIVE_SERVERS | {"disks": 2})
    uri = create_written_volume(cluster)
    end_machine(cluster, "server-1", cluster.stop_processes)
    kill_second_server(cluster)
    path = cluster.get_disk_paths("server-1")[0]
    hidden_path = path.rename(path.with_suffix(".hidden"))
    cluster.start_processes("server-1")
    wait_until(lambda: cluster.list_servers()["server-1"]["incarnation"] > 1, "it has registered")
    hidden_path.rename(path)
    wait_for_disk_state(cluster, path, "up")
    check_reads_complete(restart_gateway(cluster, uri), OFFSETS)


def test_servers_that_stopped_cleanly_after_the_monitors_serve_without_a_third(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    create_written_volume(cluster)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.wait_until_healthy()
    cluster.stop_processes("monitor-1")
    cluster.stop_processes(*cluster.get_names("server"))
    delete_position_files(cluster)
    cluster.start_processes("monitor-1", "server-2", "server-3")
    wait_for_server_state(cluster, "server-1", "down")
    check_reads_complete(connect_nbd(cluster.attach_volume("disk")), OFFSETS)
    assert not [each for each in cluster.get_status()["findings"] if each["kind"] in WAIT_KINDS]
