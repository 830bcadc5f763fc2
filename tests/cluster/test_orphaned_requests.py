"""Requests that a closed NBD connection or a stopped gateway leaves pending."""

import concurrent.futures
import subprocess
import threading
import time

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    write_range,
)


def find_chunk_boundary(cluster):
    """Returns a chunk's last block, and two servers of the next chunk that do not hold it."""
    serving_names = set(cluster.locate_replicas(0))
    boundary_offset = CHUNK_BYTES
    while len(dead_names := set(cluster.locate_replicas(boundary_offset)) - serving_names) < 2:
        serving_names = set(cluster.locate_replicas(boundary_offset))
        boundary_offset += CHUNK_BYTES
    return boundary_offset - BLOCK_BYTES, sorted(dead_names)[:2]


def test_block_with_a_quorum_does_not_wait_for_a_write_of_a_closed_connection(start_cluster):
    cluster = start_cluster(disks=1, partitions=256)
    uri = cluster.create_and_attach_volume(256 * CHUNK_BYTES)
    serving_offset, dead_names = find_chunk_boundary(cluster)
    write_range(connect_nbd(uri), serving_offset, OLD_BLOCK)
    cluster.kill_processes(*dead_names)
    command = ("qemu-io", "-f", "raw", "-c", f"write -P {NEW_BLOCK[0]} {serving_offset} 8k", uri)
    with pytest.raises(subprocess.TimeoutExpired):
        subprocess.run(command, timeout=STALL_SECONDS, check=False)
    assert read_range(connect_nbd(uri), serving_offset, BLOCK_BYTES) in (OLD_BLOCK, NEW_BLOCK)


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_restart_repeats_no_write_over_one_of_the_other_side(start_cluster, has_other_writer):
    cluster = start_cluster(disks=1, partitions=256, gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(256 * CHUNK_BYTES))
    destination = connect_nbd(cluster.attach_volume("disk", "--migrate", "--gateway", "gateway-2"))
    offset, dead_names = find_chunk_boundary(cluster)
    cluster.kill_processes(*dead_names)
    cookie = start_write(source, offset, 2 * OLD_BLOCK)
    wait_until(lambda: read_range(source, offset, BLOCK_BYTES) == OLD_BLOCK, "the write is visible")
    cluster.stop_processes("gateway-1")
    assert read_range(destination, offset, BLOCK_BYTES) == OLD_BLOCK
    if has_other_writer:
        write_range(destination, offset, NEW_BLOCK)
    cluster.start_processes("gateway-1", *dead_names)
    if has_other_writer:
        with pytest.raises(nbd.Error, match="Input/output error"):
            is_completed(source, cookie, TIMEOUT_SECONDS)
    else:
        assert is_completed(source, cookie, TIMEOUT_SECONDS)
    expected_block = NEW_BLOCK if has_other_writer else OLD_BLOCK
    assert read_range(destination, offset, BLOCK_BYTES) == expected_block


def test_restart_runs_a_write_that_had_not_started(start_cluster):
    cluster = start_cluster(servers=3, gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    destination = connect_nbd(cluster.attach_volume("disk", "--migrate", "--gateway", "gateway-2"))
    is_stopped = threading.Event()

    def read_until_stopped():
        while not is_stopped.is_set():
            read_range(destination, 0, BLOCK_BYTES)

    def write_until_stopped():
        while not is_stopped.is_set():
            write_range(source, 0, NEW_BLOCK)

    # Each handover makes the reader the writer, and meanwhile a write waits for the next one.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        loads = [executor.submit(read_until_stopped), executor.submit(write_until_stopped)]
        try:
            for _ in range(8):
                time.sleep(0.3)
                cluster.stop_processes("gateway-1")
                cluster.start_processes("gateway-1")
        finally:
            is_stopped.set()
        for load in loads:
            load.result()
