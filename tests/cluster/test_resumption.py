"""Gateways and servers that restart while the monitors are down, or have no commit quorum."""

import errno
import shutil
import signal
import tempfile
from pathlib import Path

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, MIB, STALL_SECONDS, run_command, wait_until
from disk_steps import create_blank_disk, list_disks
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    is_completed,
    read_range,
    wait_for_export,
    write_range,
)

SMALL_CLUSTER = {"servers": 3, "disks": 1, "disk_size": "128M", "partitions": 16}
OFFSETS = range(0, 8 * CHUNK_BYTES, CHUNK_BYTES)
STOP_SIGNALS = [signal.SIGKILL, signal.SIGTERM]


def write_blocks(handle, block):
    for offset in OFFSETS:
        write_range(handle, offset, block)


def check_blocks(handle, block):
    for offset in OFFSETS:
        assert read_range(handle, offset, BLOCK_BYTES) == block, f"offset={offset}"


def create_written_volume(cluster):
    uri = cluster.create_and_attach_volume(OFFSETS.stop)
    handle = connect_nbd(uri)
    write_blocks(handle, OLD_BLOCK)
    handle.shutdown()
    cluster.wait_until_healthy()
    return uri


def restart_processes(cluster, *names, signal_number=signal.SIGKILL):
    cluster.kill_processes(*names, signal_number=signal_number)
    cluster.start_processes(*names)


def get_generation(cluster):
    return cluster.query_json("volume", "info", "disk")["generation"]


@pytest.mark.parametrize("signal_number", STOP_SIGNALS)
def test_restarted_gateway_serves_without_monitors(start_cluster, signal_number):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = create_written_volume(cluster)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    snapshot_uri = cluster.attach_volume("disk@first")
    generation = get_generation(cluster)
    cluster.kill_processes("monitor-1")

    for previous, block in [(OLD_BLOCK, b"1" * BLOCK_BYTES), (b"1" * BLOCK_BYTES, NEW_BLOCK)]:
        restart_processes(cluster, "gateway-1", signal_number=signal_number)
        handle = wait_for_export(uri)
        check_blocks(handle, previous)
        write_blocks(handle, block)
    snapshot = wait_for_export(snapshot_uri)
    check_blocks(snapshot, OLD_BLOCK)

    cluster.start_processes("monitor-1")
    wait_until(lambda: get_generation(cluster) > generation, "the gateway has attached again")
    check_blocks(handle, NEW_BLOCK)
    check_blocks(snapshot, OLD_BLOCK)
    cluster.check_replicas_identical()


def test_fenced_gateway_fails_requests_after_a_restart_without_monitors(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=2)
    uri = create_written_volume(cluster)
    cluster.kill_processes("gateway-1")
    holder = connect_nbd(cluster.attach_volume("disk", "--gateway", "gateway-2", "--force"))
    write_blocks(holder, NEW_BLOCK)
    cluster.kill_processes("monitor-1")
    restart_processes(cluster, *cluster.get_names("server"))

    cluster.start_processes("gateway-1")
    with pytest.raises(nbd.Error) as raised:
        write_range(wait_for_export(uri), 0, OLD_BLOCK)
    assert raised.value.errnum == errno.EIO
    check_blocks(holder, NEW_BLOCK)


@pytest.mark.parametrize("signal_number", STOP_SIGNALS)
def test_restarted_servers_serve_without_monitors(start_cluster, signal_number):
    cluster = start_cluster(**SMALL_CLUSTER | {"disks": 2})
    handle = connect_nbd(create_written_volume(cluster))
    cluster.kill_processes("monitor-1")

    for previous, block in [(OLD_BLOCK, b"1" * BLOCK_BYTES), (b"1" * BLOCK_BYTES, NEW_BLOCK)]:
        restart_processes(cluster, *cluster.get_names("server"), signal_number=signal_number)
        check_blocks(handle, previous)
        write_blocks(handle, block)

    cluster.start_processes("monitor-1")
    cluster.check_replicas_identical()
    check_blocks(handle, NEW_BLOCK)


def test_added_disk_serves_after_a_restart_without_monitors(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, encrypt=True)
    (old_path,) = cluster.get_disk_paths("server-1")
    new_path = create_blank_disk(cluster.directory / "added", 128 * MIB)
    # The refused path takes a disk index, which the next process gives to the added disk.
    cluster.run_refused("disk", "add", cluster.directory / "missing", "--server", 1)
    cluster.run_kobalt("disk", "add", new_path, "--server", 1)
    cluster.run_kobalt("disk", "remove", list_disks(cluster)[old_path]["id"])
    wait_until(lambda: old_path not in list_disks(cluster), "the first disk is removed")
    handle = connect_nbd(create_written_volume(cluster))
    cluster.kill_processes("monitor-1", "server-2")

    restart_processes(cluster, "server-1")
    check_blocks(handle, OLD_BLOCK)
    write_blocks(handle, NEW_BLOCK)


def test_rolled_back_disk_does_not_serve_without_monitors(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = create_written_volume(cluster)
    (disk_path,) = cluster.get_disk_paths("server-1")
    copy_path = cluster.directory / "copy.img"
    cluster.kill_processes("monitor-1", "server-3")
    cluster.pause_processes("server-1")
    shutil.copyfile(disk_path, copy_path)
    cluster.resume_processes("server-1")
    write_blocks(connect_nbd(uri), NEW_BLOCK)
    cluster.kill_processes("gateway-1", "server-1", "server-2")
    shutil.copyfile(copy_path, disk_path)

    cluster.start_processes("gateway-1", "server-1", "server-3")
    handle = wait_for_export(uri)
    buffer = bytearray(BLOCK_BYTES)
    cookie = handle.aio_pread(buffer, 0)
    assert not is_completed(handle, cookie, 3 * STALL_SECONDS)
    cluster.start_processes("server-2")
    check_blocks(handle, NEW_BLOCK)
    assert is_completed(handle, cookie, STALL_SECONDS)
    assert buffer == NEW_BLOCK


def test_server_with_a_damaged_view_waits_for_the_monitors(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    handle = connect_nbd(create_written_volume(cluster))
    cluster.kill_processes("monitor-1", "server-1", "server-2")
    (path,) = Path(cluster.read_config()["runtime_directory"]).glob(".positions/view-*-1-*")
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)

    cluster.start_processes("server-1")
    cookie = handle.aio_pread(bytearray(BLOCK_BYTES), 0)
    assert not is_completed(handle, cookie, 3 * STALL_SECONDS)
    cluster.start_processes("monitor-1")
    check_blocks(handle, OLD_BLOCK)


@pytest.mark.parametrize("name", ["server-1", "gateway-1"])
def test_process_waits_for_the_monitors_if_its_files_can_roll_back(start_cluster, name):
    """DATA-131."""
    cluster = start_cluster(**SMALL_CLUSTER)
    if run_command("stat", "--file-system", "--format=%T", cluster.directory).stdout == "tmpfs\n":
        pytest.skip("the cluster's directory is on tmpfs")
    cluster.stop_processes(*cluster.get_names("server"), "gateway-1")
    memory_directory = cluster.read_config()["runtime_directory"]
    shutil.rmtree(memory_directory)
    with tempfile.TemporaryDirectory(dir=cluster.directory.parent.parent) as directory:
        Path(memory_directory).symlink_to(directory)
        try:
            cluster.start_processes(*cluster.get_names("server"), "gateway-1")
            uri = create_written_volume(cluster)
            cluster.kill_processes("monitor-1", "server-2", name)
            cluster.try_start_processes(name, f"--timeout={3 * STALL_SECONDS}s")
            log = next(cluster.directory.rglob(f"{name}.log")).read_text()
            assert "is not on tmpfs" in log
            assert "continuing" not in log
            cluster.start_processes("monitor-1", "server-2", name)
            check_blocks(wait_for_export(uri), OLD_BLOCK)
        finally:
            Path(memory_directory).unlink()


def start_cluster_without_a_commit_quorum(start_cluster):
    """Returns the cluster, the URIs of a volume and its snapshot, and a running server's name."""
    cluster = start_cluster(**SMALL_CLUSTER | {"servers": 5, "partitions": 1})
    uri = create_written_volume(cluster)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    snapshot_uri = cluster.attach_volume("disk@first")
    running_names = cluster.locate_replicas(0)[:2]
    cluster.kill_processes(*set(cluster.get_names("server")) - set(running_names))
    return cluster, uri, snapshot_uri, running_names[0]


@pytest.mark.parametrize("signal_number", STOP_SIGNALS)
@pytest.mark.parametrize("role", ["server", "gateway"])
def test_restarted_process_serves_without_a_commit_quorum(start_cluster, role, signal_number):
    cluster, uri, _, server_name = start_cluster_without_a_commit_quorum(start_cluster)
    name = server_name if role == "server" else "gateway-1"
    cluster.kill_processes(name, signal_number=signal_number)
    cluster.try_start_processes(name, "--timeout", "3s")

    handle = wait_for_export(uri)
    check_blocks(handle, OLD_BLOCK)
    write_blocks(handle, NEW_BLOCK)
    cluster.start_processes()
    cluster.check_replicas_identical()
    check_blocks(handle, NEW_BLOCK)


def test_exports_are_served_under_a_new_leader_without_a_commit_quorum(start_cluster):
    cluster, uri, snapshot_uri, _ = start_cluster_without_a_commit_quorum(start_cluster)
    restart_processes(cluster, "gateway-1", "monitor-1")
    check_blocks(wait_for_export(snapshot_uri), OLD_BLOCK)
    check_blocks(wait_for_export(uri), OLD_BLOCK)
