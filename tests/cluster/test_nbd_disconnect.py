"""The requests that precede NBD_CMD_DISC take effect, and precede those of a later connection."""

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, TIMEOUT_SECONDS
from gateway_support import choose_tcp_address
from nbd import CMD_FLAG_NO_HOLE
from test_migration import close_connection
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)

VOLUME_BYTES = 8 * CHUNK_BYTES
LAST_OFFSET = VOLUME_BYTES - 2 * BLOCK_BYTES
ZERO_BLOCK = bytes(BLOCK_BYTES)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks=1, disk_size="256M", partitions=16)


@pytest.fixture(params=["unix", "tcp"])
def uri(request, cluster):
    cluster.create_volume("disk", VOLUME_BYTES)
    options = ("--tcp", choose_tcp_address(cluster)) if request.param == "tcp" else ()
    return cluster.attach_volume("disk", *options)


def connect_to_written_volume(uri):
    handle = connect_nbd(uri)
    write_range(handle, LAST_OFFSET, OLD_BLOCK * 2)
    return handle


def zero_and_close(handle):
    handle.aio_zero(VOLUME_BYTES, 0, flags=CMD_FLAG_NO_HOLE)
    handle.aio_disconnect(0)
    close_connection(handle)


def check_successor_follows_zeros(uri):
    successor = wait_for_export(uri)
    write_range(successor, LAST_OFFSET, NEW_BLOCK)
    assert read_range(successor, LAST_OFFSET + BLOCK_BYTES, BLOCK_BYTES) == ZERO_BLOCK
    assert read_range(successor, LAST_OFFSET, BLOCK_BYTES) == NEW_BLOCK


def test_zeros_before_a_disconnect_are_written_after_the_close(uri):
    zero_and_close(connect_to_written_volume(uri))
    check_successor_follows_zeros(uri)


def test_detach_waits_for_the_zeros_before_a_disconnect(cluster, uri):
    zero_and_close(connect_to_written_volume(uri))
    cluster.run_kobalt("volume", "detach", "disk")
    check_successor_follows_zeros(cluster.attach_volume("disk"))


def test_connection_that_closes_during_a_restart_has_its_zeros_written(cluster, uri):
    handle = connect_to_written_volume(uri)
    cluster.stop_processes("gateway-1")
    zero_and_close(handle)
    cluster.start_processes("gateway-1")
    check_successor_follows_zeros(uri)


def test_stalled_zeros_of_a_closed_connection_survive_a_restart(cluster, uri):
    handle = connect_to_written_volume(uri)
    cluster.kill_processes("server-1", "server-2")
    zero_and_close(handle)
    cluster.stop_processes("gateway-1")
    cluster.start_processes()
    check_successor_follows_zeros(uri)


def test_write_before_a_disconnect_during_a_restart_is_answered(cluster, uri):
    handle = connect_nbd(uri)
    cluster.stop_processes("gateway-1")
    cookie = start_write(handle, 0, NEW_BLOCK)
    handle.aio_disconnect(0)
    cluster.start_processes("gateway-1")
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == NEW_BLOCK


def test_stalled_write_before_a_disconnect_is_answered_after_a_restart(cluster, uri):
    handle = connect_to_written_volume(uri)
    cluster.kill_processes("server-1", "server-2")
    cookie = start_write(handle, 0, NEW_BLOCK)
    handle.aio_disconnect(0)
    assert not is_completed(handle, cookie, STALL_SECONDS)
    cluster.stop_processes("gateway-1")
    cluster.start_processes()
    assert is_completed(handle, cookie, TIMEOUT_SECONDS)
    assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == NEW_BLOCK
