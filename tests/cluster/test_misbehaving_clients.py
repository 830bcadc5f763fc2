"""NBD clients that stop reading, or that vanish."""

import contextlib
import os
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from dev_cluster import GIB, MIB, run_command, wait_until
from gateway_support import get_socket_path
from kobalt_bench.faults import create_network_namespace
from verified_load import connect_nbd, read_range, write_range

REQUEST_BYTES = 32 * MIB


def request_reads(uri):
    """Returns a connection that has asked for large reads, and receives nothing."""
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(str(get_socket_path(uri)))
    handshake = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0)
    connection.sendall(
        handshake + 8 * struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, REQUEST_BYTES)
    )
    return connection


def test_clients_that_read_no_replies_lose_their_memory_to_another_volume(start_cluster):
    cluster = start_cluster(servers=3)
    neighbour = connect_nbd(cluster.create_and_attach_volume(REQUEST_BYTES, "neighbour"))
    uris = [cluster.create_and_attach_volume(GIB, f"busy-{index}") for index in range(4)]
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(request_reads(uri)) for uri in uris * 5]
        data = os.urandom(REQUEST_BYTES)
        write_range(neighbour, 0, data)
        assert read_range(neighbour, 0, REQUEST_BYTES) == data
        # Together they have asked for more than the gateway's limit.
        wait_until(lambda: any(map(is_closed, connections)), "a stalled connection is closed")


def is_closed(connection):
    try:
        connection.send(b"")
    except ConnectionError:
        return True
    return False


@pytest.fixture
def launcher():
    with create_network_namespace() as command:
        yield command


@pytest.fixture
def cluster(launcher, unstarted_cluster, start_cluster):
    unstarted_cluster.program = [*launcher, *unstarted_cluster.program]
    return start_cluster(servers=3)


@pytest.fixture
def uri(cluster):
    cluster.create_volume("disk", GIB)
    return cluster.attach_volume("disk", "--tcp", "127.0.0.1:10809")


def can_connect(launcher, uri):
    return run_command(*launcher, "nbdinfo", "--size", uri, check=False).returncode == 0


@contextlib.contextmanager
def run_vanishing_client(launcher, *command):
    """Yields the `ss` command for the client's socket. Then drops its packets and kills it."""
    list_sockets = [*launcher, "ss", "-Htn", "state", "established", "dport = 10809"]
    with subprocess.Popen([*launcher, *command]) as client:
        try:
            line = wait_until(lambda: run_command(*list_sockets).stdout, "the client connects")
            yield list_sockets
            rule = f"type filter hook input priority 0; tcp sport {line.split()[2][10:]} drop;"
            run_command(*launcher, "nft", f"table inet test {{ chain input {{ {rule} }}; }}")
        finally:
            client.kill()


@pytest.mark.full
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_vanished_tcp_client_with_unacknowledged_data_makes_way(launcher, cluster, uri):
    # The limit keeps requests pending, whose replies are then never acknowledged.
    cluster.run_kobalt("volume", "limit", "disk", "--iops", 10)
    load = ["qemu-img", "bench", "-q", "-f", "raw", "-c", "1000000", uri]
    with run_vanishing_client(launcher, *load) as list_sockets:
        wait_until(lambda: read_received_bytes(list_sockets) > 4096, "the client reads")
    assert not can_connect(launcher, uri)
    wait_until(lambda: can_connect(launcher, uri), "the successor is served")


@pytest.mark.full
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.xfail(
    not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists(), reason="HANG-87, before Linux 6.15"
)
@pytest.mark.parametrize("has_dropped_data", [False, True])
def test_tcp_client_that_vanishes_at_a_zero_window_is_closed(launcher, uri, has_dropped_data):
    script = f"""
import nbd, signal, socket
handle = nbd.NBD()
handle.connect_uri({uri!r})
connection = socket.socket(fileno=handle.aio_get_fd())
if {has_dropped_data}:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
handle.aio_pread(bytearray({REQUEST_BYTES}), 0)
signal.pause()
"""
    with run_vanishing_client(launcher, sys.executable, "-c", script):
        # With the default backoff, the second unanswered probe would follow over 120 s later.
        time.sleep(60)
        assert not can_connect(launcher, uri)
    wait_until(lambda: can_connect(launcher, uri), "the successor is served", timeout_seconds=90)


def read_received_bytes(list_sockets):
    _, _, rest = run_command(*list_sockets, "--info").stdout.partition("bytes_received:")
    return int(rest.split()[0]) if rest else 0
