"""A server's disks and address."""

import time

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS
from known_bug import (
    SMALL_CLUSTER,
    accepts_connection,
    check_symptom_absent,
    mark_known_bug,
    poll_until,
    wait_for_request,
)
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, write_range


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


@mark_known_bug("DATA-40", is_strict=False)
def test_write_survives_a_dropped_last_commit_while_its_other_holder_is_late(cluster):
    uri = cluster.create_and_attach_volume(CHUNK_BYTES)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("server-3")
    time.sleep(STALL_SECONDS)
    cluster.kill_processes("monitor-1")
    (path,) = cluster.get_disk_paths("server-1")
    previous_contents = path.read_bytes()
    write_range(handle, 0, NEW_BLOCK)
    cluster.kill_processes("server-1", "server-2", "gateway-1")
    path.write_bytes(previous_contents)
    cluster.try_start_processes("monitor-1", "server-1", "server-3", "gateway-1")
    block = bytearray(BLOCK_BYTES)
    if poll_until(lambda: accepts_connection(uri)):
        handle = connect_nbd(uri)
        wait_for_request(handle, handle.aio_pread(block, 0))
    check_symptom_absent(block != OLD_BLOCK, "a read returns the data from before the write")
