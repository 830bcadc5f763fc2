"""Moves and rebuilds stall no request, and they end."""

import random
import time

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, GIB, MIB, wait_until
from disk_faults import throttle_disk
from verified_load import connect_nbd, is_completed, wait_for_export, write_range


def test_read_after_a_crash_does_not_wait_for_a_move_with_a_replica_down(start_cluster):
    cluster = start_cluster(servers=4, disks=1, partitions=1, server_argument="--throttle-disks")
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    handle = connect_nbd(uri)
    for index in range(16):
        data = random.randbytes(CHUNK_BYTES)
        write_range(handle, 0, data)
        cluster.run_kobalt("snapshot", "create", f"disk@{index}")
    cluster.wait_until_healthy()
    leaving_name, staying_name, _ = names = cluster.locate_replicas(0)
    (target_name,) = set(cluster.get_names("server")) - set(names)
    # Copying the snapshots takes 128 s.
    throttle_disk(cluster, target_name, bytes_per_second=MIB // 2)
    cluster.run_kobalt("server", "drain", leaving_name.removeprefix("server-"))
    wait_until(lambda: cluster.query_json("map", "locate", "disk", 0)["target"], "the move begins")
    cluster.kill_processes("gateway-1", staying_name)
    cluster.start_processes("gateway-1")
    handle = wait_for_export(uri)
    buffer = bytearray(BLOCK_BYTES)
    assert is_completed(handle, handle.aio_pread(buffer, 0), timeout_seconds=15)
    assert buffer == data[:BLOCK_BYTES]


@pytest.mark.full
def test_map_of_an_idle_and_nearly_full_cluster_stops_changing(start_cluster):
    cluster = start_cluster(servers=8, disks=4, disk_size="80M", partitions=512, racks=3)
    handle = connect_nbd(cluster.create_and_attach_volume(16 * GIB))
    size_bytes = int(0.88 * cluster.query_json("status")["capacity_bytes"] / 3)
    for offset in range(0, size_bytes - CHUNK_BYTES, CHUNK_BYTES):
        try:
            write_range(handle, offset, b"\1" * CHUNK_BYTES)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise

    def is_epoch_constant():
        epoch = cluster.get_status().get("epoch")
        time.sleep(20)
        return cluster.get_status().get("epoch") == epoch

    wait_until(is_epoch_constant, "the idle cluster stops changing its map")


@pytest.mark.full
def test_empty_server_is_replaced_with_the_maximum_partition_count(start_cluster):
    partition_count = 1 << 20
    cluster = start_cluster(
        servers=4, disk_size="2G", partitions=partition_count, rebuild_delay="3s", timeout="4m"
    )
    cluster.create_volume("disk", GIB)
    cluster.kill_processes("server-1")

    def is_rebuilt():
        time.sleep(5)
        text = cluster.run_kobalt("status", check=False).stdout
        return f"{partition_count} healthy, 0 degraded, 0 stalled; 0 moving" in text

    wait_until(is_rebuilt, "the rebuild has finished")
