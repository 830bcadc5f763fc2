"""Processes and disks that a server's command line names by mistake."""

import contextlib
import ctypes
import fcntl
import os
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import BLOCK_BYTES, MIB, TIMEOUT_SECONDS, run_command, wait_until
from disk_steps import (
    cover_first_disks,
    create_blank_disk,
    get_command_line,
    get_takeover_option,
    list_disks,
    replace_options,
    run_server,
)
from test_deployment import Deployment, create_disk
from transfer_support import create_loop_device
from verified_load import NEW_BLOCK, OLD_BLOCK, connect_nbd, read_range, write_range

CLONE_NEWNET = 0x40000000
OPTIONS = {"servers": 3, "disk_size": "64M", "partitions": 16}


def has_takeover_mark(path):
    with path.open("rb") as disk:
        return os.pread(disk.fileno(), 8, BLOCK_BYTES) == b"KOBALTTM"


def test_second_process_at_the_address_of_a_server_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS, disks=1)
    incarnation = cluster.list_servers()["server-1"]["incarnation"]
    command_line = get_command_line(cluster, "server-1")
    path = create_blank_disk(tmp_path / "blank", 64 * MIB)
    command_line[command_line.index("--disk") + 1] = path
    command_line[command_line.index("--http-address") + 1] = "off"

    assert "Address already in use" in run_command(*command_line, check=False).stderr
    assert cluster.list_servers()["server-1"]["incarnation"] == incarnation
    assert path.read_bytes() == bytes(64 * MIB)


def test_join_refuses_the_id_of_another_machine_without_its_disks(tmp_path):
    with contextlib.ExitStack() as stack:
        deployment = Deployment(tmp_path, stack)
        deployment.initialize_cluster(monitor_count=1)
        deployment.start_monitor(1)
        deployment.start_server(1)
        wait_until(lambda: deployment.query_json("server", "list"), "the server registers")
        create_disk(tmp_path / "disk-2")
        arguments = ("server-2", "server", *deployment.get_server_arguments(2))
        process = deployment.join_machine(*arguments, "--id=1", check=False)
        assert process.returncode == 1
        assert f"belongs to the server at {deployment.get_address(11)}" in process.stderr
        assert "kobalt-server@2" in deployment.join_machine(*arguments).stdout


def test_refused_disk_is_unchanged_and_unlocked(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS)
    path = cluster.get_disk_paths("server-1")[1]
    command_line = get_command_line(cluster, "server-1")
    cluster.stop_processes("server-1", "server-2")
    foreign_path = tmp_path / "foreign"
    shutil.copy(cluster.get_disk_paths("server-2")[0], foreign_path)
    path.unlink()
    cluster.start_processes("server-2")
    modification_time = foreign_path.stat().st_mtime_ns

    def try_lock():
        with path.open("rb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
            return True

    with run_server(command_line, tmp_path / "server.log"):
        cluster.wait_for_problem("cannot open disk")
        foreign_path.rename(path)
        cluster.wait_for_problem("belongs to server 2")
        wait_until(try_lock, "the disk is unlocked")
    assert path.stat().st_mtime_ns == modification_time


def test_disk_path_that_is_not_utf8_is_reported(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS)
    command_line = get_command_line(cluster, "server-1")
    cluster.stop_processes("server-1")
    path = tmp_path / os.fsdecode(b"donn\xe9es")
    with run_server([*command_line, "--disk", path], tmp_path / "server.log"):

        def get_state():
            disks = cluster.query_json("disk", "list")
            return next((disk["state"] for disk in disks if "donn\\xe9" in disk["path"]), None)

        wait_until(lambda: get_state() == "offline", "the missing disk is reported")
        create_blank_disk(tmp_path / "blank", 64 * MIB).rename(path)
        wait_until(lambda: get_state() == "up", "the disk is in use")


def test_server_refuses_port_zero_and_a_host_that_is_not_utf8(start_cluster):
    cluster = start_cluster(**OPTIONS)
    for option, value, expected_error in [
        ("--address", "127.0.0.1:0", b"cannot connect to port 0"),
        ("--host", b"host-\xff", b"must be UTF-8"),
    ]:
        command_line = get_command_line(cluster, "server-1")
        command_line[command_line.index(option) + 1] = value
        log_path = cluster.directory / f"server{option}.log"
        with run_server(command_line, log_path) as process:
            assert process.wait(TIMEOUT_SECONDS) == 1
        assert expected_error in log_path.read_bytes()


def forward_connection(listener, address):
    """Forwards the next connection, and starts a thread that waits for the one after it."""
    with contextlib.suppress(OSError):
        caller = listener.accept()[0]
        threading.Thread(target=forward_connection, args=(listener, address), daemon=True).start()
        with caller, socket.create_connection(address) as callee:
            peers = {caller: callee, callee: caller}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(MIB):
                peers[source].sendall(data)


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_process_at_the_same_address_in_another_namespace_evicts_no_server(start_cluster):
    cluster = start_cluster(**OPTIONS, disks=1, monitors=1)
    cluster.wait_until_healthy()
    incarnation = cluster.list_servers()["server-1"]["incarnation"]
    log_path = cluster.directory / "second-server.log"
    path = create_blank_disk(cluster.directory / "blank", 128 * MIB)
    command_line = replace_options(get_command_line(cluster, "server-1"), disk=path)
    host, port = cluster.list_processes()["monitor-1"]["address"].rsplit(":", 1)
    monitor_address = (host, int(port))
    with contextlib.ExitStack() as stack:

        def start_in_new_namespace():
            """Only the calling thread enters the namespace. Returns the monitor's socket there."""
            assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            listener = stack.enter_context(socket.create_server(monitor_address))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            stack.enter_context(run_server(command_line, log_path))
            return listener

        with ThreadPoolExecutor() as executor:
            arguments = (executor.submit(start_in_new_namespace).result(), monitor_address)
        threading.Thread(target=forward_connection, args=arguments, daemon=True).start()
        wait_until(lambda: "is in use by the server" in log_path.read_text(), "it is refused")
    assert cluster.list_servers()["server-1"]["incarnation"] == incarnation


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a faulty disk needs root")
def test_disk_with_a_delayed_write_is_not_taken_over(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS, disks=1)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    # The second port of the disk, which the FaultyDisk does not cover.
    second_path = cluster.directory / "second-port"
    second_path.hardlink_to(*cluster.get_disk_paths("server-1"))
    address = cluster.list_servers()["server-1"]["address"].rsplit(":", 1)[0] + ":7401"
    command_line = get_command_line(cluster, "server-1")
    replace_options(command_line, disk=second_path, address=address, http_address="off")
    log_path = tmp_path / "second.log"
    with cover_first_disks(cluster, "server-1") as (disk,):
        cluster.wait_until_healthy()
        write_range(handle, 0, OLD_BLOCK)
        cluster.check_replicas_identical()
        disk.set_faults(is_hung=True)
        write_range(handle, 0, NEW_BLOCK)
        # pause_processes would wait for the hung write.
        os.kill(cluster.list_processes()["server-1"]["pid"], signal.SIGSTOP)
        cluster.wait_for_problem("server 1 is down")
        contents = second_path.read_bytes()
        with run_server(command_line, log_path) as process:
            assert process.wait(TIMEOUT_SECONDS) == 1
        is_unchanged = second_path.read_bytes() == contents
        disk.set_faults()
    assert is_unchanged
    assert "--previous-machine-is-off" in log_path.read_text()


def test_new_leader_allows_no_takeover_of_reopened_disks(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS, disks=1, monitors=1)
    (path,) = cluster.get_disk_paths("server-1")
    host = cluster.list_servers()["server-1"]["address"].rsplit(":", 1)[0]
    command_line = get_command_line(cluster, "server-1")
    cluster.stop_processes("server-1")
    log_path = tmp_path / "servers.log"
    with contextlib.ExitStack() as stack:

        def start_machine(port):
            device = stack.enter_context(create_loop_device(path))
            arguments = replace_options(
                list(command_line), disk=device, address=f"{host}:{port}", http_address="off"
            )
            return stack.enter_context(run_server(arguments, log_path))

        # It hangs after its first write, and before it registers.
        second = start_machine(7401)
        wait_until(lambda: has_takeover_mark(path), "the second machine writes to the disk")
        second.send_signal(signal.SIGSTOP)
        cluster.kill_processes("monitor-1")
        cluster.try_start_processes("monitor-1", "--timeout=1s")
        contents = path.read_bytes()
        third = start_machine(7402)
        wait_until(
            lambda: third.poll() is not None or path.read_bytes() != contents,
            "the third machine exits or writes",
        )
        is_unchanged = path.read_bytes() == contents
    assert is_unchanged
    assert "--previous-machine-is-off" in log_path.read_text()


def test_join_takes_over_disks_only_with_a_confirmation(tmp_path):
    with contextlib.ExitStack() as stack:
        deployment = Deployment(tmp_path, stack)
        deployment.initialize_cluster(monitor_count=1)
        deployment.start_monitor(1)
        deployment.start_server(1)
        wait_until(lambda: deployment.query_json("server", "list"), "the server registers")
        shutil.copy(tmp_path / "disk-1", tmp_path / "disk-2")
        (key_directory,) = tmp_path.glob("server-1/credentials/disk-keys-*")
        shutil.copytree(key_directory, tmp_path / "server-2/credentials" / key_directory.name)
        arguments = ("server-2", "server", *deployment.get_server_arguments(2), "--id=1")
        process = deployment.join_machine(*arguments, check=False)
        assert process.returncode == 1
        assert "add --previous-machine-is-off" in process.stderr
        process = deployment.join_machine(*arguments, "--previous-machine-is-off")
        assert "--take-over-incarnation=" in process.stdout


def test_resumed_server_does_not_write_to_a_disk_that_was_taken_over(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS, disks=1, monitors=1)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB))
    write_range(handle, 0, OLD_BLOCK)
    cluster.wait_until_healthy()
    (path,) = cluster.get_disk_paths("server-1")
    command_line = get_command_line(cluster, "server-1")
    address = cluster.list_servers()["server-1"]["address"].rsplit(":", 1)[0] + ":7401"
    log_path = tmp_path / "second.log"
    command_line.append(get_takeover_option(cluster, "server-1"))
    cluster.pause_processes("server-1")
    # This write waits in the paused server's socket.
    write_range(handle, 0, NEW_BLOCK)
    # The loop device stands for the second port of the disk.
    with create_loop_device(path) as device:
        replace_options(command_line, disk=device, address=address, http_address="off")
        with run_server(command_line, log_path):
            wait_until(lambda: " partitions at " in log_path.read_text(), "the second one serves")
            cluster.wait_until_healthy()
            cluster.kill_processes("monitor-1")
    contents = path.read_bytes()
    cluster.resume_processes("server-1")
    cluster.expected_exits.add("server-1")
    wait_until(
        lambda: path.read_bytes() != contents or not cluster.list_processes()["server-1"]["pid"],
        "the first server writes or exits",
    )
    is_unchanged = path.read_bytes() == contents
    assert is_unchanged
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK


def test_two_restarting_machines_do_not_displace_each_other_forever(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS, disks=1)
    (path,) = cluster.get_disk_paths("server-1")
    first_command = get_command_line(cluster, "server-1")
    server = cluster.list_servers()["server-1"]
    address = server["address"].rsplit(":", 1)[0] + ":7401"
    cluster.stop_processes("server-1")
    with create_loop_device(path) as device, contextlib.ExitStack() as stack:
        second_command = replace_options(
            list(first_command), disk=device, address=address, http_address="off"
        )
        commands = [second_command, first_command]
        processes = [stack.enter_context(run_server(second_command, tmp_path / "0.log"))]
        wait_until(lambda: has_takeover_mark(path), "the second machine has marked the disk")
        # Half of the takeover delay leaves each machine the most time to displace the other.
        time.sleep(2)
        processes.append(stack.enter_context(run_server(first_command, tmp_path / "1.log")))

        def restart_exited_servers():
            """Returns whether one of them has registered."""
            for index, command in enumerate(commands):
                if processes[index].poll() is not None:
                    log_path = tmp_path / f"{index}.log"
                    processes[index] = stack.enter_context(run_server(command, log_path))
            return cluster.list_servers()["server-1"]["incarnation"] > server["incarnation"]

        wait_until(restart_exited_servers, "one machine registers")


def test_server_writes_to_no_disk_until_a_monitor_answers(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS, disks=1, monitors=1)
    names = cluster.get_names("server")
    command_lines = [get_command_line(cluster, name) for name in names]
    paths = [cluster.get_disk_paths(name)[0] for name in names]
    host = cluster.list_servers()["server-1"]["address"].rsplit(":", 1)[0]
    addresses = [f"{host}:{7401 + index}" for index in range(len(names))]
    for name, command_line in zip(names, command_lines, strict=True):
        command_line.append(get_takeover_option(cluster, name))
    cluster.kill_processes("monitor-1", *names)
    contents = [path.read_bytes() for path in paths]
    log_path = tmp_path / "servers.log"
    with contextlib.ExitStack() as stack:
        for command_line, address in zip(command_lines, addresses, strict=True):
            stack.enter_context(
                run_server(replace_options(command_line, address=address), log_path)
            )
        wait_until(lambda: log_path.read_text().count("will be retried") >= 3, "the servers wait")
        is_unchanged = [path.read_bytes() for path in paths] == contents
        assert is_unchanged
        # The monitor must answer without a commit quorum, which needs these disks.
        cluster.try_start_processes("monitor-1")
        wait_until(lambda: log_path.read_text().count(" partitions at ") == 3, "the servers serve")
        assert [server["address"] for server in cluster.list_servers().values()] == addresses


@pytest.mark.parametrize("lost_state", ["etcd", "path_files"])
def test_server_finds_added_disks_without_its_first_one(start_cluster, tmp_path, lost_state):
    cluster = start_cluster(**OPTIONS, disks=1, monitors=1)
    write_range(connect_nbd(cluster.create_and_attach_volume(MIB)), 0, OLD_BLOCK)
    cluster.run_kobalt("volume", "detach", "disk")
    names = cluster.get_names("server")
    command_lines = [get_command_line(cluster, name) for name in names]
    paths = [cluster.get_disk_paths(name)[0] for name in names]
    for server_id, path in enumerate(paths, 1):
        added_path = create_blank_disk(path.with_name("added"), 128 * MIB)
        cluster.run_kobalt("disk", "add", added_path, "--server", server_id)
        cluster.run_kobalt("disk", "remove", list_disks(cluster)[path]["id"])
        cluster.wait_until_healthy()
    wait_until(lambda: list_disks(cluster).keys().isdisjoint(paths), "the disks are removed")
    cluster.wait_until_healthy()
    cluster.stop_cluster()
    for path in paths:
        path.unlink()
    if lost_state == "etcd":
        shutil.rmtree(cluster.directory / "etcd-1")
    else:
        for path in cluster.credential_directory.glob("disk-paths-*"):
            path.unlink()
    cluster.try_start_processes("etcd-1", "monitor-1")
    with contextlib.ExitStack() as stack:
        for command_line in command_lines:
            stack.enter_context(run_server(command_line, tmp_path / "servers.log"))
        if lost_state == "etcd":

            def try_recovery():
                cluster.run_kobalt("cluster", "recover", check=False)
                return cluster.run_kobalt("volume", "info", "disk", check=False).returncode == 0

            wait_until(try_recovery, "the catalog is recovered")
        cluster.wait_until_healthy()
        assert cluster.export_contents("disk").startswith(OLD_BLOCK)
