"""The requests that precede NBD_CMD_DISC take effect, and precede those of a later connection."""

import os
import select
import struct
import time
from pathlib import Path

import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, STALL_SECONDS, TIMEOUT_SECONDS, wait_until
from gateway_support import SECOND_GATEWAY, choose_tcp_address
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
REQUEST_HEADER = struct.Struct(">IHHQQI")
REQUEST_MAGIC = 0x25609513
WRITE_COMMAND, DISCONNECT_COMMAND = 1, 2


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


@pytest.fixture
def mixed_uris(cluster):
    """Returns the TCP URI and the Unix URI of one volume."""
    cluster.create_volume("disk", VOLUME_BYTES)
    tcp_uri = cluster.attach_volume("disk", "--tcp", choose_tcp_address(cluster))
    (socket_path,) = Path(cluster.read_config()["runtime_directory"]).rglob("?" * 16 + ".sock")
    return tcp_uri, f"nbd+unix:///?socket={socket_path}"


@pytest.mark.parametrize("is_opened_early", [False, True])
def test_unix_successor_is_not_reverted_by_a_tcp_close_in_transit(
    cluster, mixed_uris, is_opened_early
):
    tcp_uri, unix_uri = mixed_uris
    predecessor = connect_to_written_volume(tcp_uri)
    successor = connect_nbd(unix_uri) if is_opened_early else None
    # These writes exhaust the connection's budget, so the close waits behind the last one.
    cluster.pause_processes("server-1", "server-2")
    cookies = [start_write(predecessor, 0, OLD_BLOCK) for _ in range(1024)]
    start_write(predecessor, LAST_OFFSET, OLD_BLOCK)
    start_write(predecessor, CHUNK_BYTES, bytes(4 * CHUNK_BYTES))
    assert not is_completed(predecessor, cookies[0], 1)
    close_connection(predecessor)
    successor = successor or connect_nbd(unix_uri)
    cookie = start_write(successor, LAST_OFFSET, NEW_BLOCK)
    assert not is_completed(successor, cookie, 1)
    cluster.resume_processes("server-1", "server-2")
    assert is_completed(successor, cookie, TIMEOUT_SECONDS)
    time.sleep(STALL_SECONDS)
    assert read_range(successor, LAST_OFFSET, BLOCK_BYTES) == NEW_BLOCK


def test_tcp_and_unix_connections_overwrite_each_other(cluster, mixed_uris):
    handles = [connect_nbd(uri) for uri in mixed_uris]
    for value in range(20):
        block = bytes([value]) * BLOCK_BYTES
        write_range(handles[value % 2], 0, block)
        if value == 9:
            cluster.stop_processes("gateway-1")
            cluster.start_processes("gateway-1")
        assert read_range(handles[1], 0, BLOCK_BYTES) == block


def connect_during_migration(start_cluster, is_tcp=True, delay_seconds=0):
    """Returns the cluster, and the destination's URI and client after the source's detach."""
    cluster = start_cluster(servers=3, disks=1, disk_size="128M", partitions=16, gateways=2)
    source = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    options = ("--tcp", choose_tcp_address(cluster)) if is_tcp else ()
    uri = cluster.attach_volume("disk", *SECOND_GATEWAY, "--migrate", *options)
    destination = connect_nbd(uri)
    write_range(source, 0, OLD_BLOCK)
    time.sleep(delay_seconds)
    source.shutdown()
    cluster.run_kobalt("volume", "detach", "disk", "--gateway", "gateway-1")
    return cluster, uri, destination


def check_final_write(cluster, uri, handle):
    # The pause makes the close arrive before the gateway reads the write.
    cluster.pause_processes("gateway-2")
    os.write(
        handle.aio_get_fd(),
        REQUEST_HEADER.pack(REQUEST_MAGIC, 0, WRITE_COMMAND, 1, 0, BLOCK_BYTES)
        + NEW_BLOCK
        + REQUEST_HEADER.pack(REQUEST_MAGIC, 0, DISCONNECT_COMMAND, 2, 0, 0),
    )
    close_connection(handle)
    cluster.resume_processes("gateway-2")
    assert read_range(wait_for_export(uri), 0, BLOCK_BYTES) == NEW_BLOCK


def wait_for_probe(handle):
    assert select.select([handle.aio_get_fd()], [], [], TIMEOUT_SECONDS)[0]


@pytest.mark.parametrize("is_idle", [False, True], ids=["reading", "idle"])
def test_final_write_of_a_tcp_client_takes_effect_after_a_migration(start_cluster, is_idle):
    cluster, uri, destination = connect_during_migration(start_cluster)
    if is_idle:
        wait_for_probe(destination)
    else:
        assert read_range(destination, 0, BLOCK_BYTES) == OLD_BLOCK
    check_final_write(cluster, uri, destination)


def test_final_write_of_a_unix_client_takes_effect_after_a_migration(start_cluster):
    # By then, the gateway's other check of its Unix connections is 5 s apart.
    cluster, uri, destination = connect_during_migration(start_cluster, False, delay_seconds=5.2)
    wait_until(
        lambda: cluster.query_json("volume", "info", "disk")["is_clean"] is False, "the attach"
    )
    time.sleep(1)
    # This command runs on the volume's thread, after the timers that have expired.
    cluster.attach_volume("disk", *SECOND_GATEWAY, "--may-exist")
    check_final_write(cluster, uri, destination)


def test_idle_tcp_client_shuts_down_without_an_error_after_a_migration(start_cluster):
    _, _, destination = connect_during_migration(start_cluster)
    wait_for_probe(destination)
    destination.shutdown()
    assert destination.aio_is_closed()


def test_idle_client_shuts_down_while_the_gateway_is_stopped(cluster):
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    handle = connect_to_written_volume(uri)
    cluster.stop_processes("gateway-1")
    start_time = time.monotonic()
    handle.shutdown()
    # The connection is held for 30 s.
    assert time.monotonic() - start_time < 15
    del handle
    cluster.start_processes("gateway-1")
    wait_for_export(uri).shutdown()
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.attach_volume("disk") == uri
