"""Idle vhost-user connections survive a gateway's crash. test_qemu.py covers QEMU's side."""

import contextlib
import os
import select
import signal
import socket
import struct
from pathlib import Path

import pytest
from dev_cluster import MIB, TIMEOUT_SECONDS, wait_until

GATEWAY = "gateway-1"
HEADER = struct.Struct("<III")
GET_FEATURES = 1
FEATURES_BYTES = 8


def attach_volume(cluster, name):
    return cluster.attach_volume(name, "--may-exist", "--protocol", "vhost-user")


def check_connection(cluster, name, connection):
    connection.sendall(HEADER.pack(GET_FEATURES, 1, 0))
    assert len(connection.recv(1024)) == HEADER.size + FEATURES_BYTES
    # The volume's thread passes the connection to the keeper after its reply, and before this.
    attach_volume(cluster, name)


def check_connections(cluster, connections):
    for name, connection in connections.items():
        check_connection(cluster, name, connection)


def kill_and_wait(process_descriptor):
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(process_descriptor, signal.SIGKILL)
    assert select.select([process_descriptor], [], [], TIMEOUT_SECONDS)[0]
    os.close(process_descriptor)


def kill_keeper(cluster):
    gateway_pid = cluster.list_processes()[GATEWAY]["pid"]
    child_pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{gateway_pid}\n".encode() in (path / "status").read_bytes():
                child_pids.append(int(path.name))
    (keeper_pid,) = child_pids
    kill_and_wait(os.pidfd_open(keeper_pid))


def start_gateway_without_monitors(cluster):
    log_path = next(cluster.directory.rglob(f"{GATEWAY}.log"))

    def count_starts():
        return log_path.read_text().count(f"{GATEWAY} listens at")

    previous_count = count_starts()
    cluster.try_start_processes("--timeout", "1s", GATEWAY)
    wait_until(lambda: count_starts() > previous_count, "the gateway has collected the connections")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, monitors=1)


@pytest.fixture
def connections(cluster):
    with contextlib.ExitStack() as stack:
        sockets = {name: stack.enter_context(socket.socket(socket.AF_UNIX)) for name in ("a", "b")}
        for name, connection in sockets.items():
            cluster.create_volume(name, MIB)
            connection.settimeout(TIMEOUT_SECONDS)
            connection.connect(attach_volume(cluster, name))
        check_connections(cluster, sockets)
        yield sockets


def test_replacement_of_a_dead_keeper_receives_all_connections(cluster, connections):
    kill_keeper(cluster)
    check_connection(cluster, "a", connections["a"])
    cluster.kill_processes(GATEWAY)
    cluster.start_processes(GATEWAY)
    check_connections(cluster, connections)


def test_connections_survive_restarts_of_a_gateway_that_waits_for_monitors(cluster, connections):
    cluster.kill_processes(GATEWAY, "monitor-1")
    for signal_number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
        start_gateway_without_monitors(cluster)
        cluster.kill_processes(GATEWAY, signal_number=signal_number)
    cluster.start_processes("monitor-1", GATEWAY)
    check_connections(cluster, connections)
    # A remaining copy would keep the connection open.
    cluster.run_kobalt("volume", "detach", "a")
    assert connections["a"].recv(1) == b""


def test_connections_survive_a_crash_of_a_stopping_gateway(cluster, connections):
    def is_listening(path):
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(path) == 0

    paths = [attach_volume(cluster, name) for name in connections]
    # The gateway closes its listeners, and then waits for the monitor.
    cluster.kill_processes("monitor-1")
    gateway_pid = cluster.list_processes()[GATEWAY]["pid"]
    descriptor = os.pidfd_open(gateway_pid)
    signal.pidfd_send_signal(descriptor, signal.SIGTERM)
    wait_until(lambda: not any(map(is_listening, paths)), "the exports stop")
    kill_and_wait(descriptor)
    cluster.expected_exits.add(GATEWAY)
    cluster.start_processes("monitor-1", GATEWAY)
    check_connections(cluster, connections)


def test_connection_of_a_volume_that_is_not_resumed_is_closed(cluster, connections):
    cluster.kill_processes(GATEWAY)
    cluster.run_kobalt("volume", "detach", "a", "--force")
    cluster.start_processes(GATEWAY)
    assert connections["a"].recv(1) == b""
    check_connection(cluster, "b", connections["b"])
