"""Live migration."""

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES
from gateway_support import SECOND_GATEWAY, choose_tcp_address
from known_bug import (
    SMALL_CLUSTER,
    check_symptom_absent,
    create_written_volume,
    mark_known_bug,
    poll_until,
    try_read,
    wait_for_request,
)
from test_migration import close_connection
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, start_write, write_range


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER, gateways=2)


def attach_destination(cluster):
    return connect_nbd(cluster.attach_volume("disk", *SECOND_GATEWAY, "--migrate"))


@mark_known_bug("HANG-19", is_strict=False)
def test_source_continues_if_the_monitors_fail_during_a_handover(cluster):
    source = create_written_volume(cluster, CHUNK_BYTES)
    destination = attach_destination(cluster)
    cluster.pause_processes("gateway-1")
    try_read(destination, 0, 0.5)
    cluster.pause_processes("gateway-2")
    cluster.resume_processes("gateway-1")
    poll_until(lambda: cluster.query_json("volume", "info", "disk")["is_clean"])
    cluster.kill_processes("monitor-1")
    check_symptom_absent(try_read(source, 0) != "pending", "the source's read hangs")


@mark_known_bug("DATA-53", is_strict=False)
def test_write_of_a_tcp_client_that_died_with_unsent_data_is_dropped(cluster):
    cluster.create_volume("disk", 32 * CHUNK_BYTES)
    source = connect_nbd(cluster.attach_volume("disk", "--tcp", choose_tcp_address(cluster)))
    destination = attach_destination(cluster)
    write_range(destination, 0, OLD_BLOCK)
    cluster.pause_processes("gateway-2")
    # More than the sockets' buffers and the gateway's limit of pending requests hold.
    data = OLD_BLOCK * (CHUNK_BYTES // BLOCK_BYTES)
    cookies = [start_write(source, index * CHUNK_BYTES, data) for index in range(32)]
    wait_for_request(source, cookies[0], 1)
    cluster.pause_processes("gateway-1")
    close_connection(source)
    cluster.resume_processes("gateway-2")
    write_range(destination, 0, NEW_BLOCK)
    cluster.resume_processes("gateway-1")
    has_reverted = poll_until(lambda: read_range(destination, 0, BLOCK_BYTES) != NEW_BLOCK)
    check_symptom_absent(not has_reverted, "the closed connection's write took effect")
