"""Who reaches a volume at its address, and when the address changes."""

import contextlib
import grp
import os
import shutil
import socket
import stat
import struct
import subprocess
import sys
from pathlib import Path

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, MIB, run_command, wait_until
from gateway_support import (
    SECOND_GATEWAY,
    choose_tcp_address,
    get_socket_path,
    reboot_gateway,
    start_gateway,
    write_machine_config,
)
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    read_range,
    wait_for_export,
    write_range,
)

VOLUME_BYTES = 8 * MIB
CLIENT_SCRIPT = """
import sys, nbd
handles = []
for _ in sys.stdin:
    try:
        handles.append(nbd.NBD())
        handles[-1].connect_uri(sys.argv[1])
        handles[-1].pwrite(b"o" * 4096, 0)
        print("written", flush=True)
    except nbd.Error:
        print("refused", flush=True)
"""

# Connects the socket that is its standard input, completes the handshake and exits.
CONNECT_SCRIPT = """
import socket, struct, sys
connection = socket.socket(fileno=0)
connection.connect(sys.argv[1])
connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
assert len(connection.recv(28, socket.MSG_WAITALL)) == 28
"""


@contextlib.contextmanager
def start_client(uri):
    """Yields a function with which one process connects to `uri` again and writes OLD_BLOCK."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", CLIENT_SCRIPT, uri], **pipes) as process:

        def try_write():
            print(file=process.stdin, flush=True)
            return {"written\n": True, "refused\n": False}[process.stdout.readline()]

        assert try_write()
        yield try_write


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, gateways=2)


def test_client_of_an_ended_attachment_reaches_nothing(cluster):
    endings = [
        ["attach {} --force"],
        ["attach {} --force --gateway gateway-2", "detach {} --gateway gateway-2", "attach {}"],
        ["detach {}", "attach {}"],
        ["detach {}", "delete {}", "create {} --size 8M", "attach {}"],
        ["attach {} --migrate --gateway gateway-2", "detach {}", "attach {} --migrate"],
    ]
    with contextlib.ExitStack() as stack:
        cases = []
        for index, commands in enumerate(endings):
            name = f"disk-{index}"
            uri = cluster.create_and_attach_volume(VOLUME_BYTES, name)
            try_write = stack.enter_context(start_client(uri))
            for command in commands:
                uri = cluster.run_kobalt("volume", *command.format(name).split()).stdout.strip()
            write_range(connect_nbd(uri), 0, NEW_BLOCK)
            assert not try_write(), commands
            cases.append((try_write, uri))

        cluster.kill_processes("gateway-1")
        cluster.start_processes("gateway-1")
        for try_write, uri in cases:
            assert not try_write()
            assert read_range(connect_nbd(uri), 0, BLOCK_BYTES) == NEW_BLOCK


def test_forced_detach_releases_a_dead_gateways_volume_and_revokes_its_client(cluster):
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    with start_client(uri) as try_write:
        cluster.kill_processes("gateway-1")
        cluster.run_kobalt("volume", "detach", "disk", "--force")
        assert cluster.query_json("volume", "info", "disk")["holder"] is None
        shutil.rmtree(get_socket_path(uri).parent)
        cluster.start_processes("gateway-1")
        second_uri = cluster.attach_volume("disk", *SECOND_GATEWAY)
        assert second_uri == uri.replace("/gateway-1/", "/gateway-2/")
        cluster.run_kobalt("volume", "detach", "disk", *SECOND_GATEWAY)
        with start_client(cluster.attach_volume("disk")):
            assert not get_socket_path(uri).exists()
            assert not try_write()


def test_renamed_gateway_refuses_the_clients_of_its_former_name(cluster, short_tmp_path):
    cluster.create_volume("disk", VOLUME_BYTES)

    def attach_volume(name):
        arguments = ("volume", "attach", "disk", "--gateway", name)
        wait_until(lambda: name in cluster.run_kobalt("gateway", "list").stdout, f"{name} runs")
        return cluster.run_kobalt(*arguments).stdout.strip()

    with start_gateway(write_machine_config(cluster, "former", short_tmp_path)) as gateway:
        uri = attach_volume("former")
        with start_client(uri) as try_write:
            gateway.kill()
            cluster.run_kobalt("volume", "detach", "disk", "--gateway", "former", "--force")
            with start_gateway(write_machine_config(cluster, "renamed", short_tmp_path)):
                write_range(connect_nbd(attach_volume("renamed")), 0, NEW_BLOCK)
                with pytest.raises(nbd.Error):
                    connect_nbd(uri)
                assert not try_write()


def test_address_is_stable_while_no_stale_client_has_it(cluster):
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    options = f"driver=nbd,server.type=unix,server.path={get_socket_path(uri)},reconnect-delay=120"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(["qemu-io", "--image-opts", options], **pipes) as client:

        def try_write():
            print(f"write -P {OLD_BLOCK[0]} 0 {BLOCK_BYTES}", file=client.stdin, flush=True)
            return "wrote" in next(line for line in client.stdout if "ops" not in line)

        assert try_write()
        cluster.run_kobalt("volume", "rename", "disk", "renamed")
        cluster.create_and_attach_volume(VOLUME_BYTES, "disk")
        cluster.kill_processes("gateway-1")
        cluster.start_processes("gateway-1")
        assert try_write()
        client.kill()
    cluster.run_kobalt("volume", "detach", "renamed")
    assert cluster.query_json("volume", "info", "renamed")["address"] is None
    assert cluster.attach_volume("renamed") == uri
    reboot_gateway(cluster, "gateway-1")
    with start_client(uri):
        assert cluster.query_json("volume", "info", "renamed")["address"] == uri

    second_uri = cluster.attach_volume("renamed", "--migrate", *SECOND_GATEWAY)
    assert second_uri == uri.replace("/gateway-1/", "/gateway-2/")
    assert read_range(connect_nbd(second_uri), 0, BLOCK_BYTES) == OLD_BLOCK


@pytest.mark.parametrize("has_crashed", [False, True])
def test_detach_under_a_passed_socket_changes_the_address(cluster, has_crashed):
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    with socket.socket(socket.AF_UNIX) as connection:
        command = [sys.executable, "-c", CONNECT_SCRIPT, get_socket_path(uri)]
        subprocess.run(command, stdin=connection, check=True)
        if has_crashed:
            cluster.kill_processes("gateway-1")
            cluster.start_processes("gateway-1")
        cluster.run_kobalt("volume", "detach", "disk")
        assert cluster.attach_volume("disk") != uri


def test_passed_socket_that_closes_before_its_first_process_exits_changes_the_address(cluster):
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    with socket.socket(socket.AF_UNIX) as connection:
        script = CONNECT_SCRIPT + "print(flush=True)\nimport signal\nsignal.pause()"
        command = [sys.executable, "-c", script, get_socket_path(uri)]
        with subprocess.Popen(command, stdin=connection, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            flush_request = struct.pack(">IHHQQI", 0x25609513, 0, 3, 1, 0, 0)
            connection.sendall(flush_request)
            assert connection.recv(16, socket.MSG_WAITALL)[4:8] == bytes(4)
            connection.shutdown(socket.SHUT_RDWR)
            process.kill()
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.attach_volume("disk") != uri


@pytest.mark.parametrize("is_migration", [False, True])
def test_former_client_is_served_only_at_the_new_address(cluster, is_migration):
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    handle = connect_nbd(uri)
    write_range(handle, 0, OLD_BLOCK)
    cluster.attach_volume("disk", "--migrate", *SECOND_GATEWAY)
    cluster.run_kobalt("volume", "detach", "disk")
    if not is_migration:
        cluster.run_kobalt("volume", "detach", "disk", *SECOND_GATEWAY)
    new_uri = cluster.attach_volume("disk", "--migrate")
    cluster.kill_processes("gateway-1")
    cluster.start_processes("gateway-1")
    assert read_range(connect_nbd(new_uri), 0, BLOCK_BYTES) == OLD_BLOCK
    assert not get_socket_path(uri).exists()


def test_tcp_export_needs_its_secret_name(cluster):
    cluster.create_volume("disk", VOLUME_BYTES)
    address = choose_tcp_address(cluster)
    uri = cluster.attach_volume("disk", "--tcp", address)
    for name in ("", "disk"):
        with pytest.raises(nbd.Error):
            connect_nbd(f"nbd://{address}/{name}")
    assert "export=" not in run_command("nbdinfo", "--list", f"nbd://{address}").stdout

    def reattach_volume():
        cluster.run_kobalt("volume", "detach", "disk")
        return cluster.attach_volume("disk", "--tcp", address)

    connect_nbd(uri).shutdown()
    assert reattach_volume() == uri
    with start_client(uri) as try_write:
        reboot_gateway(cluster, "gateway-1")
        assert try_write()
        assert reattach_volume() != uri
        assert not try_write()


def test_second_attach_of_a_snapshot_keeps_its_tcp_export(cluster):
    cluster.create_volume("disk", VOLUME_BYTES)
    cluster.run_kobalt("snapshot", "create", "disk@base")
    uri = cluster.attach_volume("disk@base", "--tcp", choose_tcp_address(cluster))
    cluster.attach_volume("disk@base")
    assert connect_nbd(uri).get_size() == VOLUME_BYTES


def test_tcp_export_returns_when_its_port_is_free_again(cluster):
    cluster.create_volume("disk", VOLUME_BYTES)
    address = choose_tcp_address(cluster)
    uri = cluster.attach_volume("disk", "--tcp", address)
    cluster.stop_processes("gateway-1")
    host, port = address.rsplit(":", 1)

    def try_listen():
        with contextlib.suppress(OSError):
            return socket.create_server((host, int(port)))

    with wait_until(try_listen, f"{address} is free"):
        cluster.start_processes("gateway-1")
        wait_until(
            lambda: "in use" in Path(cluster.directory, "logs/gateway-1.log").read_text(),
            "the gateway has failed to listen",
        )
    assert wait_for_export(uri).get_size() == VOLUME_BYTES


def test_snapshot_name_selects_the_snapshot_that_has_it_now(cluster):
    def replace_snapshot(block):
        cluster.run_kobalt("snapshot", "delete", "disk@nightly")
        write_range(writer, 0, block)
        cluster.run_kobalt("snapshot", "create", "disk@nightly")

    writer = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    cluster.run_kobalt("snapshot", "create", "disk@nightly")
    first_uri = cluster.attach_volume("disk@nightly", *SECOND_GATEWAY)
    replace_snapshot(OLD_BLOCK)
    second_uri = cluster.attach_volume("disk@nightly", *SECOND_GATEWAY)
    assert read_range(connect_nbd(second_uri), 0, BLOCK_BYTES) == OLD_BLOCK
    assert not get_socket_path(first_uri).exists()

    cluster.kill_processes("gateway-2")
    replace_snapshot(NEW_BLOCK)
    cluster.start_processes("gateway-2")
    with pytest.raises(nbd.Error):
        connect_nbd(second_uri)


def test_gateway_under_a_used_name_displaces_nothing_and_says_why(cluster, short_tmp_path):
    handle = connect_nbd(cluster.create_and_attach_volume(VOLUME_BYTES))
    with start_gateway(write_machine_config(cluster, "gateway-1", short_tmp_path)) as duplicate:

        def has_exited():
            write_range(handle, 0, NEW_BLOCK)
            return duplicate.poll() is not None

        wait_until(has_exited, "the duplicate exits")
        assert duplicate.returncode == 1
        assert "another running gateway named gateway-1" in duplicate.stderr.read()


def test_socket_group_gets_the_volume_sockets_and_nothing_else(cluster, short_tmp_path):
    group = grp.getgrnam("nogroup") if os.geteuid() == 0 else grp.getgrgid(os.getegid())
    cluster.create_volume("disk", VOLUME_BYTES)
    config_path = write_machine_config(cluster, "host", short_tmp_path)
    with start_gateway(config_path, f"--socket-group={group.gr_name}"):
        wait_until(lambda: "host" in cluster.run_kobalt("gateway", "list").stdout, "it connects")
        path = get_socket_path(cluster.attach_volume("disk", "--gateway", "host"))
        assert (stat.S_IMODE(path.stat().st_mode), path.stat().st_gid) == (0o660, group.gr_gid)
        for name in ("control.sock", "state"):
            assert Path(path.parent, "host", name).stat().st_mode & 0o077 == 0


def test_qemu_that_exits_while_its_gateway_is_down_leaves_the_path(start_cluster):
    cluster = start_cluster(servers=3, disks=1, monitors=1, partitions=256)
    uri = cluster.create_and_attach_volume(MIB)
    command = [
        *("qemu-system-x86_64", "-M", "none", "-nodefaults", "-display", "none", "-qmp", "stdio"),
        *("-drive", f"if=none,format=raw,file={uri}"),
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as qemu:
        try:
            qemu.stdin.write(b'{"execute": "qmp_capabilities"}')
            qemu.stdin.flush()
            assert any(b"return" in line for line in qemu.stdout)
            cluster.kill_processes("gateway-1")
        finally:
            qemu.kill()
    cluster.start_processes("gateway-1")
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.attach_volume("disk") == uri
