"""Moves and rebuilds that stall requests, or do not end."""

import random
import time

import pytest
from dev_cluster import CHUNK_BYTES, GIB, MIB, TIMEOUT_SECONDS, wait_until
from disk_faults import throttle_disk
from known_bug import (
    check_symptom_absent,
    mark_known_bug,
    poll_until,
    try_read,
    wait_for_request,
)
from verified_load import connect_nbd, start_write, wait_for_export, write_range


@mark_known_bug("HANG-231")
def test_read_after_a_crash_does_not_wait_for_a_move_with_a_replica_down(start_cluster):
    cluster = start_cluster(servers=4, disks=1, partitions=1, server_argument="--throttle-disks")
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    handle = connect_nbd(uri)
    for index in range(16):
        write_range(handle, 0, random.randbytes(CHUNK_BYTES))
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
    outcome = try_read(wait_for_export(uri), 0)
    check_symptom_absent(outcome == "ok", f"the read with two running replicas is {outcome}")


# The order in which the disks fill decides whether a move is repeated.
@pytest.mark.full
@mark_known_bug("HANG-233", is_strict=False)
def test_map_of_an_idle_and_nearly_full_cluster_stops_changing(start_cluster):
    cluster = start_cluster(servers=8, disks=4, disk_size="80M", partitions=512, racks=3)
    handle = connect_nbd(cluster.create_and_attach_volume(16 * GIB))
    size_bytes = int(0.88 * cluster.query_json("status")["capacity_bytes"] / 3)
    for offset in range(0, size_bytes - CHUNK_BYTES, CHUNK_BYTES):
        cookie = start_write(handle, offset, b"\1" * CHUNK_BYTES)
        assert wait_for_request(handle, cookie, TIMEOUT_SECONDS) in ("ok", "ENOSPC")

    def is_epoch_constant():
        epoch = cluster.get_status().get("epoch")
        time.sleep(20)
        return cluster.get_status().get("epoch") == epoch

    has_settled = poll_until(is_epoch_constant, TIMEOUT_SECONDS)
    check_symptom_absent(has_settled, "the idle cluster still begins and drops moves")


# A fast machine may finish within the timeout.
@pytest.mark.full
@mark_known_bug("HANG-234", is_strict=False)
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

    check_symptom_absent(poll_until(is_rebuilt, TIMEOUT_SECONDS), "the rebuild has not finished")
