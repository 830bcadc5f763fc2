"""A server's disks and address."""

import shutil
from pathlib import Path

import pytest
from dev_cluster import BLOCK_BYTES
from known_bug import (
    SMALL_CLUSTER,
    accepts_connection,
    check_symptom_absent,
    mark_known_bug,
    poll_until,
    wait_for_request,
)
from test_last_commit import lose_last_commit
from verified_load import OLD_BLOCK, connect_nbd


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


@mark_known_bug("DATA-40", is_strict=False)
def test_write_survives_a_dropped_last_commit_while_its_other_holder_is_late(cluster):
    uri = lose_last_commit(cluster)
    # As in a power loss.
    shutil.rmtree(Path(cluster.read_config()["runtime_directory"], ".positions"))
    cluster.try_start_processes("monitor-1", "server-1", "server-3", "gateway-1")
    block = bytearray(BLOCK_BYTES)
    if poll_until(lambda: accepts_connection(uri)):
        handle = connect_nbd(uri)
        wait_for_request(handle, handle.aio_pread(block, 0))
    check_symptom_absent(block != OLD_BLOCK, "a read returns the data from before the write")
