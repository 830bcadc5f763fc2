"""Only an operator gives up a member that may hold the last copy of a write."""

import shutil
import time
from pathlib import Path

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from disk_steps import list_disks
from test_last_commit import DISK_BYTES, damage_last_write, lose_last_commit
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    wait_for_export,
    write_range,
)

SETTINGS = {"disks": 1, "disk_size": DISK_BYTES, "partitions": 16}
WAIT_KINDS = ("awaited", "lost_copy")


def delete_position_files(cluster):
    """Has the effect of a restart of the machines on the servers that start afterwards."""
    shutil.rmtree(Path(cluster.read_config()["runtime_directory"], ".positions"))


def wait_for_give_up_command(cluster):
    """Returns the arguments of the one command that the status names for an awaited member."""

    def list_texts():
        findings = cluster.get_status()["findings"]
        return [finding["text"] for finding in findings if finding["kind"] in WAIT_KINDS]

    wait_until(lambda: len(list_texts()) == 1, "the status names one awaited member")
    return list_texts()[0].split("`")[1].split()[1:]


def check_read_waits_until(uri, end_wait, expected_block=NEW_BLOCK):
    handle = wait_for_export(uri)
    block = bytearray(BLOCK_BYTES)
    cookie = handle.aio_pread(block, 0)
    assert not is_completed(handle, cookie, 2 * STALL_SECONDS)
    end_wait()
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert block == expected_block


def write_replicated_block(cluster):
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    write_range(connect_nbd(uri), 0, NEW_BLOCK)
    cluster.wait_until_healthy()
    return uri


def drop_acknowledged_write(cluster):
    """Returns the volume's URI, and the only server that has NEW_BLOCK, which stays down."""
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    replica_ids = cluster.query_json("map", "locate", "disk", "0")["replicas"]
    damaged, holder, stale = (f"server-{server_id}" for server_id in replica_ids)
    cluster.kill_processes(stale, "monitor-1")
    time.sleep(STALL_SECONDS)
    write_range(handle, 0, NEW_BLOCK)
    # The holder confirms its commit meanwhile.
    time.sleep(STALL_SECONDS)
    cluster.kill_processes(damaged, holder, "gateway-1")
    damage_last_write(*cluster.get_disk_paths(damaged))
    cluster.try_start_processes("monitor-1", damaged, stale, "gateway-1")
    return uri, holder


def test_dropped_write_outlasts_the_replacement_of_its_holder(start_cluster):
    cluster = start_cluster(servers=5, rebuild_delay="5s", **SETTINGS)
    uri, holder = drop_acknowledged_write(cluster)
    wait_until(
        lambda: f"{holder[-1]} is down; its partitions go to" in str(cluster.get_status()),
        "the rebuild starts",
    )
    assert wait_for_give_up_command(cluster) == [
        "server",
        "remove",
        holder[-1],
        "--confirm-data-loss",
    ]
    check_read_waits_until(uri, lambda: cluster.start_processes(holder))
    cluster.wait_until_healthy()


def test_dropped_write_that_its_holder_cannot_read_waits_instead_of_reverting(start_cluster):
    cluster = start_cluster(servers=3, **SETTINGS)
    uri, holder = drop_acknowledged_write(cluster)
    (path,) = cluster.get_disk_paths(holder)
    path.write_bytes(path.read_bytes().replace(NEW_BLOCK, bytes(BLOCK_BYTES)))
    cluster.try_start_processes(holder)

    def overwrite_block():
        cluster.wait_for_problem("kobalt damage accept-loss disk")
        write_range(connect_nbd(uri), 0, NEW_BLOCK)

    check_read_waits_until(uri, overwrite_block)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("server_count", [3, 5])
def test_only_an_operator_gives_up_a_holder_whose_disk_was_wiped(start_cluster, server_count):
    cluster = start_cluster(servers=server_count, **SETTINGS)
    uri, holder = drop_acknowledged_write(cluster)
    (path,) = cluster.get_disk_paths(holder)
    path.write_bytes(bytes(path.stat().st_size))
    cluster.try_start_processes(holder, "--timeout=1s")
    wait_until(lambda: cluster.list_servers()[holder]["incarnation"] > 1, "the holder registers")

    def give_up_write():
        cluster.run_kobalt(*wait_for_give_up_command(cluster))

    check_read_waits_until(uri, give_up_write, OLD_BLOCK)
    wait_until(lambda: path not in list_disks(cluster), "the disk is removed")
    cluster.run_kobalt("disk", "add", path, "--server", holder[-1])
    cluster.wait_until_healthy()


def test_write_survives_a_dropped_last_commit_while_its_other_holder_is_late(start_cluster):
    cluster = start_cluster(servers=3, **SETTINGS)
    uri = lose_last_commit(cluster)
    delete_position_files(cluster)
    cluster.try_start_processes("monitor-1", "server-1", "server-3", "gateway-1")
    check_read_waits_until(uri, lambda: cluster.start_processes("server-2"))
    cluster.wait_until_healthy()


def cut_power_and_lose_third_server(cluster):
    cluster.kill_processes("server-1", "server-2", "server-3", "gateway-1")
    delete_position_files(cluster)
    cluster.try_start_processes("server-1", "server-2", "gateway-1")


def test_command_in_the_status_ends_the_wait_for_a_dead_server(start_cluster):
    cluster = start_cluster(servers=3, **SETTINGS)
    uri = write_replicated_block(cluster)
    assert "is up" in cluster.run_refused("server", "remove", "3", "--confirm-data-loss")
    cut_power_and_lose_third_server(cluster)
    check_read_waits_until(uri, lambda: cluster.run_kobalt(*wait_for_give_up_command(cluster)))


def test_trusted_flushes_need_no_operator(start_cluster):
    cluster = start_cluster(servers=3, **SETTINGS)
    uri = write_replicated_block(cluster)
    cluster.config_path.write_text("trust_flushes = true\n" + cluster.config_path.read_text())
    cut_power_and_lose_third_server(cluster)
    assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == NEW_BLOCK
