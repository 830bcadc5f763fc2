"""Requests that a closed NBD connection leaves pending."""

import subprocess

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, write_range


def test_block_with_a_quorum_does_not_wait_for_a_write_of_a_closed_connection(start_cluster):
    cluster = start_cluster(disks=1, partitions=256)
    uri = cluster.create_and_attach_volume(256 * CHUNK_BYTES)
    serving_names = set(cluster.locate_replicas(0))
    boundary_offset = CHUNK_BYTES
    while len(dead_names := set(cluster.locate_replicas(boundary_offset)) - serving_names) < 2:
        serving_names = set(cluster.locate_replicas(boundary_offset))
        boundary_offset += CHUNK_BYTES
    serving_offset = boundary_offset - BLOCK_BYTES
    write_range(connect_nbd(uri), serving_offset, OLD_BLOCK)
    cluster.kill_processes(*sorted(dead_names)[:2])
    command = ("qemu-io", "-f", "raw", "-c", f"write -P {NEW_BLOCK[0]} {serving_offset} 8k", uri)
    with pytest.raises(subprocess.TimeoutExpired):
        subprocess.run(command, timeout=STALL_SECONDS, check=False)
    assert read_range(connect_nbd(uri), serving_offset, BLOCK_BYTES) in (OLD_BLOCK, NEW_BLOCK)
