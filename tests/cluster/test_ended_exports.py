"""What an export leaves behind: final writes, an address, a snapshot's socket and a checkpoint."""

import shutil
import subprocess
from pathlib import Path

import nbd
from dev_cluster import BLOCK_BYTES, MIB, TIMEOUT_SECONDS, run_command, wait_until
from gateway_support import get_socket_path
from test_access_tokens import start_client
from verified_load import (
    NEW_BLOCK,
    OLD_BLOCK,
    connect_nbd,
    read_range,
    start_write,
    wait_for_export,
    write_range,
)

SMALL_CLUSTER = {"servers": 3, "disks": 1, "monitors": 1, "partitions": 16}


def test_detach_waits_for_writes_before_an_unparsed_disconnect(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_and_attach_volume(8 * MIB)
    handle = connect_nbd(uri)
    # A connection has at most 1,024 pending requests, so the last ones are not parsed.
    write_count = 1100
    cluster.pause_processes("server-1", "server-2")
    for index in range(write_count):
        start_write(handle, index * BLOCK_BYTES, b"w")
    handle.aio_disconnect(0)
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        handle.poll(10)
    with cluster.start_kobalt("volume", "detach", "disk") as detach:
        wait_until(lambda: not get_socket_path(uri).exists(), "the detach has begun")
        cluster.resume_processes("server-1", "server-2")
        assert detach.wait(TIMEOUT_SECONDS) == 0
    contents = cluster.export_contents("disk")
    assert contents[: write_count * BLOCK_BYTES : BLOCK_BYTES] == b"w" * write_count


def test_exit_without_a_disconnect_changes_the_address(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_and_attach_volume(MIB)
    command = ["qemu-io", "-f", "raw", "-c", "read 0 512", "-c", "sigraise 9", uri]
    assert subprocess.run(command, check=False).returncode == -9
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.attach_volume("disk") == uri

    # The gateway cannot tell this process from a proxy's, whose client may connect again.
    with start_client(uri):
        pass
    cluster.run_kobalt("volume", "detach", "disk")
    assert cluster.attach_volume("disk") != uri


def test_restricted_gateway_stops_serving_a_released_snapshot(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, restricted_gateways=True)
    on_gateway = ("--gateway", "gateway-1")
    cluster.create_volume("disk", MIB)
    write_range(connect_nbd(cluster.attach_volume("disk", *on_gateway)), 0, OLD_BLOCK)
    cluster.run_kobalt("snapshot", "create", "disk@first")
    detach = ("volume", "detach", "disk@first", *on_gateway)
    for command in ((*detach, "--force"), ("snapshot", "delete", "disk@first")):
        uri = cluster.attach_volume("disk@first", *on_gateway)
        assert read_range(connect_nbd(uri), 0, BLOCK_BYTES) == OLD_BLOCK
        cluster.run_kobalt(*command)
        wait_until(lambda uri=uri: not get_socket_path(uri).exists(), "the export ends")
    cluster.run_kobalt(*detach)


def test_checkpoint_that_is_restored_from_hard_links_is_not_continued(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_and_attach_volume(MIB)
    state_directory = Path(cluster.read_config()["runtime_directory"], "gateway-1/state")
    copy_directory = state_directory.with_name("copy")
    run_command("cp", "-al", state_directory, copy_directory)
    cluster.kill_processes("monitor-1", "gateway-1")
    cluster.start_processes("gateway-1")
    handle = wait_for_export(uri)
    for _ in range(20):
        write_range(handle, 0, OLD_BLOCK)
    cluster.kill_processes("gateway-1")
    shutil.rmtree(state_directory)
    copy_directory.rename(state_directory)
    assert not any(path.stat().st_size for path in state_directory.glob("*.checkpoint"))
    cluster.start_processes("gateway-1", "monitor-1")
    handle = wait_for_export(uri)
    write_range(handle, 0, NEW_BLOCK)
    assert read_range(handle, 0, BLOCK_BYTES) == NEW_BLOCK
